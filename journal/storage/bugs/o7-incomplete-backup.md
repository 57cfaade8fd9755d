# O7: an incomplete backup was called whole

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** An entry was damaged on every node. The backup exited with 0, and `--verify` said "whole", each beside a warning. The restored certificate could not be read.

**Cause.** Such backups had first failed for good. The cure for that made them succeed, and left the lack to a warning that no scheduler reads.

**Fix.** The backup is still committed, since it is the best that can be had. It and `--verify` then say "incomplete", and exit with 10.
`--verify` reads the extent of each history from the files, since a manifest of 0.2.0 has none.

**Tests.** `an_entry_that_is_damaged_on_every_node_stops_no_backup_and_is_kept_by_an_earlier_one` and `two_entries_with_no_good_copy_…` had asserted the exit code 0, and now assert 10.
No test has a backup of 0.2.0 that lacks a history.

**Cost.** A fleet that has lost an entry or a history gets 10 from every backup, until the retention drops it. `cluster restore` of such a backup exits with 0, and names the lack.
