# P5: A thaw passed a revocation that had only frozen

**Found by** a model tester of this release, which did not write the code. Later ones broke the first fix.

**How it showed.** Under a time lock, one member ran `key revoke --freeze`, and the next approved that freeze by `rotation approve`. In a committee of 3 of 3, the command froze and said that the key stays. Either way a thaw then exited 0, and the thief was paid.

**Cause.** A [thaw](../../rules/thaws.md) looks for a proposal that names the key, and the freeze named none.

**Fix.** The freeze [accuses the key in its nonce](../../rules/thaws.md#a-freeze-that-names-its-key). A frozen committee that cannot drop the key gets a proposal of no change that does the same.
A member approves another's bare freeze, and then proposes an accusing one as well. A thaw reads the chain's proposals, and the history since the last thaw. It refuses if that has a gap since the freeze.

**What failed.** The first fix made a second proposal, which would revoke the key, and withdrew it at once. Each guard that it then gained left another way in which the freeze came without it:

| Way | Guard | Now |
|---|---|---|
| A member approved it in place of the freeze | It was withdrawn | There is one proposal |
| On low disks it took the member's last place, or held the freeze up | The freeze was proposed first, and waited a second for it | The same |
| By file it stayed open, and was rejected or approved by hand | | The same |
| Under a rate, the freeze outran it after that second | | The same |
| Its signature failed, or its member had voted for the freeze already | | Whoever finds no accusing freeze proposes one |
| The key was the only voter, so no valid epoch revokes it | | An accusation needs none |
| A restore or the retention dropped it | | The chain has it, and a gap refuses the thaw |
| The list of revoked keys was full, so no proposal added the key to it | | An accusation needs no list, and a removal then counts as a revocation |
| Another rotation came before the freeze | The thaw looked three days back | It looks back to the last thaw |

**Test.** In `holds`, these failed before: `a_thaw_is_refused_if_the_stolen_key_is_the_only_voter`, `a_revocation_bars_the_thaw_of_a_bare_freeze_that_was_proposed_before`,
`a_thaw_is_refused_if_the_freeze_came_days_and_a_rotation_after_the_revocation`, `a_thaw_is_refused_if_a_restore_may_have_lost_a_revocation` and `a_thaw_is_refused_although_the_list_of_revoked_keys_is_full`.
The last testers' five scripts now pass, in each of their modes. One took for granted that only one freeze is open, and was changed to approve the bare one.

**Cost.** A thaw reads every decision since the last thaw, or since the founding. It needs `--thaw-anyway` after a `key revoke --freeze` by mistake, and if the freeze has outlasted the retention or spans a restore.

**Left.** If a member's approval completes another's bare freeze and the command then fails, it must be run again, as its exit code says. [Thaws](../../rules/thaws.md#what-is-left) has the rest.
