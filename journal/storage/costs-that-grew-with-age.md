# Costs that grew with age

> A page of history now has a budget of reads, the index is prefetched, and moves give back their room. A start is 4.6 times quicker, but still lists every file. A cold index and the bytes of a light load miss their goals.

A study aged stores and found five walls. [Backups](backups-of-many-files.md) and [heads](rolls.md) have their own entries. Times here are from a quiet machine of 32 cores, with 0.9.0 and the new code in turn, three runs each, unless they say otherwise.

## Making age testable

The study aged real nodes by changing a constant, which makes 64,000 files in three minutes. A year has 5.5 million. So `measure/years.rs` drives the store alone, with nearly empty files and no syncs. A year took 11 minutes, beside three other such builds and a compiler. It has the year's segments and archive files, and one shard's runs. Its index has 4 tables at both ages, where the study expects 8 to 11 after a year. The tests in `crates/store/tests/suite/ages.rs` count reads and bytes at two ages.

| With a warm cache | Five weeks, 0.9.0 | Five weeks, now | A year, 0.9.0 | A year, now |
|---|---|---|---|---|
| The store's start, s | 1.70, 1.64, 1.56 | 0.34, 0.35, 0.35 | 17.9, 17.3, 16.8 | 3.9, 3.7, 3.7 |
| A page of a committee with no decisions, reads | 404,764 | 1,024 | 4,205,565 | 1,024 |
| The same, ms | 272, 270, 269 | 3.4, 2.8, 2.9 | 2,887, 2,846, 2,771 | 2.5, 2.3, 2.5 |
| A page at one decision a day, reads | 404,764 | 1,066 | 1,155,382 | 1,066 |
| A busy committee's page, reads | 407 | 410 | 407 | 410 |
| The same, ms | 0.36, 0.40, 0.37 | 0.45, 0.42, 0.42 | 0.38, 0.40, 0.39 | 0.82, 0.92, 0.91 |
| A lookup by id, reads | 7 | 7 | 7 | 7 |
| An old entry, reads | 68 | 68 | 84 | 84 |

A busy page became dearer by half a millisecond at a year, since it first sorts all of the shard's archive files in memory. At the peak with references, five nodes made 4,448, 4,408 and 4,256 decisions a second per core before, and 4,382, 4,525 and 4,383 after. That build also had the other changes of the day.

## Pages of history (V15)

A scan stopped only when its page was full, so a quiet committee read every run. Stopping after some runs is not enough, because a long-lived decision is archived late with an old stamp. So a page takes files and runs in the order of the least stamp that it could want from each, and ends below the first that it leaves unread. The files that span its start are not counted, or it might never advance. The attack on the design asked for both properties, and a test with late records checks them. The simulator draws short pages too: with the bug `page-past-its-reads` planted, 112 of its 329 fixed seeds fail, such as 0, 3 and 4.

The budget alone bounds a page, at either level. A whole export would still read every run, in about 4,100 pages for a year. At level 8 each full archive file therefore lists its committees, with the first and last run of each, and the export of an idle committee takes 16 pages, by calculation. We considered a bitmap for each run, which a shard with 23,000 committees would fill. Repairs go by records and copies by whole files, so replicas need not agree on these bytes.

## A cold index (V14)

Each open read one page of each table, twice, and waited for every read. The screen now prefetches 32 opens ahead. With the index dropped from the cache every 10 ms and 8,000 opens a second offered, a shard took 3,223, 3,392 and 2,714 before, and 5,717, 6,025 and 6,438 after. **That misses the goal, and the study's script passed only the last of those runs.** On the busy machine where it was written, it took 7,979 with a median of 20 ms. We guess that the quiet machine's disk was at its limit of operations, and did not trace it.

Those runs prefetched two pages, which cross a block's edge one time in four. It now asks for one block, which we could not time there again. On the busy machine it took 8,011.

The second read of each table looked for an *alias*, which only a reference in a spelling from before level 7 has. Hardly any table holds one. Since `b3cfa03e`, a table notes which kinds of name it lacks, and that search skips it. This halves the reads, which a test in `ages.rs` counts. We have not timed it, so the goal is not yet shown to be met.

| Way to halve them | Verdict |
|---|---|
| A name and its alias share a home page, as the study advised | It needs a new edition of the tables. Every index would be made again, at the upgrade and on a way back |
| Skip aliases in a shard that began at level 7 | It infers the fact from two rules of spelling that must agree for ever. A mistake pays twice |
| **A note in the padding of the table's first page** | Chosen. Release 0.9.0 ignores it. A table with no note, or a damaged one, is searched as before, and so is any that it is merged into. So an upgraded fleet gains less until its index is made again |

## Room after moves (V17)

Every segment holds all shards, and only a retention made one a candidate for compaction. Marking a dropped shard's segments at the drop, as the study advised, is forgotten at a restart. A sweep at each start would be a second walk beside the scrubber's. So the scrubber itself adds up each group's bytes, and reports a segment in which groups that no longer exist have an eighth. At the old threshold of a half, a fleet that doubles would sit exactly on the edge.

Our first version kept the scrubber's usual rate, and failed the study's script: after 100 s the nodes had gone from 612 MB to 510, 498 and 439. The scrubber now hurries while it finds such segments, within what the log's writes do not notice. On a busy machine each node then went from 611 MB to 315, within a minute of the drop.

## The smaller ones

- A restored store collected all its files at each rollover, which the study timed at 100 ms for 100,000 segments. It now looks only at the files that were let go.
- A start listed the folder three times, and put each segment in a set once for each shard. It now lists it once.
- Each scrape started a thread that asked the size of every file. One thread now does, and rests after a long count.
- The scrubber read at most 16 MiB a second, so a pass took 50 days after a year. It now aims at a week, up to 256 MiB a second. No test runs a store that large.

## What is left

**A start still grows with the files,** by 11 times from five weeks to a year, at 0.7 µs each. The listing finds the end of the log, a second log, missing files and garbage. A hint of the last segment would skip it, but then a node could vote before it had seen a later segment behind a gap. Folders by segment number would keep those checks, and would also avoid ext4's limit on the size of a folder. That changes every tool that knows the paths. A bare listing of 200,000 names in memory took 0.45 µs each, in Python on a busy machine. So the listing itself is most of that cost, and quicker code around it cannot meet the goal. We left it.

**A light load still takes more bytes.** We took one segment of 0.9.0 apart at 500 a second. It had 32,643 entries in 2,077 batches, for about 7,800 decisions.

| Bytes a decision, with the twin | |
|---|---|
| Entries | 1,340 |
| A replica's state, which is written again with nearly every entry | 220 |
| Seals | 134 |
| The records of appends | 120 |
| Batches' headers | 20 |

We had guessed that the batches were the cost. It is the entries, four to a decision. Storing states and appends as differences would save about 200 bytes of the gap of 950. Only fewer entries close it, and those cost latency. We built neither.

We also read other places for the same kind of growth, and changed none:

- A replica that has moved is kept until each voter has scrubbed once since its start, which can now take a week.
- While a disk is short of room, the store lists its folder twice a second to find twins.
- The executor keeps its last 65,536 payments. It keeps operators' orders for good, but those come by hand.
- Pins and the witnesses' directories grow with the committees, and not with time. The ledgers' bytes, and an empty witness's catch-up, grow with the epochs.
- A feed reads the archive by parts, from its bookmark. The inquiry into a committee of an early release still scans without a budget.
