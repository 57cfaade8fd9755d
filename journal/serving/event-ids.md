# The id of a server-sent event

> Short ids that survive failures.

A feed over server-sent events keeps nothing on the node: each event's id holds a bookmark for every shard, so any node resumes it.
A review found two ways in which a reader lost that id.

## A failure blanked it

During an outage a resumed stream is one event, `failure`, which had no `id`. By the HTML standard the id buffer starts empty on each
connection, and every event copies it into the reader's last id. Browsers keep the old id anyway, so our test in Chromium passed; `httpx-sse` follows the
standard. Its reader came back with no id, `from_now` started again, and an approval was skipped with no gap.

| Option | Verdict |
|---|---|
| End the stream with no event | The id survives, but the reader never learns why it gets nothing |
| Answer 503 | An `EventSource` closes for good |
| **Give the failure the id that was sent** | Chosen. If `from_now` had already found its places, the id holds those |

## It outgrew the headers

Release 0.3.0 added the network, shard, scope and a checksum to each bookmark. The id of 128 shards, after one restart and ten outcomes each, grew to 8,441 bytes.
A default nginx refuses a header over 8 KiB, and the node a head over 16 KiB, which a browser reaches by sending both `after` and `Last-Event-ID`.

| Option | 128 shards | Verdict |
|---|---|---|
| Drop the fifth part again | About 5 KB, by counting | A damaged id skips outcomes again |
| Allow 64 shards a stream | | Ids that readers have saved would be refused |
| Keep places on the node, under a short key | A few bytes | Another node, or a restart, could not resume it |
| Deflate the text | Not built | The checksums do not shrink, and every event pays for a compressor |
| **Postcard in base64, with network, scope and checksum once** | 3,432 bytes; under 5,000 with the largest likely numbers | Chosen |

The old form has a colon and the new one cannot, so both are read. A stream still covers at most 128 shards: a place is about 20 bytes, so no
encoding fits a fleet's thousand into one header. A shard that is still giving what release 0.1.0 archived adds a name and an id to its place,
so a stream that reads dozens of those at once can pass 8 KiB until it is through them.
