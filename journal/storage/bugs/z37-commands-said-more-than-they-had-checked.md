# Z37: Commands and the status said more than they had checked

**Found by** two models, testing the shelf with MinIO and with folders.

| How it showed | Cause | Fix |
|---|---|---|
| `shelf verify` passed over an empty store | It read only the stores of its file, and compared only the key with the order | The file must name every store of the backup's order |
| `prune --delete` said "deleted" of a mistyped bucket | It checked no label, and a missing bucket says that the object is gone | Both commands check every label first |
| It said "deleted" of a versioned bucket, which freed nothing | The library cannot tell whether a bucket has versions | Its output, its help and the manual say that old versions stay |
| `decision show`, `wait` and `trace` said "no record of this id" of an approval whose pack was lost | They gave the words of the certificate's refusal | They read the outcome, give it as the service's word, and say that it cannot be verified. They still exit with 6 |
| A retried open said "part of this took effect" | That was the summary of any unknown result | It says that the decision was opened before |
| `fleet status` said healthy after a loss of history, or while a store lacked packs | Only metrics showed a loss, and notes about the shelf counted as slowness | Either makes the fleet need attention |

The status carries those notes in the list that it already had, under two known beginnings. A new field would have changed the frames between nodes, for no more than a flag. Each node that leads glances at one old pack every ten seconds, so an emptied store shows within that time and not within ten minutes.

**Tests.** `old_certificates_come_from_two_directories`, `commands_give_the_outcome_of_an_approval_whose_pack_is_lost`, `lost_history_and_trouble_with_the_shelf_need_attention_and_slowness_does_not` and `the_status_tells_of_an_entry_with_no_good_copy`.

`two_entries_with_no_good_copy_stop_no_backup_and_no_reader_once_every_disk_is_replaced` and `a_backup_that_holds_an_archive_outlasts_a_second_loss_of_history` waited for a healthy fleet after their losses. They now wait until every node is ready, and the status names the loss.

**Cost.** Six small reads of the stores every ten seconds for each node that leads. A fleet that has lost history is not healthy until a retention has passed the loss, so with none it stays so. `can-stop` and readiness do not change. The API's own refusal still has the old words.
