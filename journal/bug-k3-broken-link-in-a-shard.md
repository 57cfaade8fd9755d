# K3: after a power cut, one broken link inside a shard stopped it

**Found by** a tester, a model that did not write the code. The power fails while the leader alone has its last entry. All five replicas return, and one link from that leader is broken.
The shard served nothing until the link was mended. Nothing was lost, and no answer was wrong.

**Cause.** Only the best log can win the unanimous election, and it needs every replica's vote. Waves and requests had detours. Consensus had none.

**Fix.** A replica that has been unsure and leaderless for 3 s also sends each poll and vote through another member, in turn (`core/node_core/detours.rs`).

| Doubt | Answer |
|---|---|
| A relayed message could pass by the check that only a node's [highest start](bug-b16-earlier-start.md) is heard | It carries the numbering of the direct frame. The relay checks the sender's own frame, and the receiver checks that numbering with the same code |
| Consensus now sees messages twice | It always could. Its random test duplicates and delays them |
| The cut replica votes, and never hears the winner | It stays unsure, as if it had stopped after its vote. The others refuse its polls while they have a leader |
| The receiver might take the link for whole | A duplicate is no sign of life |
| A replica that few can hear might win ordinary elections that it cannot use | Sure replicas send nothing this way |

**What stays.** Entries take no detour, so the winner must reach most voters directly. A link that is broken at a replica which never restarted can still hold up the election.

**Test.** `cuts::a_shard_comes_back_from_a_power_cut_with_a_link_of_its_best_log_broken` failed before. It now also cuts each way alone, and in a shard of three.
No test shows that the receiver's check is needed: the relay has nearly always refused that start already.

**Cost.** Two new messages in peer protocol 4. A shard that waits for a dead replica sends its polls twice more.
