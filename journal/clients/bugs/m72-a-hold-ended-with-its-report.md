# M72: A hold ended though its key was neither revoked nor pardoned

**Found by** a model tester, on real processes.

**How it showed.** A guardian approved the revocation of a former member's key. That key was paid after a power cut, if the guardian had already accused 16 keys without a seat. It was also paid once a rival had revoked the guardian.

**Cause.** The hold lasted only while its key was reported. But a report can find no place under its reporter's limits, and some end when their reporter is revoked.

**Fix.** The report of a held key ends only when that key is revoked or pardoned, and a pardon of others carries it on. If a revocation is cut short and one of its keys has no report, `lost` is reported and held in its place.
To record every such key would need no `lost`, but a quorum could then add 1,000 reports with each proposal.

**Cost.** Members who revoke a hostile guardian must also pardon what he had approved to revoke.

**After a salvage.** If the shard was lost while such a revocation waited, the hold was only for the reports that had found a place, and ended with those. A salvage now reports `lost` too, if the reporters who are at their limits may be a quorum. That costs a needless pardon if they had named every key. `doubts::a_salvage_holds_for_the_keys_that_no_report_names_until_the_loss_is_pardoned` is in the simulator's `clearance` tests.

**Tests.** The first two in the shard's [`unfinished.rs`](../../../crates/shard/tests/rules/unfinished.rs).
