# A shard searches its old history for holds

> At level 8 each shard reads its history from before level 7 once. It records a hold for each revocation that a quorum approved in vain (M96), and drops a guessed hold that a whole history refutes (M111). A committee clears nothing until then, and where its history is gone it is held if its reporters may have been a quorum.

## The problem

Before level 7 nothing held a committee while a revocation waited. Level 7 guessed those holds from the reports, and [level 8 recorded the guess](recorded-holds.md) as it stood. The guess errs on both sides.

- **It misses some (M96).** A rival that drops the safeguards or raises the threshold cuts a revocation short, and the reports then no longer look like a quorum's. Releases before 0.8.0 left no reports at all. We first gave users a command that finds these in the history, and [a second reader](../testing/what-gave-way-in-0100.md) refused that, since the thief is paid unless somebody runs it.
- **It holds some for nothing (M111).** Only a rotation ends a hold, so a committee that has lost its quorum to rotate is then held for good.

The fact that both need is stored: an archived proposal has its votes. But no replica reads the archive as it applies an entry.

## Options

| Option | Verdict |
|---|---|
| Search in `cluster migrate` | Fleets that went through 0.9.0 never run it |
| Search as a committee is first read, as an elder's inquiry does | Feeds, attestations and the witnesses all show a clearance, so each would have to wait. A first payment would wait for a whole history |
| Read the whole archive once, in order | It needs one cursor, but reads every committee's decisions. Most committees never had safeguards, and their chains show that |
| Search everything before `RecordHolds` | One invariant, but a large or damaged archive would keep the whole shard on level 7's guesses, and delay the holds of M85 |
| Record first, and take a needless hold back later | It needs a record that ends a hold, so the one rule for the end would become two |
| Tell a quorum at level 7 by the report that it repeats in the ledger | The repeat is there. But its absence proves nothing, since neither the charter nor the ledger says at which level a report was filed |
| Hold wherever the history is gone and the reporters may have been a quorum under any earlier epoch | It is a wider guess. It would newly hold committees of which level 7 knows that they had no quorum, on every fleet with a retention. We refused it at first, and [took it later](#the-two-gaps-that-a-second-reader-refused) |
| **Search the guessed committees before `RecordHolds`, and the others after it** | Chosen |

## The design

The log's first entry of level 8 stores the names to search and a copy of level 7's guesses, if the log had a ledger before level 7 or has lost data. So a fleet that 0.9.0 founded, and that has lost nothing, searches nothing.

A serving leader reads the committees in turn, in stretches of 64 links and 1,024 items, and rests after each for as long as it took. It reads the archive only if the chain ever had safeguards. It then logs a `Searched` command, which takes that name off the list. A new leader begins each unfinished search again. A rollback takes the list back, and a second finding changes nothing.

**Adding.** A finding names the keys of each revocation that had to wait, had its old quorum and did not execute, unless a later epoch revokes or pardons them. They become ordinary `Hold` records, so the witnesses and a salvage need nothing new.

**Dropping.** A guess is dropped only if level 8's own rules would have recorded nothing for it, and the history can prove that:

1. No such revocation names the key, and no rotation took a power from it after it was reported. The ledger has that order.
2. The retention has dropped nothing, and no history is lost.
3. The shard has begun no generation since the committee's first report after its last pardon.

Our first draft had only the first two. But below level 7 the fifth approval adds nothing to the ledger, so a rollback that hides it looks like a restart. That has a price: `cluster migrate` restarts the whole fleet, so only a fleet that went through 0.9.0 node by node gets a guess dropped.

**No retries.** The first draft also applied a finding only if the committee had not changed meanwhile. A tenant who kept rotating could then have kept its whole shard from recording holds. Now a true cause that arises during the search takes its key out of the stored guesses, and a finding is checked against the last pardon as it is applied. Two pardons within that one round trip can leave a needless hold, in a committee that plainly can rotate.

A record that cannot be decoded keeps the guess, and holds its committee for `lost`. To stop the node, as a reader's request would, would stop each leader in turn for something that nobody had asked for.

## The two gaps that a second reader refused

The first design left two ways to pay a thief, and [a second reader](../testing/what-gave-way-in-0100.md#a-later-reading) accepted neither.

### Before a committee's turn

| Option | Verdict |
|---|---|
| Every committee waits for the whole search | One long or damaged archive would stop a shard's payments |
| Record a hold, and end it by the finding | A hold would have a second way to end |
| Put off `RecordHolds` until the search is over | The witnesses would be right for free, but M85's holds would wait for an archive |
| Fail each read that shows a clearance | A feed has many committees, so one would stop all the others |
| **Read `unknown` and `frozen` until the finding, and put off only the ledger's marker** | Chosen. The clients of 0.9.0 already read again after `unknown` |

Each proposal to revoke has left a report since 0.8.0, and only a revocation or a pardon ends one. So a committee with none of the three, that is no elder, is neither searched nor kept waiting.

The committees take turns of one stretch, and those that a read has asked for go first. So a block with no good copy keeps only its own committee waiting, and a pardon of `lost` ends that. The shard's `HoldsRecorded(true)` waits for the last finding. Until then the witnesses say `unknown` for elders and for committees with reports, and a salvage plans the search anew.

### A proposal that is gone

The two rows of the promises chose opposite sides of one doubt. Both now hold. If the history is not whole, a key is held when its reporters may have been a quorum under an epoch with safeguards. Three things keep that narrow:

- The live epoch does not count. Level 7 has either guessed for it or seen its quorums.
- Nor does an epoch before the key's first report. Otherwise a member who was once a quorum alone could hold the committee by one report, which was the first form of M96.
- Nothing is guessed where the history is whole.

The reporters come from the ledger, since the shard forgets a report when its reporter is revoked. A log that was salvaged at level 7 is searched too. The first design missed that: such a log has no entry from before level 7, though its ledger may have. There, only a key that was first reported before the loss is doubted.

The price is a needless hold, which costs one pardon, or the committee if it has since lost its quorum. It can also fall on reports of level 7, since no report shows its level. And below level 7 a proposal's newcomers counted among its four reporters, so one member with three invented keys looks like a quorum whose first approvers were newcomers. Level 7's own guess has that fault too. Both reviews name the committees beforehand.

## What no design can tell

[The promises](../../docs/promises.md#revocations-from-before-level-7) have two pairs of executions, and [`old_history.rs`](../../crates/sim/tests/clearance/old_history.rs) runs both and compares the reports and the history that are left. [A test of the rules](../../crates/shard/tests/rules/old_history.rs) compares the digests of the ledgers of a quorum and of two lone proposers. They are equal at level 6, and at level 5, where neither has a report. So a revocation from before 0.8.0 whose proposal is gone holds nothing.

Conditions 2 and 3 are a little wider than those pairs. A retention may have dropped only items from before the first report. And a restart at level 7 hides no quorum of that level. We found no stored order between those events and the reports, short of dates, so the guess stays in both cases.

## The attack on paper

A second model attacked the design, and then read the code. It could not make the search drop a true hold.

| Attack | Result |
|---|---|
| A revocation of level 6 still waits as the search runs | Open proposals count too, and the end of one confirms its keys |
| A pardon and a new true hold come between a finding and its entry | Every cause passes through `hold_while_reported`, which confirms it. A salvage begins a generation, so its new guess is never dropped |
| A record that cannot be decoded was passed over in silence | It was true. That now holds the committee for `lost` |
| A block of the archive has no good copy, so the search never ends | It stands. The search tries again each second, and that committee waits until the block is repaired, the history is given up, or it pardons `lost`. If it has a guess, the shard keeps level 7's rules meanwhile. Such damage is past the bounds of D |
| The tests of the two pairs should compare the ledgers' bytes | They compare the reports and the history that the service gives. One more request shifts the simulator's timing, and with it the marks and the salts |

## What checks it

The scripts in `old_history.rs` cover memory and the archive, three committees behind a chain of 70 epochs and 1,100 decisions, an earlier pardon, and both orders of a report and a removal. Those for M96 and M111 fail with the planted bug `old-history-is-not-searched`, which is the code as it was.

[`random.rs`](../../crates/sim/tests/clearance/random.rs) draws stories at level 6, upgrades twice, and follows the last order within 400 ms by a power cut, a salvage, a rollback or a restore. Of 600 seeds, all passed. Level 8 added a hold in 85 and dropped one in 63. Every run plays 80 seeds, which find all four planted bugs of the search. Forty found only three: `search-trusts-a-restart` first shows at seed 60.

The search has not been timed on a large archive. A payer that reads a committee before its finding sees a hold that then ends by itself.
