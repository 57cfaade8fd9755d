# Inbox streams and the feed

## The problem

Release 0.1.0 had one long poll for each key and shard. With 10,000 of the peak's signers polling at a tenth of its rate, an event cost about 45 µs,
and there were 35 for each decision, before anyone had read a payload. Certificates came one request at a time, 1,200 a second against 50,000
approvals. Events were lost at a restart.

## Who fans out

| Option | Cost | Verdict |
|---|---|---|
| Each stream waits at each shard | Streams times shards, and a message between nodes for each delivery | The old design |
| Followers push to their own node's streams | No hop where a node holds a replica | Not built. A follower cannot tell when a recovery's tail may be told, and nodes without a replica need the other path anyway |
| **Each node keeps one waiting request at each shard's leader** | One hop for each decision and interested node | Chosen. It is an ordinary read, so routing, failover and the witnesses' gate came with it |

The node's request names committees, not keys: 12,000 keys would be 48 KB of tags in every poll. The node knows which of its keys sit where because
the same pages carry every epoch, in log order. That leaves one race: a rotation seats a key in a committee that the request did not name, and the
next open is filtered out. So a page ends at any such rotation.

A new stream's list of what waits is part of the same request, and is answered at the same place in the log as the news. With two requests, a decision
could fall between them.

An inbox has no cursor. What a signer needs is what is still open, and the shard knows that. Endings are not sent, which halves the notices.

## Where payloads and signatures come from

They stand in the log, and a decision's votes are spread over a dozen entries.

| Option | Verdict |
|---|---|
| Keep slices of entries in the ring of events | They would pin whole entries, some 270 MB a node at the peak (estimated) |
| Copy each open into a ring on every replica | Every node pays although nobody listens, and the backlog and large payloads need a second path |
| Read and search each entry for each decision | What single certificates do. An export measured 8,000 a second |
| **A cache of indexed entries, beside the reader** | Chosen. Each entry is read once for all pages. It drops what a second has not used, so it holds about as much log as votes take to come |

The receipt's signature is then about half of a reader's work, so it is made after the cache's lock is released, and lookups have a small pool of threads apart from refills. A proof leaves out its epoch, which is
2 KB, and which a reader must take from its own chain anyway.

## Bookmarks across a rollback

A rollback gives outcome numbers out again, so a bare number would skip approvals in silence.

| A bookmark holds | Fails when |
|---|---|
| The number and the generation; any new generation is a gap | Every power cut stops every executor |
| Those, and each generation records its last number | A cut-off leader's tail comes back, with other outcomes under the same numbers |
| A running hash of the outcomes | Sound, but each archived record must store it |
| **Those, and the term that gave it out** | Chosen. A log that reached a term holds all that earlier terms committed |

The count is taken at the election by every replica, not at the adoption: the recovery itself ends decisions, and they would hide a loss of as many.
A salvage skips one number, so that a reader who is at the very end also meets a hole.

Archived outcomes are found by bisection over the runs, and not by an index in the bookmark, because a repair can move a run.

## Measured

On one shared 32-core machine with a load average of 40 to 75, so these show bottlenecks and are no figures for the docs.

| | |
|---|---|
| The bench at 0.3 of the peak with 200 streams | Nothing missed. The reader was 19% of the nodes' CPU |
| A long-lived signer, on a backlog of 80,000 | 34,000 votes a second |
| The executor's CPU for each approval | 118 µs; 57 once a certificate's signatures and its receipt shared one call of the bulk verifier; 49 without the votes in its line |
| One executor, on a backlog of 500,000 | 32,000 a second at first, and 62,000 after those two, with one reader thread on each node |
| An export of 80,000 | 8,000 a second one by one, and 29,000 from the feed. One shard's pages are read one after another |
| A tenth of the peak with 10,000 streams | About 20 µs for each notice. Each has its own write, and the profile is flat across HTTP/2 and the kernel |
| `--faults all`, growth and a full restart, with the executor killed 31 times | All 19,058 approvals, in the order of a fresh reading, and 408 repeats |
| Python, verified | 12,000 to 16,000 decisions a second. Certificates of three votes: 3,100, nearly all in libsodium, then 4,700 on four threads |
| 0.4 of the peak, with and without 200 streams and an executor | 3.7 and 2.0 cores of nodes |

## Wrong guesses

- That the executor's fsync held it to 32,000 a second. Saving on another thread changed nothing. It was the program at the other end of the pipe,
  reading 2 KB lines of which most was the votes, so those are now left out unless the certificate is asked for.
- That an export could be the feed alone. The feed has no proposals, open decisions or records of release 0.1.0, and passes over the whole shard. So the
  history still says what belongs, and the feed is left as soon as it yields too little.
- That dropped runs always mean a trimmed log. One long-open decision keeps the log whole, and a reader behind the retention was told `busy` for ever.
  The simulator found it.
