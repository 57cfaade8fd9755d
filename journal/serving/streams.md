# Inbox streams and the feed

> Each node subscribes at the shards' leaders, and fans out to its own streams.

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

Five nodes ask for each decision, and making it five times was 30% of a leader's step in one profile. So the shard keeps its last 512 invitations.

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

An outcome that waits for the witnesses is reported when the gate opens, but numbered only when that fact has been logged. The independent check
found a fresh read that fell between the two, and was told that it had everything. Holding the report back would cost every withdrawal a second
commit, so the read waits instead. A new leader cannot know what the last one reported, and waits for the whole ledger that it found.

Archived outcomes are found by bisection over the runs, and not by an index in the bookmark, because a repair can move a run.

## One busy shard

A page of 256 takes about 11 ms to make, over half of it the receipts' signatures, and a round trip as much again or more. On slow hosts that is below the
7,000 outcomes a second of the peak's busiest shard, and its reader fell 8.5 s behind. Larger pages would still be signed by one thread. So a client that is a
little behind asks for four pages at once, from bookmarks that it makes up, and keeps only those that join up in one term with no gap. The worst `deliver` in three
later runs was 0.2, 0.2 and 0.5 s. Those had other hosts and quicker commits, so the gain is not isolated.

It has a limit. On one crowded machine, the reader of a single committee with 19,500 outcomes a second still fell 9 s behind. Past 16,384 outcomes it
turns to a follower, which gives one page at a time and yields to its log. Nothing was lost.

## Where the aims were missed

The figures are in [Performance](../speed/earlier-figures.md#signers-and-executors). Waits are in milliseconds.

### `notify` and `deliver` under 30 at the peak

The best run had 35 and 28, and today's build has 46 to 82 and 52 to 71. The cause is in the commit more than in the streams. A notice comes 5 after its open's
answer. But the streams add 70% to the servers' CPU and double their packets, on machines whose network also runs on their cores. In its worst second a loop then waits 14% of the time
for a core, against 6%, and votes go from a p99 of 20 to 34 or more. Since [stable entries](../consensus/tails.md), a commit also waits for the slowest replica, or for a second round.

Whole runs could not tell the options apart: four in a row grew steadily worse, from 23 to 43 for votes, and CPU grew with them. So one run changed between them every
two seconds. These are the p99s of each one's median second.

| A node asks | Notices wait for others | Vote | `notify` | `deliver` | |
|---|---|---|---|---|---|
| In rounds of 4 | 2 | 28.7 | 42.4 | 43.4 | Kept for nodes with over 50 streams |
| **At once** | **2** | 29.1 | 39.8 | 40.8 | Chosen |
| At once | About 1 | 30.3 | 40.7 | 39.2 | No better |
| At once | Not at all | 35.7 | 43.6 | 49.7 | The extra packets slow the votes |

Waking all streams at once, and running the readers as batch threads, were the last two of those four runs: `notify` had 54 and 74. Making each invitation once, and finding
votes by a hash, did not show in the total CPU. Not tried: a faster signer for receipts, which are 8% of the CPU, and passing notices between nodes already encoded.

### 11 µs a notice with 10,000 streams

A stream then gets nine notices a second, so 87,000 notices took 64,000 writes. A program that does nothing but write 550 bytes to one of 10,000 loopback
sockets took 13 µs for each, the receiving half of TCP included. That is 10 µs a notice before any code of ours. The rest of the profile is flat, across HTTP/2,
its tasks and the allocator.

| On two 8-core machines | µs a notice | `notify` p99 |
|---|---|---|
| **gRPC, rounds of 16** | 29 and 22 | 68 and 55 |
| Rounds of 48 | 23 and 17 | 76 and 75 |
| Waking all streams at once | 23, on the second | 70 |
| Server-sent events over HTTP/1, with no executor | 22 and 15 | |

Longer rounds buy CPU with the wait that the other aim limits. What helps is several keys on one stream: with 200 streams a notice costs 8 µs, certificates included.

### An export of 50,000 certificates a second

The likely cause is that it is too short. Its own process uses one core of eight. Each stretch is read one page after another, and a follower starts at a low rate, which it raises while its log does not suffer.
An executor needed 8 s to reach its full rate, and that is as long as these exports took.

| Way | A second |
|---|---|
| One request for each, on one crowded machine | 8,000 |
| The leader's feed, there too | 29,000 |
| **Four stretches, each from a follower,** on five machines | 38,000 to 51,000 |
| Eight stretches, against four in turn, on one crowded machine | 11,000 to 27,000, against 19,000 to 26,000 |

## Other measurements

On one shared 32-core machine with a load average of 40 to 75, so these show bottlenecks and are no figures for the docs.

| | |
|---|---|
| The executor's CPU for each approval | 118 µs; 57 once a certificate's signatures and its receipt shared one call of the bulk verifier; 49 without the votes in its line |
| One executor, on a backlog of 500,000 | 32,000 a second at first, and 62,000 after those two, with one reader thread on each node |
| Python, verified | Certificates of three votes were the worst gap: 3,100 a second, then 4,700 on four threads. About half is libsodium, and the rest holds the interpreter's lock |

## Wrong guesses

- That the executor's fsync held it to 32,000 a second. Saving on another thread changed nothing. It was the program at the other end of the pipe,
  reading 2 KB lines of which most was the votes, so those are now left out unless the certificate is asked for.
- That an export could be the feed alone. The feed has no proposals, open decisions or records of release 0.1.0, and passes over the whole shard. So the
  history still says what belongs, and the feed is left as soon as it yields too little.
- That dropped runs always mean a trimmed log. One long-open decision keeps the log whole, and a reader behind the retention was told `busy` for ever.
  The simulator found it.
- That asking in rounds of 4 ms saved work on a node with 40 streams. A leader has news only once a beat anyway, so the round only made the request late.
- That a 24 GB disk holds 370 s of the peak. It filled during the one long run of the executor, so the main job's p99 through a whole catch-up is unmeasured.

## Slow readers, and who pays

At first a node had one subscription for all credentials, and ended the fullest stream once all held 64 MiB. Two scripts broke that. A tenant with
3,000 quiet streams on another's keys made each of 20,000 waiting decisions visit 21,000 entries before its scope was applied: bystanders waited 4 to 10 s,
with 42 to 79 elections in 20 s. And a signer on 100 Mbit/s, behind 250 MiB of one committee's decisions, was ended and began again for ever.

| For the scope | Verdict |
|---|---|
| Check it first on the node, in the one subscription | The leader still reads and sends payloads that nobody may see, and nobody pays for them |
| **A subscription for each credential** | Chosen. The shard applies the scope as for any list, and a credential rests without holding up another. It costs a waiting read for each credential and shard. The bystander's worst wait is 52 ms, with no election |

| For a reader who is behind | Verdict |
|---|---|
| Queue everything, in turns | A committee's 100,000 open decisions may be 12 GB |
| Stop reading the shard for all | One reader slows the rest, and the cursor expires |
| Queue ids, and fetch each payload | Still 4 MB for each such committee and stream |
| **Note the first serial that was not told, and list from there** | Chosen. A debt has a fixed size, and a queued notice can be turned back into one, so a shortage of memory loses nothing. The other committee's decision is approved in 0.1 to 0.2 s |

A tenant may do the same within its scope: 3,000 streams on each of three nodes, half of them never read, on 20,000 decisions of its own. On one busy machine they were sent 2.8 GiB in 20 s,
no reader was dropped, and a node held 280 MiB. A bystander's opens took 11 ms at the median and 187 at worst, against 3 and 4 before.

Lists by id could not serve for that: a decision that opens during the list may sort before its place, so a busy committee would never get back to the news.
The leader's list of a committee therefore keeps its old decisions by serial too.

The same fault had three more homes. A page of news ended at 1 MiB of payloads, with other committees' news behind it; the rest of such a page is now debts. The client gave a whole batch 2.5 s,
which a slow link never meets; it now counts silence in bytes. And the signer's policy had one queue, in which each committee now has only a few places.

## A cut between a node and a leader

The node failed its streams after 4 s, and the client might then choose the leader, which had lost the first node's shards: 8 s. Worse, a node did that only once,
so a later stream there never heard of the shard.

| Option | Verdict |
|---|---|
| End the streams sooner, and every time | If the shard is down for all, every stream starts over for ever. With two cuts no node may reach all leaders |
| Relay all calls round the cut | Both ends must keep the route, and agree on when it has healed |
| **A follower carries the stream's reads** | Chosen. It keeps no state, only reads go that way, and a wrong guess costs a hop. In the simulator the first notice is under 2 s late, and later ones under 0.1 s |
