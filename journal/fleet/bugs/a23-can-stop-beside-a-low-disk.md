# A23: `can-stop` said yes beside a node that was low on disk

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** One node of three was under its disk reserve. `can-stop` let another go, and every open then got `disk_full`. Nothing was lost.

**Cause.** A shard opens decisions only while most of its replicas answer and have room. `can-stop` did not look at the room.

**Fix.** It has a new obstacle, `few_with_room`. A node that is itself low may still stop, since that takes no room away and may be the way to a larger disk.

**Test.** `a_majority_with_room_must_stay_but_a_node_without_room_may_stop` failed before. The tester's script, on processes, failed without the fix and passes with it.

**Cost.** With three replicas, a rolling restart waits until the low node has room.
