# M14: a backup replaced the last copy of an archive

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.

**How it shows.** A shard has once given up its older log, so each backup is incomplete and exits with 10. Its archive is later damaged and given up too.
The next backup exits with 10 as always, and replaces the one that held those outcomes. A backup promises never to replace one that holds what the fleet has lost.

**Cause.** The two were compared by the first index of their logs, and by whether they were whole. The second loss changed neither.

**Fix.** They are also compared by how much of the archive each store lacks. That is read from the earlier backup's files, so no manifest changes.

**Cost.** If the new copy lacks a part of its archive and the earlier one cannot be opened, the backup needs another directory.

**Test.** `backup_files::a_backup_that_holds_an_archive_outlasts_a_second_loss_of_history`.
