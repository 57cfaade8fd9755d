# One committee from many lanes, and a client that notices silence

> Many lanes of the load share one committee by reading its chain.

## Sharing a committee

A lane checks every answer against all that it has sent, so a committee belonged to one lane. That capped `hot.toml` at what one thread can play.

| Option | Verdict |
|---|---|
| One lane, with signing and checking on more threads | Signing is 6% of the work, and it cannot span machines |
| Lanes tell each other of rotations | Needs a channel between machines |
| **Guests read the chain** | Chosen. One lane rotates. Another that meets an epoch it does not know puts the answer aside, reads the chain, and goes on |

Handing an answer to the checker late only weakens its bounds, so it cannot cause a false alarm. Lanes' views of the chain are compared at the end.
The price is that a shared committee is not watched, since no lane knows all its items.

## A lane that fell behind

A run of the peak on one machine had a p99 of 1,200 ms, and the cluster was blamed. The generator's own lag was 741. A lane falls behind at about 17,000 decisions a second.
Four lanes had 12,500 each by count, but the hottest committee has 11% of all decisions, just under the half share at which lanes took turns, and it came on top.

| Option | Verdict |
|---|---|
| More lanes alone | With six, the busiest still had 1.31 to 1.68 times its share of signatures, over three seeds |
| Deal homes by weight | The ranking moves every 10 s, so it is a packing in 13 dimensions. Not built |
| Share at a smaller part of a fair share | Small workloads would share every committee, and none would be watched |
| **Share any committee with over 1,000 a second** | Chosen, with a lane for each 10,000. Of four lanes the busiest has 1.05 to 1.15 times its share, where it had 1.35 to 1.55 |

The rest of the imbalance, up to 1.34 with six lanes, is the committees just under that rate. Sharing those too would have every lane write to every node each millisecond,
which changes the load. Watches now go to the busiest committees that are not shared, so there are as many as before, on slower committees. Machines are still dealt by count.

These shares are counted from the schedule. The old and the new generator have not been timed in turn with one machine playing the whole peak.

A run is void if the lag after the warm-up is over 10 ms at p99. The exit code stays, because it says whether promises held, and runs with faults on two cores are often late and still prove that.

## The generator's cost

About 80 µs a decision at the peak's mix, on a busy machine: the lane 42%, the client 31%, the checker 27%, and no function above 7%. Huge pages changed
nothing (2.25 against 2.28 cores). Prefetching the checker's ballots and the voters' keys gave 3 to 10% in two pairs of runs, within the noise, and was
dropped. So 200,000 decisions a second need about 16 cores of generator.

## Spreading

The client relieved a leader once it got over 10,000 signed requests a second and 1.5 times its share. A lane talks to few leaders by design, so it
forwarded much of the ordinary peak. The threshold is now for one shard, and 200,000, and only the excess is spread.

## Noticing a silent node

A fixed patience of 600 ms was too slow for a near node, and too quick for a far one. It is now 200 ms plus twice the measured round trip, which rises at
once and falls slowly. A silent node's stream is kept for three times as long after its requests have left. So a false alarm costs one resend and teaches
the client the longer round trip, where closing the stream would have repeated it.
