# A full disk frees itself

> A node keeps enough room to record what frees its disk.

## The problem

Under a retention, two nodes stayed full for good, long after the load had ended and all that they held had expired.

- One came back after 135 s of a retention of 150 s, with 15% more room than any node had needed. A replica trims as it applies the entries that say so, and a segment
  goes only once every shard has trimmed past it. So it had to write most of what it had missed before it freed anything.
- The other had the smallest disk when a burst came. Files are deleted only after the record that lets them go, and that record queued behind a batch that did not fit.

## Getting the record written

| Option | Why not, or why |
|---|---|
| A ballast file, deleted in need | The batch that did not fit comes first, may be of any size, and eats the ballast |
| Delete expired files before the record | A crash in between looks like damage, and the store's simplest rule would have an exception |
| Restart the node to forget the batch | It is sent the same entries again |
| **Never take entries that would use the last megabytes** | Chosen. The store never sees the batch |

A follower that refuses must fall silent. If it answered heartbeats, it would report a gap each time, and the leader would resend its window for ever.

## Having something to free

The leader tells a follower that is low on space what has expired. That is a committed fact, so the follower trims without having applied it. Its pages of the feed are
not at risk, since any page with a gap already goes to the leader.

That is not always enough, for three reasons.

- A trim keeps the entries after each shard's last checkpoint, and one of those pins a segment of 256 MiB. Waiting for the leader's checkpoint does not help: it needs room before it frees
  any, and a leader that still has the entries in memory sends those. So a follower without room drops a log that has wholly expired.
- The open segment cannot be deleted, and may be the whole disk. It is now sealed once it is longer than the space left, so segments halve as a disk fills.
- With one replica of three down and one nearly full, decisions went on until the quorum was lost. The retention then stood still, and nothing could ever expire.
  A silent replica now counts with the full ones when the shard decides to refuse.

## Room that another program takes

The room was first measured only at each tick. If it shrank in between, a burst was taken on the old figure, and the dead end was back. A follower now asks again
for each 64 KiB that it takes, which is one cheap system call. With the room cut just before a burst of 2 MB, a simulated node freed itself from each of eight margins
between 16 KiB and 1 MiB. Before, it failed with 512 KiB.

## What is left

If another program takes the last byte, a trim succeeds only if its record fits in what the log has reserved ahead. The same goes for room that is taken from a batch
which is already on its way to the disk.
