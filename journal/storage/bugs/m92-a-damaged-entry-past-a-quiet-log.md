# M92: a damaged entry past the end of a quiet shard's log kept its replica closed

**Found by** a model that read the fix of [E43](e43-a-replica-that-stays-closed.md). It was shown in the simulator.

**How it showed.** A leader that was cut off logged eight entries, and the last was damaged. Its successor had nothing to do, so its log stayed shorter. The old leader was still not ready after a minute.

**Cause.** A peer called an entry superseded only once it had committed another at that very index.

**Fix.** A peer whose log is shorter names the term of the last commit that it has recorded. Terms do not fall along a log, so no entry of an earlier term can be committed after that one. The closed replica heeds this as it does in [M62](m62-an-uncommitted-entry-and-a-power-cut.md), only for a later term of its own life.
For every other purpose that answer still counts as "absent", since the peer may only be behind.

A leader could instead log empty entries until it had passed that index. But any asker could then make it write without bound.

**Cost.** One more kind of answer between peers, at level 7.

**Test.** `a_damaged_entry_past_the_end_of_a_quiet_shards_log_is_dropped` failed before. It runs with and without a power cut.
