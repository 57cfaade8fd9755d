# L5: A committee can outlive its founding, and then has no chain

**Found by** seed 1222 of the simulator, at `4e320eb5`. It has not been shown on processes.

**How it showed.** Four disks of five were wiped, and the fifth was an old one. The shard was salvaged from the witnesses. One committee went on deciding and rotating, but every read of its chain said `busy`, for good.

**Cause.** From reading, and a script that gives the same answers: the best log had marked the founding as witnessed, and no ledger held it any more. That takes the loss of most of the fleet.
`abandon_lost_chains` looks only at the committees that the witnesses have. So it misses one that they lack altogether, which stays in the shard with no first link.

**Fix.** Those committees are abandoned too, and can be founded again, as after any rollback to before their founding. Every replica runs that function as it applies a salvage, and old
entries must replay as they did. So the fix waited for data format 6, and applies only once a log has an entry of that format.

**Test.** `a_committee_whose_founding_the_whole_fleet_has_lost_is_not_left_without_a_chain` failed before. It now also founds the committee again and rotates it.

**A cure in the leader alone?** No command frees a committee's slot. A second salvage might rewind it to before its founding, but in the same slot, whose archive names epochs by numbers that rivals would take.
