# Storing that a record has passed

> From level 8 an epoch is revealed only once most witnesses have stored that it is witnessed, so a copy of the fleet cannot replace it in silence (V31). That costs a lone rotation a second wave.

## The problem

A tester copied a running fleet, rotated on both sides, and mixed the disks. The copy won, and the status said `healthy`.

The first explanation was that a timeline is told apart by its first generation, and that the original had begun none. That was a wrong guess: witnesses compare digests, and would have seen the conflict.
The cause was that a witness stored the news that a record is witnessed only with its *next* write. An idle fleet never makes one. So the original's last rotation lay on every disk as merely accepted. That is also what an orphan looks like, and the copy had a higher ballot, since it had restarted.

## Options

| Option | What it costs | Verdict |
|---|---|---|
| Store the news within some seconds | One write for each quiet spell | It passes the tester's schedule, but not if the original loses power just after its answer. It is kept for marks and hashes |
| Announce at once, and answer without waiting | A second wave that nobody waits for | The window shrinks to one wave, and stays |
| Count the disks that hold the record | Nothing | With two of five replaced, one disk may be all that is left of a majority |
| Never let one unsure witness cut another's record | Nothing | A true orphan that meets a power cut would need an operator, within the bounds |
| The same, but each sweep by a sure majority records what it has orphaned | A new record, a new field in every tally, and a rule for fences, which have no log to record in | Weighed on paper only. It would cost a rotation nothing. It still needs an operator when a lost disk returns with an orphan, and it misses a resumed copy that sweeps. [A later look](two-rounds-are-needed.md) found that no such rule can be exact |
| **Announce before anything is revealed** | A second wave | Chosen. It is exact, has no new format, and was already done for the birth of a generation |

## What was built

- **A change passes in two steps.** A change is any record but a mark or the hashes of outcomes. The next gate carries the news of the one before, so a busy shard sends no more waves than it did. Only a gate with no successor needs one of its own.
- **A fallback read does the same,** and shows only the prefix that it has read. It used to show all that its own copy knew.
- **The second wave goes the way that the first has found.** Without that, a leader that most nodes cannot hear took 7.9 s for a rotation, and broke its test's limit of 7 s.
- **Marks and hashes are stored within about eight seconds.** At the peak every shard makes marks all the time, so a second wave for each would fall on the path of votes.
- **Copies that resume with their memory** have one ballot and one generation. A poll kept only the longest witnessed prefix of each ballot, and the status named a timeline by its generation. Both now tell such sides apart.

## Cost

These are simulated times and counts, for 300 witnesses and 60 shards, with the cure taken out and in.

| | Before | After |
|---|---:|---:|
| The gate of a lone rotation, ms | 21 | 44 |
| The last gate of a storm of 100 a second, ms | 56 | 80 |
| The same at 2,500 a second | 81 | 129 |
| A node's packets in a second of those storms | 92; 122 | 96; 127 |
| Its syncs | 43; 63 | 45; 66 |

An open under a new epoch waits for the same gate, so it pays too. No real fleet was measured for this entry.

## The attack

Another model attacked the design on paper.

| Attack | Answer |
|---|---|
| The leader dies between the two steps | Its successor publishes the same tail, and announces it too. The scripts kill the leader there, and let a fallback read go first |
| A record passed at level 7 | It is stored within seconds of the upgrade, as a mark is |
| The majority that has stored it erodes | A witness that catches up gets the news with the records, and stores it in the same way |
| Running copies with their memory meet restarted originals | The running side is live by definition. An original that has the news stops and keeps its data |
| A withdrawal rests on a mark | True. It can be lost in the original's last seconds, which the promises now say |

An original that had nothing witnessed after the copy still loses to it. [No design can end that](a-copy-that-wins.md), though one could narrow it.

## Checks

`timelines::copies` cuts the original's power at the very answer, and draws the fleet's size, the last deed, the copy's history and the mix of disks.

| With this taken out | Of its 40 seeds, these fail |
|---|---|
| The whole cure | 38 |
| The announcement by a fallback read | 10 |
| The late write for marks | 3 |

Two tests of cost now allow two waves at level 8. Three scripts had passed by the luck of a race, which the new timing lost:

| Script | The race | Now |
|---|---|---|
| `so_does_a_sweep_end` | It signed for the old generation if a fallback read was faster than the sweep | It waits for the new generation, for as long as it waited for the answer |
| `a_history_is_copied_from_a_node_that_has_led_its_shard_and_left_it` | The former replica stands only if a voter polls it before gossip arrives | It searches for a moment at which that happens. Its planted bug is still caught |
| `forwarded_polls_keep_no_other_request_from_its_leader` | One batch of 50 polls took a detour, and so held its places under other names | It counts the polls that any node forwards, and still demands all 200,000 |

A fourth failure was a true fault, which 1 of 200 seeds had before and 4 after. A dozing follower stands when its leader's frame comes late, but a heartbeat just behind that frame called the election off. Frames of the next 50 ms now count as late too, and none of 600 seeds fails.

## A move overtook the answer to its own order

`no_power_cut_brings_back_the_need_for_removed_nodes_that_could_be_wiped` began to fail about once in ten runs on a busy machine, since `fleet remove` outlasted its ten seconds. That test holds each write of a witness back by 400 ms.
With that delay the command took 3.0 s on 0.9.0. Now it took either about 5 s or about 8.5 s, six times each in twelve runs.

Nodes follow a new roster once it is witnessed, but the order is answered only after the second wave. In between, the fleet committee's own shard could begin its move and change its leader. A longer timeout would only have hidden that.

**A wrong guess** was that this race was the whole cause. With the move held back alone, the command took 6.4 to 10.5 s, which was worse. The second wave had also pushed the answer past a node's patience of 2 s, so the client asked again. A retried order waited for every change in the ledger, and so chased the records of the moves that it had itself set off.

| Change | The command's time in twelve runs, on a busy machine |
|---|---|
| None | 4.4 to 9.0 s |
| The shard enters a joint membership only once its changes of the roster may be revealed | 6.4 to 10.5 s |
| **That, and the answer to an order that is done waits only for the roster's record and the fleet committee's epoch** | 2.5 to 4.1 s |

The first change adds no new dependence, since the move's own records come later in the same ledger. The second asks of a retry what the first attempt already had to wait for.

### A second model's attack

| Attack | Result |
|---|---|
| A retry is answered before its own record has passed | It is not. Once the log has marked that record and dropped it, the retry waits for the whole marked prefix |
| The move waits for a second wave that nobody asks for, since the leader has restarted and the client has gone | The new leader publishes the tail by itself, and the shard moves |
| The guard holds up other shards, which have no roster in their ledgers | It then compares the log's mark with the gate, and a gate begins at that mark |
| The first change's reason is wrong | True. A gate shuts only at the end of a joint membership, whose record lies past the order's. So a first attempt has always been answered by then |
| Then the first change can be deleted | **A wrong guess.** With equally slow witnesses and one shard it gained nothing, but it does in the table below |
| A retry arrives while the gate is shut | It waits for the end of the move, as every answer does. That stays |

Each change was then taken out alone, in 400 simulated removals. They drew 5 to 9 nodes, 1 to 8 shards, the replicas to remove, and up to 1.2 s for a witness's write.

| | Mean time to the answer | Longest |
|---|---:|---:|
| Both changes | 1.32 s | 3.5 s |
| The move is not held back | 1.36 s | 3.6 s |
| The answer waits for every change | 2.73 s | 9.9 s |

So nearly all of the gain is the second change's. The first saved over 60 ms in 30 of the 400, at most one wave, and never cost as much.
`order_answers.rs` has a script that fails without each change, and one for each of the first two attacks. Neither change guards a promise, so neither has a planted bug.
