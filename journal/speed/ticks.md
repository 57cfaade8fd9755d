# Waking on a clock

> Waking the loop on a clock saved at most 8%, for too long a wait.

## The problem

While a node beats, every packet from a peer and every finished sync wakes its loop, and every step that has answers wakes a front.
Prototypes that woke the loop twice a beat had saved 11 to 20% of the CPU on one machine, and a front that woke once 3 to 8%. But they lengthened the median by half.
The bound is a median and a p99 of at most 1.25 times those of 0.3.0. So the question was whether some placement of ticks keeps the gain and costs no wait.

**None was shown to, and the product is unchanged.** The measurements are weak, so this does not show that none exists.

## The variants

All are in "Try waking the loop on a clock, and a front once a beat", and "Let packets wake the loop again, and answers a front" takes them out.
In the first four the loop of a node that beats does not watch its sockets. When it wakes it reads all peers, steps once, and so sends each peer one frame.

| Variant | The loop wakes | The log is written | Switches, each with `QX_` before it |
|---|---|---|---|
| Two ticks | At the seal, and halfway to the next | At the seal | `REST=1 A=50 WRITE=100` |
| Seal and sync | At the seal, and when the disk has finished | At the seal | `REST=1 DISK=1 WRITE=100` |
| Deadlines | The same, and when the core stops waiting for entries | As today | `REST=1 DISK=1 DEAD=1` |
| Two ticks and sync | At both ticks, and when the disk has finished | As today | `REST=1 A=50 DISK=1` |
| Front once | As today. Answers wait for the front's next turn | As today | `ONCE=1` |

A wake-up for the disk was meant to cost no wait: acknowledgements leave at once, and the peers are read on the way. Writing only at the seal would have replaced the rule that waits for announced entries.

## What was measured

Five 8-core machines, `peak.toml` with 20 shards, and 0.3.0's generator. Each row is one run of 16 s, and the runs of a table were made in turn. No run had a violation.
CPU is µs a decision over all five nodes, and like runs differ by about 5%. Waits are the worst generator's, in ms.

The rig was slow: the unchanged build had a median of 26 to 52 ms, where other machines have given 11 to 16.

| Variant | CPU | Gain | The loop's | Vote p50 | Writes p99 | Generator's lag, p99 |
|---|---:|---:|---:|---:|---:|---:|
| Unchanged | 154 | | 64 | 25.6 | 50 | 7 |
| Two ticks | 142 | 8% | 55 | **44.8** | **104** | **25** |
| Seal and sync | 152 | 1% | 59 | **33.8** | **69** | **15** |
| Deadlines | 156 | −1% | 61 | 30.3 | 54 | 9 |
| Front once | 152 | 2% | 63 | 30.1 | 56 | 6 |

Only two ticks beat the noise here, at 1.75 times the median and twice the p99. Its generator was late, so a part of that wait may be the rig's.

The next table has the curve against the beat, from `QUORATE_PACE_MS`. That sets the shortest period, which slow syncs and a crowded machine lengthen. The periods in force were not recorded.

| Variant | CPU | Gain | The loop's | Vote p50 | Writes p99 |
|---|---:|---:|---:|---:|---:|
| 0.3.0 | 164 | | 66 | 33.0 | 167 |
| Unchanged, which is 2 ms where peers are far | 158 | | 61 | 52.0 | 3,277 |
| 4 ms | 153 | 3% | 60 | 39.9 | 79 |
| 8 ms | 147 | 7% | 56 | 47.1 | 103 |
| Two ticks and sync | 152 | 4% | 58 | 41.0 | 172 |

These waits rank nothing: the unchanged build's median had doubled in four minutes.

The last runs also counted how often each of the five loops slept, over 5 s.

| Variant | CPU | Gain | The loop's | Vote p50 | Writes p99 | A loop's sleeps a second |
|---|---:|---:|---:|---:|---:|---|
| Unchanged | 160 | | 62 | 44.5 | 4,031 | 43 to 1,648 |
| Two ticks and sync | 158 | 1% | 61 | 35.6 | 64 | 239 to 820 |
| The prototypes' pair (`REST=1 A=50 ONCE=1`) | 148 | 8% | 55 | **57.6** | 105 | 121 to 595 |

**Two of the unchanged build's three runs had a p99 of seconds,** each with one open refused. No other run did, and 0.3.0 ran only once. The cause was not traced.
In the second, one node's loop and fronts hardly slept, so its host may have been starved. [Later runs](roofline.md#a-p99-of-seconds) showed such stalls in 0.3.0 too.

## Wrong guesses

- **That wake-ups were a large part of this rig's cost.** A pace four times as long saved only 7%, and sleeping and waking is 14 µs of 160 in [the budget](roofline.md).
  The unchanged loops slept 770 times a second on average, and two ticks in a beat of 2 ms would allow 1,000. A busy loop already finds several packets whenever it looks.
- **That a wake-up for the disk would keep the gain of ticks.** All three such variants are within the noise.

## Not tried

- Ticks placed by the measured journey of frames, or a wake-up once a quorum's acknowledgements have come. The second needs the kernel to count across sockets.
- One machine, a quiet rig, and a tenth of the peak. Wake-ups are a larger share there, so start with those. They will also matter more once requests and entries cost less.
