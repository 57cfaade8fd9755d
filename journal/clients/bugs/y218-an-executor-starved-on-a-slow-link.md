# Y218: an executor on a slow link paid nothing while approvals kept coming

> The feed's confirmation counted only while the bookmark stood still. It now counts for every approval that was read before it. No release had this bug.

**Found by** a tester, a model that did not write the code, on unchanged processes after the fix of [Y111](y111-payers-pay-on-after-a-resume.md).

**How it showed.** At a round trip of 0.6 s and three approvals a second, the executor paid 0 of 118 in 40 s, where 0.10.0 paid 62. With a credential of one or two requests a second it paid 0 and 2 in 45 s, where 0.10.0 paid 11 and 23. It paid once the approvals stopped.

**Cause.** Before a payment, the executor asks for an attestation, and then asks the feed whether its bookmark still stands. If one permit has no room for both, the next is meant to need only the attestation. But the feed's answer counted only for the very bookmark that it was about, and that moved with every page. So every permit had both questions, and lapsed. Y111's tests had a backlog and no new approvals.

**Fix.** The executor still asks about its newest bookmark, and notes how many approvals it had numbered by then. While the answer lives, it counts for a committee whose next start takes only such approvals.

| Option | Verdict |
|---|---|
| Count the answer for any bookmark while it lives | A page from before a resume can wait in the reader, and would be paid under the check of an earlier place |
| Compare the bookmarks' numbers | They go back at a loss that is passed, and what was waiting would then never be covered |
| Ask about the payment's own place | It misses a loss after that place, which may have taken a freeze. The state also keeps no such place |
| Take the permit after the feed's answer | The lane's patience would have to start later too, and every payment would cost two round trips |
| **Count it for the approvals that were read before it** | Chosen. Their numbers only grow |

**The libraries do not have the mistake.** Rust, Python and TypeScript share one payer. It asks about the bookmark of the page in hand, which stays the same through its tries. At 0.6 s the tester's Python payer paid 30 in 30 s, against 47 for 0.10.0.

**Cost.** The fix adds no request. Y111's check still costs a slow payer a lapsed permit whenever an answer runs out, and the log then says that the shard is slow. These are single runs of a debug build on a busy machine, with about three approvals a second.

| Paid | 0.10.0 | Before the fix | After |
|---|---|---|---|
| In 40 s at a round trip of 0.6 s | 63 | 0 | 43 |
| In 40 s at 0.9 s | Not run | Not run | 28 |
| In 45 s at 1 request a second | 8 | 0 | 5 |
| At 2 | 25 | 0 to 2 | 20 |
| At 3 | 103 | 46 | 61 |
| At 5 | 128 | 128 of 130 | 124 of 128 |

**Tests.** In [`slow_checks.rs`](../../../crates/quorate/tests/users/executor/slow_checks.rs), `it_pays_while_approvals_keep_coming` fails without the fix, and `a_check_counts_for_no_approval_that_was_read_after_it` guards against the first option. Our first relay for them held up its whole stream, and the executor went around it by the address in the node's map. The tester's script exits with 0.

## The lapsed permits on a slow link

**Fix.** The executor asks the feed beside the attestation if its last answer does not cover the payment, or will run out within two round trips. It judges the answers as before, so the time for which one counts is the same. For a minute after a request has waited for a limit it asks one after the other, since [the two would take each other's turn](y111-payers-pay-on-after-a-resume.md).

**Cost.** A check is wasted if the attestation shows a new freeze. Under a small quota nothing changes: the check is one more request, and only a signature over both the committee and the bookmark could save it.

**Test.** `a_check_does_not_wait_for_the_attestation` drops all attestations, and waits for a check. At a round trip of 0.6 s, in one run each of a debug build, the executor paid 42 in 40 s before this fix and 62 after. It logged a slow shard ten times before, and never after.
