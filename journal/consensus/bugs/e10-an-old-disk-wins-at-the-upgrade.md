# E10: an old disk outranks its shard in the restart that upgrades from 0.7.0

**Found by** a model tester, on the programs of 0.7.0 and 0.8.0.

**How it showed.** Under 0.7.0, a shard lost its disks and began again by slow clocks, so its new terms were the lower. The fleet was then restarted into 0.8.0, with one node on a disk from before that loss. Three approvals read `interrupted`.

**Cause.** [C14's fix](c14-an-old-disk-outranks-its-shard.md) ranks lives by their beginnings, and no log of 0.7.0 has one. So the terms decided.

**Fix.** Among logs without a beginning, the voters decide. The winner sets its log aside unless more voters bear it out than have committed an entry which it lacks. Voters with no log count for neither side. No format changes.

A tie goes against the winner. Within the bounds of promise D, a live log has most of its voters behind it, whereas an old log may name a voter that has since left and holds nothing.
We did not have the shard wait for an operator, as the report suggested, since the operator could only count the same disks.

**What it cost.** Past those bounds, old disks that are as many as the live ones now win even with the lower term. The logs that lose are set aside, and not deleted.
One case was left, as [M38](m38-an-old-log-outranks-a-move.md): a node that has since left the shard comes back on an old disk too, so that most of the *old* log's voters hold it.

**Test.** `lives::among_logs_without_a_beginning_a_winner_needs_most_voters_behind_it` has groups of three and five, with the winner on either side. The tester's script exits with 0.
