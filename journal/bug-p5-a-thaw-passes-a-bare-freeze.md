# P5: A thaw passed a revocation that had only frozen

**Found by** a model tester of this release, which did not write the code.

**How it showed.** Under a time lock, one member ran `key revoke --freeze`, and the next approved that freeze by `rotation approve`. In a committee of 3 of 3, the command froze and said that the key stays. Either way a thaw then exited 0, and the thief was paid.

**Cause.** A [thaw](thaws.md) looks for a proposal that names the key. The bare freeze names none, and only a file came with a second proposal that does.

**Fix.** `key revoke` makes that second proposal whenever it leaves a committee frozen with the key in it, and before the freeze. It does not approve it. Where the key cannot be dropped, the proposal lowers the thresholds as far as it must to be valid.

**What failed.** At first that proposal stayed open beside the freeze. The tester's script then approved it in place of the freeze, as a hurried member would, and nothing froze.
So it is withdrawn at once, and a thaw counts it all the same. The next tester broke that in four ways:

| Way | Cause | Now |
|---|---|---|
| On low disks nothing froze | The second proposal took the member's last place | The freeze is proposed first, and approved after it |
| The thief approved it before it was withdrawn | Only one that nobody approved counted | Any withdrawn proposal from before the freeze counts, if it both freezes and revokes |
| Another rotation came before the freeze | Only a rival of the freeze counted | The same |
| A first try without `--freeze` was withdrawn | None was made beside any proposal that named the key | Only one that also freezes takes its place |

`what_bars_a_thaw_does_not_take_the_freezes_place_on_a_low_disk` and `a_thaw_is_refused_however_a_revocations_freeze_came_about` failed before.

The tester after that showed that my test of the third way passed only because it was quick: a thaw listed proposals from the epoch before the freeze, so it missed one that was a minute older. It now looks three days
further back, and the test waits. On low disks the freeze also waited for the whole `--timeout`, while the second proposal was refused. That now has a head start of one second.

**Test.** `holds::a_thaw_is_refused_if_a_revocations_freeze_was_approved_from_the_inbox` and `a_thaw_is_refused_if_a_revocation_could_not_drop_its_key` failed without the fix.

**Cost.** Up to two more signatures for each member who runs the command. A thaw needs `--thaw-anyway` if a member made such a proposal by hand, and withdrew it.

**Left.** A freeze that comes over three days and a rotation after `key revoke` is not tied to it. A `key revoke --freeze` by mistake costs the next thaw `--thaw-anyway`. No proposal can drop a committee's only voter, so nothing bars a thaw there.
