# Y490: in a slow start of 3,000 nodes, comparisons send gigabytes

> Open. Every comparison carries the whole census, so each of its messages has 10 kB at that size. It cost only time. No release has it.

**Found by** a model, on unchanged processes at `afbbfca5`, in [one of two power cuts of 3,000 nodes](../../fleet/three-thousand-before-the-release.md#power-cuts-of-all).

**How it showed.** The fleet took 24 s to be ready, with one machine starved by its host. Meanwhile it passed on 377,031 messages of comparisons, which is about 126 roll calls. They had 3.75 GB of the 16.5 that it sent in all. The starts of 11 and 16 s had none.

**Cause.** By reading, a comparison for which no poll waits is put off by 4 to 20 ms for each node, which is 12 to 60 s here. So in a start that outlasts that, more and more holders begin one. Since the [census](../a-census-of-the-disks.md), its question also lists who was counted, at two bytes for each node and 35 for each shard. That makes about 10 kB of what were 2.5 by calculation.

We do not know how much they lengthened that start. Its machines were about 55% busy in the twelfth second, and 80% from the sixteenth on, but the shards had also begun to serve by then.

**Not mended,** and not tried. It was found in the last hour before the release, and a cure changes a message that guards against a copy's disk. The census could name its holders by a bitmap, in 375 bytes, or by those that it missed.

**Test.** `a_census_names_three_thousand_holders_in_under_a_kilobyte` in the witness's `census.rs` is expected to fail. It shows only the size. Nothing tests how many comparisons a slow start begins.
