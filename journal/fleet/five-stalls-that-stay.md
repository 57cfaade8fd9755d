# Five stalls that stay in 0.10.0

> K3, M94, M128, M86 and M63 were read again before the release. None has a cure that is both small and clearly safe, and this says what each would need.

Each costs only time, has a test that is expected to fail, and is in the [known issues](../../docs/known-issues.md). A model read each bug's file, and for M94 the code. It built nothing, so every cure here is a guess that nobody has attacked.

| Bug | What its cure would need | What a mistake would cost |
|---|---|---|
| [K3](bugs/k3-broken-link-in-a-shard.md#what-stays-in-tests) | The winner of an election by all must be able to admit a replica that voted for it, without a quorum of the new life. Or the vote itself must count as that admission. Either changes who may admit a replica, so it needs the model first. Letting the voter stay sure was tried, and failed | A replica with an old disk could count towards a quorum |
| [M94](bugs/m94-a-gate-is-slow-past-deaf-nodes.md) | `Peers::heard` ends both a watch and a suspicion at any message. Only an answer or a pong should end them, and another message from a suspect should bring its next probe forward. The host's `heard_from` would have to tell answers from calls too. No format changes, so this is the one to try first | Every route after every outage goes through it. A node that returns would be trusted a round trip later, and a busy one whose pongs queue could be suspected. It needs thousands of seeds, and a power cut of hundreds of nodes |
| [M128](bugs/m128-a-failed-handover-deposes-the-leader-later.md) | A successor would first store something, to show that its disk is quick, and only then be told to stand. That narrows the window and does not close it, since a stored term cannot be taken back. To close it, the leader would have to be able to take the higher term without an election | The first adds a sync to every handover. The second changes the rule of one leader for each term |
| [M86](../storage/bugs/m86-a-power-cut-left-a-damaged-entry-uncommitted.md) | A new answer between peers, that a sound log ends before an index. The closed replica must learn its voters from the log before the damage, and gather that answer from every one | An acknowledged entry could be cut |
| [M63](../storage/bugs/m63-votes-used-up-the-last-room.md#old-checkpoints-make-room) | A checkpoint that archives only a part of the ended decisions. All replicas must cut at the same place, so it is a replicated command behind a level | Replicas' checkpoints could differ |

M128 has since been mended by a simpler rule, and the cure of M94 was tried and failed. Their files have both.

[J27](bugs/j27-a-successor-with-checkpoints-to-store.md) was on the same list, and the work on the shelf mended most of it.
