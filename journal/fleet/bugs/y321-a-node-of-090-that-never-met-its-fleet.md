# Y321: a node of 0.9.0 that had never met its fleet could not be upgraded

**Found by** a tester, a model that did not write the code, on unchanged processes, in 6 runs of 6.

**How it showed.** A fleet of 0.9.0 at level 7 had a node that was prepared and started, and not yet added. With the new binary that node exited, and said to stop every node and migrate. A member that was reinstalled with 0.9.0 during the upgrade did the same.

**Cause.** Release 0.9.0 notes level 6 in its list of peers until it meets its fleet. [The floor](../the-floor-at-level-7.md) refuses such a list, since the node's true disk, with data of level 6, may merely be unmounted.

**Fix.** The list's level counts only if the list leaves room for such a disk. It does not if it names the very directory that holds no data, or if 0.9.0 has noted that it can name none. The second kind tells no more than a list that is missing, which was always allowed.

The tester proposed to go by a list with no roster. But every founder's list has none until the roster first changes.

**Tests.** `a_node_that_has_run_release_0_9_and_never_met_its_fleet_needs_no_migration` runs both cases with the real 0.9.0, and `a_node_of_level_6_does_not_start_on_a_bare_mount_point` keeps the refusal. Both are in `last_release/floor.rs`.

**Cost.** None.

**Left.** While such a node still runs 0.9.0, the upgraded nodes refuse it, and say to upgrade it. Its hello is the same as that of a node whose whole fleet is at level 6, which one frame would raise with no order.
