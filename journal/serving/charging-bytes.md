# Charging bytes before they are decoded

> A connection's buffers, lists and time are charged before decoding.

## The problem

The front's limits began where a request had been decoded and allowed. All before that point belonged to hyper, h2, tonic and prost, and was
guessed at from outside or not counted. A review of 0.3.0 sent this to nodes with `memory_mib = 256`:

| Input | 0.3.0 | Why | Now |
|---|---|---|---|
| 20 connections with no token, each with 8,000 unfinished calls | 1.4 GB | Only allowed calls were counted | 58 MiB |
| One message of 4 MiB, all empty links | 990 MiB | Two bytes decode to about 500 | 39 MiB |
| Eight such requests a second | A bystander waits 3 to 15 s | Decoded on the front, and charged as one small request | 51 ms at worst |
| 3,000 streams that leave refusals unread | 0.5 to 2.6 GB | Only the backend's replies set off shedding, and tonic kept a buffer for each stream | 77 MiB |
| Empty batches without end | A bystander's median is 0.5 to 0.9 s | They were no request and no waste | 12 ms |
| Forged votes that name other members' keys | A removal never gets through | They were held under the key that they named | At once |

Honest clients lost their connections to two of h2's own guards: after 21 calls that were cancelled together, and after 9,400 small frames that a slow reader had not taken.

## Who holds a connection's bytes

| Option | Verdict |
|---|---|
| A guard for each input | The table would have a seventh row next time |
| Count in the allocator, by connection | Exact in principle, but requests and replies cross threads, and every allocation would pay |
| Keep hyper, and follow the frames from outside | It cannot see what is pinned. A frame is a slice of h2's read buffer, so one untaken byte keeps up to 256 KiB. hyper also cannot set h2's budget for small frames, and gives back window as soon as a frame is taken, so draining early ends flow control |
| **Use h2 directly, and frame gRPC ourselves** | Chosen. Frames are copied at once into a buffer that is charged, and window goes back when the call takes from it. It costs about 330 lines |

hyper still serves HTTP/1, and tonic health and reflection, at a fixed charge. A connection and all its calls are now one task, so an eviction frees everything at once.

h2's tables never shrink. So a connection is charged for the most streams and frames that it has ever had, and reads 64 KiB in a turn, or 1 KiB until it has shown a token.

## Lists

| Option | Verdict |
|---|---|
| A limit for each repeated field | Nested lists multiply: 1,000 links of 4,000 signatures. And a message that comes in pieces joins its lists |
| Count fields in a wrapper round the buffer | A valid 2 MiB has 230,000 fields, and as many empty links are 110 MB |
| **Items may take four times the message's size** | Chosen. The table of lists comes from the descriptors, so a new field is covered without anyone's remembering it. The limits for each field still apply after decoding |

## Turns

The runtime is fair to tasks, so a credential with 500 connections had 500 turns to another's one, whatever it sent. Pricing each kind of useless
frame would have been a guard for each input again. Now each poll is timed, and a credential that has had 2 ms of a front lets all else run.

## Whose turn a rotation takes

Checking the signature before a vote is held stops the forgery. It does not stop the member, who has three more ways. Each is a test in `server/tests/front/removal.rs`.

| The member sends | Against turns by verified signer | Now |
|---|---|---|
| Another member's old, valid vote, again and again | It fills her 256 places | Turns go by connection first |
| Valid votes by made-up keys | Each key gets a turn | A connection's keys share its turn |
| Enough of those to fill `in_flight` | The removal is told `busy` | A connection with none waiting gets one in |

Turns by connection would reward reconnecting, so a closed connection's rotations are dropped. The price of all this: a member with 4,096 live connections delays each of a removal's votes by about 2.5 s.
Asking the shard who the members are would end that, at a read for each committee that a flood names. We did not build it.

## Measured

54 kinds of input, each for 8 s from three processes, went to a debug build with `memory_mib = 256` in a cgroup of 384 MiB. A bystander opened decisions over fresh connections.
The machine had about two runnable threads for each core. An idle node holds 33 MiB.

| Input | Peak, MiB | Bystander's worst, ms |
|---|---|---|
| With no token: unfinished calls, unread denials, resets, pings, 400 headers, half a frame, pipelined HTTP/1 | 72 | 314 |
| With one: idle streams, half messages and bodies, frames of one byte | 101 | 87 |
| Unread refusals, statuses and descriptions; reflection | 177 | 40 |
| Empty links, a million tiny fields, a request in a million pieces, empty batches | 89 | 211 |
| Floods of reads, waits, forgeries, foundings and large opens | 128 | 72 |
| JSON: two million items, a 4 MB name, unread refusals | 196 | 111 |
| Inboxes and feeds, over gRPC and event streams | 168, and 198 in a run of 30 s | 176, and 309 in one of 80 s |
| Reads of a committee of 1,000, taken or left | 161 | 67 |
| Twelve of the hoarding kinds at once, for 20 s | 223 | 192 |
| Ten of the busy kinds at once, for 20 s | 171 | 136 |

The runs found two more. An inbox's keys and shards were not charged, and took the node to 290. And each shard that an inbox was joining had a copy of its keys,
which passed with 20 shards and killed a node of 256 shards. Now a credential has 80,000 such copies at once, and that node peaks at 160. Only four kinds were tried with 256 shards.
The peaks are well above the limits that were reached, and we did not find out how much of that the allocator keeps.

The server's CPU for a vote, from the example `front_cost` in release, is about 2 µs more for each batch. These are medians of 30 runs in turn, each pinned to a core of that busy machine:

| Votes in a batch | 0.3.0, µs | Now, µs |
|---|---|---|
| 8 | 3.43 | 3.71 |
| 32 | 1.94 | 2.04 |
| 128 | 1.56 | 1.58 |
| 1,024 | 1.55 | 1.60 |

The system calls are the same. A profile shows more readings of the clock, and by our reading of the code a batch now polls its connection three times in place of two.
Polling the futures that end a connection only when they are woken moved nothing beyond the noise, and was not kept.

The node's decoder ran for five minutes on two cores under the new `batch` target: 25.6 million inputs, 4,112 edges, and nothing found.

## Not covered

- h2's table of header names may keep about 100 read buffers of a connection alive, through `:path` values. A stranger is charged for all that it sent, and a tenant is not. Our try at it reached 68 MiB.
- The kernel's socket buffers, which that cgroup did not count, and TLS under these inputs.
- A request is decoded in one step, which can take a front for about 0.1 s. Its credential then runs apart.

## Wrong guesses

- That the count of lists could stop at bytes that are not protobuf, and leave the error to prost. prost decodes a field that overruns its parent, and objects only afterwards.
- That a key is safe to charge once its signature is checked. Signatures can be replayed.
