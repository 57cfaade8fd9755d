# What is open on the way to 0.9.0

> The suspected bugs, untried leads and missing checks that the known issues do not list.

The [known issues](../../docs/known-issues.md) have every open bug that has a test, and the chief things that other fixes leave. This page has the rest. All testers and fixers were models. Each bug's own file also ends with what its fix left.

## Fixes that are left to try

| Bug | What could be tried |
|---|---|
| M36 | [One line](../clients/payments-still-at-risk.md#m36-a-restore-loses-a-revocation) holds a restored committee's approvals until it pardons the loss. It should land, with new steps in the guide and in 13 tests |
| M32 | Doubt every standing report at `finish-upgrade` |
| E8 | Refuse to run without a lasting `node.peers.json`, which would break setups that 0.8.0 runs. In the first start after 0.8.0, at least a node that was blank at its last start can wait |
| M13 | Its file has what `--keep-logs` leaves. No seed draws that option |
| P1, Y12 | [Refusing](../clients/payments-still-at-risk.md) is a way out of both, and was not built. P1 could refuse only while an equal decision by that opener is open or recent. For Y12 the service could mark each executor's first run |
| T14 | Keep later signatures beside the final tally, and clear the approval once unrevoked keys meet the threshold |
| H14, E41 | Keep waiting proposals and reports on disk. Until then the same memory holds about 8 times fewer committees than in 0.8.0, by calculation |
| H11, M60, M62, M63 | Each file names a cure that was not built |
| E42 | A second model agrees that no order is safe in that state. Another protocol could avoid the state, but would stall elsewhere |
| All under "What other fixes leave" | Each needs a test that is expected to fail, and then a cure or a proof |

## Seen, but with no test

- In seed 601003527, near `81f2d36a`, the feed told of a `loss` within the bounds of D. One disk of five was wiped, and two full ones had dropped their expired logs.
- A tester's checker, which does not know M32's hold, objected 404 times to a clearance in 59,659 requests. Its samples were `frozen`, and were not traced.
- Seed 603001992 stalls at `16625378`, past the bounds, and is traced only in part. In 600001926 a shard waited 9.8 s for a node on an abandoned disk to stop. Four older seeds with slow answers have no script: 80019051, 61000807, 73004919 and 320011776.
- A part of the independent check missed its 45 s for the final resending on 15 nodes, with seed 602369, on a busy machine. So had `crowd_a_shard` with seed 468612. Nobody has shown that the load was the cause.
- With M59's shedding, two overloaded runs approved fewer decisions and left more unanswered. With M44's checks, a tenant beside a flood of enactments fell from 30 decisions a second to 10, where it had fallen from 25 to 19. Both were on a busy machine.
- `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` had no violation under 48 faults. But only 224,763 decisions were approved, while 180,733 expired, 39,185 were interrupted and 204,438 were refused. It ran unoptimised beside the whole CI, and its generator lagged, so it needs a quiet run.
- A newcomer without `data/new` stays blank for about 1.3 s after `fleet add`. A power cut then stops every shard until `--accept-empty`.
- A restore that is cut off leaves a hidden draft beside its target.
- TypeScript takes `after: null`, a `committee` in an opening and `pinned: {genesis: HASH}` in silence. A guardian's pure freeze waits, and is told that a freeze never does.
- A node's receipt does not name its voters in the stream `/v1/outcomes`. Rust's `Chain::verify` takes no genesis, its `Certificate` carries no mark of a revocation, and its `terms` goes by the local clock.
- A fleet that an earlier release restored keeps the old names of its zones (A9).
- The reports of some early testers were lost. M7 and M10 are among their finds, and nobody can now say what those were, or whether they are fixed. The scripts of M1, M2, M4, M9 and M11 to M16 are lost too, so only the project's own tests show those fixes.

## Known only from reading

- Below level 7, B20, C19 and E6 remain. A full pardon that a leader of 0.8.0 refused can be taken after the upgrade. Dates still judge a rotation after a backup by a release before 0.8.0.
- M29's wait, M64's wait, M63's refusal, B13's labels on disk and M46's question to peers are not behind level 7. No test has 0.8.0 read a labelled segment.
- A revival that is answered before its rival has spread is still replaced, and a write-off that races a revival is judged without it.
- A node stays blank while any of its replicas is unsure, so one lost shard can keep it from counting for orders. In a move, M9's rule records a loss if most outgoing voters are lost, though the incoming ones are whole.
- A shard of one replica trusts the reading of its clock that began the step. Past 128 rows, the table of dates merges in a way that `--until` does not allow for.
- In a quiet shard, a damaged entry beyond the new commit index waits until the log has grown that far. A node counts spare room as held though it could not allocate it.
- A restore of the same backup at other addresses is not seen when proving is closed.
- A reference that was stored in another spelling before level 7 does not bar its plain form. A release for another reason also excuses a skipped reference.
- A thief who uses up a shared token's rate, and keeps reconnecting, can still shut out its other users. A watch whose cursor has expired then gives only the alarms of open proposals.
- A thief who may found under his victims' credential can fill the ceiling on revoked keys, so that a revocation is refused.
- Large proofs are checked on the loop, and so is a large enactment that a replica replays from its disk.
- A poll over gRPC that may not wait is repeated at once, so the executor and the watch may spin as the feed did in M5.
- A carrier can put the true epoch 1 into a file of reports or opens. The review names that epoch, but does not warn that it may be old.
- A committee whose chain contradicts its pin stops a library's feed for the others. The page shows a P-256 key and its passkey as two keys.
- Rust's approvals seem to drop the notice of a freeze for one that shares a page with a gap. TypeScript's report can throw `Invalid` after it was sent.
- A policy that reads ahead without bound, and takes over 3 s a line, can still be given 256 lines of one committee.
- [C1, T15, T22, T23, N1 to N3, P28, P45 and Y15](../clients/payments-still-at-risk.md#limits-that-the-manual-states) are unchanged, and so are K8 and DK3.

## Not tried

- A shard's loss between a partial pardon and the reports that it files anew.
- Read errors at a start beside a revival, a rebuild or `close-proving`, and damage to the index of references.
- `--keep-logs` followed by a move, the probe of a revived node through a balancer, and the branches of the Debian scripts that call `systemctl`.
- What the journal admits under H27 and B15.
- Both ways of `--out`, for `fleet add`, `revive`, `rekey`, `rebuild`, `finish-upgrade` and `close-proving`.
- Testers have only read the fixes of E26, E28, E40, C19, M5, M6, M12, M16, M20, M21, M25, M40, M49 and M57. None has had those of M8, M38, M48, M50, M54, M55, M58, M59, M61 and M63 to M65, or the last changes to M32 and M41.

## Checks that the release still needs

- The first case of E43's uncommitted entry no longer sets up its fault, since a leader that is cut off logs nothing. It needs an adapted copy.
- A fixture of level 7, once its formats have settled.
- On the last code: a full `audit/run`, 100,000 fresh seeds, and a tester's own record of clients under faults. The first passed at `f97a2681`, on an unoptimised build with seed 332590, in 1,203,940 calls under 99 faults. One tester's 26 records at `10de5de5` broke no promise, in 862,104 requests under 1,033 faults and operations.
- **All planted bugs.** Many were remade and only checked to apply. And since M37's fix a leader that is cut off logs no request, so some tests may pass and check less. Begin with `order-acknowledged-unsynced`, `order-outruns-its-fence`, `witness-no-fence`, `roll-call-asks-nobody-directly`, and those of the tests that gained an `--accept-empty`.
- A boot of 3,000 nodes, and the cost in storms and in overload. [That at the peak](../speed/what-the-fixes-of-090-cost.md) is measured, but the manual's figures are still those of 0.8.0.
- The new tests in Python and TypeScript have not been run 20 times.
- What is left of the [tests and documents that gave way](tests-that-gave-way.md).
