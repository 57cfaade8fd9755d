# What a calm rotation waits for

> Of the 12 ms that level 8 added to a rotation in the simulator, 5 were a wait for the next beat, which is gone. The rest is a second synced wave and the activation's commit. On larger fleets, a token bucket that was sized for one wave cost 3 ms more.

## The problem

[At the calm peak](the-figures-of-0100.md#against-090), a rotation's p99 went from 24 ms in 0.9.0 to 42. With signers it went from 37 to 90, and on 60 nodes from 57 to 77. We had three suspects: the beat of 8 ms, the [seal](../fleet/seals.md), and the signatures' trip off the loop.

## The count

This is what the last vote waits for on a busy shard. A wave takes two hops for each level of the relay.

| Step | 0.9.0 | Level 8, before | Now |
|---|---|---|---|
| The vote's beat and clocks | One and a half beats of 4 ms | Half a beat of 8 ms, and two hops | The same |
| Its commit | A sync and two hops | The same | The same |
| The link is stored | A wave with a sync | The same | The same |
| That it has passed is stored ([V31](../consensus/storing-the-passage.md)) | | A wave with a sync | The same |
| The activation's beat and clocks | | Up to a beat, and two hops | |
| Its commit, beside the mark's wave | | A sync and two hops | The same |
| Syncs in a row | 2 | 4 | 4 |

The signatures add no wait, since a replica [never waits for the other threads](signatures-off-the-loop.md#where-the-signatures-are-checked).

## Simulated

Each cell is the mean and the longest wait of 40 rotations, in ms, while the leader beats for a stream of reads. A sync takes up to 3 ms, and a hop up to 1.
Level 7 on today's code has the waves of 0.9.0, but today's [early seal](sealing-on-the-clocks.md). We did not build the simulator of 0.9.0. By its rule, it waited one beat more than that row.

| | Five nodes, 4 ms | Five nodes, 8 ms | 60 nodes, 16 ms |
|---|---|---|---|
| Level 7 | 8.2; 12 | 10.6; 16 | 16.9; 24 |
| Level 8 with no seal, 16 rotations, with both changes | | 12.9 | 20.9 |
| Level 8, before | 16.8; 23 | 22.2; 27 | 30.7; 49 |
| The activation leaves at once (`82a118b2`) | 15.4; 20 | 16.8; 22 | 27.3; 37 |
| The bucket has 64 turns (`8a175d41`), alone | 16.8; 23 | 22.2; 27 | 27.9; 35 |
| Both | 15.4; 20 | 16.8; 22 | 25.2; 33 |
| Both, with no limit to the bucket | 15.4; 20 | 16.8; 22 | 25.2; 33 |

So at a beat of 8 ms, V31's wave costs 2.3 ms, the activation's commit about 4, and its wait for the beat cost 5.4. That is over half a beat, probably since the waves end early in the next one.

## The changes

**A rare activation is logged at once.** An entry between two beats costs each replica a sync. So a shard does this for up to four activations at once, or one a second. In a storm they ride on the beat as before.

**The witness takes more messages as they come.** It takes them once in 4 ms, so that its relay can merge them, and it saved up 16 such turns for a lone rotation. That was sized for one wave, and we found it only by reading the path.
Among 60 nodes an origin has 14 branches, each of which may report twice. Its bucket was empty in the second wave, and each further report waited for up to 4 ms.
The bucket now has 160 turns (`78188784`), which is three waves among 3,000 nodes. **That last size is by arithmetic, and not measured.** The steady rate is the same, so a storm costs a node 144 more turns once.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Seal only while witnessing is slow | It would save the activation's commit on a healthy fleet. But the first rotation after the witnesses slow down would hold up its committee's opens, and that is what seals are for |
| Seal only if the committee is busy, and not its shard | At the peak, even the median committee has about three opens a second, and pages of notices mix committees |
| Activate after the first wave | That is safe, and hides the commit behind the second wave. But bystanders would wait for that wave's sync. [It was built later](the-mark-in-the-second-wave.md), for calm rotations alone |
| Hurry every activation | Among rivals, each node would make up to 300 more commits a second, beside 125 beats |

## What is left

A calm rotation stays slower than in 0.9.0 by two syncs and their hops, less the beat that the early seal saved. One is the price of V31, and the other that of sparing the bystanders.
On 3,000 nodes the mark's wave is longer than a commit, so a sealed rotation takes three waves in a row where 0.9.0 took one. Its median there was 170 ms against 91, before these changes.

**On the quiet machine, the peak shows no clear gain.** [The release candidate](the-figures-of-0100.md#the-release-candidate) gave rotations a p99 of 49 and 35 ms, where a build before these changes gave 39 to 46, and 0.9.0 gave 23 and 24. On 60 nodes it gave 99 and 68, against 0.9.0's 65 and 56.
