# The log

> Our own log, with one sync for all shards and one manifest.

## Why our own

A node needs one fsync for all its shards, a log that is never trimmed by default, a simulated disk under it, and a
clear difference between a torn tail and damage. An earlier trial of libraries, which I did not repeat, found that raft-engine,
fjall and okaywal could each open with about half their records silently gone after one zeroed page.

## One manifest

I considered checkpoint files that commit by rename, beside the log. Then installing a base has two commit points,
the file and the log's truncation, which is how TiKV's snapshot bugs arose. Instead a checkpoint, a run, a trim
and an installed base are all just log records, and files that no record names are garbage. This was reasoned, not measured.
It costs two things: a received base is written on the log's lane and stalls it meanwhile, and a disk with no free space cannot trim.

## Finding an old entry without an index that grows

One extent per shard per segment would be 20 extents per 256 MiB for ever. Bisecting all segments needs no memory, but
a truncation breaks the order, and so does deleting a segment from the middle. The catalog therefore keeps *spans*:
consecutive segments that each continue a shard's log. An entry is found by bisecting the seals within its span. A busy shard has
one span for its whole life; a test describes 500 segments in under 200 bytes. A shard that writes only now and then gains
a span each time that it skips a segment, so memory is not strictly constant.

## How to write a batch

Five threads on one ext4 virtio disk, each making a batch durable every 1.5 ms (`examples/sync_modes.rs` in bf18e2a).
Medians of three runs, in µs, on a shared machine. Single runs differed by as much as a factor of two.

| Write | File | CPU, 6 KB | CPU, 40 KB | Latency, 40 KB |
|---|---|---|---|---|
| buffered, `fdatasync` | growing | 197 | 240 | 770 |
| | `fallocate` | 172 | 212 | 765 |
| | recycled | 146 | 183 | 438 |
| buffered, `O_DSYNC` | growing | 224 | 206 | 787 |
| | `fallocate` | 175 | 198 | 800 |
| | recycled | 117 | 165 | 379 |
| `O_DIRECT`, `O_DSYNC` | growing | 170 | 164 | 710 |
| | `fallocate` | 158 | 139 | 633 |
| | recycled | 114 | 100 | 268 |

The main lesson is that a sync costs about 200 µs whatever it carries. With the real store at 20,000 decisions a second,
five nodes spent 27 to 30 µs a decision at 250 batches a second and 59 to 61 at 1,000. Pacing matters more than any mode.

Recycling wins, but a log that is kept has nothing to recycle, and zero-filling would write every byte twice. `fallocate`
saves 8 to 49 µs a batch, which is at most 3 µs a decision. I left it out: that is within the noise, and idle nodes would
need a policy for how much to reserve.

### My wrong guess: short runs hid the cost of the page cache

I first shipped buffered writes, and 6-second runs agreed: 22 to 24 µs a decision against 21 to 22 direct, while direct made
a first read eight times slower. Then a 30-second run, meant for something else, cost 48 µs where its 6-second twin cost 33.
So I ran all three for 50 s, with the archive on (`examples/load.rs` in f772caf, one run each):

| | CPU per decision, five nodes | First read of a recent entry |
|---|---|---|
| Buffered | 46 µs | 26 µs |
| Buffered, dropping all but the last 64 MiB from the cache | 32 µs | 27 µs |
| Direct | 21 µs | 154 µs |

My explanation is that short runs reuse the pages that the last run freed, while long ones must get fresh pages from the
virtual machine's host. I did not confirm it, and bare metal may show less. With the shipped code, three alternating 30-second runs gave
22, 23 and 26 µs direct against 36, 37 and 38 buffered. The buffered store is the parent of a0c7361.

Direct won because the log is seldom read. Reads still use the cache, so catching up a peer gets read-ahead and a
second read is cheap. Batches are not padded in the format: each write repeats the last partial block, so a small record costs only its own
space. Mixing direct writes with cached reads relies on the kernel dropping covered pages. A throwaway test made 2.9 million reads of
a file's end during 14,000 appends on ext4 and saw no stale byte. Other disk file systems and macOS were not run; a stale page would show as damage, not as wrong data.

### Later: reserving space, and where the rest of the CPU goes

Once the rest of a decision had become cheap, the log's 7 µs stood out, and I suspected its three copies of each entry. They are not the cost. In a
profile of `examples/load.rs`, 73% is the kernel, 6% `memmove` and 4% checksums. Five threads, each writing and syncing in every mode in
turn, 1,500 times each; CPU and median wait in µs:

| `O_DIRECT` and | CPU, 168 KiB | Wait | CPU, 12 KiB | Wait |
|---|---|---|---|---|
| `fdatasync` | 158 | 678 | 166 | 562 |
| `O_DSYNC` | 154 | 640 | 161 | 558 |
| `fallocate`, `fdatasync` | 124 | 580 | 122 | 456 |
| `fallocate` with `KEEP_SIZE`, `fdatasync` | 128 | 595 | 126 | 471 |
| Overwriting, `O_DSYNC` | 107 | 516 | 105 | 416 |

`KEEP_SIZE` gives nearly all that `fallocate` does and changes neither the format nor recovery, so the log now reserves with it: up to a quarter of
the segment's size so far, and 8 MiB at most. A huge page for the buffer saved under 10 µs. Entries are now encoded straight into the batch, and the aligned
buffer is reused. Over six alternated pairs on an overloaded machine, the whole store went from a median of 10.8 µs a decision to 10.0, which is near the noise. What is left is
the fixed cost of a sync, so only fewer syncs can lower it.

Each batch also rewrites 4,096 bytes of partial blocks on average. Writing in units of 512 brought the kernel's count of that to 515, at the same CPU and
wait. I left it: this disk reports physical blocks of 4,096 bytes, so it must still write whole ones, and mostly the count would have improved.

The aligned buffer first grew with the batch and was freed above 2 MiB. At four times the peak, page faults were half of the log thread's CPU. Each
thread now keeps one buffer of a megabyte, and a longer batch is several writes before its one sync.

## Torn or damaged

A batch is written only after the one before it is synced, so a valid header anywhere behind a bad batch proves damage.
Three cases needed more:

- **A lost last segment** would look like an older disk. So the next segment is created before the old one is sealed, and a seal with no successor is damage.
- **That order leaves a seal that may be torn.** If the newest segment has no batch, recovery steps back and replays the one before. Finishing the seal instead would need free space.
- **After a failed fsync** the cache shows bytes that the disk lacks, and another fsync succeeds without writing them. Recovery writes the last batch again.

A flipped bit in the last batch still cannot be told from a tear. The restart protocol treats every start as a rollback, so I did not pay a second write to close this.

## What testing found

The suite plays random scripts against a naive model and crashes at every write, recovery's included. It also flips a bit in every
byte of every file of three stores. It passed on its first run, which made me doubt it, so I planted 14 bugs (`mutants/store-*.patch`); each fails a named test.
A longer run with 800 more seeds, which is 130,764 crashed or failed writes, found nothing.
The fuzzer, with checksums stubbed out, found one real gap within a minute: a segment's catalog was trusted once its checksum passed, and an
inconsistent one made a later append panic. It is now validated.

None of that found the worst bug. The witness simulator did, in 2 of about 1,700 seeds: a healthy log was reported as missing its
next segment. A seal ends with the offset of its directory, and a state that ended in the number 16 pointed at the segment's head, whose
empty catalog also parses as an empty directory. My model's random bytes almost never hold seven zeros in a row; real states do. A directory
must now end where the offset begins, and that is the fifteenth planted bug.

Two stores with 20 shards and 1,000 ledgers added 760 KiB of memory. The one with 20 small entries took 12 KiB of disk.

## One long decision held every shard's log

A segment is deleted when no shard needs it, so one decision that stayed open for weeks kept all shards' entries of those weeks, whatever the
retention. A file for each shard would cost a sync for each. Copying long-lived decisions' signatures forward would change the log from outside consensus.
Instead such a segment is rewritten with only the entries that are still kept, by the code that rewrites a damaged one.

Doing that for every mostly dead segment would rewrite a large part of the log in normal running, because shards trim at different moments and the
last few always look like stragglers. So it is done only for shards that keep three checkpoints past the retention. The new file replaces the old one only when the
trims are durable and no earlier snapshot is left. The held-back shard's own entries still stay until its decision ends.
