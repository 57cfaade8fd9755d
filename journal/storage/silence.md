# A node whose ledger does not load is down, and nothing is cut because others lack it

> A node whose ledger does not load is down, and nothing is cut because others lack it.

## The problem

Three rounds of review each found about five wrong answers, and eight of those fifteen had one of two causes.

1. A ledger that stopped at a damaged record was kept in the running witness as a short, sound one. About 97 places read
   the witness's state, and five asked whether it had stalled. Each new reader was wrong by default.
2. Repair cut a log or a ledger when "everyone" lacked a record. It took *everyone* from the damaged data itself, and *never*
   from a timer of 2 s.

Each fix had added a condition: a lender's rank, a sample's size, the members that a closed log names. The fourth review found two more
schedules. In one, the only lender was slowly mending its own copy, and epoch 13 was read after 15. In the other, the successors were
named only in a damaged checkpoint, and an approval read `interrupted`. Every record had a good copy in both.

## Options

None was raced for speed: this is no hot path.

| Option | Lines | Why not, or why |
|---|---|---|
| Two more conditions | About +30 | The sixteenth and seventeenth. A negative word stays unprovable, since a lender can get the record after it has denied it |
| Make a damaged node *unsure* | About -20 | Sweeps count unsure nodes, as they must after a power cut |
| A flag on the core: while a ledger is stalled, skip all but repair | -376, in the review's prototype | The short ledger still exists, behind four early returns. And its frames count as signs of life, so peers route waves through a node that drops them |
| A `Mending` with both stores | Not built | It would need the shards' side of lending without any shard |
| **A `Mending` with the witness's store alone** | | Chosen. `Ledgers::open` loads all or fails, so no `Witness` exists that could understate |

I first thought that a mending node must lend its *log* too, or two nodes could wait for each other. They cannot. A ledger's repair needs only
other ledgers, which every node lends whether it runs or mends. So ledgers mend first, and logs after them.

That made the repair of ledgers a piece of its own (`repair/ledgers.rs`), which needs only a store and a list of nodes. A running
node uses the same piece. When every ledger loads, the node starts anew, by the path that a restored virtual machine already took.

A frame that holds nothing but a ledger's loans is no sign of life. Otherwise each question would end a neighbour's suspicion.

## No cuts

Gone: the lender's `AsOf`, denials, the sample of eight, `logged.rs`, the five checks for a stall, and seven planted bugs, whose guards
no longer exist. Their schedules stay, and pass without them.

What is left of the verdict `Gone` does nothing that cannot be undone: a leader that cannot apply an entry closes its replica so that another
can lead, and a certificate that needs the entry reads `interrupted` while it is still asked for.

An operator gives a record up, on a stopped node, one shard at a time. Wiping the whole store would have needed no code. But on five nodes every
node holds every shard, so one entry with no good copy would then cost every shard all of its disks.

I considered one automatic case: a committed entry at the same index has another checksum, so the damaged one was never committed. That is
positive evidence, and sound. It is the commonest case too. I left it out, because it is one more mechanism for a fault that needs damage in the
unapplied end of a log and a restart together, and the shard goes on serving without that replica.

A witness used to set its ledger aside, and copy it anew, when a higher ballot lacked a record that it knew to be witnessed. Within the bounds that cannot
happen. Past them it made the last holder of the truth vote for the fork, with one line in its log. It now stops, and the operator chooses the side. The
simulator gained a check by that: any such stop fails the seed, unless the whole fleet was rolled back.

A *replica* whose committed entries the shard has overwritten still sets its log aside by itself. That is no negative word, since it is shown the other entries,
and promise F is meant to hold without an operator.

## The price

A node with a damaged ledger serves nothing until a peer lends, which takes a round trip and a start. If none can, it waits for an operator, and after a
power cut so does the fleet. The simulator plays that operator, 20 s after the faults have ended. It first tries the wanted entry on a
copy of every other disk, and fails the seed if one could have lent it, so that it cannot cover for a broken repair.

## What went wrong on the way

My first test gave up the same ledger record on all five nodes, and expected the shard's log to restore the epochs. It read epoch 1 after 4.
A shard keeps only the unwitnessed end of its ledger, so it cannot publish the rest again, and it follows the witnesses as after a rollback of the whole
fleet. That is past every bound, and the old code did the same without being asked. The manual now says to restore a backup instead.

A reviewer who wrote none of this then found three more on real processes.

- **The way out stopped the node.** Giving up a ledger kept the part before the damage, as witnessed under the lowest ballot. Any peer that lagged had a
  higher ballot and less, so it "contradicted" the node, which exited and advised emptying other disks. I could have kept the part as merely accepted, but
  a ledger's checkpoint assumes that what it covers is witnessed. Now the whole ledger goes. That is a lost disk either way, and it is less code.
- **The status advised writing off the last holder.** To its peers a mending node is down, so the status called it down, and the command's own probe took
  its 503 for silence. The probe now knows that answer, and the status probes the nodes that it would advise writing off. I had made "down" true for every
  protocol, and forgot that a write-off needs more: that the node is gone.
- **It asked only nodes that it recalled.** If all of those had been replaced, nobody lent. It now also asks whoever sends it a frame.
