# Lasting loads

> A leader is judged by its best and an heir by its worst. That took the elections on noisy machines from about 35 in 20 s to one, and left the tail as it was or shorter.

## The problem

[Z81](bugs/z81-leaders-hand-over-by-noise.md) has the symptoms. The least number of elections is one for each leader that sits on a lastingly bad machine. Among 100 hosts, three lost over 40%, so 50 shards need one or two in all.

We sampled those hosts' theft every 100 ms. **It lasts.** The host at the 95th percentile lost 15 to 37% in each of 32 seconds, the worst 30 to 50%, and the median 3 to 14%. Single samples reached twice or three times those means. So a mean of a second or two tells machines apart, and one reading does not.

| The host steals | Replicas | The loop queues for a core, % | A sync of the log, ms |
|---|---:|---:|---:|
| Under 10% | 155 | 8 | 4 |
| 10 to 20% | 50 | 11 | 7 |
| 20 to 40% | 37 | 15 | 11 |
| More | 8 | 31 | 25 |

## The options

| Option | Verdict |
|---|---|
| Wait longer before each verdict | The tester built it. It still chose the heir by noise, and its tail was worse in three runs of six |
| Ask that one heir look better at every tick of the wait | Not built. A noisy reading breaks the run even where one machine is truly better |
| A sequential test, with a threshold from the learnt variance | Not built. It needs a second estimate, and a step in the load looks like variance |
| Send a lasting load in each frame | It needs a new level, and each node can keep its peers' means by itself |
| **Keep each node's mean over 1.5 s, and its worst of about ten seconds** | Chosen. On quiet machines the two are the same, and noise widens the gap that a move needs, with no estimate of it |

- A leader's load is the lesser of its mean and its present reading. So a spell must last, and must not be over.
- An heir's is the greater of its present reading and its worst recent mean. That also keeps a shard from going home to a node that it has just left.
- The verdict of a tenth of a second, that a node starves, compares it with its *fellows'* worst recent readings. So it stays quick on quiet machines, and on noisy ones the rule of two seconds decides.
- What is stolen stays behind when a shard moves. So a heavy shard now leaves a robbed machine, though not one that it crowds itself.
- A starved node passes over an heir that is pressed, and turns requests away only while it is pressed itself.
- A node tells clients of more than 24% of crowding only once that has lasted for 0.75 s. One reading above 25 to 45 had sent a client on a detour of 2 to 6 s. On 3,000 nodes, followers took 416,000 requests a second from clients and leaders 305,000. We infer that detours were much of that, and have not measured this rule by itself.

## A wrong guess

The old rule doubled an heir's waiting. We took that for a guard against noise, which the worst of ten seconds would replace, and the means of the large fleet agreed: followers and leaders queued alike. Without it, five runs had 31 to 42 elections, beside 31 to 61.
The logs showed leaders that ran for 3% of their time and queued for 50, whichever node led. On a crowded machine a leader queues about twice as long as a follower. The doubling is back, but only as far as the leader itself queues, so that pure theft is compared as it is.

## The runs

Both builds ran at the same time, each with 20 nodes in ten groups that were stopped together, six shards, and 1,500 decisions a second for 20 s. They were test builds with their data in memory, on a machine of 32 cores with a load of 97 to 180. So the groups were crowded as well as robbed, and the waits are rough. Each pair is before and after.

| Theft | Elections | Votes' p99, ms | Requests shed | The generator's lag, ms |
|---|---|---|---|---|
| 35% everywhere | 38, 0 | 14,418, 21,234 | 6,865, 2,676 | 3,490, 4,981 |
| | 61, 0 | 586, 528 | 0, 58 | 64, 50 |
| | 51, 3 | 272, 260 | 0, 0 | 11, 13 |
| 3 to 50%, by machine | 31, 2 | 1,122, 489 | 0, 0 | 729, 162 |
| | 35, 0 | 410, 356 | 0, 0 | 157, 59 |
| | 34, 0 | 303, 270 | 0, 0 | 34, 25 |
| The same, in spells of 2 s, with stalls of up to 350 ms | 24, 2 | 811, 901 | 61, 0 | 270, 309 |
| | 17, 0 | 249, 251 | 0, 0 | 13, 10 |
| | 15, 0 | 311, 354 | 0, 0 | 9, 14 |

The first row is void. The others agree with the tester that the elections were a symptom more than a cause: ending them hardly moves the tail, so a handover cost little beside the theft.

## What is left

- In the last uneven run a leader stayed on a group that lost 50%, we think because every heir queued for a quarter of its time. Only the simulator shows a leader leave such a machine, within five seconds and for good. By the first table it would in the large fleet too.
- A leader on a machine that loses 20 to 35% is mostly not pressed, and stays, though its syncs take nearly three times as long.
- The quick verdict was not measured again at the peak on a quiet machine, nor were the detours on [small machines](crowding.md).
- What one handover costs a busy shard was not traced.
