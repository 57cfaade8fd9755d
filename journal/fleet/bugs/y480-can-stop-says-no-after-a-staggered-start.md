# Y480: `can-stop` says no for half a minute after a staggered start (open)

> A node goes on naming a peer as unreached for 30 s after its last probe, although that peer has started since.

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** In 4 of 15 staggered starts of 12 nodes, `can-stop` said for about 30 s that rotations would stop, beside a healthy status. The error is on the safe side, and `--wait` outlasts it.

**Cause,** by reading. A node probes a suspect only while it wants that peer, but reports it as unreached for 30 s after the last probe was due. `can-stop` counts every node that any report names as down. In the simulator, some report named one for 27 to 28 s after all were ready, in six seeds of six. With a simultaneous start none did.

**What is left.** No fix was tried. A node could probe each suspect that it reports, so that one which has started clears itself.

**Test.** `no_node_is_called_unreached_for_long_after_a_staggered_start` in [`slow_starts.rs`](../../../crates/sim/tests/scripts/slow_starts.rs) is expected to fail. It reads the reports, and does not run the command.
