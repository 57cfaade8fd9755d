# M100: The look for an equal open had no bound

**Found by** a model tester. It came with the fix of [P1](p1-a-killed-open-is-made-twice.md#another-machine), and was never released.

**How it showed.** Beside one member's 50,000 decisions, another's open with no reference took 27 s from the command line, and was too late from Python. A bulk of one's own opens took quadratic time. Under a quota of ten requests a second, Python could not open at all. And a rerun of 257 opens doubled all of them.

**Cause.** The look read the whole last hour, and up to 256 certificates. Each new open also pushed an older one out of those 256.

**Fix.** It reads three pages at most. If the last hour is more than one, it sees nothing. It fetches certificates for two seconds. A caller's own opens no longer count among the 256. The libraries no longer look at all.

| Option | Why not |
|---|---|
| Refuse the open when the look cannot finish | Any member could then stop the others' opens, against promise I |
| The service filters by opener and payload | It keeps no hash of a payload that has no reference. That needs a new format, and was not tried |

**Cost.** P1 remains in a busy committee, and for what two seconds do not reach.

[M115](m115-the-look-ended-at-4000-votes.md) has since changed that bound.

**Test.** `no_flood_lengthens_the_look_or_hides_an_open_decision_from_it` in [`repeated_opens.rs`](../../../crates/quorate/tests/users/repeated_opens.rs) counts the command line's reads through a relay. It replaces a test in Python, which passed with no reads once the libraries no longer looked.
