# P46: A member whose key left in a freeze cancelled her revocation of the thief

**Found by** a tester, a model that did not write the code, with no fault.

**How it showed.** Alice began `key revoke carol.pub` in a frozen committee, and then changed her own key as a precaution. That made the revocation stale. The thaw passed with no flag, and the thief was paid.

**Cause.** Two rules met. A key that leaves during a freeze is marked as revoked, and a thaw ignored the proposals of revoked keys, as a thief's parting shots.

**Fix.** A thaw heeds every revocation, whoever proposed it. Only people know which revoked key was a thief's, so they name it by `--ignore-proposer`. That lifts no other bar, and a revoked key can add nothing to what it lifts.
A refusal lists every bar, of all the items of a `submit`, and advises `--thaw-anyway` only if no narrower flag would do. It used to stop at the first item and the first gap.

**What failed.** The first fix heeded a revoked key only if it had itself proposed its replacement, which it need not. The second, in 0.6.0, heeded it if its holder's name got a new key in the same rotation.
Another model tester then had Alice leave, or come back under another name, and the thief was paid.

Leaving a thief's parting shots to `--thaw-anyway` was rejected. He could then make every thaw need it, and it also waives a revocation that begins after the refusal was read.

**Tests.** In `revoking::thaws`, `a_member_who_replaces_her_own_key_...`, `a_member_who_leaves_in_the_freeze_...`, `what_waives_a_thiefs_parting_shot_lifts_no_other_bar` and `a_refused_submit_lists_every_bar_...` each failed before its fix, on real processes.

**Cost.** If the thief began to revoke others, the thaw needs one more flag.

## In 0.8.0

The flag is gone, and so is the cause: [no client revokes a key by a guess](../stopping-a-key.md#who-was-robbed). `a_member_whose_key_leaves_in_the_freeze_does_not_cancel_her_report` replaces those tests.
