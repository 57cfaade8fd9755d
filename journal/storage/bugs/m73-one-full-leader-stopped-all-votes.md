# M73: one nearly full leader stopped every vote

**Found by** a model tester, on real processes. It came with the first fix of [M63](m63-votes-used-up-the-last-room.md).

**How it showed.** Two followers had 199 MiB free, which is under the reserve, and their leader had 15. Every vote got `disk_full`, and all nine open decisions expired.

**Cause.** A leader refuses votes by its own disk, and handed over only to a replica whose disk was not low at all.

**Fix.** A leader with no room for votes also hands over to a low replica that has told it of such room.

**Test.** `full_disks::a_leader_with_no_room_for_votes_hands_over_to_a_low_disk_that_has_some`.

**Left.** Replicas tell that only from level 7. Before it, a leader that guessed would pass the shard round for as long as all were full.
`full_disks::so_it_does_below_level_7` is expected to fail.
