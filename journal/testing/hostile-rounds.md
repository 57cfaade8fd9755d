# Schedules aimed at pairs of mechanisms

> Schedules aimed at restarts and moves, two mechanisms at a time.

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
- Damage to a batch's changes in the open segment drops all that follows. With two more disks of five lost, that did lose an epoch. [It counts as a lost disk](../../crates/store/README.md#what-is-set-aside), so that was a third.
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
- A destroyed batch in the open segment is not closed, since no peer has that node's batches. [The promises](../../docs/promises.md) now count it as a lost disk in so many words.
- An order is on one disk when it is acknowledged. If that disk is lost in the power cut that follows, the order may have to be given again.

## Round 3, verdicts and stalled ledgers

The reviewer was again an AI model (Claude) that wrote none of the fixes, and every schedule ran in the simulator. **It found five wrong answers**, so this round is not clean either.
The schedules are in `stalled.rs` and `orders.rs`. Each failed before its fix, and each fix has a planted bug.

| | Pair | Schedule | Result | Fix |
|---|---|---|---|---|
| 1 | Repair, sweep | The three founders of seven nodes are wiped. Each later node has damage before the order that added it, and a slow disk | Epoch 1 after epoch 3 | Gossip says whether a copy is stalled, and the founders go on waiting for such a node |
| 2 | Repair, move | Only two removed voters have the last mark. One is wiped, and the other is stalled | A withdrawal read `interrupted` | A stalled voter tells its leader nothing |
| 3 | Repair, write-off | Of the three holders of the fleet committee's epoch 2, two are cut off and one is stalled | The retired committee wrote off both | A stalled node names no epoch in a survey |
| 4 | Move, write-off | Two replicas were replaced and written off, and the present ones are down. The entry node missed the moves, or has them behind damage | It accepted a rebuild of an intact shard | A survey asks every witness if it has more of a ledger that seems lost. If one has, the order waits |
| 5 | Repair, move | A replica's witness has missed four moves, and the power fails. Its log has a damaged entry. The replicas that left are wiped, and lack it. Two successors are wiped too, and the two that have it are down | An approved decision read `interrupted` | While its witness is unsure, a closed replica also asks the members that its own log names |

Findings 1 to 3 are one mistake. A stalled copy was kept out of sweeps, but three other messages passed off the part before the damage as all that the node held.
Finding 4 is the rest of round 1's fifth, whose fix heard only from the shard's own replicas. I did not put every shard's placement in every status, since a survey would then grow with nodes times shards.

The price of 3: if the stalled node is needed for the majority and only dead nodes have its record, no order passes until its disk is emptied. That is a third lost disk of five.

### Ran, and found nothing

- A stalled fleet ledger that hides later rosters, with the only good copies on later nodes. Round 2 was wrong to fear it: a real node's contacts include all of `node.peers.json`.
  The simulator's do not, so the script sets them, and random runs still lack them.
- A write-off whose one disk is lost in the power cut. The fleet waits, takes the order again, and loses nothing.
- Finding 2 with both removed voters stalled, on four seeds, before its fix.

### Ran, and is not fixed

- Finding 3 with that holder wiped: the retired committee's order is accepted. In the twin it never rotated and the two are dead, so the order must pass. [The promises](../../docs/promises.md#others) now say so.
  They say the same of finding 4, which I only reasoned.
- `rules/audits.rs` is **less strict** than the two tests that it replaced. Those had a forged signature leave no trace, and the true one succeed after it. If a node wrongly lets one through:
  the member's true approval is acknowledged as a repeat, and struck out with the forgery; after a forged rejection, it is refused as `already_voted`; and the true proposal is
  acknowledged, and ends as `interrupted`. [That price was chosen](../speed/rival-storms.md#audits), and it takes a faulty node. By reading, no forged signature reaches a link and no forged vote ends a proposal.

### The verdicts

The last column names what a script of any round has paired it with, as far as I read them. I did not run every verdict against all five mechanisms.

| Verdict | On whose word | Paired with |
|---|---|---|
| Cut a ledger short | Every node of the roster and every contact, or a sure witness that is not behind | Restart, sweep, refill, and now a grown roster |
| Cut a log short | Every replica on record, or a leader of the stored term | Restart, refill, move (5) |
| A later node knows nothing more | Its own | Sweep (1) |
| A removed voter has nothing more | Its own | Sweep, move (2) |
| The fleet committee has no later epoch | A majority's | Restart, write-off (3) |
| A shard is lost | A majority's | Move, write-off (4) |
| Drop a replica whose checkpoint cannot be replayed; close a leader that cannot read an entry; call an entry lost | As for cutting a log | Only read |
| Copy the history again after a trim | The same, and one sure replica that has trimmed it | Only read |
| A history is lost, or a hole is skipped | Every replica, in three rounds | Only read |
| Copy a ledger anew | A higher ballot that lacks a witnessed record | Only read |

### Only read

- `keep_answers` with a copy that shrinks is still without a script. Giving up needs every node's word, which also ends the sweep, unless another node is stalled.
  The schedule would be: a power cut, a sweeper with a damaged and unwitnessed end that nobody has, and a second node whose repair is slow.
- The fix of 5 needs a membership that can be read. If the damage is in the only entry or checkpoint that names the successors, they are still not asked.
- A node that has accepted a move, and lost the news that it was witnessed, still judges a loss by the placement before. To script: finding 4, with a power cut before anyone has saved that news.
