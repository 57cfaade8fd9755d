# M21: a backup that broke off could spoil the one before

**Found by** a model tester of 0.8.0, by reading. The test below is its first case.

**How it showed.** A file with a damaged entry is copied again by each backup. If it had rotted further on the node, and the command died just before it saved its manifest, the earlier backup failed its checksums. A restore then refused all of it.

**Cause.** A file is named by its size and time on the node, which rot does not change. So the new copy was renamed over the old one, while the old manifest still named it.

**Fix.** A copy that differs from the earlier backup's file of that name gets another name. The old file goes only after the manifest is saved.

**Cost.** The next backup copies that file once more. No format changes.

**Test.** `backup_files::a_backup_that_breaks_off_before_its_manifest_spoils_no_file_that_has_rotted_further`. It puts the new files beside the old manifest, as such a crash leaves them.

The same tester saw a power cut lose a dead node's folder in `removed/`, just after `cluster revive`. That move is now synced. The project's tests have no file system that drops a rename, so nothing tests that.
