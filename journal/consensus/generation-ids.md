# Requests sign a wide id of their generation

## The problem

A generation was a number of 16 bits, drawn from the clock. A fleet that starts on old disks draws a lost number one time in 32,767, and a tester made it happen
at will on real processes. A payment that had been approved then opened again ([B20](bugs/b20-generation-repeats.md)). The number also says nothing of descent. So a restored fleet
judged by dates whether a rotation had followed its backup, and wrong clocks made it refuse true ones ([C19](../storage/bugs/c19-a-fast-backup-refuses-a-proof.md)).

## Options

The first three were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Widen the number | An item's id ends in `submit_by_ms * 65536 + generation`. No released client could sign or verify anything |
| Hide five bytes of a wide id in the nonce, behind a marker | Released verifiers would go on working, which is its real merit. But it leaves six random bytes, collides with accusations, and gives a meaning to bytes that users were told are theirs. Five bytes also prove no descent, since a forger can grind a birth to match them |
| Refuse requests for a minute after each restart | It costs every power cut a minute, and covers no longer window |
| **A real, optional field of 16 bytes** | Chosen. Its price is below |

## The design

A generation's id is the hash of its *birth*: its parent's id, its cause, and a salt that its first leader draws. Terms may carry it, and every shipped client fills it.
In the signed bytes, 65536 is added to the number if the id follows. No earlier form has such a number, so the two cannot be confused, and earlier terms keep their bytes on
disk too. A shard refuses another id as `interrupted`. It does so before it says `wrong_parent`, because a lost proposal may have lost its parent as well.

**It costs an entry 17 bytes, however many opens it has.** All opens in an entry that sign an id sign the present one. The entry holds it once, and a certificate
finds out by the item's id whether its open had it. Storing it with each open would have cost 17 bytes for each. A test checks this size with 50 opens.

**Proving goes by descent.** The ledger keeps each birth, and a chain carries those that lead to its proposals. They need no signature, since the members signed the hash.

| The proposal's generation | The restored shard |
|---|---|
| Is the backup's | Judges by dates, which are sound within one generation |
| Descends from the backup's, by another child than the restore | Takes it, whatever the dates say |
| Is any other | Refuses it, whatever the dates say |
| Has no id, or the backup's was begun by an older release and no line leads there | Judges by dates, as before |

Three cases needed care. A generation from before the upgrade gets an id that is computed and not drawn, so that a backup of it comes to the same one.
A salvage takes its parent from the witnesses, since its log may be empty. And proved births enter the restored ledger, so that its chains serve a second restore.

## The price

Releases before 0.8.0 drop the field, and so compute another item id. They go on working where nobody uses a new client. Elsewhere they mostly fail aloud by themselves, but not
always: their Rust client leaves such a proposal out of a list, and its watch would then miss a takeover. So a node tells that client to upgrade in place of any answer that it would misread.
It knows that client by its gRPC user agent. `.ci/old-clients` checks with 0.7.0 and 0.3.0 that they stop with a message, pay nothing out of turn, and hide no alarm.

## What is left

- A request that signs no id is guarded only by dates. [B20](bugs/b20-generation-repeats.md#requests-that-sign-no-id) and [C19](../storage/bugs/c19-a-fast-backup-refuses-a-proof.md) say how far that reaches.

## Reads by id

An item's id shows only the number. So in a generation that repeated the number, a read said `no_such_item` of a lost item. Four ways to mend that were weighed at first, and none was built.

| Design | Why not |
|---|---|
| The hash ends with a marker of two bytes and two bytes of the generation's id | It mends every read and vote, with no change to the API. But each payment's id would resist collisions to 112 bits and not 128, which is too much to pay for this |
| Only those two bytes, with the marker outside the hash | No bit is free. The generation uses all 16, and the top bits of the time order lists and the archive's keys |
| Only those two bytes, and no marker | Nearly every id of a request that signs none would mismatch. Clients of 0.7.0 would then be told `interrupted` of a vote that is merely early |
| Reads and votes may carry the generation's id | Whoever can fill it holds the terms, and learns the same by comparing them with a read of the committee. A bare id stays as it is |

The mistake was to look only for ways to tell the two cases apart. A shard that cannot tell them apart can say so. The last design is now built, together with that rule. Past generation 0, an id that is not on record gets:

| Request | While the item is in time | Once it is too late |
|---|---|---|
| A read with the present `generation_id` | `no_such_item` | `no_such_item` |
| A read with another | `interrupted` | `interrupted` |
| A read with none | `unsettled` | `interrupted` |
| A vote | `no_such_item` at first, and [now `unsettled`](repeated-numbers.md) | `interrupted` |

`interrupted` promises that the item will never run. So it is not said while the item could still arrive, and it waits at the gate as `too_late` does.
Clients of every release are safe without a change. The Python client's items and the bench send the wide id. The other shipped readers hold only ids of items that they have seen, which are either found or lost.

| Also weighed | Why not |
|---|---|
| Doubt only ids that are due within a day of the generation's beginning | It rests on clocks. A machine that is put back with its clock is the likeliest to repeat a number, and its lost time can be longer than a day |
| A new refusal for "not on record" | Clients of 0.7.0 would stop at it, in every fleet that has been upgraded |
| `unsettled` for a vote that is in time | Votes follow their opens without waiting. Each vote for a refused open would be retried for a minute, just when the shard is full. The refusal of a vote says that it had no effect and may yet have one, which is true in both cases. [That was wrong](repeated-numbers.md#votes), and this is now built |

The price is that a mistyped id no longer gets 404 once its shard has restarted as a whole. That was already so for every id from before the restart.
Clients at first asked again until their deadline, as after any unknown outcome. They now report a read's `unsettled` at once.

## Evidence

The simulator's clients sign ids. Two of the first 300 seeds then failed, and the checker was at fault. A fleet that loses every disk begins at generation 0 again, and used to run its old requests
a second time. Now it refuses them, for which the checker, knowing only numbers, saw no cause. The simulator now demands that none of them runs.

`crates/shard/tests/rules/generations.rs` starts one disk twice so that it draws the same number, and has a test for each row above. Each rule has a planted bug.
The fixture `v5-open`, which 0.7.0 wrote, has open decisions and waiting proposals. They keep their requests and votes through the upgrade. Those that wait end as `interrupted`, as after any restart of a whole shard, and the others pass beside a decision that signs an id.
