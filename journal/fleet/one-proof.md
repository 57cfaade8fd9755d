# One proof that nobody has more

> One poll proves that nobody has more, for sweeps, reads, orders and rebuilds.

**Decision:** one type, `Ceiling`, says that nobody has more of a ledger. Only `Poll::ceiling` makes one, and only `Responder::testify` makes the answers.
Sweeps, fallback reads, the authority of orders and the losses that admit a rebuild all take it. The survey proves nothing any more.

## The problem

Three rounds of review each found five wrong answers, and each fix added a condition. The [sweep](sweep.md) had a rule with a model behind it. Orders and
rebuilds drew the same conclusion from the survey, which counted any majority, unsure or not, synced or not. These all failed at 0.3.0:

| Schedule | Result | Cause |
|---|---|---|
| A founder misses the growth, and the other founders are wiped | The old epoch is served, and the chain forks | Only the sweeper's own list of peers counted |
| The founders are wiped, one with its list of peers | Committees are gone, and the fleet says `healthy` | The same |
| The new voters are cut off as a move ends, and the old ones die | The shard is rebuilt while it runs | Losing the outgoing voters counted as a loss |
| Wiped witnesses make a majority with some that missed a move | An intact shard is rebuilt | The survey counted unsure nodes |
| The same, with a rotation of the fleet committee | The retired committee writes off a node | The same |
| No witness has synced the fleet committee's link | The status shows an epoch that is then lost | The survey did not wait for a sync |

## The rule

A sure majority will do. So will everyone who is not written off, with each roster and node that any answer names, at one moment.

**Named nodes are asked by whoever names them.** The sweeper may have lost their addresses. Before, a node struck a later one off its list when gossip
showed that it knew no more, which was one more weak read. Now they answer the poll itself, as guests of the wave.

| What to do about a later node | Verdict |
|---|---|
| Wait until somebody has the roster that admitted it | A fleet with every disk empty could never begin again, nor one whose power failed as that roster passed |
| Keep the gossip, and pass on the list | A node that was struck off stayed off, whatever it had learnt since or recalled itself |
| Let an order write it off | Wiped founders know only the first fleet committee, which could then write off the whole true fleet |
| **Ask it as a guest** | Chosen. If it is gone and nobody has its roster, an operator deletes the lists |

Founders that lose their lists of peers too name nobody. They once began again, became ready, and refused the later nodes for ever; or their higher ballot stopped every true node. Now:

- Their contacts count as named. A contact may only have been prepared, and then a power cut costs a wait that the status explains. A timer would avoid that, and be a guess.
- Any unknown caller may prove a later roster, whose nodes then count as named.
- Of two ledgers that contradict each other, the one with the older roster stops. Restarting a node on such a proof would also restart those that are merely late in an ordinary growth.

With old contacts as well, the time until a later node calls is just like a first start.

A second reviewer showed that it was so after the call too. The proof was kept in memory, and what the caller said stopped the founder, so its next start had
never been called. Our test had put the new contacts back first. The later nodes' numbers now go to `node.peers.json` before the caller is let in. Their keys do not:
a number only makes a poll wait, while a key that a stolen node had vouched for would be let in for ever.

A third reviewer called only one founder of three. Once emptied, it caught up from the other two and served their old epoch, with the later nodes' numbers on its disk:
those only made a *poll* wait, and a shard with a leader needs none. A node that holds such numbers now answers nothing but the status.

My first version noted those numbers against the list as it was on the disk. If the roster came in between, nothing ever took them out, and the node was silent for good. A test on real processes found that under load.

**Two are open.** Founders that were not called go on, although the one that was could tell them. And founders that have begun again and changed their own roster
have a fork of the same length, so a later node's proof starts from a version that they have passed. They refuse it and serve old epochs for ever. The handshake should compare
the rosters' hashes, and pass the proof on. A wiped later node that starts beside such founders also stayed `catching up` in 3 runs of 11, until it was restarted; that is not traced. A test that was written for it in 0.9.0 passed 20 times of 20.

**At one moment.** A disk stops counting as lost once its node has caught up. So the holders can be wiped in turn, each answering with nothing. The sweep
had a guard of its own: answering it ended a catch-up, and there is no leader until it is over. That does nothing for an order, whose shard may well have a leader.

| Option | Verdict |
|---|---|
| Orders take only a sure majority | After a power cut nobody is sure, and that is when a write-off is needed |
| Count a node that has run for longer than the poll | It rests on clocks |
| Ask everyone twice | They can be wiped in turn twice |
| **Each answer names its start, and counts only if every start was known before the question** | Chosen, for sweeps too. The old guard is gone |

The unanimous election fixes its voters' starts in the same way. It costs a second round after a power cut. For a boot of 1,000 witnesses in memory,
with `examples/traffic.rs`, before and after all the changes on this page and to the relay's retries:

| For each node | Simulated time | Messages | Packets | KiB |
|---|---|---|---|---|
| Before | 6.3 s | 1,841 | 991 | 122 |
| After | 4.6 s | 2,369 | 758 | 218 |

I did not isolate why it ends sooner. A rotation still costs two packets, and a storm's bytes rose by 2%.

## Orders

A write-off does not wait for its own nodes, or it could never be given. It waits for all others, so after a power cut one order must name every missing node.
The status prints the order only when that would do.

The status must give the epoch that the order names, and may not show one that can be lost. The news that a link passed the gate may be on no disk.

| The epoch for an order is | Verdict |
|---|---|
| The last known to be witnessed | The retired committee gives orders after a power cut |
| The highest that anyone has synced | One holder may be the only one |
| Reported only after a second round has made the news durable | Exact, but a new step in the shard and in fallback reads, and old disks lack it |
| **The highest, once it is witnessed or everyone who answered has synced it** | Chosen. Gossip sees to that in a second or two |

One doubt remains. A shard loses a link, sweeps without it, and goes down before it publishes. Only then does the link reach every witness. The status shows it,
and the shard later drops it. That looks just like a shard that died in mid-sweep after the link was reported, where the order is the only way on.
So the API says that this epoch is no read of the committee. It can also be too old, if the only intact holder is among those that the status finds down. Had that node burnt, the order would need this epoch.

A shard is lost if most of the voters under its ceiling are written off. Only the new voters of a move count, since it may have left the old ones unheard.
The record can also hide a loss, so the survivors' word still counts: all have spoken, none leads, and the *best* log among them is stuck. Any stuck log used to do,
which would have condemned a shard that had left its move and was between two leaders. That word travels in the survey, and is the one thing that it adds to a proof.

## A node that runs and cannot answer

With one link of 55 broken, eleven nodes did not return from a power cut: a node that is alone in its branch was asked only by its neighbour. A branch that seems dead
is now tried through another node as well. A test breaks each link in turn.

A node with a full disk cannot store its promise. I thought of counting it without that, since it is unsure after any restart anyway. But a later sweep could then
pick a lower ballot than one already used, and it could not store a vote either. So the status names it, and advises the write-off once it is stopped.

## What checks it

The [model](../../crates/witness/tests/model.rs) has one function for the ceiling, and now polls for orders, newcomers, lists of peers and damaged nodes. No violation:

| Founders and newcomers | Also | Restarts, write-offs and damage | States | In `cargo test` |
|---|---|---|---|---|
| 3 | A sweep | 3 | 354,902 | yes |
| 5 | A sweep | 3 | 885,498 | yes |
| 3 | An order | 3 | 210,250 | yes |
| 3 | A sweep, with damage | 2 | 145,212 | yes |
| 3 and 2 | A sweep, after a growth that one founder missed | 2 | 838,873 | yes |
| 3 and 2 | A sweep during the growth | 1 | 1,237,861 | no |
| 3 and 2 | An order during the growth | 2 | 4,800,639 | no |
| 3 | A sweep and an order at once | 2 | 8,906,344 | no |

With each of 17 guards off it finds one. It has no unsynced writes, removals or placements; `sim/tests/scripts/ceiling.rs` and its planted bugs cover those.

## What I got wrong

- I deleted the sweep's old guard, believing that fixed starts replaced it. Every script and 400 seeds passed. The model's first run did not: a wiped node answers and catches
  up, and only then is the last holder *written off*. A write-off loses a disk as a restart may, so it now makes the poll ask again too.
- I took the least that anyone held from the wave's last try alone, which may have heard two nodes of five.
- I expected a write-off to pass among four stale nodes and three wiped ones of 13, and only the rebuild to wait. Those seven cannot vouch for the committee either.
