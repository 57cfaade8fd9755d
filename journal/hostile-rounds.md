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

The price: a removed voter is in no wave, and hears of a record by gossip. While a quorum needed one, a rotation took a second or two longer. Round 2 ended that.

### Only read

- `Poll::keep_answers` drops its answers when the local copy shrinks, and I found no way round that. No schedule made a copy shrink during a sweep.
- A witness that has lost a whole sealed segment proves its place by a later record. If it alone holds that one, nobody can lend, and it cuts its ledger short. Sending the record with the question
  would mend that. It takes a ledger of 16 MiB, and I did not script it.
- Damage to a batch's changes in the open segment drops all that follows. With two more disks of five lost, that did lose an epoch. [It counts as a lost disk](../docs/storage.md#what-is-set-aside), so that was a third.
- A write-off is acknowledged before any disk has it, so after a power cut it may have to be given again.

## Round 2, the fixes of round 1

The reviewer was again an AI model (Claude) that wrote none of the fixes, and every schedule ran in the simulator. **It found five wrong answers** (1 to 5), a lost order, a stuck shard
and two needless waits. The new schedules are in `gate.rs`, `stalled.rs` and `orders.rs`. Each failed before its fix, and each fix has a planted bug. Only these pairs were run, so the round is not a clean one.

| | Pair | Schedule | Result | Fix |
|---|---|---|---|---|
| 1 | Refill, sweep | Five nodes of nine hold epoch 2. Each gets an empty disk with a slow witness, once the last is ready. The power fails | Epoch 1 after epoch 2 | A node is ready only once its witness has synced what it copied |
| 2 | Repair, restart | Two of the three holders of epoch 4 are wiped. The third has a damaged link to epoch 2, whose other holder is down. A sure witness that never had it denies it | Epoch 2 after epoch 4 | A denial counts only from a copy that is not behind the asker's, or if the asker's own log supplies the record |
| 3 | Repair, sweep | The same on 15 nodes, after a power cut. The eight that were asked left out the one that was down | The same | A round asks the whole roster, and ends early only after a denial |
| 4 | Repair, sweep | The third holder has lost that link's whole segment. The lender has the link, and nothing later by which to prove its place | The same | The question carries the record that follows the gap |
| 5 | Repair, restart | As 2, in the log. The denial comes from a deposed leader that was frozen with its clock | An approved decision read `interrupted` | A leader's denial counts only from the asker's stored term on |
| 6 | Write-off, restart | The power fails just after a write-off is acknowledged | The fleet waited for that node again | The answer waits for the entry node's sync |
| 7 | Move, sweep | Only two removed voters have the last mark, and the others are already fetching it from a leader that has lost it | The shard swept for ever | A fetch that has failed turns to whoever last spoke of the prefix |
| 8 | The gate | One replica of three and one relay are dead, in a fleet of 40 | The wave ended before it reached a voter, which waited 1,603 ms for gossip | A voter whose witness lacks a record asks its leader at the next tick: 281 ms |
| 9 | Streams | A cut between a node and the leader, on 100 seeds | In 7, the read gave up just as the first probe left | It waits for a probe's answer: none in 300 |

Findings 2 to 5 are one mistake. Giving up a record was excused as one more lost disk, so nobody had asked whether the node had to give it up. In each, a good copy existed.

The fix of 8 uncovered 7, in one of the 16 seeds of a script from round 1. With both fixes, 640 more runs of it pass, on 406 seeds.

### Ran, and found nothing

- `a_zone_that_returns_brings_no_second_wave_of_waits` passed on 400 seeds, before these fixes. It bounds a wait at 100 ms and a lost request is sent again after 700, so it must fail on a network that loses frames. I changed nothing, and did not run it on one.
- Round 1 replaced the test of a record that only the logs hold. The old one still passes, and the new one has the same faults with slower witnesses, and also checks the last answer.

### Only read

- A copy that shrinks during a sweep. It now takes the word of every node, or of one that holds as much, and `keep_answers` drops its answers then. I found no schedule that would need it inside the promises.
- A replica also calls its history whole one sync early. But the next restart needs a marker, which a majority syncs after all that it had staged, so a minority of disks cannot take every copy.
- A removed voter whose ledger is stalled by damage tells a sweep less than it holds. If it is also the only holder left, the sweep can miss a record. Most of the fleet must be lost first.
- A node asks the roster that it knows and its contacts. If the damage hides later rosters, it does not ask the nodes that joined since.
- A destroyed batch in the open segment is not closed, since no peer has that node's batches. [The promises](../docs/promises.md) now count it as a lost disk in so many words.
- An order is on one disk when it is acknowledged. If that disk is lost in the power cut that follows, the order may have to be given again.
