# E2: reads that failed for a while made nodes erase good entries

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes over a FUSE drive.

**How it showed.** Five nodes restarted while reads of their open segments gave `EIO` for ten seconds. No byte was harmed, and yet 200 of 200 approvals ended on no disk.
Without the restart, every certificate read `interrupted` in a `healthy` fleet. A sound node also exited, saying that its twin belonged to another store.

**Cause.** The store took a failed read for damage. It put a batch's header back from the twin, that write needed a read of its block, and the fix of [J13](j13-unreadable-block-and-damaged-base.md) then zeroed the whole block.

The same mistake was in these places. The report had the first two, and reading found the others.

| Where | What it did with a failed read |
|---|---|
| An append after a start | Wrote zeros back over the acknowledged part of the last block |
| The comparison with the twin | One read failed and the next passed, so the record seemed to have a rival |
| A rewrite of a copied segment | Left a hole for each entry that it could not read, and replaced the file |
| The step back from an unused segment | Replayed the one before twice, checked the first result and cut the file by the second |
| A start without a twin | Could take a batch for torn, if its second read passed |
| A seal that was rebuilt | Could cut off batches that left the catalog as it was |
| The copy that is set aside | Had zeros, and the original was deleted later |
| A lender, and the asker | Called the entry damaged and then lost, so a certificate read `interrupted` and a refill left a hole |

## The fix

`store/src/unread.rs` remembers each block whose read has failed. Nothing is written into it. Bytes from the twin and the peers are held in memory and served from there, until the drive reads the block again,
all 4,096 bytes are in hand, or the file has been replaced by one with all that is needed. A store with such a block never says that it lacks anything.

| Option | Verdict |
|---|---|
| Retry for some seconds, and then zero the block | It only shortens the window |
| Refuse to start | One truly bad sector on each node would stop the fleet, which was [B11](b11-one-bad-sector.md) |
| Keep the good bytes in a second file | It would do for appends too, but it is a new format that backups, copies and 0.8.0 would have to know |
| Always rewrite the segment | A rewrite takes entries on a proof of the log, and not by checksum, so a replica that cannot start could wait for good. It also needs room |
| **Hold them in memory, and rewrite only once nothing is lacking** | Chosen |

The drive is not asked for a remembered block until a timer is due. That is what mends the judgements above: within one of them, a block that has failed once fails always.

The log cannot be added to if its last block is unreadable. A start then writes a batch without changes that fills that block, and whose header only the twin has. It has the old format, so no level was needed.
It outranks a batch that a crash had left at its place, or the store would refuse itself once the block came back.
A twin's last block is kept in memory, and is cut off and written again if an append cannot read it.

## What it cost

- An entry in a truly bad sector on every replica no longer reads `interrupted`. Its requests are told to retry, and the nodes stay unready, until an operator replaces the file by a copy with zeros or gives the history up.
- While one node has such a block, its peers reach no verdict on any record that they want of it.
- A node exits if it must add to a block that it cannot read, which the witness's store does through the page cache. Its next start steps over the block.
- A bad block that holds a trimmed entry, or ends its file, costs a rewrite of the segment, and room for that.
- Each read takes one more lock. I did not measure that.

## What failed

My first plan zeroed the rest of a block once every *spoilt* entry in it had been supplied. But with reads that fail at random, a neighbour may have passed the inspection and be unreadable at the write. Only bytes in hand can count.

The simulator's test then met an old panic. A segment's neighbour, rewritten while its seal was unreadable, had taken over some of its entries, and the segment's own rewrite subtracted their indexes from a later one.

## Tests

The simulated disk can now fail a share of its reads and harm nothing, and a write of part of a block needs a read there, as in the kernel. Before, such a write silently cleared the block, so no test could have shown this.

- `store`: the seven tests of `failed_reads.rs`. One runs 300 seeds of random failures amid writes and power cuts, with no peer.
- `sim`: `reads_that_fail_for_a_while_on_every_node_cost_no_certificate` and `the_last_copy_of_an_entry_is_not_called_lost_while_it_cannot_be_read`.
- Seeds: about one in fifteen ends with a spell of failed reads under load, on some nodes or all, with or without a power cut. Everything is then read back.

`twins_that_are_missing_or_damaged_are_written_again` counts the scrubber's repairs. An append now mends its twin first, so the test lets the idle store write its empty batch before the damage. Its assertions are the same.
The project has no drive that fails, so only the tester's script runs `RealFile` against one.

## Two second cases

A model tester of this fix found both on real processes. Both lay outside the store, where the first search had not gone.

**A failed listing marked a disk as empty.** For one start, `readdir` gave `EIO` on all three nodes. Each wrote `data/blank`, and the fleet then waited for good on whole disks, and advised a restore.
`data_dir.rs` took any failed listing or lookup for an absent file. It now returns the error, before it writes a mark. The same mistake could hide the mark of a blank directory.
The test is `a_lookup_that_fails_neither_marks_a_directory_nor_hides_its_mark`.

**The log advised `--give-up-log`, which cut good entries.** With one replica and one unreadable block, 25 of 40 certificates were gone once the drive read again.
Neither the advice nor the command asked whether a read had failed. The advice now waits, as does that for a ledger, and all four commands that give something up refuse before they write.
That costs an operator with a truly bad sector a run of `ddrescue` first, even if the sector is another shard's. The test is `no_command_gives_up_what_a_drive_only_fails_to_read`. Only the tester's script checks the advice.
