# P47: The fixes of P15, P16 and P22 each broke an honest use

**Found by** a tester, a model that did not write the code. No release had them.

| Fix | How it showed | Cause | Now | Test |
|---|---|---|---|---|
| P16 | With a guardian's key first, a file that froze and revoked became a recovery of 30 days. `submit` exited with 0, and the thief was paid | Every file of `rotation propose --approve --out` was marked for any proposer | One that freezes or revokes is not | `a_guardian_signs_a_recovery_from_a_file_that_also_approves` |
| P15 | A committee that was founded frozen was refused its thaw, for a loss from before its founding | With no earlier thaw, the check began at time 0 | It begins at the founding | `one_that_began_frozen_after_its_shard_was_lost_needs_no_pardon`. Since M85 and M112, a restore or a wipe of the fleet does concern such a committee |
| P22 | The file of a thaw that had long run made `submit` refuse an urgent freeze beside it | The check ignored the items' epochs | An item of a later epoch bars no thaw | `a_thaw_that_has_run_holds_up_no_later_freeze_beside_it` |

Each test failed before, and the three scripts now pass.

**Cost.** A guardian's recovery that freezes or revokes is written to a file without `--approve`, as in 0.5.0.
