# A census of the disks

> About once a minute the fleet notes which nodes have its witnessed records on disk. If most of those later lack them, the shards wait for an operator. So a minority of a copy's disks no longer wins after a power cut (K2, Y205).

## The problem

A running fleet is copied. The original approves a payment, and loses its power. The copy runs, and one of its disks is mixed in. Its ledgers merely extend the original's, so it won, and the payment read `interrupted`.
A running original [denies such records](bugs/y205-a-copy-only-extends-the-original.md). After a power cut nobody is sure, and four nodes of five may lack a record within the bounds: two have lagged, and two have gone back.

## Options

| Option | Verdict |
|---|---|
| Wait for an operator whenever most nodes lack a witnessed record | It needs an operator within the bounds. To keep the true timeline they would give up most logs, and with them the last minute of decisions. So it is not safe in both executions |
| Compare the copy's hashes with the replicas' outcomes, as [an earlier entry](a-copy-that-wins.md#what-is-not-proved) proposed | The witness would wait for the replay of logs, and it misses a commit that no disk has stored |
| Use the promises of the copy's first sweep, which every node has made | The original's own sweeps raise its promises past them, so it works for one start only |
| **Store who has had the records** | Chosen. It removes the doubt about lagging, which is all that the twin rests on |

All but the last were weighed by reading.

## The rule

1. Five seconds after some ledger has grown, the roster's first sure witness asks who has all its witnessed heads on disk. Each other witness waits five seconds for the one before it, and all rest for a minute once they hear the question.
2. After three seconds it tells everyone the heads and the holders. Each witness stores that, with up to two earlier censuses for the nodes that this one has missed. They lie beside its orders, so `--give-up-timeline` drops them.
3. A [comparison](comparing-a-start.md) names those heads. A node objects if it lacks one that it was counted with, unless its disk is another or it has given that shard up.
4. While a majority of every roster in use objects, the holder passes nothing on, and the status says `FORKED`.

Each such node has had the records synced, so most of the fleet's disks are not what they were. No faults within the bounds do that. A blank node is not counted, since it may yet go back to its own disk.
The first version had [three faults](bugs/y360-faults-of-the-census.md), and the second missed [a copy that had changed its roster](bugs/y390-a-copy-that-changed-its-roster.md).

## Cost

By calculation, a busy fleet of any size pays two waves and one write of each witness a minute, and an idle one nothing. The write has about 35 bytes for each shard, and two for each node. The shards' part counts up to three times while nodes are down. No answer waits for any of it, so regions add nothing.

[On 3,000 nodes](../fleet/three-thousand-before-the-release.md), a census was measured at two waves and 28 MB. It also makes each comparison about four times as large there ([Y490](bugs/y490-a-comparison-carries-the-census.md)).

If most disks go back unnoticed and the power fails, a minority that has the newest records no longer heals the fleet by itself. The operator must choose it.

## What is left

- The copy has half of the disks or more. [The twin](a-copy-that-wins.md#the-twin) then holds.
- So many of the copy's nodes were down from its start that the counted ones, less its disks, are no majority.
- The copy stopped before its census. That comes seconds after a boot, and up to a minute after a resume with memory.

`denials.rs` has a test for the first and the last that is expected to fail. Its seeded test draws the fleet, the copy's disks, a resume or a boot, and the side that is kept. The planted bug is `timelines-take-no-census`.
