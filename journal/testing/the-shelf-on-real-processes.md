# The shelf, tried on real processes

> A model that wrote none of the shelf killed its nodes, rolled them back and spoiled its stores. No answer was wrong. The scrubber never mended a pack that was cut to no bytes, so a second fault could lose it. `bbb3babc` has the fix.

## The setup

I set the shelf up from [its page](../../docs/shelf.md) alone, and the four steps worked at the first try. The nodes were a development build from before `bbb3babc`, on a machine whose 32 cores had a load of 25 to 130. Each fleet had two shards, five nodes and a window of 8 s, unless its row says otherwise. One store was a directory, and the other was a directory or MinIO on loopback.

Two clients made about five decisions a second with the command line, in six committees of 2 of 2. Payloads had 20 bytes to 16 KB, or up to 60 KB in the two runs that aimed at trimming. One decision in five was rejected with a reason, and one in a hundred stayed open for 15 s.
The script noted each outcome that it was told, and fetched that certificate at once. A third client read old ones all along. Every later certificate had to verify, and to equal the first in all but its receipt and the roster's history.

## The schedules

| Schedule | Outcomes told | What followed |
|---|---|---|
| 84 rounds of SIGKILL, which ended 251 processes. 64 came within 0.3 s of a new object in a store, and two after a change of a node's files. They took the leaders, the followers, any two nodes or all five | 1,189 | All were whole, also in an export. `shelf verify` read 240 packs, and 19 more were in no list |
| 12 rounds of kills as a checkpoint or an archive appeared or a file was deleted, with a window of 4 s. Then each node was wiped in turn, and one store was taken away | 418 | All were whole |
| Three nodes and MinIO, with a window of 12 s and 12,445 further decisions of 60 KB. A node was killed twice as a segment began, and twice as one was deleted | 1,433 | All were whole, and so were 1,000 of the further ones. Each store had 727 MiB, and each node 220 |
| Seven nodes with three replicas. Copies of running nodes were put back after 25 s: one replica, a whole shard, the whole fleet, two replicas, and a whole shard again | 1,580 | Nothing from before a copy was lost, and nothing at all while one replica was left. Otherwise 274 later ones read `interrupted`, and four read `open` again, as [the promises allow](../../docs/promises.md#if-most-of-a-shard-is-rolled-back). Packing went on each time, and the other 1,302 were whole at the end |
| Every pack of one store got a flipped bit, was cut, grew, or was replaced by another pack. Then the same in the other store. Then one store was emptied and labelled, the two changed places, and one and then both were taken away | 1,270 | The scrubber had mended each store within 20 s, with 354 puts in all. One object stayed in a single store, and I took it for a pack that a kill had left unlisted. The refilled store alone gave all 1,076 certificates of that time. With both gone, old certificates and an export got `busy`. `label` refused the exchanged stores |
| MinIO was paused for 35 s, and later killed. Each node was then wiped in turn, one of them with both stores away. The fleet was backed up under load, drilled and restored | 1,108 | Each refill took under a second. All 814 from before the backup were whole in the drill, which put nothing in the directory. The restored fleet packed again, and its own backup verified |
| Every pack of one directory was replaced by a named pipe, so that reads hang. Then the same in the other | 892 | All were whole, and the nodes still stopped within a second |
| A retention of 2 minutes, a prune of 27 packs, and a restore of that backup | 1,045 | None was missing that had ended in the last 95 s. Older ones were whole or past the retention. `prune` refused the drill's backup |
| Three nodes were given the order after 20 s of load. Six joined, and the first three left. Then all were given a wrong key, and then the right one | 637 | With the wrong key old certificates got `busy`, and the status named every node. All were whole afterwards |

## How long a certificate takes

These times are of the whole command, which also verifies.

| Case | Median, ms | Longest, ms |
|---|---|---|
| 73 reads after a restart, each of which raised `quorate_shelf_fetches`. Packs averaged 4 MiB, and the load was 24 | 24 | 38 |
| Sweeps by four readers with both stores up, at a load of about 100. Only about a tenth of these reads needed a fetch | 25 to 80 | 256 |
| The first reads after a restart, while one store hangs | 47 to 67 | 580 |

So the goal of 200 ms was met on loopback, unless a store hung or the machine was overloaded.

## The find: an empty pack was never mended

Cut one pack to no bytes in one store, and wait for ten windows. It was still empty, in a directory and in MinIO, and the status said that the store "does not answer". The library gives an error for a range that begins past an object's end, and the scrubber took that for an outage.

An empty file is a common way for a copy to fail. In the first run of the fifth schedule I emptied one store while the other had such packs. Some packs then never came back to the emptied store, and a certificate got `busy` after the store had its label again. I ended that run, and repeated it with packs that were cut to one byte.

`bbb3babc` takes such an object for a damaged one, and has a unit test on a directory. It also mends the advice `quorate shelf label`, which named no command. With it, the script that had shown the fault passed on a directory and on MinIO.

## Smaller things

- With both directories gone, the nodes counted about 7,600 failed fetches, most likely in the 10 s for which one export was retried. Each failure seems to be retried with no pause, which a store that bills its requests would charge for.
- `fleet shelf status` said that no node lags or has met a fault, 35 s after a store had begun to hang. The metric of lag did show it. The manual says that the status waits for a minute.
- In the run with large payloads, the clients' rate fell to about a fifth for 70 s, with no failed request and no warning. That fleet shared its disk with other work, and I did not trace it.

## My stumbles

- My first sweeps proved little, since `quorate_shelf_fetches` was still 0. With a window of 8 s, nodes began to read from the shelf only after about a minute. I lengthened the runs, and checked that metric in each sweep.
- A fleet with 10 MB of history gave no disk back. The log is deleted in segments of 256 MiB, which the manual now says. That is why the third schedule exists.
- My check called 906 restored certificates wrong, because they also carried the roster's history. I mended the check and ran that schedule again.

## Not tried

I tried no cloud store, TLS endpoint or network file system, no full store, no shelf with a single store, and no shelf on a fleet that was upgraded from 0.9.0. The kills were aimed by watching files, so I cannot say that they met every step. A killed process also loses no unsynced write. I did not measure the CPU at the peak, or the refill of a large node.
