# A proof must have been possible

> A restored fleet takes a later epoch only if it could have happened.

## The problem

A restored fleet takes an epoch that its backup lacked, on the receipt of a node of the lost fleet. Release 0.2.0 asked for nothing more, for ever. But lost machines are the ones whose
keys end up elsewhere. With one such key, a majority made a vetoed takeover live, past a lock of 30 days, on a committee that was founded after the restore.

A receipt also covers only the epoch, and the count of approvals passed over strangers. Anyone could add a signature of their own to a true chain. Reading that proposal then
aborted three nodes of five, and again after each restart.

## Options

| Option | Verdict |
|---|---|
| Distrust the lost keys | Then no true chain can be proved either |
| Refuse a proof whose parent the restored fleet made | Needed, and not enough: most committees have not rotated since |
| Let a proved rotation wait out its delay again | The same as refusing it, since proposing it again makes the same epoch. A stolen key that was removed would count for another 30 days, and could veto |
| Let any veto after the restore close that committee to proofs | A removed key could propose, veto, and stay in for good |
| Believe the link's own times | They are under the same receipt |
| **Take a link only if it could have run, by what the shard knows itself; and an order that closes proving** | Chosen |

At the restore a shard notes how long the lost time was, and which proposals were open or had ended. A proposal counts if it was open then, or could still be submitted, and if its delay fits.
The restored fleet's own proposals are known by their generation, so nothing grows while proving is open but one number for each proved committee. We compare lengths of time and not
instants, since the backup and the restore are dated by an operator's clock, and the links by the shard's.

What is left has a true twin. If a delay fits between the backup and the restore, the lost fleet may really have waited it out. Only closing ends that.

The order is detached, like a write-off. One that changed the roster would be in its history, and clients of 0.2.0 refuse a history with an order that they do not know.
Each leader logs it, and the order is answered only once all have.

Strangers are refused where a link is proved, and not where it is verified. A chain that 0.2.0 has already padded must go on verifying, and its entries must replay as they did.

## The number of the generation

A restored shard drew its generation from the clock, as any other does. One time in 65,535 it drew a number that the lost fleet had used after the backup. A request that was still in time then read
`no_such_item`, and ran again.

| Option | Verdict |
|---|---|
| A wider number | It is 16 bits of every id, and clients sign it |
| Refuse all that could have been signed for the lost fleet | A request may be signed a day ahead, so nothing would run for a day |
| Count restores in the backup's directory | It may be read-only, or a copy |
| **Half of the numbers are for the day after a restore** | Chosen |

No power cut of the lost fleet can have drawn from that half. After a day every lost request is too late, and any number will do. Within the half, the number moves on every 250 ms, so two restores of one
backup differ unless they are 2.3 hours apart or more, and then one time in 32,768. The price is that an undeclared rollback repeats a generation one time in 32,767, twice as often as before.
