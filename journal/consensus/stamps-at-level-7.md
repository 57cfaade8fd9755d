# No stamps at level 7, unless the shard has lost data

> The payers of 0.9.0 take a stamp for a revoked key, and then pay a key that left in a freeze. So a founding gets no stamp while a leader of 0.9.0 can still allow such a rotation.

## The problem

A payer of 0.9.0 holds the approvals of a key that left in a freeze only while its committee's `revoked` is empty. A [stamp](bound-foundings.md) is an entry of that list. Level 8 refuses such a rotation, but upgraded nodes handed out stamps at level 7 too. So a committee that was founded during the upgrade had lost a hold that 0.9.0 would have given it. Only the changelog warned of that.

## Options

| Option | Verdict |
|---|---|
| Upgraded leaders refuse the rotation in a stamped committee | Built, but it is not enough alone. A shard can have a leader of 0.9.0 until `finish-upgrade`, and after going back it has no other |
| Upgraded nodes hold the approval when an old payer reads it | That payer may ask a node of 0.9.0 |
| **Give no stamp at level 7** | Built. A shard that has lost data is the exception, since it must refuse the old foundings, which have none |
| Let foundings on such a shard wait for `finish-upgrade` | It would close the rest. But a fleet that was once restored could found nothing during its upgrade, and foundings must go on then |
| Another form of stamp for level 7 | 0.9.0 must read it. The only other form that it can read is a leaf of the founders' signatures, which their thief can sign again |

The node that answers the read before a founding decides this from its ledger. It gives a stamp if the fleet was restored, or if any generation began with a salvage, a rebuild, a wipe or a restore.

## What it costs

- A committee that is founded at level 7 is as one that 0.9.0 founded. If most of the fleet is rolled back to before its founding, and no loss is proved, it can be founded again. That is past the bounds, while the wrong payment needed no fault at all.
- A founding that was drafted before `finish-upgrade` is refused after it, and must be drafted again. The refusal says so.
- A salvage from before level 6 left no such mark in the ledger. By reading, that shard gives no stamp and takes no founding without one, so its foundings wait for `finish-upgrade`.

## What is left

Since 0.11.0 such foundings [do wait](../clients/bugs/z53-a-hidden-approval-and-an-old-payer.md). The rest of this page is about 0.10.0.

On a shard that has lost data, a committee that is founded at level 7 still has a stamp. If a leader of 0.9.0 then lets a key leave in a freeze, a payer of 0.9.0 pays what that key signed. Only programs of 0.9.0 act there, and they do the same in a committee of their own that has revoked a key.

We looked again for a design that needs no such stamp. On that shard a new founding with no stamp and a thief's copy of a lost one are the same request to the same disks, so both are taken or neither is. Foundings must go on, so a new one must carry something that no old one has. That must be in the genesis, since a thief with the founders' keys can sign anything else again. And 0.9.0 must read that genesis:

| Place in epoch 1 | Why not |
|---|---|
| `parent`, `genesis`, `pardon` or `reported` | 0.9.0 refuses an epoch 1 that has any of them |
| A named rule | An epoch has either rules or a threshold, so it would change who approves |
| One more member or guardian | It must have a power, and must sign the founding, so somebody has its key |
| A member's name, or the longest life | Rules and people use the first, and the second has too few bits |
| `revoked` | It is the stamp |

This table comes from reading the source of 0.9.0.

## The evidence

[`foundings.rs`](../../crates/quorate/tests/last_release/foundings.rs) runs the real 0.9.0. This release founds a committee, the fleet goes back, and 0.9.0 removes a key in a freeze. Its payer exits with 11. On a restored fleet the upgraded node refuses that removal, and with a leader of 0.9.0 that release's payer pays, as it does in its own committee after a revocation. This release's payer holds in both. Another test restores one backup twice, with and without a lost founding, and sends the same file to both fleets.

The simulator's founders had sent nothing when they were given no generation, so 52 of its 325 seeds failed at first. They now found without a stamp, and draft again when that is refused. The checker is not shown that one refusal, but every committee must still come to life.
