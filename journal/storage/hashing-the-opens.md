# Hashing the opens

> From level 8 a list believes its bookmark's date only as far as a hash proves that the reader had the same opens. That ends D2.

## The problem

Machines resume from a snapshot and serve a reader. Then the earlier disks come back, on which an item had opened before that reader's date. Generation, term and outcomes all agree, so the list began at the reader's date, and [passed over the item](bugs/d2-snapshots-reuse-outcome-numbers.md#the-settled-date-is-no-longer-trusted).

The known issue said that no decision must have ended on either side. That was too narrow. The item was also passed over if the reader was *ahead* in outcomes, or if both branches had gone on to end the same older decision.

## Options

All were weighed by reading.

| Option | Verdict |
|---|---|
| Name the last open in the bookmark, as the journal had proposed | The shard needs the whole id to look it up, and that may be another tenant's. The same last open does not prove the earlier ones. Every ordinary rollback would repeat a whole generation |
| Use the cursor's hash | The shard can check it only while it keeps the events, and a list is made just when it does not |
| Begin at the date of the reader's last outcome | Each recovery would repeat the items of that millisecond, and an idle shard would tell of a gap by the retention. No row has that date for an earlier rung |
| Store a hash with each open | It is exact, but takes 6 bytes or more for each decision. It still cannot place a reader that is ahead |
| Only the date in each row, below | On a shard where no decision ends, every recovery would tell the ended proposals again |
| **That date, and the hashes at the last 64 opens** | Chosen |

## What was built

- The state has a running hash of its decisions and proposals as they open, and a bookmark carries it in four trailing bytes.
- If the reader's hash is the present one, or that before one of the last 64 opens, the list begins no later than the next open. Nothing is repeated.
- An outcome's hash now covers the hash of opens, so a rung that agrees proves every open before it. The next outcome's row has the earliest date of anything after that rung, and any other reader's list begins no later than that.

The gap of the retention is still judged by the reader's own date, since to list an item again is no sign that one is missing. A forged hash can only make its own list begin earlier.

## Cost

These are by calculation, and none was measured.

- An open takes one multiplication, and a row about three more bytes. A shard's state grows by 1 kB.
- A reader that is over 64 opens behind lists again what had opened after its last outcome. Those decisions were still open at its bookmark, so a watch remembers them. It can tell an ended proposal of the live epoch a second time.
- Two branches that end the same decision after different opens now count as parted there, also for the feed and a salvage.

## Limits

A Rust or TypeScript client of 0.9.0 drops the new bytes, and is served as before. So is the packed id of a stream, which no list takes. The hash has 32 bits, and is compared with 65 others.

## Tests

The expected failure passes unchanged. Another test in `rules/lineage.rs` has 32 cases of what each branch goes on to do, one has a proposal, and one shows what a single branch repeats. Both rules are planted bugs: `list-believes-its-date` and `list-hashes-no-opens`.
