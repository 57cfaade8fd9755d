# DK4: stale twins stopped a second upgrade

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** An upgrade was taken back by copying the old data directories over the new. 0.3.0 ignored the twins and ran on. At the next upgrade every node exited and advised a new disk, though every segment was sound.

**Cause.** The [twins](b11-one-bad-sector.md) told of the first upgrade's batches, and the segments held others in their place.

**Fix.** A directory whose `owner` names a format before 4 can have no twins of its own. Any are deleted, durably, before `owner` is raised.

**Test.** `only_a_directory_of_an_older_format_loses_its_twins`, which fails without the fix.

**Cost.** None. The twins are written again, as at any upgrade.
