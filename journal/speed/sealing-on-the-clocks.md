# Sealing as soon as the clocks are read

> A leader asks for its followers' clocks at the beat and seals when they are back, so a write waits half a beat where it waited one and a half, and a busy node can afford a beat of 8 ms.

## The problem

A request must be judged by clocks that were read after it came. Release 0.9.0 asked for them at one seal, and logged those requests at the next. The median vote at the peak so went from 11 ms to 15, and on 60 nodes, whose beat is 16 ms, to 36.
About a quarter of the peak's CPU is paid for each beat. A longer beat was the largest single gain that a study of the data path found, but each millisecond of it cost a write one and a half.

## Options

| Option | Verdict |
|---|---|
| Judge by the last readings, if they are fresh | Wrong. A suspended leader cannot tell that they are old |
| A longer beat alone | The study measured −13.3 ± 1.2 µs a decision at 8 ms, for 7 to 9 ms on the median |
| Ask a quarter of a period before the seal, and seal early if the clocks are back (the study's prototype) | It bought those milliseconds back for 2.7 µs. But the lead was fixed, so it had to be off where peers are 0.3 ms apart, which is every real fleet. It was off for light nodes too |
| The same, with a lead that is estimated from the round trip | Not built. An estimate that is too short costs a whole beat, and one that is too long is waited out |
| **Ask at the beat, and seal when the clocks are back** | Chosen. The lead is the round trip itself. An estimate remains only in what a leader announces, where an error costs a follower one more sync |
| A follower answers a round with its acknowledgement (the study's `ride`, −3.4 ± 0.7 µs alone) | Not needed. No round begins at the seal any more, so none travels with entries |

## The rules

- **A seal waits for one round of each shard that is led here,** the oldest that was out at the beat. Where the round trip is longer than the period, that is the round of an earlier beat, so regions need no other mode.
- **Once one shard's clocks are back, the rest have a quarter of a period.** A shard that has lost its quorum so costs the others 1 or 2 ms. If none comes back, the next beat seals what there is.
- **A node that leads 20,000 requests a second beats every 8 ms,** until that load has halved.
- **The beat of 2 ms for far peers is gone,** with the measuring of journeys and the verdict that frames carried. It was there to shorten the wasted beat. With a round trip *r* under 2 ms a write waited 3 ms for its seal, and now waits 2 + *r*, with half of the syncs.

The price is one more frame to each follower in each beat, since the round no longer rides on the entries. A read, which needs no clocks, now waits for them with its batch.

## Light nodes

A light node of a large fleet pays mostly for its frames and wake-ups, and that fourth frame would have been a third more of them. So it asks only the followers that made its last quorum, and tells the others of no round.
With five replicas that is two questions, two answers, four appends and four acknowledgements, which is the twelve frames of 0.9.0.

If one of those two hangs, the batch waits for the next beat, whose round goes to all. So does the same round at once, if the first answers disagree on the time.
Busy nodes ask everyone. Their followers are often in a long step, and the second quickest of four hides that.

## Measured

These are simulated, in `crates/sim/tests/pace.rs`. A sync takes 1 ms.

| Setup | Median wait of a write | Frames |
|---|---:|---:|
| A beat of 16 ms, and journeys of up to 1 ms | 10 ms | |
| The same with journeys of up to 2 ms | 14 ms | |
| A heavy beat of 32 ms, and journeys of up to 2 ms | 22 ms | |
| 25 nodes and a beat of 8 ms, asking all four followers | 6 ms | 2,188 |
| The same, asking a quorum | 7 ms | 1,805 |

By its rule, 0.9.0 waits a beat and a half before it even seals, which is 24 ms in the first two rows.

One pair of real runs, at a twentieth of the peak, gave a median vote of 47 ms against 71 before, for the same CPU. The machine had five runnable threads for each core, and both generators were late, so that shows only the direction.

## Wrong guesses

- **That asking two followers would by itself save a quarter of the frames.** The first version saved 4%. A follower that had just become prompt was sent the round that it had been spared, though that was long confirmed. And while the leader's own sync was late, three followers counted as prompt. We mended both at once.

## What is left

- With a replica down, a busy leader's commit is recorded only at its next beat, which is now 8 ms away. To record it at once would double the syncs just when a node is missing.
- A read could take the clocks' round as its barrier, and be answered at the seal.
- A front verifies a whole beat's signatures just before it, so a longer beat costs more than half its length. Two turns in a beat would halve that, with smaller calls of the verifier.
