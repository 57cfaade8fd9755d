# Reading the disk without stopping the loop

> Cold reads go to another thread, with a snapshot.

## The problem

Certificates, history pages and a lagging follower's entries were read on the thread that orders everything. The log is written with
`O_DIRECT`, so those reads are cold, and a shard's entries lie scattered among those of nineteen others. With one node away for 4 s at 0.6
of the peak, the worst second had a p99 of 766 ms; keeping 64 MiB of each shard in memory made that 69 ms, which showed the cause.

## What a reader gets

| Option | Why not, or why |
|---|---|
| The store behind a lock | A read would hold it across the disk |
| The live catalog behind a lock, with reads outside it | A lookup's state and the archive would be of different moments, and a trim between them turns "past the retention" into "no such item" |
| **A snapshot** | Chosen. The lists that grow with history are shared and copied on write, so taking one copies only the shard's unwritten entries |

The store's own reads use the same code. Bytes in a segment are never reused, so a snapshot needs only that its files stay. It could
hold them all open, but a shard has thousands. Instead it holds a pin, and deletions queue behind the oldest pin.

A backup's set of files first took the same pin, and a random test lost an archive file. A backup is of the *durable* log, which may still name
a file that a staged change has let go before the pin was taken. It now takes the pin of the oldest such change.

The cache of open segments is replaced and not emptied when a file is rewritten. Otherwise a reader could put the old file back in it, and
the damage that it then met would never be found again by an inspection.

## Cold reads, one thread

A leader of four shards at the peak logs 1,300 entries a second, and a cold read took 150 to 200 µs. So one thread that reads them in turn
gains on the log only fourfold, and on a disk that takes a millisecond it never catches up. Reading whole segments moves five to twenty
times the bytes. More threads break the limit of eight. So a read first names its next eight places to the kernel (`POSIX_FADV_WILLNEED`), which
fetches them at once, and joins entries that lie within 16 KiB. This was calculated; the three were not measured against each other.

There is one long read on the lane at a time, so a certificate waits for at most that. It was a megabyte at first. On five machines at the peak, reads then had
a p99 of 32 to 41 ms during a refill, beside 12 for votes, so it is now 256 KiB.

## Asking consensus to wait

Consensus asks for entries as before, and the host may answer "would block", fetch them, and call again. The other design, a read effect
with a completion, would have put a second flow control into the crate that the models check. The host reads half a megabyte ahead of each
reader, and drops everything whenever stored entries are replaced.

## Yielding

A fixed rate is wrong on every disk but one. The rate rises by 4 MiB/s each 100 ms, and falls by a third when the log's own writes slow
down. Each write is weighed by its length, which is what a request feels. The worst write would not do: on a busy shared disk, with nothing being
copied, one sync in a hundred took 5 to 25 ms, which would pin the rate to the floor. "Slow" is relative to what writes take while nothing is copied, so a disk with
slow syncs is not punished for them.

Sending has its own allowance above what the node logs, since entries from memory cost the disk nothing and still load the
follower. Entries that are not yet committed are never held back.

My first numbers were too bold. Both rates started at 64 MiB/s, sending never fell, a tenth of a second's worth could go at once, and a read put all its
places in the disk's queue together. On five machines at the peak, a node that returned after 15 s caught up in 7 s, writing up to 280 MiB a second, and the
worst second had a p99 of 81 ms against a goal of 40. It took no requests then, so the waits arose on the leaders. Nobody needs it back
that fast. Both rates now start at 16, and sending follows the disk's rate up to 48.

## The tail in memory

A node keeps up to 256 MiB for followers that are missing. A leader that outgrows its share frees all of it: the follower then has to be read
for anyway, and a node that is dead for hours would otherwise cost that memory for hours.

A restart used to hold every entry after each checkpoint, which can now be 400 MB. It needed them for one thing, to tell by content the
entries of a leader whose memory was restored. A fingerprint of each does that better, since it also covers entries that would have been evicted.

## What was measured

Five processes on one machine at 0.4 of the peak, with one away for 18 s: it was sure of all twenty shards 5 s after it started, and the leaders' loops read no byte
from the disk meanwhile (`/proc/PID/task/*/io`). Waits on that machine showed nothing: in a second such run the loops spent
60 to 70% of their time waiting for a core that other programs held.

Still on the loop: a start, the opening of a replica after a repair, and small records of the witness store. A loop had read 3 MB from the disk
by the time that 4,000 committees were founded, and none in the next 8 s. Making the witness asynchronous for that would be out of proportion, so its log now goes through the page cache, and the loop then read nothing.
