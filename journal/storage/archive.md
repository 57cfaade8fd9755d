# The archive

> Ended decisions go to sorted runs that point into the log.

Finished decisions must leave memory but stay readable with their signatures, at up to 50,000 a second per copy. Lookups are
rare. Five nodes share one disk in the benchmark, and the whole CPU budget is about 100 µs a decision.

## Three options

- **Index:** sorted runs of 100-byte records that point into the log, which is then never trimmed by default.
- **Copy:** the same runs with 1,200 bytes of signatures in each record, so that the log could be trimmed.
- **fjall:** the 100-byte records in fjall 3, with default options and one worker, as one synced batch per run.

All three are in `crates/store/examples/load.rs` at f772caf. Five stores on one disk each took 20,000 decisions a second, with
1,300 bytes of log per decision, 250 batches and 3 runs a second. The log was still written through the page cache. The machine
was shared, with a load of about 10 on 32 cores. CPU is for all five nodes; bytes (the kernel's `write_bytes`) and peak memory are per node.

| Three runs of 6 s | CPU per decision | Bytes per decision | Log write, p99 | Memory |
|---|---|---|---|---|
| No archive | 22 to 24 µs | 1,356 | 6 to 8 ms | 2 MiB |
| Index | 30 to 33 µs | 1,504 | 5 to 6 ms | 6 MiB |
| Copy | 53 to 61 µs | 2,704 | 38 to 45 ms | 39 to 41 MiB |
| fjall | 50 to 56 µs | 1,521 | 9 to 10 ms | 37 MiB |

Six seconds is too short for fjall to flush or compact, so I ran two of them for longer.

| One run of 30 s | CPU per decision | Bytes per decision | Memory |
|---|---|---|---|
| Index | 48 µs | 1,504 | 8 MiB |
| fjall | 80 µs | 8,171 | 174 MiB |

I did not look into fjall's 8,171 bytes. The kernel counts a page each time that it is dirtied, so this may overstate what reached the disk.
fjall was not tuned. Both rows cost more CPU than in the short runs, which led to [direct writes](log.md).

The index won on every column. The copy's bursts alone brought log writes near the 50 ms limit for a whole request. fjall also cannot
run on the simulated disk, and cannot commit atomically with a checkpoint.

The price is that a certificate reads one log entry for each batch that held one of its votes, at about 200 µs each when cold, and
that retention must keep the log as far back as any kept run points.

## No compaction

Runs are never merged, so a lookup must skip nearly all of them. Keys carry a stamp that roughly follows time. The plan was one
stamp range per run, but one decision that stayed open for days would stretch its run over those days, and a miss would then search
every such run. So each run and each file has up to eight ranges, parted at the widest gaps. More than seven far-apart stragglers in
one run or file still widen a range. A Bloom filter would not have that weakness, but does not help a scan and costs memory per record. I did not build it.

Runs are appended to one file per shard until it has 256 of them or 256 MiB, which at the peak rate works out to about 2,500 files a day.
Memory holds one summary per file. A lookup took 26 to 28 µs in a 30-second archive.

That figure hid a problem. A throwaway test on tmpfs built a month of one shard's history: 400,000 small runs in 1,563 files, with a
straggler up to a week old in every tenth run. With 25 stragglers to a file, eight ranges cover the whole week, so a miss read the header
of every run in that week. A full file now ends with a directory of its runs. Medians of 1,000 lookups, one run each, on a heavily loaded machine:

| | Hit | Miss |
|---|---|---|
| Reading each run's header | 177 µs | 48.5 ms |
| Reading one directory per file | 80 µs | 7.4 ms |

A miss still costs one read for each file within the longest decision's life, on the core thread. Lookups from a cold disk were not measured.
The same store had 40,001 log segments. It opened in 44 to 62 ms, and a random old entry took 150 to 170 µs.

## Which checkpoints to keep

Under a retention any checkpoint might become the base, and keeping all of them would store the state every few seconds for months. So
kept checkpoints are a sixteenth of the retention apart, and an archive file never reaches across one. A trim then deletes whole files, and
never leaves a run whose log entries are gone. History can outstay the retention by about an eighth.

## Smaller records, and gentler writes

A record's key and length took 48 bytes. Sorted neighbours share the committee and most of the stamp, so each now stores only the rest,
and a varint: about 36 bytes by calculation, since the hash cannot shrink. A byte in each fence tells the two layouts apart, so an old volume can take new runs.

A run is written in pieces of 256 KiB, so that the log never queues behind all of it. I first wrote those with `O_DIRECT`, like the log. That made a first lookup take 400 to 430 µs
where it had taken 18, and the newest records are the ones that late votes and retries read. They go through the page cache again, with a sync for each piece.
