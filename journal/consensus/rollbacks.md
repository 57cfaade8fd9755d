# One outcome for each id, though disks roll back

> How an id keeps one outcome though disks roll back.

## The problem

Release 0.1.0 noticed a rollback of a whole shard only if an epoch was lost with it. A review restored five replicas from a
snapshot and collected pairs of certificates for one id that both verified: approved and expired, approved and withdrawn, rejected
under epoch 1 and approved under epoch 2.

Noticing exactly is impossible. If nothing outside the shard recorded anything since the snapshot, the disks are those of a power
cut at that moment, and a power cut must lose nothing. So every election by all replicas has to be treated as a possible rollback,
and the question is how little that can cost.

## Options

| | Failover needs the fleet | A power cut costs | Verdict |
|---|---|---|---|
| Witness every outcome | No | Nothing | 50,000 gates a second. No |
| Witness a periodic high-water mark | No | Nothing | Only narrows the window in which a rollback is missed |
| Witness each term before serving; interrupt all open items at a recovery | Yes | Every open decision | Simple and sound, but a week-long vote would die in a power cut |
| The same, but open items can still be approved or rejected | Yes | Expiries and withdrawals read `interrupted` | Unsound alone: a lost withdrawal or expiry becomes an approval |
| **That, with withdrawals and expiries witnessed, and terms witnessed lazily** | No | The same | Chosen |

## The protocol

Approval and rejection exclude each other by signatures, so they need no help. Everything else is tied to the ledger by a *mark*,
a record that names the log entry which appended it. The rules are in `shard/src/state/{endings,recovery}.rs`. Each has a schedule
that needs it, in `sim/tests/scripts/rollbacks.rs`, and [the model](../testing/rollback-model.md) finds a counterexample without it.

| Rule | Without it |
|---|---|
| A recovery starts a new generation | A lost open is sent again, and captures another epoch |
| Items open at a recovery end `interrupted` in place of expired or withdrawn | Approved, lost, expired |
| Withdrawals, expiries and the endings of proposals wait for a mark | Withdrawn, lost, approved. With clocks set back too: expired, lost, approved |
| Such an ending becomes `interrupted` if the sweep did not find its mark | A cut-off leader logs a withdrawal. Its successor overwrites it and approves. The backup brings the withdrawal back |
| A decision whose epoch the sweep did not find is dropped | The cut-off leader logs a rotation and then an open. Its successor opens under the old epoch |
| A term's first record is a mark | Both terms write the same link, one before the open and one after. The ledgers are equal, and the captured epochs differ |
| `too_late` waits for the term's mark | The overwritten tail holds the open that was refused |
| A checkpoint archives only what ended in entries known to be committed | A recovery can mend memory, but not the archive |

The last five all concern the *overwritten tail*. The review avoided it by witnessing every term before serving. Doing that lazily
keeps failover free of the fleet: a term shows itself only when it is about to say something that such a tail could contradict.
These rules need the witnesses. Consensus has since learned to [drop that tail](tails.md), which also covers a rollback of the whole fleet.

## Expiries at the peak

Two in a hundred decisions of `peak.toml` have absent voters, so every shard expires something all the time, and every node
stores every mark. Three ways were weighed:

- *A mark for each expiry, limited in rate.* Any watch would wait behind the next mark, for seconds on 600 shards.
- *A long lease,* witnessed ahead: "I may expire whatever is due in the next twenty minutes". A power cut would then have to
  interrupt every short-lived decision.
- *A short lease, taken only when expiries are frequent.* Chosen. It lasts 50 ms for each shard of the network, which holds the
  whole fleet to 20 marks a second at any size. A quiet shard takes none. A recovery interrupts the open decisions that are due
  within the lease; by default that is one second, which is about what the recovery takes.

The lease brought back the overwritten tail in both directions: a tail that expires while the next term approves, and the
reverse. Hence any ending within a lease waits for the term's mark.

## Generations come from the clock

Counting them was the first plan, and fails the most ordinary test there is. Stop a fleet, copy it, start it (generation 5), approve
something, put the copy back. It starts generation 5 again, and the approval reads `no_such_item`.

| Source | A repeat |
|---|---|
| A counter | Certain, in that test |
| A counter with random steps up to 256 | 1 in 256, and only 512 restarts for a shard |
| A random unused value | 1 in 65,535 |
| **The clock's milliseconds, skipping used values** | Never within 65 s, then 1 in 65,535. More often if a restored machine repeats its clock |
| More bits | Would change how an id is computed, and so break every client |

A repeat cannot be ruled out. Start the same disks 65,536 times with the same clocks. Two of those lives share a number, and a request of the first is, byte for
byte, a fresh request of the second. But an id also holds its submit-by time, and that takes away most of the harm:

| Way | Verdict |
|---|---|
| Draw no number that surviving evidence names | Done for the log and the ledger. `node.peers.json` would need a sync on a majority before each generation, and goes back with a whole machine |
| Mix in the election's random term | 1 in 65,535 even if the clocks repeat, but also for two starts seconds apart, where the clock gives none |
| Count in slots of two seconds, and move the generation on as time passes | Closes it with right clocks. But a generation would change without a restart, which costs every client that keeps one |
| Have the shipped clients put more bits into the nonce | An id does not show its nonce, so reads would not gain, nor would other clients |
| **Note when the generation began, and speak only for ids and bookmarks after that** | Chosen |

Before, a repeat made every id of the lost generation read `no_such_item` or `too_late`, and a feed's bookmark skip in silence. Now those read `interrupted` and `loss`.
What is left is a request whose submit-by time is still ahead, so with the clients' default a fleet that was off for a minute is safe. The price is small: for a
while after a recovery, a signer whose clock is far behind hears `interrupted` in place of `too_late`. The checker allows exactly that.

The founding stays at 0, because programs and examples assume it. A fleet with every disk empty could therefore run an old request
again, if somebody also sent the old founding again. The docs called that impossible to close, and the independent check's author
pointed out that it is not: each node keeps a small file outside its data directory. That file now says whether the node has lost a
disk, and a founding with such a replica takes a generation from the clock.

## What was given up

- A doubted proposal can still go stale or be rejected. Turning those into `interrupted` would shorten the list of what a rollback
  of the whole fleet can contradict, but P3 says that a rival is stale, and a power cut is far more common than that rollback.
- A withdrawal now takes a round of the fleet, and waits while no majority can be reached.

## Wrong guesses

- That a new generation at each recovery was the whole answer. It handles a lost suffix, and none of the overwritten tail.
- That every election by all replicas follows a restart of most. One seed in 10,000 had one restart and a one-way cut between
  the other two, and paid the price for nothing. Electors now say whether they have been sure since they started.
- That a rollback of the whole fleet could contradict only a withdrawal. The model found the overwritten tail there too, where no
  ledger survives to show it. `docs/promises.md` has the full list.
- That closing that case would add a round to every write. It adds one [only while a replica is missing](tails.md).
- That a mark must be the very next record after the ending that waits for it, and must name an index. The model shows that the
  term alone would do. Both stay, since they make the argument one sentence: a log whose ledger has the mark has everything before it.
