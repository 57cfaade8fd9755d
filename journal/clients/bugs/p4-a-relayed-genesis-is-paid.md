# P4: A genesis that was only passed on made its committee one to pay for

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A member returned a file of votes with one more item, the genesis of her own committee. The operator submitted it, and that machine's executor paid her.

**Cause.** `submit` took any genesis that it sent for one that was founded here, and `sign` any that was in its file. So [T5](t5-executor-pays-a-squatter.md) had a second way in.

**Fix.** A genesis is chosen only where `committee found` has made it, also with `--out`, or where a key has signed it. Any other is pinned as a first sight.

**Test.** `executor::state::a_genesis_that_is_only_passed_on_is_no_choice` failed without the fix.

**Cost.** A machine that only submits a founding must be given its genesis before it pays. So must one whose `committee found` had no answer, and was settled by `submit`.

The pins that 0.4.0 wrote are [P26](p26-pins-that-submit-chose.md).

**A bug in the fix.** `committee found --out` at first pinned its draft. The next tester left one unsigned, and that machine then refused the true committee of that name, even to `key revoke`.
A draft is now only noted, by its hash, and makes that genesis a choice if it is ever pinned. `a_draft_that_nobody_signed_does_not_hide_the_true_committee` failed before.
That note at first lasted for ever, so an abandoned draft was paid once a stranger had founded it. The next draft of that name now replaces it, and `forget` removes it: `a_draft_that_was_replaced_or_forgotten_is_no_choice`.
