# A founding names its generation

> Epoch 1 carries the id of its shard's generation as an entry of `revoked`, so no loss lets a thief found a committee again, and 0.9.0 still reads it.

## The problem

A founding signed nothing but its epoch, and it is public as the first link of every chain. After a loss that took a whole committee, a thief could send it again. The committee came back under the genesis that its payers had pinned, with the keys that it had since revoked. This was [M85](../clients/bugs/m85-a-refounded-committee-paid-the-thief.md) and [M112](../clients/bugs/m112-a-thief-was-paid-after-a-total-wipe.md).

Release 0.9.0 guessed when a founding might be an old one, and held every committee that was founded on a restored or wiped shard. That cost each honest committee there a pardon. It also missed a rollback, the loss of most but not all disks, a second loss, and a wipe that took the lists of peers. Two tests were expected to fail.

Every such loss begins a new generation, whose id is never drawn twice. So the founding should say which generation it is for.

## Where to put the id

| Form | Verdict |
|---|---|
| The `parent` of epoch 1, which is all zeroes | The first prototype did this, with 48 bits of the id, and both tests passed. But 0.9.0 refuses such an epoch. No old verifier could read a new committee, and nobody could bind a founding during the upgrade |
| A second leaf in each founder's batch signature | Old verifiers hash that path and do not read it, and the genesis hash would not change. That is its fault: a thief with all the *founders'* keys signs the same genesis for the new generation. Committees are often founded by one key that is retired soon after |
| A time to submit by | A rollback within that time still takes it, and it needs a new field |
| A member's name, or the longest life | People type the first, and the second has no 128 bits to spare |
| **An entry of `revoked` that is nobody's key** | Chosen. It is in the genesis hash, and no layout, tag or hash rule changes |

We call that entry the *stamp*. It is the ASCII `quorate/founded:` and the 16 bytes of the id, in the form of an Ed25519 key.

## The rule

1. A name that has this very genesis gives the first result, in any generation. So promise D holds for a retry.
2. A founding with one stamp, of the present generation, is taken.
3. One with another stamp is refused as `interrupted`.
4. One with no stamp is taken only at level 7, and only on a shard that has never recorded a loss.

The fourth lets the clients of 0.9.0 found during the upgrade. A wiped fleet that has also lost its lists begins again at level 7, but it records a loss, so it refuses them.
We looked for an exact rule, which would take them only in a generation that 0.9.0 had begun. Level 7 has nowhere to store that, and a process forgets it at its next restart. So disks from before `finish-upgrade` bring back the old rule, as they bring back every other rule of level 7.

At level 7 only a leader reads the stamp, because a replica of 0.9.0 applies whatever was logged. A delayed copy of a refused founding can therefore still be taken by a leader of 0.9.0.

A client learns the id by a new request, which the receiving node answers from a quorum read of the witnesses. A leader of 0.9.0 could not have parsed it. If the name is taken, the answer is the id in that genesis, so a script that founds the same committee again still succeeds after a power cut. A node of 0.9.0 refuses the request, and the client then sends no stamp.

A proof after a restore ignores the stamp, since a proved committee is held until it pardons `lost`. The fleet committee is founded by the charter, and has none.

## What it costs

- A founding takes one more read, also when it is drafted into a file. It lapses if its shard begins a generation first, and the next draft has another genesis hash.
- The stamp counts as one seat of 128 bytes. A pool that held 160 to 171 committees of two now holds 146. For a committee of 18 that is under 5%, by calculation.
- Programs see one more entry in `revoked`. The command line and the console leave it out. The HTTP API and the libraries cannot, since the next epoch must carry it.

## The attack on paper, and what we had wrong

A second model attacked the design before it was built. It found no way for disks alone to keep a generation's id across the loss of a witnessed founding. Machines that are resumed with their memory do keep it, and those are already past the bounds.

It also found that `revoked` is not quite unread. Several rules took an empty list to mean that no key had been revoked. Two were fast paths of reads, which every new committee would have left at its first rotation. One was the hold on a key that leaves in a freeze. All now leave the stamp out.
The payers of 0.9.0 cannot, so they lack that hold in a new committee. From level 8 the service refuses such a rotation, and until then [few committees get a stamp](stamps-at-level-7.md).

Tests found three more:

- A full shard gives each seat room for one revoked key, and the stamp took one of those places.
- After a wipe, a name that is founded anew has another genesis. An old open then got `name_taken`, though it may have run. It now gets `interrupted`.
- The independent check wiped a fleet and founded the same committees again. It now demands that this is refused.

One more read at the start of the simulator's scripts made four of them fail. They also fail on other seeds without any of this change, so they are listed among the [open finds](../testing/open-finds.md). The scripts keep their schedules by learning the generation in a rehearsal.

## The evidence

Each seed founds up to twelve further committees as it goes, and a thief sends those again after its wipes, rollbacks and restores. Seeds 0 to 699 pass, and in them a founding that had been acknowledged and lost was refused 130 times.
With the planted bug `any-founding-is-taken`, 23 of seeds 0 to 299 fail. The first are 18, 23, 25, 33 and 38.

`lost_foundings.rs` shows the refusal on real processes, after a restore, a wipe, a rollback and the loss of the lists. `last_release/foundings.rs` has both releases found at each stage of a rolling upgrade, and 0.9.0 rotate, decide and verify in a new committee.

## What no design can fix

A rollback to just after the founding leaves the same files as a power cut there, so a key that was revoked later counts again. `a_rollback_to_after_the_founding_is_a_power_cut_to_everyone` runs both executions.
