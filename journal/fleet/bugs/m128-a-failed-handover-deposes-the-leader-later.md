# M128: a failed handover deposes the leader later

> A successor whose disk has just become slow deposes its leader, seconds after the handover was given up. That leader now stands again at once.

**Found by** the simulator, in seed 901021665 at `8cc00d0d` and `cbb4d187`. A model traced it.

**How it showed.** A preferred leader's disk became slow. It stood in a new term, as after a handover, 100 ms before it noticed that. The leader went on serving for 1.4 s, and then learned of that term and stepped down.
The shard had been without a leader for 412 ms when the judge stopped. No answer was wrong.

**Cause.** The successor tells nobody of its term until it has stored it. The leader has given the handover up by then, and is deposed all the same. We infer this from the roles in the trace and from the script, and did not trace the messages.

**Fix.** A stored term cannot be taken back, so the election stays. But the wait was for a timeout, and not for the election. A leader that is deposed by the successor whose handover it had given up now polls at once, as it already did for its own learner. Its followers are willing, since it was their leader. A handover that is still under way is left alone, or the leader would race every heir.

**Test.** `past_seeds::a_failed_handover_to_a_slow_disk_costs_no_later_election` allows an open 200 ms, and one waited 432 ms. It has not been shown on real processes.

**Cost.** The shard still pauses for a poll, a vote and a first entry, which by calculation is three round trips and two syncs at any size of fleet. If that successor later wins an election in earnest, the old leader sends one poll in vain.
