# M29: mounting the disks one by one lost approvals

**Found by** a model tester, on real processes. Release 0.8.0 has it too.

**How it showed.** After a power cut no disk was mounted, and the fleet waited. The operator stopped, mounted and started one node after another, as each log advised. The fleet started at five of nine.
A shard on the other four began again on their bare mount points, and that life outranked its true disks. The fleet was `healthy`, and 9 of 27 approvals read `interrupted`.
Where one replica had its disk, only the last approval went, and read `open`.

**Cause.** Blank nodes were weighed against the fleet's majority, and never against a shard's.

**The first fix,** which is now gone. A node says in each roll call whether disks may come back. It knows so if its own disk's mount is missing, or if it was blank at its last start and an operator has since mounted or accepted it.
A sweep that hears this waits while half of its shard's voters are blank or written off. A node now stays blank until every ledger is stored and each of its replicas counts. Before, the fleet committee's ledger was enough, which would have ended the wait at once.

| Option | Verdict |
|---|---|
| Tell the operator to stop all the nodes first | It is only a warning |
| A mostly blank shard always waits | A shard whose disks are truly gone would no longer recover by itself |
| A node that has seen the fleet wait stays out | One that boots late, or restarts, has not seen it |
| A node exits if its mount is missing | The status could not list it. And in a container the volume is a mount, whether or not the host's disk is under it |
| **Both kinds of evidence travel with the roll call** | Chosen at first. A half-blank fleet starts only once a node has been helped, and that node has to answer |

I ran only the last, and judged the others by reading.

**What I had missed.** To hold the sweep is not enough. The election comes before it, and its winner has by then chosen to drop the entries that no voter proved to be committed. It would do so as soon as a second disk was back.
So such a sweep ends only if it heard the same starts of its voters before the election. Otherwise the winner steps down, and they vote again.

The news travels as a reserved number in the set of blank nodes, so no message changes its form. A node of 0.8.0 relays it, but does not heed it.

**Cost.** Each shard that starts after such a wait holds at least one more election. A shard that waits asks every node for a new promise each second.
If a disk is dead and its node is meant to run without that mount, and so is half a shard, it takes `--accept-empty`.

## The second fix: always wait, and do so in the poll

The first left five holes. Model testers showed the first four on real processes, and the last was known from reading.

- A container, or systemd's `ReadWritePaths=`, hides a missing mount.
- A leader of 0.8.0 did not wait.
- A node that had been accepted no longer counted as lost: [M43](m43-an-accepted-disk-ends-the-wait.md).
- A rebuild took an unmounted survivor for one with no log, and began a new log. All six certificates of that shard then read `interrupted`.
- No sweep waited for a voter that had been removed.

**Cause.** The rule rested on evidence that a node often lacks, and it ran after the election, in the winner alone.

**Fix.** Each answer to an election's poll says whether that replica has its disk, has lost it or is blank. No unanimous campaign begins while half of a voter set lack theirs and one of those is blank.
That removes the table of mounts, the flag in the roll call and the second election. A rebuild waits for a blank voter too.

The news is in the top bits of the poll's number, which 0.8.0 echoes. So each side can tell the other's release: a blank replica backs no poller of 0.8.0, and a voter of 0.8.0 that claims nothing counts as blank.
It is not behind level 7, on purpose. The level comes only after the upgrade, which is when that hole has closed anyway, and the rule does nothing but wait.

| Option, weighed by reading | Verdict |
|---|---|
| Keep the rule in the sweep, and drop its condition | A leader of 0.8.0 would still go on |
| A blank replica never votes | One wiped disk and a power cut would need an operator |
| Judge the votes and not the poll | Every try would cost a term, and a vote for an empty log clears [M9](m9-a-known-loss-told-as-a-restart.md)'s mark of a loss |

**A wrong guess.** I took a revived node for a first start. It is blank, so a revival of most of a shard waited for ever in our own test. Its list of peers now says that it is a successor, and its logs count as lost.

**Cost.** A shard that loses half its disks no longer recovers by itself. It takes `--accept-empty` or a revival. Ten tests on processes and three of the audit's faults now have that step.
So does a founder whose disk hides `data/new`, and a successor whose files 0.8.0 made, if its shard lacks half its disks. During the upgrade, one blank replica can hold up a restarted shard whose best log is on 0.8.0.

**Left.** A shard goes on as before if its winner and all its empty replicas still run 0.8.0.

**Tests.** `mounts.rs` on processes, where `a_shard_waits_for_disks_whose_missing_mounts_no_node_can_see` was expected to fail, and `disks.rs` in the consensus crate, which also plays either side as 0.8.0.
The seeds have a stage that unmounts half a shard or more just after an approval, and mounts the disks in any order.

## Leads that changed nothing

- **A newcomer without `data/new` is blank for 1.3 s after `fleet add`.** I measured 1.34 and 1.37 s, for six newcomers to a fleet of three. It must store every ledger first, by [M25](m25-empty-founders-undo-an-epoch.md). Until then it has the files of a node that joined, lost its mount and was given its first list again. So the wait after a power cut stays. I did not trace why the catch-up takes that long.
- **One lost shard keeps a node blank, so that it does not count for orders.** That stops an order only once half the roster is blank or gone. The status then names `--accept-empty`.
- **In a move, a loss is recorded if most outgoing voters are lost.** The incoming ones are known to hold everything only if the joint step was committed, and the proof of that may be on the lost disks. A needless record holds references, but loses nothing.

## A second look, by reading

- **A winner and empty replicas that all run 0.8.0.** With three replicas, no code of this release takes part in that election. With five, one upgraded voter could refuse every such poller, but would then stop each shard whose best log is on 0.8.0 after a power cut.
- **The newcomer.** A list that does not last is now refused, but only once it meets a used directory. So a fresh list beside an empty one still has that twin.
- **A node with an unsure replica.** Its witness is unsure of a lost shard too, so it has not caught up by any measure. To count for the other shards, blankness would have to be per shard in every roll call.
- **The move** is [mended](m9-a-known-loss-told-as-a-restart.md) where the proof has survived.

`so_they_are_if_they_and_the_winner_all_run_the_last_release`, in the consensus crate, is expected to fail for five replicas. It plays the four of 0.8.0 with this release's code. For three none can be written, since only 0.8.0 would run in it.
