# E15: A payer that was held up acted on a read from before the freeze

**Found by** a tester, a model that did not write the code. A second model, which read the code, named the places in the libraries.

**How it showed.** An executor blocked on a full standard error or a stalled home. Its committees were frozen, and when it woke it started up to six programs for them, or 180 lines with `--batches`. A signer that blocked on its log sent 7 to 17 approvals five seconds after the freeze.

**Cause.** The age of a read was judged when its answer was handled, if at all, and never when it was used. Between the two lay a queue of effects, a pipe, the retries of a vote, or a Python warning.

**Fix.** A [`Permit`](../../../crates/client-core/src/permit.rs) is taken before a read is sent, and lapses a second later. It holds a monotonic reading and the time of day, and goes by whichever has moved further, so a suspended machine counts too.

| Who | Checks it | If it has lapsed |
|---|---|---|
| The executor | Before each launch, and before each write to a long-lived program | The line goes back to its lane as never given, so `executor skip` does not warn of it |
| The same, for lines in the pipe | When it lapses | It reads the pipe empty itself, and puts back only the rest of a line that the program has begun |
| The signer | In the client's dispatcher, before each copy of the vote | It looks again |
| The feeds of Rust, Python and TypeScript, and their `wait` | In the core, after the last read | They read again |
| Their approvals of what an inbox gave | In the host, before each attempt | The core looks again. If a copy has had no answer, a freeze then gives `unsettled`, and no refusal |
| `decision wait` | After it has printed | It reads again, and the exit code follows that read |

Python now warns of an outcome that it cannot verify before it asks for the page, and so no longer keeps a cleared page.

| Option | Why not |
|---|---|
| Move the pins and the notes off the executor's thread | It cures two triggers, and not a pause |
| Kill a batch program whose lines wait | It cuts other committees' payments, and a program that is only slow would never finish a batch |
| Give the vote a deadline of one second | The client would also stop waiting for the answer to a slow vote, and send it again |
| Let the permit grow with the link's round trip | A stall during a read cannot be told from a slow link |
| Have the machine carry the permit | Its clock is the shell's last reading, which is exactly what goes stale. The shell keeps one permit for each committee |

**Cost.**

- Over a link whose round trip takes more than a second, the signer, the libraries and `decision wait` now give up after five reads, and say why. The executor never worked there.
- A page with many committees ends where half of its permit is spent.
- With `--batches` the executor waits until the program has begun the last line of one write before it makes the next. We did not measure that.
- The core now reads a clock, and its WebAssembly imports two functions for that.

**What it does not do.** A pause between the last look at the clock and the system call splits one launch, or one write. A paused executor cannot take lines back. What a program has read into its own buffer has started. A vote that is on the network can arrive at any time.

**A wrong first design.** It left the pause before a retry in the host, after the core's look. That pause grows to a second, and so would have spent every permit. The host now skips the pause after a permit that lapsed unused.

**What the fix broke.** A tester found that at one request a second the signer approved 0 of 8 decisions in 50 s, where 0.8.0 approved all. The permit began before the read's wait for its turn at the rate. The Rust client now begins it at the attempt after that wait (`a_signer_approves_a_backlog_at_one_request_a_second`). The existing tests at that rate had only one decision. Our first test had six, and passed without the fix. With eight, the unmended signer had approved none after 80 s, and the mended one all after 45 s.

A second tester found that a library's batch over 40 committees, half of them silent, sent none of the other 20 approvals. Each look waited for a few more silent reads under one permit, and five lapses failed everything. The first look now reads every committee, which ends the silent ones before the host's time for sending begins. Later looks take the prompt committees apart from the slow. A batch too large for one permit thus reads each committee twice (`test_silent_and_slow_committees_keep_no_other_approval_of_a_batch_back`).

**Tests.** [`stalls.rs`](../../../crates/quorate/tests/users/executor/stalls.rs) holds up a launch, a batch, `decision wait` and a vote on real processes. `a_payer_that_stalls_after_any_answer_pays_nothing_of_a_committee_that_was_frozen_meanwhile` stalls the core's payer after each answer in turn. The executor's seeds now draw lapsed permits. The bindings have [`test_permits.py`](../../../clients/python/tests/test_permits.py) and three cases in `faults.test.js`.
