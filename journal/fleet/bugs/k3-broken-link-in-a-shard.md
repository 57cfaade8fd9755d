# K3: after a power cut, one broken link inside a shard stopped it

**Found by** a tester, a model that did not write the code. The power fails while the leader alone has its last entry. All five replicas return, and one link from that leader is broken.
The shard served nothing until the link was mended. Nothing was lost, and no answer was wrong.

**Cause.** Only the best log can win the unanimous election, and it needs every replica's vote. Waves and requests had detours. Consensus had none.

**Fix.** A replica that has been unsure and leaderless for 3 s also sends each poll and vote through another member, in turn (`core/node_core/detours.rs`).

| Doubt | Answer |
|---|---|
| A relayed message could pass by the check that only a node's [highest start](../../consensus/bugs/b16-earlier-start.md) is heard | It carries the numbering of the direct frame. The relay checks the sender's own frame, and the receiver checks that numbering with the same code |
| Consensus now sees messages twice | It always could. Its random test duplicates and delays them |
| The cut replica votes, and never hears the winner | It stays unsure, as if it had stopped after its vote. The others refuse its polls while they have a leader |
| The receiver might take the link for whole | A duplicate is no sign of life |
| A replica that few can hear might win ordinary elections that it cannot use | See below |

**What stays.** Entries take no detour, so the winner must reach most voters directly. That, and the wait for C below, cost only time, and the promises list both.

**Test.** `cuts::a_shard_comes_back_from_a_power_cut_with_a_link_of_its_best_log_broken` failed before. It now also cuts each way alone, and in a shard of three.
No test shows that the receiver's check is needed: the relay has nearly always refused that start already.

**Cost.** Two new messages in peer protocol 4. A shard that waits for a dead replica sends its polls twice more.

## At a replica that kept running

Sure replicas took no detour, so a link that was broken at one of them still held up the election by all.

**Fix.** A sure replica takes detours too, once it has had no leader for 3 s in which it heard a quorum directly. By then an ordinary election has had its chance. Its copies of answers to polls
say that it is unsure, and it copies no ordinary vote. So a detour can complete only an election by all, after which the restarted replicas count.

**Test.** `cuts::an_election_by_all_gets_round_a_broken_link_at_a_replica_that_kept_running` failed before.

**Cost.** Two sure replicas of three that are cut from each other, beside one that restarted, now hold an election by all. They used to wait for the link.

## The voter that never hears the winner

**Found by** the next tester, 3 times of 3. It came with the fix above. A and B are cut from each other, C restarts, and A wins by all. C dies and the link is mended. A and B never restarted, and yet served nothing until C was started or written off.

**Cause.** B's vote went round by C, and voting gives up sureness. Entries take no detour, so B stayed unsure for as long as the link was broken.

**Fix.** B's polls keep coming round. A leader that is brought one from an unsure voter, which has not answered it for a second, hands the shard to the replica that brought it. B then catches up and is sure.
It is an ordinary handover, so no rule of consensus changed. Undoing the detour was the other choice, but the shard would then serve nothing after the first two of these three faults.

**Test.** `cuts::two_replicas_that_kept_running_serve_without_the_third_once_their_link_is_mended` failed before. The tester's script on real processes now holds, 3 times of 3.

**Cost.** One more handover, and at most one in 5 s from each node if it does not help. If C dies between the election and B's catching up, the shard still waits for C, as after any election by all that a voter has not heard the end of.

**A handover that does not help.** The next tester found a relay that reaches too few replicas to win. The healthy leader then stopped for a second every five, for as long as the links were broken.
A rest that doubled up to ten minutes then held back the handover that would have helped. [N9](../../consensus/bugs/n9-handover-to-a-loser.md) has the fix of both.

## What stays, in tests

A best log that reaches only one replica of five does not stop its shard, as we had thought: `a_shard_comes_back_from_a_power_cut_though_its_best_log_reaches_only_one_replica`.
The wait for a dead relay is real, and `so_they_do_if_the_third_dies_before_the_second_has_caught_up` is expected to fail.

We tried to let a voter stay sure after an election by all. That test still waited, and the rule is needed against a removed replica's campaign.
By reading, the winner's log is by then of a new life, in which B counts only once a leader has admitted it. A alone is no quorum for that. So a cure would change who may admit a replica, which is too much to risk for a wait that takes three faults.
