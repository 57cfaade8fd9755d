# M128: a failed handover deposes the leader later

> A successor whose disk has just become slow costs its shard an election, seconds after the handover was given up. It is open.

**Found by** the simulator, in seed 901021665 at `8cc00d0d` and `cbb4d187`. A model traced it.

**How it showed.** A preferred leader's disk became slow. It stood in a new term, as after a handover, 100 ms before it noticed that. The leader went on serving for 1.4 s, and then learned of that term and stepped down.
The shard had been without a leader for 412 ms when the judge stopped. No answer was wrong.

**Cause.** The successor tells nobody of its term until it has stored it. The leader has given the handover up by then, and is deposed all the same. We infer this from the roles in the trace and from the script, and did not trace the messages.

**Why it is open.** It costs one election. A cure would change the rules of elections, and we found it too close to the release to try one.

**Test.** `past_seeds::a_failed_handover_to_a_slow_disk_costs_no_later_election` is expected to fail. An open waits 432 ms there.
