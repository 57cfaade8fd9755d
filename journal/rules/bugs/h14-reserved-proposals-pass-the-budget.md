# H14: reserved proposals passed the memory budget (partly open)

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `memory_mib = 256`, one tenant founded 2,340 committees of 50, and each member made one proposal. None was refused. Every node held 830 MiB, also after a restart.

**Cause.** The reserve that lets a removal in was granted before any pool was looked at. Each committee had 1 MiB of it, and cost 7 KB to found.

**Fix.** A shard has one reserve: its even part of the memory, and at most 256 MiB. A founder's committees draw on it together, while they hold less than is left, and one key stops at a third. Past that a proposal must
[bring its approvals](h11-removal-kept-out.md). The 1 MiB for each committee is gone.

**Test.** `shares::a_founders_committees_share_one_reserve_and_leave_some_to_others` failed before. The tester's script, run before keys were counted too, left the nodes at 91 MiB, and the other tenant at 300 open decisions.

**Cost.** On a small node a founder is refused four times sooner, and one proposer six times. At `memory_mib = 256` that is about 1 MB a shard between two checkpoints: 25 rotations of a committee of 100, or 350 of three members.
So retiring a key from more committees than that takes several runs. Where the reserve is used up, a committee of
up to 50 no longer has a place for each seat.

**A wrong guess.** I first counted only by founder. The script of [H16](h16-proposals-keep-out-a-revocation.md) then showed one stolen key using up its founder's reserve, so that every revocation needed a file.
`shares::one_key_in_many_committees_leaves_some_of_their_reserve_to_the_other_members` failed then.

**What is left.** Three places for each committee come on top of the budget, for whoever holds a quorum's keys. Each holds up to [two proposals](h21-a-withdrawn-proposal-keeps-its-place.md), each charged about three times what its committee is, and a new leader gives them anew.
`shares::backed_proposals_stay_within_the_memory_however_often_the_leader_changes` is expected to fail. A mark in the stored proposal would carry a place across leaders. That needs a new format, and was not tried.
A new leader cannot work it out from what is stored: a holder whose approvals were never sent again looks like a minority's proposal, and to count those would let a minority take the places.
Without any such place, other committees could keep a removal out. Committees with no founder can together use up the reserve, as they can the other pools.

## Narrowed in 0.8.0

The places are deleted, and `shares::a_quorums_proposals_stay_within_the_memory_however_often_the_leader_changes` is an ordinary test. A proposal that [brings its approvals](../reports.md#enactments-and-room) and executes at once is archived by the next checkpoint.

What is left concerns only committees with a time lock or guardians. An approved proposal that waits must be held somewhere, and promise I says that others cannot keep it out. So two rotations and two recoveries for each committee come on top of the budget,
whoever leads. `enactments::those_that_wait_stay_within_the_memory` is expected to fail. No rule of admission can both always take one and keep to a budget that others have filled. The room would have to be charged at the founding, which
would let a shard hold about a thirteenth as many such committees, and could not be asked of those that are stored.

We then built the other choice (`c3126183`, reverted in `e2b7059a`): a pool of an eighth of the shard's part for such waits, shared by founder like the rest. With 100 committees in 512 KiB they added under 86 KiB.
But `shares::one_founders_waiting_proposals_leave_room_for_another_founders` failed, as a removal was refused for room. Worse, a thief who shares his victims' credential could fill the pool with year-long waits in committees of his own.
A locked vault's thaw waits too, so it would stay frozen for as long as he liked. Memory that an operator can add is the lesser harm.

## The argument, checked

A second model, which wrote none of this, checked it. The conclusion holds for less than was claimed.

| Part | Verdict |
|---|---|
| One waiting rotation and one recovery for each committee that an earlier release stored | **No rule of admission can fix it.** Those committees may already fill the budget, promise I demands that each can begin a removal, and promise L that it is kept until its delay ends. Only keeping the waiting proposal out of memory would do |
| The same, for a committee that is founded or locked from now on | It has a fix: charge the room when the lock or the guardians are set, which may be refused. The price is the number of such committees that a shard holds. That is a choice, and no proof |
| The second of each kind | It is a choice too. It lets a quorum correct a proposal, or replace one that was vetoed and is still in memory, while the shard is full |
| "It must be held somewhere" | True, but not in memory. A waiting proposal needs only its id, its timer, its vetoes and what it settles. Its epoch and approvals are in the log, and could be read back to execute it |

The last row would shrink all of it to a small constant, which the founding could be charged. It was not built. Every replica applies from memory alone, so the leader would have to read the proposal back and log it again,
a checkpoint would have to pin that entry, and a replica that is still copying its history could not end a wait. So H14 is open, and is not shown to have no fix.

## A third way: the room is charged in advance

We built the second row too, in `d0f9b1f0`, and reverted it in the next commit. A new committee with a time lock or guardians paid for 7 epochs in place of one, and one with both paid for 13.
Committees from before 0.8.0 were exempt, since they may already fill the pool.

| | Before | With the charge |
|---|---|---|
| 100 locked committees of three ask for two waits each, in 512 KiB | All are founded, and hold 641 KiB | Later foundings are refused, and the shard stays within its memory |
| Locked vaults of 18 that one founder gets on a shard, among 600 shards on nodes with 1.3 GiB | 106 | 15 |
| The same among 20 shards, on five nodes with 16 GiB | Over 4,000 | 2,724 |

The middle row is the fleet of 3,000 nodes on 500 small machines. Its 4,000 vaults are 6.7 to a shard on average, so by calculation about one shard would refuse a founding, and with guardians too, about one in five.
That would fail an honest user at the main job, to stop a tenant who already holds founding rights and a quorum's keys. Most of that price comes from sharing one pool with the witnesses' index, which holds no proposals.
A pool of its own would avoid it, but each revoked key also makes every wait larger. Either that is charged, and a revocation can be refused seven times sooner, or it is not, and the hole is back.
Three tests of shares failed as well, one of them because a bystander's growth was refused on a shard whose memory had been lowered.

So H14 stays. Its bound is twelve times what the safeguarded committees hold, and only keeping waiting proposals on disk would remove it at no cost to honest users.

## Three more ideas, none built

| Idea | Why it is no fix |
|---|---|
| Waive the room only for a removal or a thaw | The test would pass, since it changes only thresholds. But whoever holds a quorum's keys can make every wait a removal |
| Keep a waiting proposal as a difference from its parent epoch | Its approvals remain, a signature for each seat. That lowers the factor of twelve, and still comes on top of the budget |
| End the longest wait when memory is short | It breaks promise L, and lets one tenant cancel another's recovery |

## Narrowed again in 0.9.0

The room is now set aside in advance, in a count of its own, together with that for first reports. [E41](e41-one-tenant-takes-the-memory-or-the-loop.md) has the design and its cost.
`budgets::those_that_wait_stay_within_the_memory` is an ordinary test. It founds committees until that is refused, and demands that every wait is taken.

The hole that was foreseen above remains. Each revoked key makes every wait larger, and nothing is set aside for that, so that no revocation is refused sooner than before. Nor is anything set aside for the approvals' envelopes.
`budgets::so_do_waits_in_committees_that_have_revoked_many_keys` is expected to fail. To keep waiting proposals on disk has still not been tried.

The next developer weighed two more ways, and built neither. A pool for what marks add to waits would refuse revocations far sooner than today, at the will of a thief with the token.
And a mark is charged 384 bytes in each wait, though it holds only a key. A truer charge might pass the test, but would free no memory.

## Waits no longer grow with the marks

We had dismissed a difference from the parent epoch, since the approvals remain. But room for those has been set aside since, and what was left over is just what a difference leaves out.
From level 7 an enactment that waits is [folded](h11-removal-kept-out.md#closed-a-place-for-each-key), in memory and in checkpoints. That page says why it is not kept on disk.

A wait needs no room if it changes up to 200 bytes for each key, which is enough to replace and revoke them all, and settles the reports that stand. The envelopes of its approvals are now set aside too.

**Tests.** `budgets::so_do_waits_in_committees_that_have_revoked_many_keys` passes unchanged. Its marks come by a wait that may now be refused, so the test after it makes them with no wait, until their pool is full.

**Cost.** A full shard refuses a wait that rewrites many rules, or revokes many keys that have no seat. A passkey in a committee with a time lock has 6.9 kB set aside, where it had 4.8.
The same memory still holds about an eighth as many committees as in 0.8.0.

**What is still open.** Each pool now has a bound, but the pools overlap. First reports and places can each take most of a shard's part, and marks and decisions come on top.
By calculation, tenants who fill every pool in turn can bring a shard to about four times its part. `budgets::so_do_first_reports_and_proposals_together` is expected to fail.
It was so before, with the reserve for the places. To make the pools add up would cut each to a quarter, and the committees that fit with them.

## Adding up two of the pools

A committee has the larger of two amounts set aside: one for its reports and waits, and one for its places. The commit "Set aside the sum of a committee's reports and places" made that their sum, and the next reverted it.

A shard of 512 KiB then took at most five committees of 20, so four tests of `budgets` failed at their foundings. This bug's own was among them, so the run did not show whether the sum holds the bound. A fifth failed because a committee on a small shard could no longer seat a key.
By calculation the sum nearly halves the committees that fit, and marks and decisions would still come on top. The honest user would pay for a part of a cure, so the bug stays open.
