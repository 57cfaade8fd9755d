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
The link was on the witnesses either way, and no client accepts it.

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
