# P45: A thief can delay the file of `key revoke --out`

**Found by** the fixer of [P41](p41-a-thief-delays-a-revocation.md), of which it is the rest.

**How it shows.** The command writes nothing until it has read every committee of the stolen key, and with `--reject-opened` every decision that it opened. The thief chooses how many there are.
It costs time only. `rotation propose NAME --freeze --revoke KEY --out FILE` reads one committee.

**Cause.** With `--out` the command does not know whose keys will sign, so it cannot tell their committees from the thief's. The same holds online if the stolen key is the only `--key`.

**Not tried.** It would have to take the signers' public keys, and write the rotations and the rest to separate files.
Writing the one file early and again at the end is no cure: people would sign the first, and the second would overwrite their signatures.

**Test.** `revoking::floods::a_file_does_not_wait_for_the_thiefs_own_committees`, which is expected to fail.

**A second form,** found by another tester: the veto of a proposal that would seat the key in one of our committees came after 7 to 9 s behind a flood of 20 s, and after 0.1 s without. The first step examined only the committees in which the key already sat.
That is fixed: it now lists the proposals of all our own committees, at one more read for each. `the_veto_of_a_seat_for_the_key_does_not_wait_for_the_thiefs_own_committees` failed before, on real processes.

## Closed in 0.8.0

With `--freeze`, the [reports](../stopping-a-key.md#nothing-waits-for-anything-else) go to a file of their own, or out at once, before any committee is read.
`neither_a_file_nor_the_stolen_key_alone_waits_for_the_thiefs_own_committees` replaces the expected failure. A file without `--freeze` is still written last, since its removals need each chain.
`a_file_of_removals_does_not_wait_for_the_thiefs_own_committees` shows that, and is expected to fail.
