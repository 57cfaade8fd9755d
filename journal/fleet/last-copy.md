# A replica stays until its successor has the history

> A dead replica stays until its successor has the history.

## The problem

A dead replica was replaced as soon as its stand-in could vote, because "a dead node has no copy to offer". It has one; it only cannot offer it yet.
With a copy slower than `heal_after`, three replicas of three crashed in turn, and the shard ended on three nodes that had copied almost nothing.
They asked each other, called the history lost, and said ready. No disk had failed. When the old nodes came back, each was told that the shard had
left and deleted its replica, or was sent a checkpoint over its log. `sim/tests/scripts/last_copy.rs` has these schedules.

## Options

None was raced. They differ in what must be remembered.

| Option | Why not, or why |
|---|---|
| Remember who left early, and ask them too | A new stored list, which a rollback can lose. Removed nodes may not connect. And an old log that ends before the stand-in's checkpoint cannot be joined to it |
| Ask the whole roster before giving up | Nothing to store, but in a large fleet some node is always down, and the joining is no easier |
| Keep the dead voter as a learner | The vote is mended at once. But learners are in no placement, so the witnesses, the status and the list of allowed peers would all need to learn of it |
| Replace at once while most voters are whole | Keeps promise D. But after two more lost disks of three, the history is called lost while the dead node has it |
| **Replace only once the stand-in is whole, or after a write-off** | Chosen. It removes a special case, and whoever may hold the last copy is then a member |

The price: a shard of five with a dead replica can afford one more failure, and not two, for as long as the copy takes. An operator who knows that the disk is gone writes the node off.

A move also waits until most of the new voters are whole, and so does the removal of a learner. Otherwise one lost disk just after a move could be the last.

## The other ways to drop a copy

| Path | Finding |
|---|---|
| A replica that the shard has left | It deleted itself after 15 s of silence, on a record that might be days old. It now asks, and needs a majority of the voters to say that they hold as much |
| A checkpoint over an old log | It was set aside only without a retention. Under one, a leader that had lost the entries looked like one that had trimmed them. Frames now say that their sender has lost a history |
| Giving up | One replica had the beginning and another the middle, and the leader gave up before the second had copied from the first. A holder whose own copy reaches further back now says "later". That order is strict, so two cannot wait for each other |
| The same schedule | The second could not borrow at all: it proved its log up to its newest checkpoint, which the first had never seen. It now proves it up to the lender's |
| Last-resort repair, a contradicted log | They set the store aside first, as before |
| A rebuild | It deletes nothing |

My first idea for telling a trim from a loss was to compare the retention's horizon in the new checkpoint with the follower's age. But a leader trims by its live state, which is ahead of its
newest checkpoint, so ordinary refills would have set whole stores aside.

## What is left

Both need the loss of most of a shard's disks.

- If the entries between an old log and everybody else's checkpoint are gone, that log is set aside and its certificates read `interrupted`. Serving them needs a store with holes.
- A rebuilt shard does not read what a survivor of the old lineage holds.
