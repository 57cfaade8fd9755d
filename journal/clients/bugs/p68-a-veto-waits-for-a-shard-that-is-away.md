# P68: The veto of `key revoke` waits for the key's seats on a shard that is away

**Found by** a tester, a model that did not write the code, on real processes. 0.6.0 has it too.

**How it showed.** The stolen key sat in two of our committees, and one was on a shard with no quorum. The veto in the other came after 21 s, so a takeover with a lock of 15 s executed.

**Cause.** Each step waits for all committees. That cost one timeout to check them, and another to list their proposals.

**Fix.** A committee that did not answer the check is listed only after the first vetoes.

**Test.** `revoking::floods::a_veto_does_not_wait_a_second_time_for_a_committee_that_does_not_answer` failed before.

**What that broke.** It was listed together with our other committees. The next tester had it come back while an unrelated shard was away, and its veto came 9 s later than in 0.6.0. It now goes before those. `a_seat_that_did_not_answer_is_asked_again_before_committees_in_which_the_key_has_no_part` failed before.

**Left.** Every veto, freeze and removal still waits one `--timeout`, since the command shows all that it would sign and asks once. To work on each committee by itself was not tried.
`a_veto_does_not_wait_at_all_for_a_committee_that_does_not_answer` is expected to fail.

## Closed in 0.8.0

Each committee now goes [by itself](../stopping-a-key.md#nothing-waits-for-anything-else), and that test is an ordinary one. The two tests of the order of second tries went with those tries.
