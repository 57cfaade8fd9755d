# What streams and certificates cost

> What streams and certificates cost, and what was cut.

## The problem

With `--signers 200`, five machines needed 16.5 cores for the peak, against 9.9 without. Then [inboxes were rewritten for fairness](../serving/streams.md#slow-readers-and-who-pays),
and connections moved to fixed threads. One pair at 0.6 of the peak, on five machines whose CPU drifts by 15%, showed that those two together had not made it dearer:

| | Cores | Vote, p99 ms | `notify` | `deliver` |
|---|---|---|---|---|
| 0.2.0 | 12.8 | 34 | 46 | 48 |
| After both, and before anything below, under `perf` | 10.8 | 51 | 88 | 96 |

The waits had grown. A front's turn took 2 ms, which is a whole beat.

All other numbers here come from a shared 32-core machine with a load average of 25 to 110. There only shares of a profile, and CPU time side by side, mean anything.

## On the nodes

Shares of all samples in five nodes, at 0.12 of the peak before and 0.1 after. Verifying signatures had 11.7% and 15.1%, so the falls are a little larger than they look.

| Work | Cause | Change | Before | After |
|---|---|---|---|---|
| Encoding replies, mostly pages of the feed | Prost's messages own their bytes: two allocations for each vote | Written straight from the protocol's types | 2.5 | 0.6 |
| Encoding a notice, on each node | The same | The same. What is left waits for memory that the loop wrote | 2.5 | 1.6 |
| Finding a notice's streams | A lookup for each voter's key | Kept with the committee until a stream opens or closes | 2.1 | 0.7 |
| Collecting a certificate's signatures | Several dependent reads of cold memory for each | Sixteen at a time, in short loops, so that the reads overlap | About 4 | 1.7 |
| Signing receipts | | None | 6.1 | 5.6 |
| Writing to sockets, votes' included | One write for each stream, about every 3 ms | None | 8.5 | 9.0 |

A front also polled its sockets after every second stream that it woke. That once kept a pool of threads from all waking, and there is no such pool now. It does so after 32.

### Receipts

The best of 200 rounds, in three runs.

| Signer | µs | Verdict |
|---|---|---|
| **`ed25519-dalek`** | 18 | Kept |
| `ring` | 24 | Slower |
| Dalek's multiplication, with ten points encoded together | 13, and the hashes | A signature assembled by hand, for under 2% |
| `aws-lc-rs` | 9 | A second large C library, for 3% of the whole job and a quarter of a page's time. The next thing to take |
| The verifier's lanes | Not built | They are not constant-time, and this key is secret |

### Fewer writes

Notices waited 2 ms for others. One pair in turn on five machines, at 0.6 of the peak and with the changes above:

| Notices wait | Cores | Vote, p50 / p99 ms | `notify`, p99 | `deliver` |
|---|---|---|---|---|
| 2 ms | 10.2 | 17.7 / 49 | 68 | 92 |
| **5 ms** | 9.7 | 14.5 / 28 | 42 | 37 |

Waiting longer made notices sooner, probably since the writes share their threads with the votes. It is one pair, and its difference in CPU is within the drift. The wait now follows the number of streams that
were last woken, from 2 ms for up to 13 to 5 ms from 34, so a lone signer is no slower. Rounds of 4 ms were tried only on the crowded machine, where they saved 7% in one run and nothing in the other.

That is three quarters of 0.2.0's cores, and the aim is two thirds. `notify` and `deliver` still miss 30 ms, of which a commit alone takes 28.

## The executor

A backlog and a long-lived program, with the builds side by side.

| | 0.2.0 | With queues and holds | Now |
|---|---|---|---|
| 147,000 approvals of the peak's committees: CPU for each | 82 µs | 137 | 97 |
| The same: memory | 730 MB | 420 | 590 |
| 60,000 approvals of 20,000 new committees: CPU | | 34 s | 25 |
| The same: memory | | 280 MB | 405 |

The holds were a small part of it. Three things changed at once, and none touches when the live epoch is read:

- Building keys' tables was 18% of the profile, since 64 MB held a quarter of the keys. They now get 256. That is the rise in memory, and it is taken only as keys sign.
- Each chain was checked by a verifier of its own, which mapped memory, built the members' tables and dropped them. The certificates then built them again. Both now share one.
- Each turn had a task of its own, for a few certificates. One queue now serves all committees, and up to 64 certificates share a call of the verifier. Waits for a wake-up fell from 75,000 to 32,000.

About 110 MB is memory that the allocator has yet to give back. Giving it back at once raised the kernel's time from 2.7 s to 9.3.

## The export

269,000 certificates of 31 members, from three nodes into memory. Printing keys was 35% of the command's CPU: it went a character at a time, through two strings.
Without that it takes 12.5 s of CPU in place of 16.2.

A span asked for one page at a time, so its follower idled while that travelled, and used one of its two threads. More spans [had not helped](../serving/streams.md#an-export-of-50000-certificates-a-second), perhaps because each
reads seconds of the log before its first outcome. So a span now asks for four pages at once, from bookmarks that overlap by a sixteenth. Two pairs in turn gave 32,000 and 55,000 a second before,
and 61,000 and 56,000 after, which is too noisy to credit. Each line repeats its epoch and has 9.7 KB, so 50,000 a second also need a disk that takes 485 MB/s.

## Wrong guesses

- That receipts were most of a certificate's cost. Finding its signatures and encoding it took as much.
- That a `notify` of seconds, beside votes of 0.3 s, was a stream that had stalled. In the one such run that was looked into, the opens themselves were as late, and `notify` counts from their due time.
