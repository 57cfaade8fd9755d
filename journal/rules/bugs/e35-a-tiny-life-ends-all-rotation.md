# E35: a longest life of 1 ms, set through a library, ended all rotation

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** A quorum set the life through Python. Each of 21 later proposals was too late when it arrived.

**Cause.** That life also bounds proposals. [P33](p33-a-life-too-short-to-rotate.md) put a floor into the command line alone.

**Fix.** From level 7 the service refuses a genesis or a proposal that *lowers* the life to under 2 s, which is as long as a node may take to answer. A committee that has a shorter one can keep it, and so still freeze.

| Option | Fault |
|---|---|
| A floor of a minute in the service | The simulator draws lives of 4 s, and its runs would no longer reach a deadline that is too far ahead |
| Proposals may always live a minute | It would free committees that are stuck. But clients could not use it below level 7, and proofs after a restore go by the life too |

**Cost.** None. **Left.** A committee that set such a life before stays stuck.

**Test.** `bounds::no_life_is_set_that_leaves_no_time_to_rotate_and_a_stored_one_is_kept`.
