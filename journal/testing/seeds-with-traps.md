# Seeds with traps

> Seeds from 2,000,000,000 on plant a foreign entry, send a thief's vote, unpack an old copy over a disk, and crash a node just after it has deleted a roll. Each of seven planted bugs now fails 6 to 16 of 120 seeds.

## The problem

Random seeds should draw each new record, and find each cure when it is taken out. None planted a foreign entry (B23) or drew the verdict `mixed`. None noticed a revoked key's vote that counts at once, or `roll-deleted-early`.

## Options

| Option | Verdict |
|---|---|
| A judge of the random load's votes | [It was tried](../rules/deferred-votes.md#what-checks-it), and found nothing in 300 seeds |
| More crashes at random writes | A roll's moment ends with the next batch, and 329 seeds never met it |
| Found the random fleet at level 6, so that its entries are compared | The faults and the checker know only levels 7 and 8. A refill can also spread the entry, which rightly stops the shard. We did not try it |
| New draws in every seed | Each seed that the journal names would replay something else |
| **Stages that set each case up, in a new range of seeds** | Chosen |

## The stages

Three of them run after the seed's faults and plot, on whatever its salvages, restores and rollbacks have left.

- **Rolls.** One node gets tiny segments and archive files. Under the load, it is killed in the millisecond in which a roll leaves its disk, and must start with no damage.
- **The audit.** One replica's store rewrites a sealed segment with an entry of another term, and is told to audit everything. It must withhold that entry or be rid of it.
- **A thief's vote.** A key is revoked under an open decision, and approves amid crashes of the leader. The vote must be deferred. Then either an honest member completes a clear approval, or the deadline completes a held one.

The stage of mounts, which also runs there, can now show nodes their disks with an old copy unpacked over them, with or without its list of peers. It models the worst overlay: the marks of both, and only the old data. No random overlay of files is drawn.

**The comparison** has a second fleet, with the seed's tuning and delays, founded at level 6. A minority gets a foreign vote, the fleet is migrated, and certificates are read amid crashes and cuts. So that cure does not go through salvages or restores.

A third of these seeds have a shelf, so one range covers everything.

## What they catch

These are the 120 seeds from 2,000,000,000, which all pass without a bug.

| Planted bug | Seeds that fail |
|---|---|
| `old-entries-are-not-audited` | 7 |
| `old-entries-are-not-compared` | 16 |
| `revoked-vote-counts-at-once` | 13 |
| `deferred-vote-is-lost` | 7 |
| `a-mixed-directory-counts` | 9 |
| `an-unpacked-list-hides-the-mix` | 6 |
| `roll-deleted-early` | 8 |

Without a bug, 799 of the first 800 pass. They drew 228 foreign entries, 59 deferrals, 209 mixed directories and 628 crashes after rolls. The traps found no bug in the product. [The one failure](open-seeds.md#a-late-lock-over-distant-zones) comes before any trap.

## Our wrong guesses

- The first stage of comparisons caught nothing in 120 seeds. It had a fault at every moment, and a shard whose replicas have all restarted elects nobody until it has heard them all. We saw that only in a trace. It now has calm moments, spoils the likely leader, and counts the true answers.
- We expected a new committee's approval to be clear on any fleet. Seed 2000000268 restored its fleet as old releases did, which never closes proving, and that holds new committees too.
- The stage of rolls first sent no probes, so the judge of stalls took an idle shard for a stalled one.
