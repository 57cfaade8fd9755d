# M52: A growth into new zones could not be called off

**Found by** a model tester. Release 0.8.0 has it too.

**How it showed.** Three nodes in one zone added six in two others, which could not start. The status advised removing them. That was refused for a fatal zone, and with `--allow-fatal-zone` it waited for ever. The shards served meanwhile, but a power cut would have stopped them all.

**Cause.** The removal was compared with the roster of nine, which had never witnessed anything. The leave to make a zone fatal must be stored by most of that roster, and six of nine were missing.

**Fix.** A removal needs no leave if the newest roster has no majority that answers, and the removal goes back to exactly the nodes of a roster that still witnesses a shard.

We did not excuse every zone that is fatal in an older roster, as the tester suggested. That would also pass a removal in the middle of a sound growth.

**Cost.** If most of the newcomers fail halfway through a growth, its undoing needs no second signature either.

**Test.** `a_growth_into_new_zones_can_be_called_off_if_its_nodes_never_come` in [`zones.rs`](../../../crates/sim/tests/scripts/zones.rs). In the tester's case the plain removal is now accepted, and the fleet ends healthy.
