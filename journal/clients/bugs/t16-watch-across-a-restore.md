# T16: a watch that ran across a restore failed for ever, or missed a takeover

**Found by** a tester, a model that did not write the code.

**How it showed.** A watch remembered a proposal of an epoch that the restored chain lacked. Each recovery asked for that epoch and failed, in Rust and in Python.
Or it had told epoch 3, the restored chain made another epoch 2, and it told neither that epoch nor its proposal.

**Cause.** The memory held epochs by number, and took the numbers for facts that never change.

**Fix.** It holds the hash too. A recovery checks it against the chain, and if the chain lacks it, none of that committee's epochs counts as told.
An open item whose epoch or whole committee is gone is reported as missing. Comparing numbers alone would fail once the restored chain had caught up.

A state of 0.3.0 has no hashes. Taking all its epochs for untold would repeat every chain at the upgrade, so that is done only if the shard's history has a loss, or the chain is too short.
Python's new field is left out when unset, since its checksum covers the encoding, and a default would have made every old position "damaged".

By reading, a rollback that opens an ended item again hid its alarms in Rust, and all its events in Python. Both now start that item afresh. No test shows this part.

**Tests.** `a_watch_gets_past_proposals_whose_epoch_or_committee_a_restore_has_lost` and `a_watch_tells_an_epoch_whose_number_it_has_told_of_another...`, in `users/alarms.rs`
and in Python's `test_restores.py`, which also has `test_a_position_without_hashes_opens_and_repeats_nothing`.

**Cost.** A hash for each committee and item in the state. After a restore, a rewound committee's epochs come again from the first.
