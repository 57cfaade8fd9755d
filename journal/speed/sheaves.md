# Sheaves, and what else was tried on the data path

> Votes and small opens travel as one request for each shard. That takes 15% off the core, which does not show in whole nodes; the goal of 1.5 times is missed.

## The problem

A decision at the peak is 13.5 requests. In 0.7.0 each crossed the loop by itself: it was routed, queued, sealed, gated and answered, with a `Pending` and a `Response` of its own.
[The budget](roofline.md) put that row at 22 µs over the model, and the allocator and copies at 28 more. [Local changes](small-costs.md) had found nothing.

## The design, and the one that lost

A prototype on 0.7.0 kept each vote as a row of bytes, from the socket to the log entry and back. It gained 8, 5 and 2% in three pairs. It needed second copies of the rules:
a parser, the id of an open, scopes and quotas, shedding, and judging a vote and an open. So only credentials with no scope or quota could use it, and each new field of an open would have been written twice.

**What was built binds requests after their signatures are checked, and keeps them as they are.** A sheaf is a `Vec<Request>` for one shard.

| | Rows of bytes | Rows that are requests |
|---|---|---|
| Scopes, quotas, shedding and pacing at the front | Again, for rows | Unchanged, since they come before binding |
| Judging | Again, in `prepare_sheaf` | `prepare` and `answer`, unchanged |
| HTTP, P-256, generation ids | Each needs work | Included |
| Decoders for peers | Two by hand | serde, and one check of the rows' kinds and count |
| A row in memory | About 190 bytes | 240, and an allocation for an open |
| Forwarding | A copy | serde for each row. The peak's clients send to leaders, so this is not on its path |

The two were not run against each other.

- **A sheaf never waits for one row.** A row that needs the disk, the gate or another entry gets the verdict `Again`, and the node where it entered sends it by itself. The price is a beat and a round trip for such a row, as for an open just after a rotation.
- **Shedding keeps no marks.** When a leader's queue is full, a sheaf that loses a row is answered at once: `busy` for those rows, and `Again` for its bystanders. The plan was to mark rows and keep the sheaf, which would have held its memory.
- **A lone row stays a request,** so a quiet node runs the path that it ran before. The simulator binds lone rows too, in two lives of three, since its load is light.
- `Place::InBatch`, `unless_vote_on_decision` and the outbox's guess at its responses are deleted. The hand-written readers in `api` stay, since rows are made from their output.

**A bug that reading found, and no seed had:** on a detour, the follower may send a sheaf twice, while the node where it entered sends the row that comes again. The first version lost the follower's doubt there, so the row could have been refused while its first copy still counted. `Caller::settle_row` carries it.

## Each change by itself

*The core* is [`beat_cost`](../../crates/core/examples/beat_cost.rs) at the peak with a 4 ms beat: one node's loop without sockets, disk or signatures. Four variants ran side by side,
three times, on a crowded 32-core machine with IFMA. Its figures are cores, in order of size. The variant with sheaves, the run of deadlines and no prefetch took 0.305, 0.317 and 0.318.

*Whole nodes* are five on a quiet 32-core machine without IFMA, under `peak.toml` with `--duration 18 --ttl 4`, in turn. Their figures are decisions a second per core, against the build with all that was kept, in the same round.
That build ranged from 5,110 to 5,818 by itself, so **a difference under about 10% there shows nothing.** No run had a violation.

| Change | The core | Whole nodes | Price | Kept |
|---|---|---|---|---|
| Sheaves | Without: 0.369, 0.370, 0.372. So 15% less, or about 5 µs a decision | Without: 4,985 against 5,163, and 5,256 against 5,110 | A beat for a row that comes again | Yes |
| Deadlines that come in order lie in a run, not a heap | Without: 0.315, 0.320, 0.343. About 1 to 3%, at the noise | The heap's `pop` was 0.6% of a crowded machine's profile, and is not among the quiet one's first 190 functions | Up to 64 comparisons for an open, where lives are mixed | Yes |
| All the replicas of a frame or a step are prefetched before the first is visited | With: 0.293, 0.295, 0.311. About 4% | Not run apart | Fetches lines that a visit does not need | Yes |
| Small opens are read, and their replies written, without prost | Not in it | Not run apart. The reader is 0.14% of the profile; prost's share was not isolated | 60 lines, raced against prost | Yes |
| Dozing: the loop sleeps until the last awaited peer has sent | Not in it | 3,539 and 5,908, **and both runs fell behind**, with medians of 40 and 35 ms | | No |
| One front, not two | Not in it | 5,351 against 5,163, and 6,023 against 5,110 | Medians of 15.2 against 13.0, and 13.4 against 13.8. The front is then nearly full | No |
| Slices of 256 signatures, not 128 | Not in it | 5,329 against 5,163, in one run | A front keeps its sockets waiting twice as long | No |
| Five shards, not 20 | Not run | 6,129 against 5,110, in one run | A network's room to grow | No |

The losers are in `73bc063b`, and `80686751` takes them out. Dozing had gained 3% in the prototype. Why it fell behind here was not traced.

## Against 0.7.0

The same rounds, before huge pages. Each cell is 0.7.0, then this work.

| Decisions/s per core | Ratio | Vote p50, ms | Vote p99 |
|---|---|---|---|
| 5,294; 5,163 | 0.98 | 13.4; 13.0 | 24.1; 23.2 |
| 5,399; 5,110 | 0.95 | 13.0; 13.8 | 22.7; 24.8 |
| 5,737; 5,818 | 1.01 | 12.2; 11.8 | 21.4; 20.5 |

**So these changes have at best paid for what was added since 0.7.0.** With sheaves off, the same build gave 0.94 and 0.97. Generation ids, lineage and reports have no function among the profile's first 190, which end at 0.04%.
If they cost anything, it is inlined or is in larger values: an open now carries a generation's id.

## The profile that is left

Percent of the five nodes, on that machine. It was cut from a profile of the whole machine, so rows that the generator shares, such as `memmove`, may be too high.

| | |
|---|---:|
| The verifier | 43 |
| `memmove`, on all threads | 5.4 |
| Applying, and the prefetches for preparing and applying | About 6 |
| The kernel's wake-ups and switches | About 5 |
| The allocator | About 3 |
| AES-GCM between peers | 0.8 |
| Decoding clients' messages | 0.7 |
| Binding sheaves, judging their rows' answers, and delivering them | About 1 |

No other function passes 0.8%. Without IFMA, 1.5 times means taking 33 of the 57 points that are not the verifier's, so on such a machine it needs the verifier too.

## Not built

- **One entry for all the shards that a node leads on the same replicas.** Five shards show that it is the largest prize left, at 10 to 20%. But shards elect, move and recover apart, so a shared entry means a shared log position,
  or an envelope that each replica still opens by itself. Frames and syncs are such envelopes already. The prefetch above is the part of "one visit" that needed no change of protocol.
  In one pair side by side, the core took 0.222 cores with five shards and 0.323 with twenty, which is 10 µs a decision. The two profiles differ everywhere: the allocator has under a tenth of the difference, and no other function a twentieth.
  So only fewer entries will take it away, as the prototype found.
- **Fewer copies around TLS.** A peer's byte is copied five times on its way in: out of the kernel, twice inside rustls, into the link's buffer, and into its entry. Only the last two are ours. A frame spans records, so one of them must stay,
  and the prototype's attempt at the other gave +2 and −3%. In the core, that copy and its allocation are 4%.

## Wrong guesses

- That the prototype's 1.22 times was mostly its flat rows. It had huge pages and dozing too.
- That a crowded machine could give the profile. At a load of 120, a third of the peak had medians of seconds, and the router's table was among the loop's largest functions.
