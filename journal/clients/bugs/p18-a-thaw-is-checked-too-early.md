# P18: A revocation that began after a thaw's check was passed

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** A thief was paid in two ways. A member began the revocation while another stood at the thaw's prompt. Or one `submit` carried both files, and opened the revocation just before it sent the thaw's votes.

**Cause.** The check ran once, before the review and before anything was sent.

**Fix.** It runs again as each approval is sent, on the open proposals and the history since the first check began.

**Test.** In `revoking`, `a_thaw_is_refused_for_a_revocation_that_began_at_its_prompt` and `a_thaw_is_refused_beside_a_revocation_that_is_submitted_with_it` failed before. Both of the tester's scripts now pass.

**Cost.** A few more reads for each approval.

**Left.** The check and the vote are two requests, so a revocation can still begin between them. That is the [thaw that was approved first](../../rules/thaws.md#what-is-left).

**What that missed.** The next tester submitted a thaw beside a revocation that the freeze had made stale. The service refused that, so the history never showed it, and the thief was paid.
`submit` now compares its own items before it sends any. `revoking::a_thaw_is_refused_beside_a_revocation_that_the_freeze_has_made_stale` failed before. [P22](p22-a-stale-accusation-beside-a-thaw.md) has what that missed in turn.
