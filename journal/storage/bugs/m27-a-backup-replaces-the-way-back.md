# M27: after an upgrade, the next backup replaced the one that 0.8.0 could restore

**Found by** a model tester, on real processes. No release had it.

**How it showed.** Release 0.8.0 took a backup before the upgrade. After `finish-upgrade`, a backup into the same directory replaced it, and 0.8.0 refused to restore that.

**Cause.** The guard goes by the manifest's version, and level 7 had left that at 4.

**Fix.** The version now follows from the fleet's level, so a later level cannot forget it. Until the upgrade is finished, a backup keeps version 4, and 0.8.0 restores it.
The level is read both before and after the copying.

**Cost.** The first backup after `finish-upgrade` needs another directory, as the manual says.

**Test.** `last_release::no_backup_replaces_the_way_back_to_the_last_release`, with the binary of 0.8.0.
