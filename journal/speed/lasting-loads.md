# Lasting loads

> A leader is judged by its best and an heir by its worst. That took six shards on equally robbed machines from about 40 elections in 15 s to four or five, and left the tail much as it was.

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
- The verdict of a tenth of a second, that a node starves, compares it with its *fellows'* worst recent readings. And it is only for a loop that usually runs for a quarter of its time. For any other, and on noisy machines, the rule of two seconds decides.
- What is stolen stays behind when a shard moves. So a heavy shard now leaves a robbed machine, though not one that it crowds itself.
- A starved node passes over an heir that is pressed, and turns requests away only while it is pressed itself.
- A node tells clients of more than 24% of crowding only once that has lasted for 0.75 s. One reading above 25 to 45 had sent a client on a detour of 2 to 6 s. On 3,000 nodes, followers took 416,000 requests a second from clients and leaders 305,000. We infer that detours were much of that, and have not measured this rule by itself.

## Three wrong guesses

The old rule doubled an heir's waiting. We took that for a guard against noise, which the worst of ten seconds would replace, and the means of the large fleet agreed: followers and leaders queued alike. Without it, five runs had 31 to 42 elections, beside 31 to 61.
The logs showed leaders that ran for 3% of their time and queued for 50, whichever node led. On a crowded machine a leader queues about twice as long as a follower. 

We then doubled only as far as the leader itself queues, in the belief that pure theft looks the same to both. On a quiet machine, the tester's case of equal theft had 6, 11 and 7 elections with that rule, and 4, 4 and 5 with the plain doubling. We infer that a follower sleeps through much of what is stolen.

The third was that a noisy fellow is what makes the quick verdict wrong. The first form ran on 3,000 nodes whose hosts stole only 5%, and had 33 elections in 35 s, after 105 on noisier hosts before it. Only one was a move for lasting load. But 14 leaders called themselves starved, several within 20 ms on different machines, and most of the other elections brought their shards home. A machine's 30 nodes stall each other when all have work at once, and its fellows' past is quiet. Such a leader runs for a tenth of its time, and works a stall off at once. So the quick verdict is now only for a busy loop. That last rule had not run at full size when this was written.

At the peak on five nodes, a starved leader's first second had a p99 of 207, 178 and 182 ms with the final rules, where the aim is 300. Calm was 25, and no later second passed 36.

## The runs

These are of the second form, with the partial doubling. Both builds ran at the same time, each with 20 nodes in ten groups that were stopped together, six shards, and 1,500 decisions a second for 20 s. They were test builds with their data in memory, on a machine of 32 cores with a load of 97 to 180. So the groups were crowded as well as robbed, and the waits are rough. Each pair is before and after.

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
- Equal theft still makes four or five elections in 15 s, where none would do. A follower of a shard with little traffic seldom wants a core, so we think that it sees too little of its host's theft. It would have to measure while it sleeps.
- The detours on [small machines](crowding.md) were not measured again.
- On 3,000 nodes one new leader of the hot committee turned opens away for slow commits, while it queued for a core behind its neighbours. None was refused for good.
- What a handover costs its clients was not traced. On 3,000 nodes the heirs whose logs we read were elected within 100 ms.
