# Pacing opens by their votes

> Opens are paced by the votes that they will cause.

An open costs one signature now and twelve over the next three seconds. [The first pacing](api.md) allowed 1.5 times the recent average,
which still kept the backlog at its limit.

## In the node

The options were compared on a fluid model, which is now a test in `flow/src/opens.rs`: a node offered three times what it carries.

| Rule | Capacity used | Worst backlog |
|---|---|---|
| 1.1 times the average, and no open while the backlog is over 20 ms | 100% | 102 ms |
| Step back to 0.98 of the average, and gain 2% a second | 99 to 100% | 50 ms, the hard limit, in all four cases |
| **Step back to 0.96, and gain 1% a second** | 97 to 99% | 22 to 50 ms |

Closing the door sooner was the wrong guess for the second time. The queue integrates an error that shows seconds late, so any sharp
response swings. The rate has to move slowly, and sit just under capacity.

The slow rate has a price: if capacity returns while demand stays high, it held opens back for 11.4 s, where the first pacing took 6. Doubling the rate in 5 s in place of 10
raised the mean backlog in the model's four cases from 2, 12, 12 and 17 ms to 4, 22, 21 and 26. So only the first climbs are quick. Once demand falls, the pacing ends in 3 s.

A node that is full with no backlog is probably waiting out an outage, so that starts the pacing only after five seconds.

### After a cold start

At first the quick climb went only as far as the rate that the node had carried with ease before. A fresh node has carried nothing, so two slow seconds at the start of a load held it to
their average: `peak,ramp,cores=5` once gave 13,304 decisions a second against 0.1.0's 29,249.

The model shows it. A node idles, gets 48 to 90% of its capacity, and is 4 to 26 times slower for 1.5 to 4 s (six cases). The other columns are the overload test's fourteen cases.

| Rule | Opens refused after the trouble for | Overload: least capacity used | Mean backlog, ms | Worst from 5 to 15 s, mean of the cases |
|---|---|---|---|---|
| Climb to the easy rate | 11.7 to 13.9 s | 93% | 19 | 68 |
| That, and 1.3 times the last two seconds while there is no backlog | 5.7 to 10.2 s | 94% | 35 | 79 |
| No easy rate; the first climb doubles in 1.25 s, and each failed one doubles that | 1.0 to 2.4 s | 95% | 17 | 172 |
| **The same from 2 s** | 2.1 to 3.7 s | 95% | 18 | 116 |
| The same from 2.5 s | 2.8 to 4.6 s | 96% | 17 | 94 |

A backlog says nothing about how much room is left, so a node can only find out by trying, and in a true overload the first try fails. That is the last column. The gain grows with the fourth
power of time: the sixth used 93% of the capacity, and the third refused opens for up to 4.5 s. We hoped that the quick climb would make the floor of the next section needless, but without it no
variant passed that test.

Two rounds of `peak,ramp,cores=5` gave 22,329 and 11,373 decisions a second, against 14,206 and 7,222 for 0.2.0, and 1,267 and 2,820 for 0.1.0. The machine was overloaded by other work and the
builds differ in much else, so that shows little more than their order.

### After an outage

The recent average is the wrong guide there. After two restarts, one node led ten shards where it had led five, and its average held two seconds of nothing. It paced
its opens for 17 s with time to spare, and up to 57,000 came too late. But it had just drained the votes of the outage, which showed what it can do. So the rate has a floor:
its best second of votes, over the votes that an open has long caused.

| Share of that which is trusted | The model's backlog of opens clears in |
|---|---|
| None | Over 27 s |
| 0.7 | 8.2 s |
| 0.8 | 6.0 s |
| 0.9 | 4.7 s |

It is 0.85. On five machines the same fault then cost 15 opens. The first version took the ratio from ten seconds of calm, with the start of the burst in it. Opens come before their
votes, so the floor was too high, and the model's worst backlog went from 71 ms to 306. It now needs twenty seconds, and leaves bursts out.

### Where the backlog is

On one core it is the wait for a signature check, and all of the above was tuned there. Real machines hid it twice.

With eight cores, signatures never queue. The loops fill, the followers' too, and votes took 1.2 s at 1.4 times the capacity. With two cores, the node read its sockets too slowly for any queue of
its own to grow, and refused nothing for three seconds while clients waited. Both show in one place: commits take longer than the quickest recent one (`flow/src/delay.rs`). That
leaves out distance and disks. It counts only while the node is short of CPU by its own work, or every crowded machine would refuse opens.

## In the client

Each `busy` narrowed the shard's one window, which votes share. So refusing opens, which is meant to make room for votes, held them in the
client. Opens now have a limit of their own within the window.

When there are more opens than room, the newest goes first, since the oldest has no time left for its votes. One that is past its submit-by time goes last. A paced node also turned it away, until [that showed no gain](load-control.md).

## Measured

Five 2-core machines, which carry about 50,000 decisions a second, were offered 110,000 (first row) or 125,000. Each cell has clients that drop a busy open, and then clients that retry it.
Rates and rotations are from ten seconds in.

| Commits count when | Decisions a second | Worst rotation, ms | Worst second of votes, ms | Expired |
|---|---|---|---|---|
| The clients have left the loop | 45,400; 44,700 | 2,212; 2,392 | 16,384; 11,665 | 146,610; 108,944 |
| Or the loop is idle under 10% of the time | 49,300; 43,200 | 594; 399 | 3,555; 4,981 | 514; 83,493 |
| **Or under 20%**, two runs | 47,900 and 50,000; 48,700 and 49,000 | 346 and 348; 243 and 230 | 1,073 and 1,720; 3,244 and 2,720 | About 500; 108,000 |

The targets were 90% of the best rate, and rotations under 250 ms. Three of the last four runs kept 92 to 97% of their best ten seconds, and one 83%. Rotations miss, most of all in the first
seconds (up to 676 ms). Opens are cheap, so several seconds' worth get in before their votes show, and a rotation shares its shard's log with those votes. A limit on how fast opens may rise
would prevent that, and would refuse honest bursts too. Retrying clients open decisions that have little life left once the load ends, which is probably where most of theirs expire.

Five 8-core machines kept 153,000 of a best 155,000 when offered 480,000, in one run. Five generators could not keep up with retries at that rate.
