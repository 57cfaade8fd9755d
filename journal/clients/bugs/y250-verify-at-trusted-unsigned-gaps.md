# Y250: `verify --at` trusted an export's unsigned gaps

> Whoever edited an export could take a loss out, and have `--at` name an epoch for a time that the shard had lost. It now also goes by the gaps in the signed list.

**Found by** a model, by reading.

**How it showed.** A restored fleet was exported with `--allow-gaps`. For a time within the loss, `verify --at` exits with 6. With the gaps deleted from the file's last line, it named the backup's epoch.

**Cause.** The gaps were taken from that line, which is older than [signed lists](../signed-lists.md). Each list signs all the history's gaps, but only the check of completeness read them.

**Fix.** `--at` adds each gap of an export's latest list that the last line does not cover. That line still counts, since an exporter may know of a longer gap. It costs nothing that can be measured.

**What is left.** The table of dates in that line is not signed. By editing it, one can hide that an epoch may have been dated early. To sign it would change the bytes of a list, which 0.10.0 has released.

**Test.** `to_accept_one_loss_hides_no_later_one` in [`audits.rs`](../../../crates/quorate/tests/users/audits.rs), on real processes.

`an_edited_table_of_dates_is_noticed`, in the same file, shows what is left, and is expected to fail. A second receipt over the table would leave the list's bytes alone. But an editor could take that out too, so every export of 0.10.0 would have to count as doubted, and the protobuf, the vectors and three clients would change. It was not built.
