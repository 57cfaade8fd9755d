# Z34: a restore refused a true chain

**Found by** a model that tested the operator's tools of 0.10.0 on real processes. With constant rotations, the first to fourth backup showed it.

**How it showed.** `cluster restore --chain` exited with "epoch 27: it does not follow the epoch before it", although the backup and the chain both verified. Leaving the chain out lost its revocations.

**Cause.** The backup was cut within a seal. The restore chose the missing links by the live epoch, and then logged `Restored`, which activates the seal. So the first link was proved against itself.
The simulator never met this, since its own restore chose the links after that entry.

**Fix.** `BackedUp::prove` takes a link as proved if it is the epoch that is live by then. A chain with any other epoch of that number is still refused. The guard is in the function that both restores share, and the command still checks every chain before it copies anything.

**Cost.** None.

**Test.** `a_true_chain_is_taken_wherever_the_backup_has_cut_its_rotation` moves a backup's cut to each entry of a rotation, restores it with a chain that is two epochs ahead, and starts it. So it needs no race.
