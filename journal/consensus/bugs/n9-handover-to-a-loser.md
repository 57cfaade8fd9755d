# N9: a shard was handed to a replica that could not win

**Found by** two testers, models that did not write the code, on real processes. Nothing was lost, and no answer was wrong.

**How it showed.** Each case has five replicas.

| Faults | Result |
|---|---|
| Two are down, and one link of the preferred leader is broken | The shard was handed back every 3 s, and served nothing for 22 s of 60 |
| One is down, two links are broken, and a replica restarts | The [handover for a cut voter](../../fleet/bugs/k3-broken-link-in-a-shard.md#the-voter-that-never-hears-the-winner) stopped the shard 4 times in 40 s |
| The same for 85 s. Then a link is mended, and another replica dies | The rest between those handovers had doubled to minutes, so the one that would have helped did not come, and the shard stopped |

**Cause.** A leader judged an heir by its own link to it. An heir stands at once, which ends the term even if it loses. The rebalancer's count of tries ended with that term too.

**Fix.** A replica knows with whom it is linked, since all members greet each other and echo the greetings.

- A follower that has not been linked with a quorum for a second says so, by the flag that a node which is catching up already sends. Only a leader that must go, or is slow, then picks it.
- A relay brings an unsure voter's poll to its leader only if it is linked with a quorum that leaves out that voter.
- Links do not show a hung disk. So the count of tries now lasts until another replica leads, and the rest between handovers for a voter still doubles, but only to 20 s.

| Rejected | Because |
|---|---|
| The heir polls before it stands | Followers refuse polls while they have a leader, so it needs a new message |
| The heir ignores a handover that it cannot win | The leader still takes no writes for half a second |

**Tests.** In `cuts.rs`, `a_shard_is_not_handed_back_to_a_preferred_leader_that_reaches_no_majority`, `handovers_to_a_preferred_leader_that_loses_become_rare` and `a_shard_is_handed_over_for_a_cut_voter_only_when_that_helps` failed before.
The last replaces a test that allowed two stalls in 100 s; it allows none. The testers' three scripts hold, with no stall in the first two.

**Cost.** The flag is the node's, so a node that is cut off in one shard is handed no other. An heir that is linked with a quorum and still loses stops the shard for a second, once a minute, or once in 20 s for a voter's sake.
