# M112: A thief was paid after a total wipe

**Found by** a model tester of [M85](m85-a-refounded-committee-paid-the-thief.md)'s fix, on real processes.

**How it showed.** A committee revoked a key after its payer's last run. All disks were wiped, and accepted as empty. The thief sent the public founding again, and the executor paid him once it had `--allow-gaps`.

**Cause.** Only a restored shard doubted its foundings.

**Fix.** So does a shard that first serves while most of its replicas say that they have lost a disk. Its leader logs that with the adoption, from level 7. While such a shard is down, its witnesses say `unknown`.

| Other cure, not built | Fault |
|---|---|
| Go by the generation's cause `wipe` | One replica's loss gives that cause, as when one founder is killed in its first start |
| The executor holds what it has served across a loss | The libraries would still pay, and most losses keep every epoch |

**Cost.** On such a fleet each new committee must pardon `lost` before it pays. That includes a new fleet whose nodes needed `--accept-empty`, since no node can tell it from a wiped one. The witnesses do go by the cause, so a few other fleets' payers wait while their shard is down.

**Still open.** A fleet that is rolled back to before the founding sees only a power cut. One that keeps a minority of old disks sees a salvage, and so does a shard that loses its disks again, which forgets the wipe. Nothing is held there, or below level 7.

A second model tester showed that a fleet which also loses its `node.peers.json` begins again at level 6. So it is not held, even after `finish-upgrade`. To log the wipe as the level rises would cure that in part, but could also hold a fleet that 0.8.0 founded with `--accept-empty`, with no word in the order's review. That is untried, and so is a record of the wipe in the ledger, by which a salvage would recall it.

**Tests.** `lost_revocations::nor_if_he_sends_it_to_a_fleet_that_was_wiped`, and the next two, which are expected to fail.

**In 0.10.0** [a founding names its generation](../../consensus/bound-foundings.md), which ends these cases and replaces the hold.
