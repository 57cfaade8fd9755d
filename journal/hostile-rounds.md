# Schedules aimed at pairs of mechanisms

Most wrong answers lie where two mechanisms meet. In each round a fresh reviewer aims schedules at such pairs.

## Round 1, restarts and moves

The reviewer was an AI model (Claude) that wrote none of the fixes. Every schedule ran in the simulator, on the shipped code, so nothing here is a measurement
of real machines. It found five wrong answers or lost copies, and no stuck shard. The schedules are in `sim/tests/scripts` (`sweeps.rs`, `moves.rs`, `orders.rs`, `last_copy.rs`) and `sim/tests/repair.rs`.

A move includes a change of roster, and a write-off includes a rebuild. One schedule often covers several pairs. A power cut is always followed by a sweep.

| Pair | Schedule that ran | Found |
|---|---|---|
| Restart, sweep | The witnesses of two replicas of three lag. The power fails, and every other disk is lost | **1** |
| Restart, write-off | A node that was cut off with an orphaned epoch of the fleet committee returns, and is given an order | **2** |
| Restart, move | The power fails at 50 moments after an order that removes two replicas of three. One disk is intact, wiped, rolled back or written off | Nothing in 200 runs |
| Restart, refill | The power fails while one replica, or two, copy the history | Nothing |
| Restart, repair | After a power cut, six nodes of seven have a damaged link, and each replica among them a damaged entry | Nothing in 12 seeds |
| Sweep, write-off | The power fails at 60 moments after a write-off and a rebuild, which are then given again | Nothing |
| Sweep, move | Only two removed voters still hold the last mark. Then: a replica leaves, and its shard loses every disk | **3**, **4** |
| Sweep, refill | The sweep begins while replicas copy, as under restart and refill | Nothing |
| Sweep, repair | The last holder of a link has damage in the link before it | Nothing, but see below |
| Write-off, move | A node misses two moves, returns, and is asked to write off the replaced replicas and to rebuild | **5** |
| Write-off, refill | One replica of five is copying when the power fails, and another is written off | Nothing |
| Write-off, repair | As under restart and repair, with the seventh node written off | Nothing in 4 of those seeds |
| Move, refill | Three replicas of five are removed, and the other two get empty disks at five moments of the move | Nothing |
| Move, repair | As under restart and repair, during a removal | Nothing in 4 of those seeds |
| Refill, repair | As under restart and repair, with the seventh node a wiped replica | Nothing in 8 of those seeds |

The suite keeps fewer moments and seeds of each. Each finding has a planted bug.

| | What went wrong | Fix |
|---|---|---|
| 1 | An acknowledged withdrawal read `interrupted`, though its shard had lost one disk of three | [Below](#promise-d-when-most-of-the-fleet-is-lost) |
| 2 | The orphan's members wrote off a node. A majority held an epoch of the same number, but it was a rival | An epoch that is not known as witnessed counts only if that majority holds it under the same ballot |
| 3 | With 1 fixed, the same loss in one seed of 7, since no sweep asks a node that is in no roster | The winner waits for the word of such a voter, and sweeps again while that one holds more |
| 4 | The replica deleted the last copy of the log. The voters were whole, but their log had begun again | It names its last committed entry, and sets its log aside if they have lost that |
| 5 | The status called a serving shard lost, and the same test admits a rebuild | A survey carries placements, and no shard is lost by an old one |

### Promise D when most of the fleet is lost

A majority of the fleet need include only one replica, so losing one of a shard's disks could lose every witness of a record.

| Option | Verdict |
|---|---|
| Each replica gives its witness the records that it replays | It was in place. The sweep can end before the replay, and a checkpoint forgets the record. Deleted |
| Hold checkpoints, or the log's note that a record is witnessed, until the witnesses have synced | My first idea, and not built. A record that only the log holds looks unreported to a sweep, which must then interrupt what it ended |
| **The gate also waits for the witnesses of most voters** | Chosen. Each tells the leader what it has synced, while the wave runs. Opens and votes that do not wait at the gate pay nothing |

The price: a removed voter is in no wave, and hears of a record by gossip. While a quorum needs one, a rotation can take a second or two longer.

### Only read

- `Poll::keep_answers` drops its answers when the local copy shrinks, and I found no way round that. No schedule made a copy shrink during a sweep.
- A witness that has lost a whole sealed segment proves its place by a later record. If it alone holds that one, nobody can lend, and it cuts its ledger short. Sending the record with the question
  would mend that. It takes a ledger of 16 MiB, and I did not script it.
- Damage to a batch's changes in the open segment drops all that follows. With two more disks of five lost, that did lose an epoch. [It counts as a lost disk](../docs/storage.md#what-is-set-aside), so that was a third.
- A write-off is acknowledged before any disk has it, so after a power cut it may have to be given again.
