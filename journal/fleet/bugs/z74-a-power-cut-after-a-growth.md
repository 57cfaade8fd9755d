# Z74: a power cut just after `fleet add` stopped every shard

> Newcomers with unmarked disks counted as lost disks before they had anything to lose. Now a roster, or a shard, relies on a node only once its disk counts, and until then nothing waits for that disk.

**Found by** a model that tried the known suspects of 0.10.0 (K66) on real processes. It showed with a kill right after the order, and not 0.3 s later. [M29](m29-disks-mounted-one-by-one.md#leads-that-changed-nothing) had measured the window at 1.3 s.

**How it showed.** The newcomers' disks hide `data/new`, and the newcomers are half the fleet or more. If the founders restarted before those had caught up, every shard waited for `--accept-empty`. Nothing was lost. The window had no end while the newcomers had yet to start.

**Cause.** A newcomer without that file is blank, and a majority of the newest roster had to be not blank.

**Fix.** There are four rules. None changes a message or a format, so none needs a level.

1. A ceiling by everyone also holds if most of each roster that witnesses the ledger are not blank. The record that takes up a new roster is on a majority of the old one, so those would show it. The newcomers must still answer.
2. No shard takes up a roster until a survey finds most of it not blank. So one of the two majorities exists at every moment.
3. A blank node does not call itself whole in a shard in which it has no vote, so no planned move ends on it. We had not thought of this one. Shards move before they take up the roster, and seed 12 of the new test put the only replica of a shard on a blank node.
4. Blank newcomers count for a write-off or a revival, if a ceiling from after the survey shows that the fleet committee's ledger has not begun to take up their roster. The old roster's majority then orders the sets of orders. Without this, a founder that died in the same power cut could not be given up.

The status no longer blames the newcomers' disks while a shard waits for something else.

**What rule 1 gives up.** Say that the only founder with that record is rolled back unnoticed, half of the new roster is wiped, and no node that answers recalls a second growth. A record is then missed. But the old rule missed it too if the rollback went to just before the order, since the founders' roster is then the newest that is known.

| Option | Verdict |
|---|---|
| Let a list that has never run make an empty directory `first` | A node that has joined, has lost its disk and is given its first list again would count as a witness that has lost nothing. That trades a wait for a forgotten revocation |
| Let a newcomer count once its peers have told it that it is not in the roster | Wiped or rolled-back founders say the same. And it does not help a node that starts after the order |
| Have `fleet add` refuse while a newcomer is blank | It cannot see one that has yet to start |
| Have a blank node refuse to start a replica | A learner that does not answer blocks the election by all after a power cut |

The last three were weighed by reading, and so was the first. Another model attacked the rules on paper, and asked for the tests of deadlocks below.

**Tests.** [`growths.rs`](../../../crates/sim/tests/scripts/growths.rs) cuts the power at a drawn moment of five kinds of growth, from 1 to 5 nodes up to 5 to 11. It keeps 60 seeds, and 300 passed. Others there kill a founder in the cut, wipe a newcomer in it, grow beside a lost shard, and check that newcomers which have witnessed are still waited for. `users/short_of_nodes.rs` has the first case on real processes.

**Cost,** by calculation. With `data/new` in place there is none. Without it, a growth by half or more ends later by the newcomers' catch-up and up to half a second, at any size, and by a few round trips more across regions. While some shard is down but not yet lost, a blank node cannot catch up. Such a growth then waits, and so does a shard that would replace a dead replica by that node, until the dead one is written off.

**Still open for a growth by less than double,** as a tester found. Three founders are most of five, so the shards take the roster up before any newcomer counts. If one founder then dies, no order can be given. `--accept-empty` on the newcomers ends that and loses nothing, and the status now names it. `so_can_one_after_a_growth_by_less_than_double` is expected to fail. The shards could wait until the new roster can spare as many nodes as the old one. That was not tried: it would also hold up a growth that replaces a dead node.

**Left.** After a power cut, the newcomers must be started like every other node. A leader of 0.10.0 waits as before. The other half of K66, a founder that dies early in its first start, was seen once and has not been repeated.
