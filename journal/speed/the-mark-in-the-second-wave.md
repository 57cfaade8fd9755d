# The mark in the second wave

> A calm sealed rotation takes two waves in place of three. That saves 4.6 of 25 ms on 60 simulated nodes, and a wake on every node. Five real nodes gain only 2 ms, and stay at 1.4 times 0.9.0. Its committee's opens now wait for a synced wave, as they did in 0.9.0.

## The problem

[A sealed rotation](what-a-calm-rotation-waits-for.md) had its link stored, then its passage, and only then was it activated and its mark sent (K81). On 3,000 nodes at the peak, its median was 188 ms where a write took 46. The marks were 401,167 of the plain witnesses' messages in that run, beside 320,339 announcements.
[Two rounds are needed](../consensus/two-rounds-are-needed.md), but the third only spares the committee's opens and reads a sync.

## The change

- **The leader activates a seal after its first wave,** if that took at most 150 ms and there is no storm. It still waits for most of its replicas' witnesses. Answers then wait at the gate as for a link that was never sealed, so there is no new argument.
- **The announcement carries the mark,** from level 9. A witness answers once it would have answered both. That also serves rotations that were never sealed, whose mark was a wave of its own beside the second.
- **The announcement waits a millisecond for the activation.** The host logs that in the same step, so it seldom waits at all. If the host is later, the mark goes by itself.

The witness decides all this, since it knows the gate's time and the storm. The shard did not change: it activates what it is told is stored, and reveals what it is told is active.

## Options

| Option | Verdict |
|---|---|
| Always activate after the first wave | The opens of a storm would again wait for a synced turn, and on slow disks for a slow sync. Seals were built for those |
| Seal only after a slow gate | It would also save five nodes the activation's commit, which is about 5 ms at the peak. But the first rotation after the disks slow down would hold up its committee for two slow waves |
| **Let each rotation's own first wave decide** | Chosen |
| Send the mark beside the announcement, as a wave of its own | It needs no level. But its answers leave before the sync and the others after, so every relay wakes twice as often |
| Log a deciding vote at once, and not on the beat | It would save up to a beat. The I/O threads and the loop both sleep until the beat, and neither knows which vote decides, so a dozen votes of each rotation would each cost the replicas a sync. Not built |

## The gain by itself

These are the mean waits of the last vote in `pace.rs`, in simulated ms. The rows of level 7 and of before are from the earlier entry, which had 40 rotations where this has 16.

| | Five nodes, a beat of 8 ms | 60 nodes, 16 ms |
|---|---:|---:|
| Level 7, with one wave. 0.9.0 waited a beat more, of 4 ms on five nodes | 10.6 | 16.9 |
| Before | 16.8 | 25.2 |
| Now | 15.1 | 20.6 |
| Now, with no seal | 12.9 | 20.9 |

On five nodes the activation's commit takes longer than the second wave, so less is gained.

## Five real nodes, against 0.9.0

These are runs in turn on a quiet machine with 32 cores, of `quorate bench workloads/peak.toml --nodes 5 --duration 30`, and of the same with `--signers 200`. The new build had every change up to `71b7e4ac`, and a switch for its last two rows.
Waits are in ms. A run times about 50 rotations, so their p99 is the longest. No run had a violation.

| | Votes' median | Rotations' median | Rotations' p99 |
|---|---|---|---|
| 0.9.0 | 16.2; 14.8; 17.7 | 19.1; 17.4; 20.1 | 129; 167; 45 |
| **Now** | 17.0; 16.0; 16.6 | 26.9; 26.1; 27.6 | 46; 40; 44 |
| Activating after the second wave, as before | 16.4; 17.0; 17.0 | 27.4; 28.7; 29.1 | 39; 39; 52 |
| With no seals | 15.7; 18.0; 16.5 | 20.9; 24.7; 20.7 | 30; 42; 29 |
| With signers: 0.9.0 | 27.0; 22.9; 33.5 | 31.5; 26.8; 40.7 | 74; 49; 77 |
| With signers: **now** | 23.9; 26.6; 22.7 | 39.7; 49.2; 37.6 | 96; 135; 57 |

The last run of 0.9.0 with signers was void, for a late generator. Its votes had stalls in all three runs without signers, so its p99s there say nothing of rotations. [Earlier](the-figures-of-0100.md#against-090) they were 21 to 48.
On the shared machine, nine runs at a tenth of the peak gave no figure, since the generator was 4 to 18 s late.

**The goal of 1.3 times 0.9.0 is missed.** The median is 1.4 times, and with signers 1.3 to 1.6 times, by whether the void run counts. This change gains only about 2 ms here.

**What stands in the way is the activation's commit, and not the waves.** A rotation takes 2.6 ms more than a vote in 0.9.0, about 5 with two waves and no seal, and 10 with a seal. The simulator had put that commit at 2 ms, which was too little for a log under the peak's load.
With no seals the median is 1.1 times 0.9.0's. So the goal can be had by sealing only while the last gate took longer than a commit. We left that, since the first rotation after the disks slow down would then hold up its committee for both waves, which `the_bystanders_of_a_busy_shard_wait_for_no_sync_and_an_idle_one_seals_nothing` forbids.

## On 100 machines, marks still had waves of their own

With this change and others, the peak's rotations had a median of 104 ms and a p99 of 168, where they had had 188 and 453. The hosts were quieter too, and a write took 29 ms in place of 46. So what a rotation takes beyond a write went from 142 ms to 75.

But that run had 82 waves of marks for 89 seals. **Our guesses were wrong:** that the replicas' witnesses were late with their word, and that starved leaders took calm for a storm. A trace of 30 and 70 real nodes showed the mark in the announcement for most seals, and these exceptions:

| A wave of its own | Now |
|---|---|
| A shard's first seal had two. The record that begins sealing sent its mark at once, which kept the announcement from carrying the link's. In so short a run, about a third of the seals are first ones | No mark leaves while an announcement waits for one |
| Each new leader sends one, and that run had 33 elections | It stays |
| An activation that is not [rare](what-a-calm-rotation-waits-for.md#the-changes) waits for the beat | It stays |

## The cost

Another model attacked the design on paper, and found no wrong answer. It found this cost, which stays.

**The committee's opens and reads wait for the second wave's syncs.** If the disks hang just after a quick first wave, they wait for as long as that lasts. Before, they went on under the old epoch for up to ten seconds, and only a cut of the network could hold them in the last wave. Other committees, and votes on older decisions, do not wait either way.

The 150 ms lie above a calm gate of 3,000 noisy nodes, which took about 85, and above a round trip between most regions.

## Checks

| Planted bug | Caught by |
|---|---|
| `early-seal-is-shown-unannounced` | A schedule in which the mark overtakes the announcement, and the seeds of `timelines::copies` with seals, which had none before |
| `announcement-drops-its-mark` | A schedule, and the witnesses' seeds |

`a_calm_rotation_takes_two_waves_with_a_seal_or_without` pins the count of messages.
