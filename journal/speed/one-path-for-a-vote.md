# One path for a vote

> A lone request is now a batch of one, and a vote is decoded in place and judged in one pass. That saves an estimated 2 µs of a decision's 107. The budget's rows stay far above the model's.

## The problem

Since [sheaves](sheaves.md), a leader had two of everything: two queues, two ways to shed, refuse and expire, and two ways to match an entry's answers to their callers.

A study of 0.9.0 also put three rows of [the budget](roofline.md) far above the model `floor`, in µs for a decision on five nodes:

| Row | 0.9.0 | `floor` |
|---|---:|---:|
| Parse, route, judge, answer | 17.6 | 5.2 |
| Apply | 7.0 | 1.6 |
| Allocator, copies, unsorted | 18.9 | 0 |

Its prototype of a tight loop for votes, with effects and rows coded by hand, saved 2.4 ± 0.7 µs. Remembering names' shards, and writing tallies to a session as protobuf, saved 1.4 ± 1.1 together.

## The design

A `Lane` holds batches, and a `Sealed` holds those behind one barrier. A sheaf is a batch of its rows, and any other request is a batch of one. The two differ in one place: a batch of one holds up no other, so it waits for the gate or the disk, where a row comes again.

There are still two lanes, of one type. Decisions have one, and reads and heavy requests the other, and each has a whole entry's room. With a single lane, a flood of reads of a committee would have had its votes shed. A lone vote used to share the reads' queue, and now has the protection that only sheaves had.

A lone vote is answered later in the same step than it was, after the step's last entry. The form between peers has not changed, so no level is needed.

A front still sends a lone vote by itself. As a sheaf of one it could not wait at the gate, and would have to come again.

## Each change by itself

**All figures are from a machine of 32 cores at a load of 110 to 190, and from builds without LTO.** Whole nodes fell behind there at a third of the peak, so none is a figure for whole nodes.

Most are from profiles of [`beat_cost`](../../crates/core/examples/beat_cost.rs) at 20,000 decisions a second and a beat of 10 ms, with the builds side by side. Samples were sorted by their call stacks.
A *point* is a thousandth of the samples of the example's own signing, which is the same in every build. It is about 0.08 µs for a decision. One part differs by up to 12 points between like runs, and usually by 2 or 3.
Changes that touch different parts shared a build.

| Change | Commit | Part | Before | After | Kept |
|---|---|---|---|---|---|
| A batch of one | `e7f22118` | | | Not timed. It is for the code's sake | Yes |
| Decode a vote in its place | `6fcdcb92` | ns for a vote, hot, best of 2,000 | 94 to 104 | 46, which is 0.7 µs less for a decision | Yes |
| Judge in one pass, with one search for the decision | `3a2bd905` | Preparing | 37; 36; 45 | 29; 38; 40 | Yes, though it is within the noise |
| Count a vote with no call | `1d30ae64` | Counting and the rest of applying | 63; 67; 67 | 54; 57; 59 | Yes. LTO may have had some of this |
| A follower makes no tally | `abd41e0a` | The same | 57; 59 | 55; 58 | Yes, though it is within the noise |
| An ending does not visit its epoch | `5604d560` | Endings | 33; 33; 35 | 30; 36; 35 | Yes. The example has too few committees to miss the cache there |
| An outcome is hashed on the stack | `1ba7f9aa` | Endings | 34; 36; 35 | 31; 33; 31 | Yes |
| The next chunk's requests are fetched during this one | `d0c1ad84` | Readying and preparing | 61; 58; 56 | 49; 50; 50 | Yes. That build had other work on proposals too |
| The same for the next chunk's decisions | `d0c1ad84` | Counting and the rest of applying | 55; 50; 56 | 57; 56; 56 | No |
| Effects are read by hand, with no branch on a varint's length | `38066826` | Decoding an entry | 22 | 24 | No |
| The next entry's effects are fetched ahead | `c1f71d43` | Decoding an entry | | In the same build as the last | No |
| A batch's spent ids are searched together first | `17633d0a` | Opens and the rest of applying | 89 | 91 | No |
| Names are compared without `memcmp` | `fab29871` | Preparing | 37 | 38 | No |
| A front remembers 512 names' shards | `763581cb` | Finding shards | 4.2; 5.1; 5.7 | 4.6; 5.6; 4.3 | No |
| A request moves once as it is bound | `f47ffa40` | Binding | Inlined, so unknown | 2.7 to 4.7 | No. It could save 0.2% at most, and none was shown |

From the first build to the last, all these parts together went from 252, 230 and 238 points to 208, 213 and 211. With the decoder that is about 3 µs on this machine, and a guess for a quiet one is 2.

### Why the decoder was slow

It built a `Vote` on the stack, field by field, and then moved those 256 bytes into an `Option`, a `Request` and the batch. A wide load from bytes that narrow stores have just written stalls the processor.

| Variant | ns for a vote |
|---|---:|
| As it was | 94 to 104 |
| A push of its own for each kind | 97 |
| Room reserved first | 84 to 87 |
| A blank vote pushed, and then filled in | 81 |
| Fields checked first, and the vote made last | 63 |
| The same, returning a closure that makes it | 67 |
| **The same, with the key copied last too** | **46** |

## What is left

No row is within 1.3 times the model. In the loop, what remains of judging and applying is mostly waits for memory: in the leader's readying, the hottest instructions are the prefetches themselves. Moving a wait does not end it, which is why three of the losers lost.

One profile of real nodes, which had fallen behind, gave these shares of all their CPU on the fronts. None of them was tried here.

| | % |
|---|---:|
| Admitting a request to its queue | 1.5 |
| Delivering verdicts to mailboxes, and freeing the sheaf | 1.3 |
| Encoding replies other than tallies, such as reads and refusals | 1.2 |
| Copying clients' messages that span frames | 0.4 |

**The leader's `RefCell`s are still a field of `ShardState`,** though of no checkpoint. To move them, preparing and answering need a type of their own that borrows the state and the leader's notes.
Two of the six are not the leader's alone: every replica notes near limits and remembers prechecks as it applies. Those must be split off first. It would gain no speed.

## Wrong guesses

- That the hash of a name cost a vote enough for a table to beat it. The table's own hash, comparison and misses cost as much.
- That postcard's varints were slow for their branches. Without branches each number waits for the length of the last, and it took as long. The example's lengths may be easier to foresee than real ones.
- That `memcmp` was the cost of comparing names. Its samples moved to the code that took its place.
