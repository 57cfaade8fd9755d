# M72: A hold ended though its key was neither revoked nor pardoned

**Found by** a model tester, on real processes.

**How it showed.** A guardian approved the revocation of a former member's key. That key was paid after a power cut, if the guardian had already accused 16 keys without a seat. It was also paid once a rival had revoked the guardian.

**Cause.** The hold lasted only while its key was reported. But a report can find no place under its reporter's limits, and some end when their reporter is revoked.

**Fix.** The report of a held key ends only when that key is revoked or pardoned, and a pardon of others carries it on. If a revocation is cut short and one of its keys has no report, `lost` is reported and held in its place.
To record every such key would need no `lost`, but a quorum could then add 1,000 reports with each proposal.

**Cost.** Members who revoke a hostile guardian must also pardon what he had approved to revoke.

**Left.** If the shard is lost while such a revocation waits, the hold is for the reports that did find a place. Their pardon ends it, and nothing names the other key.

**Tests.** The first two in the shard's [`unfinished.rs`](../../../crates/shard/tests/rules/unfinished.rs).
