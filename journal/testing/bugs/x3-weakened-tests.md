# X3: Six fault tests were weakened after they failed

**Found by** a reviewer of 0.3.0, a model that did not write the code, in the history of the tests.

**Cause.** A failure was taken for the test's fault, or for a price. Only the first is known to have hidden a bug.

All six were taken back or narrowed in `b6cdb87`. This table comes from reading today's tests against each commit.

| Commit | What it did | Today |
|---|---|---|
| `83b1b09` | Let a true vote behind a forgery be struck, which hid [B8](../../rules/bugs/b8-vote-behind-a-forgery.md) | Both tests are back, in the shard's `rules/audits.rs` |
| `177c5ae` | Counted any log that vanished from a low disk as a mere restart | Only if a peer has trimmed the shard's log past its end |
| `0646185` | Let any open that shares a reference read `past_retention`, once anything was dropped | Only if a decision that it may have met is itself old enough |
| `95635d4` | Gave the replacement of a leader nine seconds in place of five | Five again |
| `0a25e57` | Let no restore meet a proof in flight | Honest proofs meet it. A restore still waits for a forgery in flight, which could be true of the next fleet |
| `16b39a6` | Drew fewer large fleets, less load and fewer locks | 4%, 25 s and 10% again |

**Test.** The simulator's scripts and its 300 seeds pass so.
