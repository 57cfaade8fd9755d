# Making governance cheap

> Followers take their leader's word for a rotation's signatures, fronts remember sound keys, and strides are applied in sips.

## The problem

With [the meter](../serving/load-control.md), `rivals.toml` spared its bystanders, but proposals waited 6 to 7 s. The storm needed about twice the time that was left for it.

We had earlier concluded that signatures were a tenth of the loops, and not worth moving. **That profile was taken with IFMA, and the quiet machine has none.** With the AVX2 engine forced, the storm alone gave these seconds of samples,
summed over five nodes on a crowded machine:

| Loops, 29.6 s | s | Fronts, 24.0 s | s |
|---|---:|---|---:|
| Signatures, half of it tables for keys that a follower meets once or twice | 8.2 | Checking that proposals' keys are sound | 9.0 |
| What only a backlog or a crowded machine causes: turns, expiry and forwarding | About 6 | Signatures | 7.3 |
| Applying commands, apart from that | 3.5 | Encoding replies | 1.9 |
| Pricing, preparing and answering at the leader | 2.4 | Decoding requests | 1.0 |
| Decoding entries | 1.3 | | |
| The witness | 1.2 | | |

## Who checks a rotation's signatures again

Every replica [audited](rival-storms.md#audits) them, so that one node's bad memory could not put a link in the chain that never verifies.

| Option | Verdict |
|---|---|
| Another thread checks every vote as its entry arrives | Not built. It checks five rivals in place of one, on every replica: about four cores |
| A follower reads its stride ahead, finds the winners, and waits for another thread | Not built. Finding them is most of applying them, and all the work stays |
| The leader logs a verdict, and a rotation waits for that | Not built. Each rotation takes another commit |
| Check the proposer only in the audit, as format 3 did | [It lost true proposals](../rules/forged-votes.md) |
| **Each entry names the earlier ones in which the leader met no forgery** | Chosen. It adds two numbers to an entry, and no thread or wait |

The followers' checks had never guarded the chain. The leader applies an entry and publishes its link within milliseconds, and followers apply it up to 200 ms later. They checked only to reach the leader's state.
Whether an entry meets a forgery follows from the log, so they can be told. A follower reads that from the last entry that it holds, which nearly always covers its whole stride. On an idle shard no such entry comes, and it checks as before.

The price: a leader whose verifier *accepts* a forgery, at the front and again from the bytes of the log, used to publish the bad link and be outvoted at the next checkpoint. Now its followers keep that link too.
The link was on the witnesses either way, and no client accepts it. Release 0.9.0 [took vouching out again](../rules/bugs/m44-followers-took-their-leaders-word.md).

## Sound keys

A proposal repeats all but a key or two of its parent, and each costs 25 µs without IFMA. A front now remembers the keys that have passed, in two sets of which the older is dropped, within a 64th of the tables' memory.
The new keys of a slice's proposals are checked in one call, since the engine has four or eight lanes. That replaces the comparison with the last sound proposal.

Foundings fill that memory too, and the bench founds its committees just before its storm. **So these figures flatter a node that has restarted since:** it checks each seat's key once, which is 135,000 in that storm where it had checked about 360,000.

In the same profile, the loops' signatures fell from 8.2 s to 2.0, though clients' detours still made leaders build tables.

## Sips

A commit waits for a loop about six times. A follower applied its whole stride in one step, which in a storm takes 5 to 10 ms. So commits took 20 to 50 ms while the median seal was under a millisecond late.
A step now applies 32 KiB of strides, unless a follower is over a stride and a half behind.

## Smaller cures

- Proposals are shared with a checkpoint, which had copied each with its votes, on the loop.
- A leader prefetches proposals before it prices or answers their votes, as it did before preparing them.
- An epoch is written without a copy, and its names without a check that they are text.

## Measured

Five nodes and the generator shared a quiet 32-core machine without IFMA (`measure/troubles.py`). Each figure is one run, in ms. *Bystanders* is the worst second's p99 of opens, outcomes and reads, and calm was 14 to 16 but for the first run of each sitting, at 26 and 22.
In every run of `rivals.toml` all 7,500 rotations executed, no open was refused, and no answer was wrong.

| `rivals.toml`, each row adding to the one above | Bystanders | Proposals' p99 | Rotations' p99 |
|---|---|---|---|
| Before, on another day | 241; 225 | 7,373; 6,160 | 2,146; 1,270 |
| Vouching and sound keys. The last two ran under `perf` | 124; 119; 110 | 1,450; 1,712; 2,359 | 428; 549; 782 |
| The smaller cures, and a quicker verifier, in a second sitting | 117 | 2,802 | 1,139 |
| Sips | 207; 95 | 1,942; 1,098 | 823; 367 |
| [Proposals no longer wait behind votes](../serving/load-control.md#switched-off-again-once-governance-was-cheaper) | 58; 105 | 54; 287 | 75; 324 |

`newcomers.toml` cost its bystanders 1,163 ms before, 105 with the second row and 113 with the fourth. Its proposals waited 4,653, 942 and 428.

**A third sitting did not repeat the last row.** It ran `a61b3f2b`, with seeds 1 to 3. During the rivals its host withheld 77 s of CPU in 90 s, against under one before, and a sync took 3.5 to 6.4 ms against 2.3.
The newcomers' runs lost only 2.5 s, and their proposals were still slower than in the one run in which they waited behind votes. The loops are so nearly full that any such difference becomes a backlog.

| Workload | Calm | Bystanders | Proposals' p99 | Rotations' p99 |
|---|---|---|---|---|
| `rivals.toml` | 17; 22; 17 | 112; 109; 81 | 1,786; 2,441; 926 | 1,745; 2,310; 934 |
| `newcomers.toml` | 16; 15; 16 | 108; 92; 108 | 795; 750; 672 | 877; 754; 700 |

So the aim of 500 ms for governance was met in two runs of five among rivals, and in none among newcomers.

Vouching and sound keys were not timed apart; the profile above gives each one's share. **The smaller cures show no gain.** With the same seed, sips took the mean commit from 23.1 ms to 20.5, far less than we had expected, and within the noise.
Their run was the first of its sitting, and had two handovers.

The 60 refused opens of earlier runs were no overload. A rotation had overtaken each, and its sheaf sent it again in doubt, so the client retried `not_an_opener` until it was too late.

## What is left

[A later profile](signatures-off-the-loop.md#why-a-vote-is-not-logged-as-a-seat) spoke against the first and third of the steps below.

The aim for bystanders is three times calm, and they get four to seven times. A loop runs for 38% of its time before the storm and about 90% in it. No function has over 6% of that: it is waits for memory, copies and the allocator.

1. Log a vote on a proposal as a seat and a weight, so that a follower visits no epoch. Applying and decoding commands is about a third of the storm's share of a loop.
2. Log a proposal as its difference from the parent. Each replica decodes, checks and hashes a whole epoch for every rival.
3. A reply without the proposal would save a tenth of the fronts and a quarter of the generator. It needs a change of the API, since a vote's reply is documented to hold it.
4. A leader's loop still builds its tables anew whenever a front is waiting to add one to the cache.

**On a crowded machine a storm still holds everyone up.** At a load of 150, a sixth of this storm's rate kept reads waiting for 6 s, with a backlog at the leaders. We suspect that the meter hardly acts there, since slow commits count only while a loop *runs* for half its time. That was not traced.

## The meter and the host were not to blame

We had put the slow runs down to a host that withheld CPU. That was wrong. In a later sitting it withheld 6 s in 148, and seed 1 was as slow. Each row is one run of `rivals.toml` with that seed and one change, in ms.

| Change | Loops' time running | Mean commit | Bystanders | Proposals' p99 | Rotations' p99 |
|---|---:|---:|---:|---:|---:|
| None | 86 to 90% | 18 | 113 | 2,212 | 2,261 |
| The meter counts slow commits at half | 90 to 93% | 22 | 102 | 2,294 | 2,310 |
| It counts them at 0.3, and its own node's delay three times | 91 to 93% | 16 | 231 | 1,532 | 1,548 |
| The beat is twice as long, which raised calm from 15 to 24 | 82 to 88% | 20 | 107 | 1,655 | 1,737 |
| No handover for lack of CPU, and no detours by clients | 88 to 94% | 19 | 109 | 1,696 | 1,647 |

The first run had no handover either, so the last row is mostly a measure of the noise. None was taken. Seed 2 with no change gave 131, 78 and 717.

**The storm asks for about all that the loops have.** Governance then waits at the meter, as it should, and a shortfall of a few percent for several seconds is its whole p99. Bystanders wait for loops that are 90% busy, about six times in each commit.
A profile of the loops there was flat: copies 5.3%, and no other function over 3%. So no setting of load control can meet both aims. That takes the first two steps [above](#what-is-left), each of which changes the log's format.

The release's code (`f8557b0a`) then ran with seeds 1 to 3, and a calm of 15 to 17. Bystanders had 176, 126 and 63, proposals 453, 2,458 and 62, and rotations 496, 2,540 and 87. All 7,500 executed, and nothing was refused.
So the slow runs do not follow the seed, and the differences in the table are noise. One run of `newcomers.toml` gave 118, 819 and 836.
