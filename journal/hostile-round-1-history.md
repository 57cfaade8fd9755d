# A hostile round: retention, locks, the feed, restores and references

*Written by a model that wrote none of the fixes which it attacks. Every time below is the simulator's.*

Most faults of release 0.2.0 lay where two mechanisms meet. This round took each pair that has one of these five. It found one wrong answer and one stall.

## What was found

**A rival chain was answered as done.** After a restore, a committee goes on to epoch 3 by another epoch 2 than the lost one. Someone then proves the lost epoch 2, which removed a key.
The shard compared a proof only with the live epoch, so it answered with epoch 3, as it does when the proof is already in. Only the command line noticed, by reading the whole chain again.
The shard now looks that epoch up, and the command's own check is gone.

**A slow disk opened nothing that has a reference.** What the disk says of a reference is void once more decisions have left memory. If a search takes longer than the time between two checkpoints,
every answer is void. With searches of 1.2 s beside a checkpoint each second, an open waited until the other traffic stopped.

| Option | Verdict |
|---|---|
| Free nothing while a search is out | Under load one always is |
| Remember the keys that left during each search | Exact, but a second set on the path of every checkpoint |
| **After a void answer, free nothing for the time of four searches** | Chosen. It costs nothing until an answer is void, and then little on a quick disk |

I first blamed this for a stall with searches of 0.7 s too. That one has another cause, and stays: a duplicate may need three searches, and a request has 2 s. At 0.4 s it gets through.

## The pairs

`sim/tests/scripts/crossings.rs` runs four of the five at once. References are paid and signed anew, the feed is read from the archive, a takeover waits, and the retention drops history.
Then comes one upset. Each cell marked *crossed* is that schedule, which passed with 40 seeds. One seed is kept.

| | Retention | Lock | Feed | References | Restore |
|---|---|---|---|---|---|
| Restart: each replica in turn | Crossed | Crossed | Crossed | Crossed | Ran: a power cut after it |
| Sweep: a power cut, and one node stays away for three retentions | Crossed | Crossed | Crossed | Crossed | The same, on one node |
| Write-off: three replicas in turn | Crossed | Crossed | Crossed | Crossed | Read |
| Move: to three other nodes, with slow disks | Crossed | Crossed | Crossed | Crossed | Read |
| Refill: each disk in turn | Crossed | Crossed | Crossed | Crossed | Read |
| Repair: a bit in every volume, on each replica in turn | Crossed | Crossed | Crossed | Crossed | Read |
| Retention | | Crossed | Crossed | Crossed | Read |
| Lock | | | Crossed | Crossed | Read |
| Feed | | | | Crossed | Ran: an executor that holds a payment for a freeze which the restore lost |
| References | | | | | Ran: paid, pending and lost ones |

The schedules with a restore ran on real processes. Two more crossings cut the quorum for longer than the delay and the retention, and make checkpoints, lookups and searches late.
A crossing only runs a lock beside the feed and references. It aims nothing at those two pairs, because I saw no state that they share.

## Doubts that the authors had

| Doubt | How it was tried | Finding |
|---|---|---|
| A short rival chain is answered as done | Ran | True, and fixed |
| A flapping service credits a lock a second for each outage | Ran: 200 outages of 3 s, under a lock of 20 s | With up to 50 ms between them it stayed shut. With 200 ms it opened, after 17 reads had shown it waiting |
| A trim on the leader's word, and then a rollback of most of the shard | Ran | The node that trimmed says `interrupted`, and its feed tells of a gap. The others still give the outcome. Nothing is denied or skipped |
| A stream that lags misses the last `vetoed` | Read | True. It leaves the reader too wary, and streams do not promise endings |
| A wait that began before an upgrade has no alarm | Read | An upgrade stops every node, which interrupts the wait |
| A lost node's key can claim a delay that fits | Read | It needs a node that lies, and has [a true twin](proving.md). Left |
| The date of a backup by 0.2.0 has no checksum | Read | An earlier date widens only the case above. The restore prints it. Left |
| Two restores can draw one generation | Read | No choice among 15 bits ends that. Left |

The first form of the schedule with the trim took the disk's room in the instant before a burst. On a later build a write then failed, and the node freed nothing in 30 s. That is the
[case that is left](full-disks.md#what-is-left) of another program taking the last byte. The schedule now gives the node time to measure its disk.

One more came from reading, and was not tried. An order that closes proving names no restore. Until its deadline, whoever has a copy could give it to a second restore of the same network.

## The outside check

It broke three rules on a sound fleet, and was wrong each time. It took `"alarm": null` in JSON for another event than the same one over gRPC, where the field is absent. And it did not know that
an epoch over gRPC now states its hash. It now checks that hash. It also holds alarms to one order on all nodes, and to being printed once, from which they had been exempt.

It used to release whatever the executor held, unjudged. A held approval must now have met a freeze. It still cannot tell that an approval was paid which should have been held.
