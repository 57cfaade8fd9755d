# Attempts at the disk's row and the loop's

> Six changes to the product and eleven other ways to sync gained at most 1% each. The disk's row is the price of two syncs, and the loop has no large part left.

## The problem

[By thread](by-thread.md#where-it-ended), the optimised build took 14 µs a decision for the disk where `floor` took 3, and 43 for the loop where it took 16. The disk had had only one measured attempt.
The loop had a suspect: since followers [apply in sips](cheap-governance.md#sips), it takes 2,870 steps a second in place of 1,960.

All figures but the profile are from one quiet machine with 32 virtual Zen 3 cores, on ext4 without a journal.

## The syncs alone

A throwaway program had five threads do what five writers do at the peak. Every 4 ms each appended 228 KiB to a segment and synced it, and then added 700 bytes to a twin and synced that.
Each row changes the first, and ran 200 batches in each of three rounds. A saving of 40 µs a batch is 1 µs a decision.

| Way | CPU for a batch, µs | Wait, ms | Why the product does not use it |
|---|---|---|---|
| As shipped | 292; 243; 259 | 1.97; 1.53; 1.58 | |
| The segment's write syncs itself, by `RWF_DSYNC` | 288; 263; 240 | 1.81; 1.54; 1.45 | No gain |
| The twin's write does | 292; 295; 267 | 1.88; 1.76; 1.58 | No gain |
| The segment's reservation also sets its size | 291; 256; 237 | 1.84; 1.74; 1.51 | No gain |
| Batches are padded, so that no block is written twice | 287; 256; 260 | 1.71; 1.67; 1.54 | No gain |
| The buffer is in small pages | 288; 285; 248 | 1.94; 1.68; 1.59 | No gain |
| The twin stays open | 303; 285; 231 | 1.92; 1.71; 1.52 | No gain, and a write could go to a deleted file |
| The twin's space is reserved | 286; 278; 232 | 1.88; 1.62; 1.55 | No gain |
| The twin is written past the page cache | 300; 253; 263 | 1.90; 1.54; 1.63 | No gain |
| That, and it stays open | 278; 243; 216 | 1.75; 1.62; 1.48 | About 0.5 µs a decision. The twin would end in padding, so its length would no longer prove that a batch is whole |
| That, over blocks written in advance | 269; 221; 203 | 1.81; 1.71; 1.41 | About 0.8 µs, with the same fault |
| No twin | 181; 158; 137 | 1.32; 1.12; 1.02 | About 2.6 µs, and [one bad sector would again lose what follows it](../storage/bugs/b11-one-bad-sector.md) |

So the bare system calls are 6.1 to 7.3 µs a decision, of the writer's 10.7. Without the twin they are 3.4 to 4.5, which is about what `floor` takes, and `floor` has no twin and no checkpoints.
**The row cannot come within 1.5 times the model's while both syncs stay,** unless batches become fewer.

## In the product

"Try five ways to make the disk and the loop cheaper, each behind a switch" has all the switches, of which there are really six. The next commit takes them out.
One binary played `peak.toml --duration 16 --ttl 4` in three rounds, in a drawn order and with fresh seeds. No run had a violation or an unanswered request.

To save runs, two changes that touch different threads shared one, and each is judged by its own thread. The letters say which shared.
In the first round the host kept the machine waiting for 179 s, so that round is in brackets and shows nothing. The fronts' code is the same in all, so their time shows the machine's speed.

| Run | Change | Thread | Its µs a decision | Unchanged | Fronts, unchanged 94; 93 | Price |
|---|---|---|---|---|---|---|
| A | Segments are opened with `O_DSYNC` | Writer | (11.0); 10.4; 10.2 | (9.0); 10.8; 10.6 | 91; 90 | A second way to sync |
| B | The twin reserves its space, every 64 KiB | Writer | (9.8); 10.0; 10.6 | The same | 92; 91 | Up to 128 KiB of disk for a twin |
| A | Checkpoints come half as often | Background | (3.8); 3.6; 3.6 | (4.8); 4.2; 4.2 | 91; 90 | 422 and 429 MiB against 388 and 389, and a longer replay |
| C | Checkpoints are written in pieces of 1 MB, not 256 KiB | Background | (4.6); 3.8; 3.6 | The same | 92; 90 | The log can queue behind a piece four times as long |
| D | Sips of 128 KiB, not 32 | Loop | (56); 48; 52 | (57); 52; 51 | 86; 96 | Medians of 11.0 and 11.5 ms, against 10.9 |
| C | No sips | Loop | (56); 49; 49 | The same | 92; 90 | Medians of 11.5, and commits of 5.3 ms against 4.7 and 4.6 |
| B | Peers write and read 256 KiB at a time, not 64 | Loop | (59); 50; 50 | The same | 92; 91 | Larger buffers, and a slow line is taken for dead sooner |

**None was kept.** The two changes to checkpoints each save about 0.5 µs, which is 0.3% and not worth their price. The others move with the fronts: the loop takes 0.53 to 0.56 of the fronts' time in every run of the last two rounds, changed or not.

A profile of the loops, on a crowded machine at an eighth of the peak and a beat of 12 ms, is as flat as [the last one](small-costs.md#the-profile-to-start-from).
The kernel has 26%, the allocator 6%, `memmove` 3%, and no function of ours more than 1.6%. So the next gain needs fewer entries or fewer wake-ups, and [each](by-thread.md#not-built) [has](ticks.md) been priced.

## What the newer kinds of rules and keys cost the peak

Named rules and envelopes landed between `8a3136b8` and `6c2785ff`. The peak uses neither. Three pairs in turn of the plain builds show no cost, and could not show one under about 10%.

| Build | µs a decision | The loop's | Vote p50 | Writes p99 |
|---|---|---|---|---|
| `8a3136b8` | 182; 174; 189 | 51; 48; 52 | 12.9; 12.0; 13.6 | 22; 21; 29 |
| `6c2785ff` | 183; 193; 172 | 50; 54; 48 | 12.4; 14.5; 12.4 | 20; 32; 21 |

## Wrong guesses

- **That sips had cost the loop what sheaves had saved.** Without them it takes a third fewer steps and the same share of the CPU, as [an earlier trial](loop-cost.md#wrong-guesses) should have told us. They do shorten the median by 0.6 ms, which had not been shown before, though the larger pieces of that run may have a part in it.
- **That opening the twin for each write, or finding its blocks, was dear.** Neither shows beside the sync.
- **That a longer beat makes the peak's batches on a crowded machine.** With beats of 16 to 32 ms and over three runnable threads for each core, clusters fell seconds behind, and the one profile that we got was of an overload.
