# M94: a gate is slow past many deaf nodes (open)

**Found by** the simulator, in [seed 32104941](../../testing/open-seeds.md#later-sweeps).

**How it shows.** Six of eleven nodes cannot hear a leader, which hears them. A rotation takes up to 4.3 s, so its request times out, and a retry gets the result.

**Cause.** The leader keeps choosing those nodes as relays, since it hears them. Only a later try starts from another node.

**A cure that failed.** A peer that had been pinged was cleared only by a pong, a report or its start, and its calls only had it pinged again. The slowest rotation fell to 2,044 ms, where the test allows 2,000. But a shard of three with a link cut one way then had no leader after 30 s, in `an_election_by_all_gets_round_a_broken_link_at_a_replica_that_kept_running`. We did not trace that. The host's routes use the same suspicions, so a second try should keep those apart from the relay's.

**Test.** `cuts::it_does_so_before_a_request_times_out` is expected to fail.
