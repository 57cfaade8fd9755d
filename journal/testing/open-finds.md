# What is open in 0.11.0

> The suspected bugs, untried leads and missing checks that the known issues do not list.

The [known issues](../../docs/known-issues.md) have every open bug that has a test, and the chief things that other fixes leave. This page has the rest, beside [what is left of level 8's fixes](what-is-left-of-level-8.md) and [what 0.8.0 admitted](what-080-admitted.md). All testers and fixers were models. Each bug's own file also ends with what its fix left.

## Fixes that are left to try

| Bug | What could be tried |
|---|---|
| [Recorded holds](../rules/recorded-holds.md#what-is-left) | Two needless holds are known only from reading: one for a key that is seated again under a full list of revoked keys, and one for a removal whose link the witnesses never got |
| [H14](../rules/bugs/h14-reserved-proposals-pass-the-budget.md) | Adding up a committee's reports and places was tried and reverted. The file says why |
| M119 | The front could refuse strangers' approvals by its node's ledger, and take turns by committee |
| M60, M103, M107 | Each file names a cure or a reason |
| E42 | A second model agrees that no order is safe in that state. Another protocol could avoid the state, but would stall elsewhere |
| K3, M94, M86, M63 | [What each cure would need](../fleet/five-stalls-that-stay.md). One cure each of K3 and M94 was tried, and failed |
| W3, P45, J23 | No fix has been tried |
| E39, T12, M108 | Each file says why no order or rule would end it |
| Every row whose last column says "None" | Each needs a test that is expected to fail, and then a cure or a proof |

## Seen, but with no test

- After a fleet had resumed with its memory, one `executor --once` [exited with 0 and did nothing](the-last-cures-on-real-processes.md#machines-that-resume-with-their-memory-d2), where it should have told of the loss. The next run met the loss, and nothing was skipped or paid twice. It did not show again in 642 runs over 76 real resumes.
- The shelf [misses its goal for CPU at the peak](../speed/the-shelf-at-the-peak.md), and a refill missed its own. [Its entry](../storage/the-shelf.md#what-is-left) has the rest.
- With a shelf and large payloads, the rate once [fell to a fifth for 70 s](the-shelf-on-real-processes.md#smaller-things) (K112). Nobody has traced or repeated that. Nor has anyone found [which reader made that trial's 7,600 failed fetches](../storage/bugs/k89-smaller-faults-of-the-shelf.md), so some reader may still spin on `busy`.
- An old copy that is unpacked over a node's data counted in [four narrow cases](../fleet/a-token-names-the-disk.md#an-old-copy-that-is-unpacked-over-the-disk). [Z35](../fleet/bugs/z35-an-old-copy-passed-for-the-disk.md) has narrowed those, and the promises [list what is left](../../docs/promises.md#if-most-of-a-shard-is-rolled-back). The seeds draw only the worst overlay.
- The independent check's parts for restores and locks missed their 45 s for the final sweep on a busy machine. So had a part on 15 nodes with seed 602369, and `crowd_a_shard` with seed 468612. Nobody has shown that the load was the cause. One such miss was a committee that was held for good, and the check's load now revokes its suspects.
- In 2 of 56 runs, full disks took 82 s to free themselves in place of 52 s, probably by one more interval between checkpoints.
- With every node's reads at 150 ms, 40 readers of a chain of 21 epochs [stalled its whole shard](../clients/bugs/v10-a-veto-waited-for-a-chain.md), probably by reads on the core's thread. A later tester slowed only the data files, and found no stall, though only 2 of 833 reads of the chain were served. So the first trial may also have slowed the node's reads of `/proc`. With eight more tabs of the page over HTTP/1.1, a veto took 17 s.
- In seed 2000000478, [a time lock opens later](open-seeds.md#a-late-lock-over-distant-zones) than its judge allows.
- When a zone of 3,000 nodes returned, [one generator of twelve waited 2.8 s](../clients/copies-that-feed-a-stall.md#measured). A leader on a machine that loses 20 to 35% of its time [mostly stays there](../speed/lasting-loads.md#what-is-left), though its syncs take nearly three times as long.
- After a timeline is given up, a log on a node that its shard has left is used, [but for two cases that are known from reading](../consensus/the-best-last-resort.md#what-is-left). K4 in the known issues is [the case of wiped voters](../storage/bugs/v10-a-history-on-a-node-that-had-left.md).
- Seed 603001992 once stalled past the bounds, but passes at `16625378` and two neighbours. Four older seeds with slow answers have no script: 80019051, 61000807, 73004919 and 320011776.
- With M59's shedding, two overloaded runs approved fewer decisions and left more unanswered, and in a third 19,625 expired. All were on a busy machine.
- `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` had no violation under 48 faults, before `f9b1e333`. But only a third of its decisions were approved. It ran unoptimised beside the whole CI, so it needs a quiet run.
- Killing a founder early in its first start once stopped every shard until `--accept-empty`. A later tester killed one founder of three at nine moments, and stopped nothing.
- [The testers of the last fixes](testing-level-9-and-its-mends.md#leads-that-nobody-has-followed) each saw something once, and did not trace it: a rekey that ended as `UNKNOWN`, a running node that was inspected as `list_is_older`, and a founding that waited for `--accept-empty`.
- Seed 2000105842 failed by the fault of the judge of foundings, whose excuse for it was too wide. Seed 2100007782 has the schedule of Y194, but nobody has printed its steps. Seed 2100021323, a late lock, still fails at its commit with Y193's cap alone, and the soundings cannot be replayed there. All three pass on later code, but their schedules have shifted.
- In seed 4100000704 at `3f320da3`, a removed node that was wiped while its shards left it kept stale replicas with no leader for good. No harm was seen, and nobody has traced it.
- A test of certificates [failed once](bugs/y375-two-tests-failed-once-under-load.md), and its message was lost.
- The page still shows a raw message for a vote with a read-only token, and its search matches only prefixes (V27).
- Rust's free function `terms` goes by the local clock. A slow one gets a refusal and nothing worse, and `Client::terms` allows for it.
- In a chain of three half-connected nodes, the middle one can make no fallback read (Q2). A fleet that an earlier release restored keeps the old names of its zones (A9).
- The reports of some early testers were lost. M7 and M10 are among their finds, and nobody can now say what those were, or whether they are fixed. No tester's script for a bug whose id begins with M is kept, so only the project's own tests show those fixes.
- With its index out of the cache, a shard took only 5,700 to 6,400 of 8,000 opens a second on one machine, and all on another (V14). Its reads have since been halved, which is counted but not timed. A start and a backup with nothing new still grow with the number of files. [The journal](../storage/costs-that-grew-with-age.md) has the figures.

### Holds

None of these pays what should be held, or names a wrong cause. [The journal](../clients/one-answer-for-a-held-approval.md) has the reasons.

- The service lists reports only by committee. So the console's page of alarms shows none, and says so. `rotation alarms` with no name shows only those of pinned committees.
- The reply to a vote has only the service's clearance, so it names no single cause, and does not know who left in a freeze under 0.9.0.
- Only an executor can release an approval whose key left in a freeze. A later pardon of that key could end the hold, but every payer and verifier would have to agree.
- The [search of the old history](../rules/searching-the-old-history.md) has run only in the simulator and on small fleets, and has not been timed. The checker does not know that a committee reads `frozen` until its search is over. So a seed with a loss at level 7, a standing report and a read just after the upgrade may be faulted for that. None of the fixed seeds is.

## Known only from reading

- A young shard from before 0.8.0 can still [show a gap for the retention](../rules/bugs/k17-a-gap-with-nothing-dropped.md) although nothing was dropped.
- Dates still judge a rotation after a backup by a release before 0.8.0.
- If a thief uses up a shared token's rate, a watch whose cursor has expired gives only the alarms of open proposals.
- Four silent shards that each have a backlog [hold up a single run of a signer](../clients/bugs/y114-a-silent-shard-held-up-a-single-run.md) for one timeout.
- A payer's `exec` comes after the last check of its permit, so it [starts late](../clients/one-launch.md) if the program, its interpreter or an entry of `PATH` lies on a stalled volume. A launch that waits for such a volume also holds up the daemon's other committees.
- Under systemd's `ProtectProc`, a reboot would not clear the record of a payer's try.
- A damaged entry that was never committed [keeps its replica closed](../storage/bugs/y182-a-shelved-entry-is-not-lent.md#y214-the-checksums-are-lost-too) once the peers have shelved the one in its place.
- An expired, damaged archive file behind a hollow base stays damaged if all peers have dropped it and the retention was lifted.
- A new machine's template has no `shelf_file`, and `can-stop --wipe` does not mind the last nodes that have one.
- A sweep keeps waiting for a prepared node after its contact is dropped, until its leader restarts, since `Poll::named` only grows.
- A patient leader's sweep [asks nodes directly](../fleet/bugs/y299-a-sweep-by-everyone-took-over-ten-seconds.md) only if at most four are unheard.
- An order with no valid signature that enters at an empty node [still spares the nodes that it names](../consensus/bugs/y363-a-status-beside-an-empty-disk.md).
- A stutter that misses under a sixteenth of the time [slows a lock](../rules/bugs/y286-one-stuttering-node-stops-every-lock.md), and so does a leader whose own links lose packets.
- In the first 2 s of a shard's outage, a connection with many requests for it [can still set a ceiling on opens](../speed/bugs/y386-a-dead-shard-passes-for-an-overload.md).
- A deadline that fast clocks had allowed is still taken where only two replicas run and one stays fast (K43).
- A retention's clock stops during its read of the roster at each step, which by calculation is a few percent across regions.
- A certificate that the retention drops within its generation keeps its share of the gate's limits until its deadline.
- A gate's record that is replaced within one pulse, with no call failing, leaves `/healthz` good for up to 2 s.
- A vault that changes to another gate can get a false `never` for a reference that was freed and opened again.
- A proxy that both repeats a POST and passes `Connection` on unchanged [would bring Z51 back](../clients/bugs/z51-a-refused-open-runs-behind-a-balancer.md). None of nginx, HAProxy and Caddy does. A proxy that holds a gRPC response's head until its first message could hold writes up.
- Watches and inboxes are unsigned, so a balancer can still [narrow them with another token](../clients/bugs/y209-a-narrower-token-hides-a-committee.md).
- The libraries' payer asks the feed only after the attestation, so it is slower than the executor on a slow link.
- If two gates shared a key's file under 0.10.0, a false `never` from that time is [vouched anew](../payments/bugs/z5-two-gates-pay-twice.md) under the token's key.
- A stopped decision whose payload is no transfer is [sealed only under a key of the token](../payments/bugs/y217-an-upgraded-gate-dropped-a-stop.md). A gate [stays unhealthy](../payments/bugs/y223-the-gates-upgrade-paid-nothing-for-a-time-lock.md) for a vault that has moved to another gate and kept its policy.
- At [the collector's window](../fleet/bugs/y280-three-waits-at-the-collectors-window.md), an expiry, or a revocation that does not freeze, still queues behind its shard's links.
- A witness's store of over 5 GB is [still read without pause](../speed/bugs/y189-every-witness-reread-its-store-twice-a-minute.md), which 3,000 nodes would reach after about a week at the peak.
- [C1, N1 to N3, P28 and Y15](../clients/payments-still-at-risk.md#limits-that-the-manual-states) are unchanged.

## Leads of the release's testers

[These testers](the-testers-of-the-release.md), and those who mended their finds, had no time for the following.

### Seen, or known from reading

- After a restore, a transfer that was open under the gate's old key read `unknown`, where the manual says `never`.
- A window of the shelf under 30 s makes a quiet shard's status say that its log reaches far past the window.
- [Y446](../consensus/bugs/y446-a-rebuild-that-one-node-took-stops-it.md) should also follow a write-off whose second round reached only one node. Under 0.10.0, Y443 should also disable the check for a split fleet.
- To start a copy's newcomers on empty disks chooses the copy, as the status warns. After one unnoticed rollback across a change of the roster, with two nodes of five dead, that node is silent in the status until its disk is given up.
- `can-stop --wipe` counts a disk that was accepted as empty once its replica is whole. `fleet status --via` an empty node has that node's old map.
- A relay that is down from before an approval until after a backend's question never tracks it, and raises no alarm. Its search for stops believes an unsigned `past_retention`.
- A [passing refusal](../payments/bugs/y411-a-passing-refusal-hid-stops.md) makes a webhook send `unread`, makes a watch give up pinning an epoch, and makes an export doubt that it is complete.
- An approval that a library's payer owes may be open again after a rollback, with its payload lost. By the code, `on_hold` then fails that feed.
- A write-off with `--via` a node on an empty disk fails again and again with "an order needs most nodes to be up", and does not say to ask another node.
- After a resume with memory, a lost approval that a library's payer owes reads `unsettled` until its time to submit has passed, and its committee's later approvals wait behind it.
- The simulator does not show V18, since a region's loss takes 1.7 to 2.0 s there. Nor does it show Y234, unless the leader's fellows are noisy too.
- The independent check's wait for the executor [races the load's new holds](the-audit-on-level-9.md#the-four-failed-runs-of-0100). It does not check the ten reads a second that may pass a quota, and has no faults for level 9's own mechanisms.
- `Session::attested` pairs the newest verified epoch with the holds of an attestation that may be older. That was seen only to hold more.
- In [one recorded run](the-testers-of-the-release.md#after-the-release-candidate), a removed node ended by a SIGKILL whose sender was not found.
- The independent check's rule for inbox streams lacks the manual's exception for a reader that is megabytes behind.
- [The last runs on 3,000 nodes](../fleet/three-thousand-before-the-release.md#leads) left open why two starts were slow, why opens were refused after them, and why the bench counts more elections than the nodes do.

### Not tried by them

- Clients' TLS, links with delay or little bandwidth, a change of a node's address, and roster news of over 1 MiB.
- A record of the Rust library's `Approvals`, of the page, or of a fleet that is resumed from its memory. No recorded run loses the gate's record, pays tokens, shares limits or changes credentials.
- The spare room of an upgraded node on ext4 or XFS, a real systemd or Kubernetes, the TypeScript client of 0.10.0, and upgrades across regions or of large fleets.
- The last fixes of the nodes on distant links, or in fleets of over about 15 nodes.
- Y500 in TypeScript, K12 beside a short retention, and Y376 in a real overload.

## Not tried

- The fix of [an empty pack](the-shelf-on-real-processes.md#the-find-an-empty-pack-was-never-mended) on real processes, or against S3. Nor has an executor's record of its tries (C7) run under a real systemd unit.
- Nobody but their authors has tested the fixes of Y103, Y131 to Y137, Y141 to Y145, Y147, Y151 to Y154, Y163 and Z71, the page's fix of Z54, or the Python and TypeScript sides of Z1 and Z13. Many first fixes of 0.11.0 had regressions or ways round, so expect some here.
- The probe, through a balancer, of an old node that is cut off but alive.
- The [leads of the last testers](testing-level-9-and-its-mends.md#leads-that-nobody-has-followed).
- With an open decision whose entry is only on the shelf, and both stores down: the gate, and a list with payloads.
- The rule for a client's full window (Y241) in a storm, on a far connection with 55,000 requests a second, or under a bulk open of 100,000 on a slow node.
- No seed draws newcomers with blank disks, or a rollback that `node.peers.progress` would notice.
- A stuttering node beside a time lock in a fleet of over 20 nodes, or with two zones.
- `--give-up-timeline` during the upgrade, a shard's loss in a partial pardon, and a power cut while the index of references is made anew.
- No seed draws a shard with no room for proposals. M93's rule was not measured for false alarms, and the floods that found M60 were not measured again.
- No tester has run the fixes of M81, M103, M106, M107, M110, M116, M120, M125, M126, the rest of M77, or the last mend of E22. Those of M8, M58, M67, M90 and M93 ran only under related faults. Testers found regressions in many other fixes, so expect some here.

## Checks that are missing

- **Tests that cover less than in 0.9.0,** by [a second reading](what-gave-way-in-0100.md). No test pays an approval from a backup of version 2. H14's test of reports and proposals runs only at level 7. Python's `wait` is not run on a key that left in a freeze under 0.9.0. The independent check passes an export that has no signed list, and leaves that to `quorate verify`.
- **Checks that a [later reading](what-gave-way-in-0100.md#a-later-reading) found weaker.** The simulator demands a cause for the refusal of a founding with no stamp, but does not judge promise R for it. No test limits a lone rotation's time at level 7. The tests of old revocations do not compare the ledgers.
- **Entries past the bounds that lack a test of both executions:** a node that cannot write its list of peers, a founding of an earlier release after a rollback to level 7, and a payer of 0.8.0 that already has its proof.
- The changelog of 0.1.0 promises that its bench histories stay readable, and 0.10.0 has dropped their reader. Its changelog says so, but also that all stored data can still be read.
- **First cases that need an adapted copy.** Three of the executor's now exit with 2, since Y12 refuses their backlog. Two more, those of E20, can no longer fail for the same reason. With an empty first run or `--from-start`, all five pass. E43's uncommitted entry passes if the leader logs a founding in place of an open.
- The tests in Python and TypeScript passed 20 times at `f9b1e333`. Many process tests that are newer have not been run 20 times, or seen to fail without their fix.
- What is left of the [tests and documents that gave way](tests-that-gave-way.md).
