# M94: a gate is slow past many deaf nodes (open)

**Found by** the simulator, in [seed 32104941](../../testing/open-seeds.md#later-sweeps).

**How it shows.** Six of eleven nodes cannot hear a leader, which hears them. A rotation takes up to 4.3 s, so its request times out, and a retry gets the result.

**Cause.** The leader keeps choosing those nodes as relays, since it hears them. Only a later try starts from another node.

**A cure that was not tried.** A node could trust a relay only by its answers, and not by its calls.

**Test.** `cuts::it_does_so_before_a_request_times_out` is expected to fail.
