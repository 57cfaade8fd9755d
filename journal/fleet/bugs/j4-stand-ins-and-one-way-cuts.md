# J4: A shard stalled behind a stand-in or a one-way cut

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A shard stalled when it lost one disk of three as a stand-in won, when the fleet could not hear its sweeping leader, or when its leader was behind a one-way cut.

**Cause.** A leader that began from a checkpoint could not prove a restarted replica's last entry. Requests and waves had no way round a cut.

**Fix.** An entry whose commit the disk has recorded needs no proof, and each layer goes round a cut: [cut-links](../cut-links.md), which leaves a narrow case of the first open.

**Tests.** The reviewer's forms of the first two failed on 0.3.0. There is no script on real processes.

- [`a_stand_in_that_wins_an_election_can_bring_back_a_voter_whose_log_ends_at_its_base`](../../../crates/sim/tests/scripts/stalls.rs)
- [`a_sweeping_leader_that_the_fleet_cannot_hear_is_heard_through_its_replicas`](../../../crates/sim/tests/scripts/cuts.rs)
- [`a_node_that_is_cut_from_the_leader_goes_round_by_a_follower`](../../../crates/sim/tests/scripts/cuts.rs)
