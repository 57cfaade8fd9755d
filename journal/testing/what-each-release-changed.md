# What releases 0.2.0 to 0.9.0 changed, and what their fixes cost

> The full lists of fixes, additions and gains of each release up to 0.9.0, with the figures and the costs that the changelog used to give.

By 0.9.0 the changelog had 22,000 words, and a reader who wanted the upgrade steps had to find them among lists of bugs. It now keeps the steps, the formats and the main points of each release.
The lists below are the rest, word for word as each release wrote them, so they describe that release and not today's. An id in brackets names a bug's entry in this journal, and *(7)* marks a fix that begins at level 7.

## 0.9.0

### Fixed

#### The service

- A leader from an earlier life of a log could show an old epoch, and undo approvals (E1, C26). An old disk could outrank its shard at an upgrade (E10), or pass on an abandoned write-off (E9).
- An abandoned timeline's approval could be put on another member (E4) *(7)*.
- A request that signed no `generation_id` could run twice, or be lost in a restore (B20, C19) *(7)*. A fleet that started again on empty disks denied old approvals (E12).
- Passing read errors made nodes erase good entries (E2). A refilled node was ready before its history was stored (E3). A lost seal cost whole certificates (E11).
- Copies under bare mount points, or the original of a moved data directory, could start a fleet that undid a revocation (E8). Mounting a fleet's disks node by node lost approvals (M29), and so did accepting one as empty, or rebuilding, before the rest were mounted (M43).
- After a growth, a minority of empty disks could bring back an old epoch (M25).
- A known loss of most of a shard's logs was told as a restart (M9) *(7)*. A rebuild passed over a survivor that had been removed (M11).
- A late vote could approve beside slow clocks (E5). Under wrong clocks an export omitted approvals, and a gap ended early (E13). Restarts ended items before their deadlines (E44).
- A refused enactment, report or pardon could take effect (E6) *(7)*. A reference could return a decision of another rule (E7).
- Slow reads, idle polls or another tenant's lists could keep out a veto (M5, M6, M8).
- Disks that were full to the last byte never freed themselves (E36), and votes could use up the room for that (M63). Replicas waited for repairs that they did not need (E43, J29), and a shard with one link to the fleet stayed down (E42).
- Three stalls are gone (J30, J32, J34). Large enactments no longer stall other tenants, and first reports and waits stay within the memory budget (E41, H14) *(7)*. A raised quota takes effect (E45).
- A late request could still pass in a bare majority (M37). **Each open, proposal and vote now takes one more round trip in its shard,** which adds about 4 ms at the peak. One fast clock of two let in a deadline past the longest life, or too long a window to submit (M64). A wait for the clocks did not name them (M42), and an export could omit an approval after an outage (M45).
- Followers took their leader's word for a rotation's signatures (M44). An old disk could outrank a shard that had moved (M38).
- After nodes resumed from snapshots, the feed could skip outcomes (D2) *(7)*. It could blame a loss on the retention (B6) *(7)*, and an inbox left out a damaged decision (J24) *(7)*.
- Read errors could erase a write-off (M46). A leader that could not read kept its shards, and its locks ran on (M47).
- Intact entries of a rewritten segment were not salvaged (B13). In old stores, a spoilt last batch or a peer's segment was believed (B11, B23).
- Slow leaders were kept (J31, J33). A crash on a full disk could keep a new node from starting (M54). A hung disk silenced `/healthz` (M48), and kept a node from stopping (M57).
- Slow signatures got quick ones shed (M58), an overload let accepted decisions expire (M59), and one tenant could close another's connection (M61).
- An order that was damaged on every node was forgotten (M46). A shard could tell of a `loss` that had not happened, after full disks had dropped expired logs (M71). After over 128 outages or steps of the clocks, an export's `--until` could omit an approval (M91) *(7)*.
- Checkpoints and expiries could take the last room of a full disk (M63). An expiry can now come 2 s late there. A damaged entry that was never committed could keep its replica closed after a power cut (M62), or in a quiet shard (M92) *(7)*.
- Hostile members could have a removal refused (H11), and waiting rotations grew with the revoked keys (H14) *(7)*. Small enactments were checked at no rate, and a thief who kept reconnecting shut out his token's other users (M60).
- A failover could take four seconds after a disk had been slow (M67), and a shard could wait for a node of another timeline (M90). Busy peers hid a starved leader (M93). After a stall, a quiet shard timed out reports and proposals (M74). A hung file system kept a node from stopping (M80).
- A salvage dropped outcomes that its log had not archived (M104), and abandoned approvals could stand (M101) *(7)*. A shard's true disks that return after it has served on old ones therefore no longer bring back the decisions in between.
- Full disks could stay full, since the filler got the spare room (M113) or an open segment kept what had expired (M114). One flipped bit could keep a node from starting (M125), and a sound segment could wait for an operator (M126).
- A thief's padded enactments could keep out a veto (M119). After a lost frame, the copies of a node's polls could fill their leader's places (M117).

#### Theft and payments

- One stolen key could keep a committee frozen after its revocation (E14) *(7)*, or keep out its own removal (E23).
- A waiting pardon voided later reports, and a thaw dropped the reports of a revoked member (E20) *(7)*.
- A payer or a signer that was held up could act after a freeze (E15). By default, a stranger's committee could be paid (E17, M3).
- A revocation or a freeze could exit with 0 while the thief's approvals still cleared (E16, E21). The carrier of a file could choose what was pinned and reviewed (E18).
- A vote that was never sent could be added to a saved certificate, and clear a revoked approval (M24). The libraries took a departed node's receipt (M28).
- The default rotation threshold let one clause remove the others (E19). A revoked key could return as a passkey (E25). A tiny longest life ended all rotation (E35) *(7)*.
- One invoice could be approved twice, in two spellings *(7)* or after a failed retry (E22). An executor that had lost its home paid again (Y12).
- Watches missed reports and locked rotations (E24, M1, M2, M35), and died with their pager (E38). One committee could starve a signer's others (E39), and a signer rejected during a freeze (M4) or gave up a vote that one node forbade (M34).
- A thief was paid while the recovery that revoked him waited (M32) *(7)*, or by a library if his key left during a freeze (T1). A skipped reference was paid when it was approved again (P13), and a payer's child could outlive it (C7).
- A watch with a pager ended at a loss (M53). Python's verifier passed a held approval (M55), and verifiers refused some of the executor's certificates (M51).
- A thief was paid after a restore that had lost his revocation or his committee (M36, M85), or if his reported key was removed and not revoked (T1) *(7)*. Offline verifiers passed a key that had left in a freeze (M68).
- A machine that went back to before its executor's first run repeated every payment (Y12). A killed `decision open` with no reference could be repeated from another machine (P1).
- A flood of open decisions could delay a veto past its time lock (M70). A thief's own committees could use up the room for a revocation (M103).
- A thief could found a committee again after a wipe of every disk, and be paid (M112) *(7)*. A wallet could sign text that it did not show (M95) *(7)*. After a restore, the libraries gave an owed approval twice (M116).

#### Clients and pages

- TypeScript's `verifyCertificate` passed a payload that nobody had signed (E26), and TypeScript misread odd input in silence (E29).
- Clients stayed on a node that could not serve them, and the page said that nothing waited (E27, E40). The pages showed old news as new (E49).
- In a browser, an open that had run could be called refused (E28), and a watch starved every vote (E40).
- One committee's trouble stopped a TypeScript feed, inbox or report for the others (E40, M31). Under a small quota its inbox never began (M30).
- `submit` called steps of a plan failed that had taken effect (E45). Smaller faults of Python, passkeys, programs' children and `ca.pem` are mended (E46, E47, E48, M23).
- One committee could hold up the others in a signer (M83), in a library's feed or inbox (M81, M82), or on the page's list (M78). One member could push the others' items off that list (M120).
- In Rust, a saved certificate lacked the mark of a revocation, approvals dropped the notice of a freeze beside a gap, and a poll that could not wait spun (M81). `/v1/outcomes` now takes `times`.

#### The operator's tools

- After a revival and rekeys, clients could verify no receipt while the fleet said `healthy` (E30). A drill could fork a live chain (E31, M26).
- A removal could give one zone most of a shard (E32). The chart's budget let a second pod go (E37).
- An order could be accepted and do nothing, or be forgotten (E33). A revival shut out a node that answered, and a write-off could hit its successor (E34) *(7)*.
- A roster's version could hide a fork (M12). A backup could replace the last copy of an archive (M14), or be refused after many restarts (M16). One that broke off spoilt the one before (M21), and one cut-off node could fail it (M123).
- A long chain could not be proved (M15), and the delays of proved rotations did not add up (M20) *(7)*.
- Keeping a timeline that no replica held lost the decisions from before the fork (M13) *(7)*. The key of a node that was only prepared was trusted (M41).
- A node of an abandoned timeline could stop the whole live fleet, whose nodes then advised deleting their data (M75). A restore that was killed left a hidden draft.
- A growth could not be called off (M52). A reload took a certificate that clients refuse (M40, M79). A series of exports failed though nothing was missing (M22), or hid a new loss (M56).
- The bench took a long restart for missed notices, and did not see those that were really skipped.

## 0.8.0

### New

- Named rules, such as `large=2 of risk,limits; 1 of alice,bob`, can take the place of a threshold. Each decision names one, and policies, payers and webhooks are told which.
- A member's key may be a passkey or an Ethereum wallet. A wallet displays a decision's committee, reference, rule and payload, and the service checks them.
- A [TypeScript client](../../docs/typescript.md) for Node.js and browsers, with a [page](../../docs/page.md) on which people approve, reject, consent, veto and report thefts.
- `quorate plan vaults.toml` compares a list with the live epochs. Each person then signs once to found, rotate or thaw thousands of committees, and `committee pin` vouches for all that a plan founds.
- `audit export` takes several committees, `--prefix` or `--all`. With `--csv`, it and `verify` write a row for each signature, with its time. Certificates give those times with `times=true`.
- [Rolling upgrades](../../docs/operations.md#upgrading) from this release to the next, which end with `quorate fleet finish-upgrade`.
- `fleet status` and the console say when a restored fleet is on hold. After a power cut, `cluster revive`, `fleet revive` and `fleet write-off` name any dead node that you left out.
- Rust programs can use the command line's pins, offline verification and webhooks, as `quorate-pins`, `quorate-export` and `quorate-delivery`. `quorate-session` has its verified reads, signing, plans and fleet orders, and `quorate-daemons` has the signer, the watch and the executor.
- A new network's shards follow the load and size that it expects.
- The console shows rules, the new kinds of key, accusations and cancelled waits.
- The service stops a stolen key. Members sign *reports*, which add up in any order, cannot be withdrawn, rejected or crowded out, and freeze the committee at its stop threshold. The freeze verifies offline (promise T).
- The service refuses any client's thaw that neither revokes nor pardons each reported key. An unfinished revocation, or an accusation by a client of 0.7.0, counts as a report.
- `key revoke` reports the key. One run from each member, together or in turn, freezes every committee. It exits with 0 only if the key is stopped everywhere, and names the rest. A shard that is away keeps no other waiting, and `--freeze --out` writes its reports at once.
- A proposal may bring all its approvals, and is applied whole. `submit` and `--approve` send it so when they can.
- New: `--stop-threshold`, `rotation propose --pardon`, `key revoke --wait`, `key replace --routine`. Python has `report`, `reports`, `enact`, `sign_proposal` and `successor(pardon=)`. Rust has `report`, `reports`, `enact`, `Changes` and `retirement`.
- `committee show`, the console and a watch show reports. The alert `QuorateKeyReported` is new. `verify` lists each key that was reported, revoked or pardoned.
- `fleet status` shows a shard that has `FORKED`, with each timeline's nodes and latest epochs. `quorate node --give-up-timeline` chooses, and deletes nothing.
- `audit export --after EXPORT` goes on from an earlier export by its place in the log, whatever the clocks did.
- `--at` takes `--allow-gaps`. `verify --at` uses an export's table of dates, and says when it takes dates on trust.
- In the API: the request `locate`, a `bookmark` in each page of events, `dating` in each history, and `withheld` in the feed.
- Opens and proposals sign a wide id of their generation (`terms.generation_id`), which reads of a committee give. The command line and both libraries fill it. Such a request never runs twice, even after most of the fleet starts on old disks. Terms without it stay valid.
- New code `not_admitted` (503): this copy had no effect, so a later refusal is final, and no longer `unsettled`. A node's front says it where it said `busy`.
- `fleet status` says what holds a node back. New metrics: `quorate_slow`, `quorate_starved`, `quorate_grace_seconds`, `quorate_held_answer_bytes`, `quorate_log_lines_dropped_total`.
- **Promise Z:** a healthy fleet of three zones or more outlives any one zone. `fleet status` names a fatal zone, and is then not healthy.
- **`quorate cluster revive`** and `fleet revive` give a dead node's number to a new machine with an empty disk, also while every shard waits after a power cut. No certificate is lost. The status advises it before a write-off.
- **`quorate fleet drain NODE --for 2h`:** the node leads nothing, and its replicas are not replaced while it is down.
- **A Dockerfile and a Helm chart:** see [Containers](../../deploy/helm/README.md). No container engine has run them.
- Metrics `quorate_stored_bytes`, `quorate_backup_timestamp_seconds`, `quorate_node_awaited` and `quorate_zone_fatal`, with the alerts `QuorateNodeAwaited`, `QuorateZoneFatal` and `QuorateBackupOld`.
- `quorate watch --webhook URL --webhook-secret FILE [--events KINDS]` posts opens, outcomes, epochs, freezes and alarms of one committee or all of a key's, signed by Standard Webhooks, with stable ids, references and who has yet to vote, at least once.
- After a restore the service refuses each committee's next thaw, from any client, until it pardons `lost`.
- The rules that keep a client safe are in one crate with no I/O, `quorate-client-core`: pins, verified reads, the payer's feed, the signer's guard, doubt about writes, and the revocation plan. It compiles to WebAssembly.
- Rust's `Client::approvals` verifies what it hands over. `approvals_of` takes pins, and `Client::reader` gives verified chains and certificates.
- Python hashes and verifies through that core, and reads files as the command line does. It no longer needs PyNaCl, `bcrypt` or `tomli`.
- New metrics: `quorate_queue_delay_seconds`, `quorate_metered_governance`, `quorate_paced_opens_per_second`, `quorate_timeout_stretch`, `quorate_peer_queued_bytes` and `quorate_dozing`.
- An inbox stream can ask to `rejoin`. If its node misses some of one shard's news, it then gives the notice `missed`, and only that shard begins anew. The signer and the Python and TypeScript clients ask for that. In Rust, call `InboxStream::rejoining`.

### Speed

[Performance](../../docs/performance.md) and [Scale](../../docs/scale.md) have the figures.

- A storm of rotations now waits for the time that decisions leave, so bystanders wait far less, and few of their opens are refused.
- A busy node carries each shard's votes and small opens to its leader as one request.
- A node that uses half a core or more keeps its heap in huge pages, which saves about a tenth of its CPU at the peak for 20 to 35 MiB. It gives them back once it is calm, fully so on Linux 6.12 or later. A node whose `memory_mib` is under 1024 takes none either, now not even for the verifier's tables.
- A page of the feed has its receipts signed together, which takes less CPU. The signatures are the same bytes.
- `deploy/optimised/build` makes a release that a profile guides, and the Debian package uses it.
- A shard with no request for 10 s dozes: two heartbeats a second (`quorate_dozing`). A silent idle leader is replaced up to 400 ms later; a killed one as soon as before. A shard does not doze while a time lock runs.
- In a storm of rotations, fleets of over 8 nodes witness them together, every 24 ms. A rotation no longer waits for the slowest disk at each level of their relay.
- Processors with AVX2 and no IFMA check signatures faster, and one executor carries more. Its tables may take 512 MiB in place of 256.
- Storms of rotations cost far less, partly because followers no longer check a rotation's signatures where their leader has. So a leader that lies can now have its followers keep a link that does not verify, where before it could only publish one.
- A busy feed in Rust, and a credential's many busy inbox streams, now gather their news for up to 12 ms. Each saves the nodes about 1% of their CPU, and adds a few milliseconds.
- A busy node hands over its shards sooner when a sync hangs or it is starved of CPU.
- A lightly loaded node no longer visits every shard that it leads at every step. `quorate bench` starts more lanes for workloads that mostly read.
- Memory is worse than in 0.7.0. An idle node holds 3.5 MiB more, and a busy one up to 80. The p99 of `junk.toml` is longer too.

### Fixed: wrong answers and lost data

- After a rollback of the fleet, one disk from the abandoned time could list a removed member as seated and make the good nodes exit. Now only its own node stops. After a power cut, when no node can know, the shard waits for an operator.
- One disk from before a shard lost all its disks could undo what was acknowledged since, and two timelines could share a term, so that replicas diverged.
- A fleet whose disks were not mounted started empty and said `healthy`, so a revoked key could found a committee anew.
- With wrong clocks beside a loss, a restore or the retention, an export could omit an approval and say "complete", and `--at` could omit a key that had signed. Both now go by each shard's uptime.
- One fast clock could keep a shard's time ahead, so that items ended early.
- With a fast clock and a restore, the executor skipped approvals that the fleet held, and a watch missed the restore.
- After a loss, the feed could give approvals from before a reader's `from_now` or a rescope. The node now withholds them for a person.
- A time lock ran out while slow disks or distant replicas made every veto fail. It now counts only while a read would be answered within a second.
- One dead node's stand-ins could give a zone most of a shard, which was then lost with that zone.
- An inbox stream omitted a takeover's alarm if its node lagged or its reader was slow. It now keeps the alarm, or ends. An alarm can come before its epoch.
- The Rust watch was silent about an open proposal that only a newer release can read, if it found it at its start or while catching up.
- A rebuild discarded the certificates that a shard's surviving replicas held. It now keeps their log, and waits for a replica that is neither running nor written off. `fleet rebuild` of an earlier release is refused while a replica survives.
- The documented way back from an upgrade undid acknowledged rotations. It is now a restore, with a restore's hold. A node refuses to start on older data once a later release has run it.
- The first backup after an upgrade replaced the earlier release's with one that it could not restore.
- A peer's segment or checkpoint that was copied into a store before 0.5.0, or among nodes that 0.4.0 restored, passed for the node's own. It is now found and replaced, except in [a rare case](../../docs/known-issues.md).
- A restored fleet decides by descent, not by dates, whether such a rotation followed its backup. Chains carry the `births` that show it.
- A read by id could say `no_such_item` of an item that a rollback had lost.
- A watch could miss a report that came during its recovery, a freeze by reports, or an ending during its first look.
- If a shard drew a lost generation's number again, a vote on a lost item got `no_such_item`, a watch could skip events and alarms, and a payer could go on without meeting the loss. An earlier client's request also no longer runs twice then, if it has the default minute and the clocks are right.
- An earlier client's rotation could not be proved after a backup under fast clocks. It now can, if it is dated over a day after the last restart.
- A log segment that was copied from a peer could pass for the node's own, in a store that began before 0.4.0 or that 0.4.0 restored. Such segments are now checked before they are read, lent or backed up. A foreign one is replaced, and kept as `N.log.aside`.
- After most of a shard's disks were rolled back during a move, the node that had been joining could win an election and undo later decisions. [One case remains](../../docs/known-issues.md), as C26.

### Fixed: wrong payments and leaked secrets

- `verify --approved`, `committee prove`, `cluster restore` and both libraries took a chain's first page for the whole chain, and so could pass a revoked approval.
- A committee's file, or Python's `Config.of`, thawed a committee by saying nothing of the freeze.
- An executor paid a skipped approval if its state had gone missing, or had been mounted or copied without its `-wal` file.
- A reference with a byte order mark or another unseen character was paid twice. The service now checks references for every client.
- A pin of an earlier release could make a stranger's committee one to pay, or let `verify` pass a fork.
- A comment in a token file was a token with every scope.
- Errors repeated a misplaced private key or token. The console put a pasted private key into its address.
- Both clients sent the token in clear text if `cluster.toml` said nothing of TLS.
- A credential for `treasury` also covered `treasury2`.
- Two commands that rewrote one file lost a signature or a profile. Files were reported as written before their names were synced.
- A rewritten file changed its owner, so a command run by root could stop a service's executor.
- The console's Find denied proposals that were on record. Its history showed a held approval as plain "approved" for 15 s, and a key's page left out proposals that would revoke the key. `GET /v1/proposals?key=` now lists those too.
- A Python signer also holds back what a departed key opened or approved, as `quorate signer` does.
- A Rust watch from an inbox's position no longer misses the end of an older item when its shard restarts before the watch's first look.
- A watch that is new, or catches up from the history, gives the reports that stand.

### Fixed: stalls and the rest

- Members who run `key replace` together no longer split their votes.
- Among several credentials, a tenant's foundings are now checked at a bounded rate.
- A leader notices sooner that its link has become slow. A shard whose leader was starved of CPU serves sooner after a restart, if the network loses frames.
- A flood of ended proposals no longer delays the page of a live one.
- A rollback no longer ends a watch that is catching up.
- A shard with slow disks answers slowly, where it answered nothing. A request gets 2 s, or four times as long as its shard's commits take, up to 30 s. The Python client's patience follows too.
- A node's log never blocks it: lines that nobody reads are dropped and counted. A node whose loop stands still sends its clients elsewhere.
- A node that gets less CPU than its peers, also because its host steals it, hands over every shard and sends clients elsewhere.
- Large answers no longer fill the link between two nodes. The roster's history comes in pages. Credentials take turns at catching up a very large inbox.
- Payers, policies, pagers and signer commands are followed as process trees. A long-lived program that dies is started again although a helper holds its output, a timeout ends all that the program started, and no policy or pager outlives its daemon. `executor`, `signer` and `watch` need no init as process 1.
- The executor and the signer, as daemons, go on when nobody reads their standard error.
- Both clients and the nodes race a name's addresses, so one that drops packets costs 0.1 s.
- `fleet backup` works through a load balancer, and `fleet trust` keeps a balancer's or gateway's address. The console loads behind a default nginx.
- `fleet status` is not healthy while a certificate in `ca_file` is out of date or cannot be read (`bad_authorities` in JSON).
- A restored fleet and `cluster restore --close-proving` refuse to close proving while a node of the old fleet answers at its peer address.
- `executor --long-lived` reads ahead for several committees, so it is no longer held to one payment for each round trip in all.
- After fast clocks, exports were refused until the false date.
- Two write-offs at once could stop for good the shards that an older roster witnessed. No node of such a roster is now written off until most of it answers.
- A refill rested for seconds at each entry that had no good copy. A first sweep could miss a node again and again while frames were lost. A leader whose slow disk only searched for references kept its shards. Under a short retention, one long decision kept thousands of checkpoints.
- In the executor, a committee's first payment could wait behind others' that a skip had cut.
- A committee whose founding the whole fleet has lost is gone, and can be founded again. Before, its chain read `busy` for good.
- A restored fleet that has closed proving no longer says `on_hold` after a shard gets new disks.
- A growth could give one zone half the nodes, and the status still said healthy.
- While a fleet shrank, clients could not use a shard whose replicas were all removed.
- Each new leader restarted the wait before a dead replica is replaced.
- `can-stop` could let the only link between two groups of nodes go.
- A running node went on counting a prepared node that had been removed, so shards could wait for it.
- A large fleet on few cores boots slowly instead of collapsing. A node that waits for a core stretches its timeouts, up to 32 times; `quorate_timeout_stretch` shows the factor.
- All the frames that wait in a node share 64 MiB; `quorate_peer_queued_bytes` shows their size.
- A shard whose old voters were written off in mid-move, while its new voters lost their disks, could fail to show as lost, and so could not be rebuilt.
- In Python's feed, a committee that does not answer keeps no other waiting.
- In Rust, a vote, report or founding that is signed again stays in doubt, even if a P-256 key gives it another signature.
- A busy node hands its shards over at the first hung sync.
- `witness/` no longer grows with withdrawals and expiries. What earlier releases wrote stays.
- A shard that moves off its leader no longer fails the requests that wait at that moment.
- A peer's segment that was copied in before an upgrade is also found if the next segment has been rewritten, and one wrong byte in a segment's mirror is corrected.
- A replica that had lost log segments could not start if only a stand-in had their entries.
- Opens with a reference waited for a new leader's backlog of checkpoints. That leader now hands over.
- A node that had just joined could fail to read a shard that was down.
- A signer that ran through a restore could sign a rejection for a lost epoch, and so not vote.
- `rotation show` and `decision show` now name a rewind, and exit with 7, if the fleet has lost the pinned epoch.
- Python's `history()` seemed to end at a page that had failed, if you caught the failure and read on.
- A Python `Client` that was used on both sides of a fork shared its connections, so each process could read the other's answer.

## 0.7.0

### Fixed: wrong answers and lost data

- After a shard had lost every disk and begun again under wrong clocks, one old disk could win an election and undo all that was acknowledged since.
- After a restore or another loss, the executor and both libraries first paid what a lost freeze had held.
- A thaw passed a revocation whose honest proposer had left during the freeze, or that a second stolen key had vetoed.
- After its shard had gone back, an executor could pass over a new approval, or pay one that a rescope had passed over. A library's feed could give approvals from before its `from_now`. Both now hold such approvals for a person to rule on.
- A running executor went on paying after `committee forget`. `executor --once` could exit with 0 and leave approvals unpaid, and `--allow-gaps` passed those that went missing during its run.
- `signer --trust-policy` waived doubts that its policy had not been shown. A signer approved with its own revoked key.
- `committee prove` ignored `--genesis` and pinned nothing, so a second restore could pay a thief. It reported no effect after taking part of a chain, and refused a true rotation after a backup under fast clocks. After a backup of a fleet on hold, it refused the first fleet's chains.
- `verify` passed a fork that ended before the pin.
- A feed's page with `from_now` and `wait_ms` could skip approvals at a failover. A feed could pass over a loss that lay behind what the retention had dropped.
- A slow clock beside stopped nodes stopped a shard's time, so that decisions and epochs were dated too early. A leader that has kept running now counts on.
- After clocks had run fast, an export could say "complete" of a time in which approvals were lost or dropped, a lost approval could read `no_such_item`, and a watch could miss a restore.
- A history named no gap for items that were trimmed just before most disks were lost. The hold of a restore by 0.4.0 lost its gap when the time was set back.
- On a fleet that 0.3.0 restored, a rotation under 0.4.0 freed a lost reference.
- `fleet status --healthy` and `can-stop` passed a node that was cut off from its peers, or whose certificate clients refuse. `can-stop` ignored low disks and partial cuts, and `rebuild --lost` said that nothing was lost when it could not tell.
- Python said `Refused` of a vote or a founding that was signed again while its first copy was on its way.
- An open console could mix a lost epoch with the new one of that number, and went on denying a decision that had been opened since. It denied seats outside a credential's scope.
- `wait --at-most` called an item open when its shard had not answered.

### Fixed: stalls and the rest

- A write-off of half of an older roster stopped the shards that it witnessed for good, and the status advised it. It is now refused. Removed nodes were also let go before the others had synced the change.
- A watch by key could page a takeover too late, behind the alarms of another committee or under a low rate.
- One open decision whose entry was lost stopped its voters' inbox streams and signers for the whole shard. Any such decision stopped its committee's exports, even with `--allow-gaps`.
- A refused `cluster grow` deleted nodes that a node under a service manager waited for.
- `key revoke` could withdraw its own accusation, and a thief could delay its veto of a new seat.
- `executor skip` with a shortened id could come after the payment.
- Damage to the numbers in `data/owner`, or an I/O error on it, stopped its node.
- A restore that could not replace its directory left a hidden copy of the fleet's keys. `cluster remove` left a node that was only prepared in `cluster.toml`.

### What the fixes cost

- If a recovery finds the clocks behind the log, or a rollback loses a whole generation or hits a rebuilt shard, all of that shard's earlier time is a gap. `--at` then has no answer for it, and exports need `--allow-gaps`.
- Once the retention has dropped an item that fast clocks dated, exports need `--allow-gaps` until that date. After a long outage, its gap may cover old items that are still listed.
- One fast clock beside stopped nodes can carry on a false time that most nodes started with: see C21 in the known issues.
- After a loss, an operator must skip or release what an executor holds from before its `--from-now`. If the loss went back behind that start, it and the libraries also hold or withhold a new approval that came before they passed the gap, if the shard restarts before that is read.
- A loss that the witnesses prove is told twice in the feed. On a busy shard, passing it can take two runs with `--allow-gaps`.
- On a fleet that 0.3.0 restored, each restart of most of a shard holds references again, until proving is closed.
- A shard that has lost its disks may need one more election. The status is healthy one sync later after an order.
- `fleet status` and `can-stop` shake hands with every node, which takes 5 s if an address drops packets. With three replicas, a rolling restart waits for a node that is low on disk. While a link is broken, `can-stop` may refuse a harmless stop.
- `executor skip` with a shortened id ends a matching payment at once. If the skip is then refused, that payment is given again.
- A refused `cluster grow` keeps its nodes if an older one is stopped or runs as a service.

Some of these bugs remain in narrower forms. The README lists the [known issues](../../README.md#known-issues).

## 0.6.0

### Fixed: wrong answers and lost data

- Commands believed the old roster of a node that was cut off. `fleet retention` could show a wrong value, or accept an order and do nothing. `cluster remove` could stop nodes that it had not removed, and `cluster prepare` could hand out a withdrawn token.
- `cluster stop` exited with 0 beside a node that a service manager ran, so the steps for replacing a disk wiped a running node.
- A shard could be `LOST` beside its intact old replicas, if the node that took the write-off of a move's new replicas died, or if those were only cut off.
- Just after its shard's voters had restarted, a replica that the shard had left could drop the last good copy of a damaged entry.
- Once one shard was crowded, a growth could put most of the others in one zone or on one machine.
- A thaw passed a revocation that a restore or the retention had dropped before the freeze, or that began after the shard's time was set back. It also passed an accusing or unsigned revocation in the same `submit`, and a `key revoke` that could neither drop the key nor freeze.
- A member who replaced her own key during a freeze cancelled her unfinished revocation of another, and the thaw paid the thief.
- Python dropped a key during a freeze without revoking it, unless that was one call of `changed`.
- Once a committee had listed 1,000 revoked keys, the service would seat a revoked key again.
- After a restore, an executor paid approvals that `--from-now` or a rescope had passed over, and could pay one that it listed as held. An old release could excuse a later revocation or incident.
- A running executor ignored a newer pin on its machine, and paid on a fleet that had gone back to old disks.
- `executor skip` and `release` could take another decision with the same first digits.
- A takeover could execute with no page, while its shard's leader lacked the history or behind a stranger's invitations.
- After a partition, an approved decision could be in neither of two adjoining exports.
- After clocks that ran ahead were corrected, the retention's gap reached into the future, and a lost approval could read `no_such_item` by its reference.
- On a fleet that 0.3.0 restored, a lost reference could be approved again, if 0.4.0 had first started it or a genesis was submitted again. After two restores by 0.4.0, the first one's hold was called complete.
- `cluster restore --after` trusted keys that the given file distrusted. A look at a drill of 0.3.0 could send later commands to its nodes.

### Fixed: stalls and the rest

- On slow disks, a power cut at the end of a removal left shards waiting for nodes that their peers refused. The write-off that the status advised could then stop them for good.
- A thief or a stranger could delay `key revoke` until it was too late. It now sends the rotations of your own committees first.
- One member could keep out her removal by leaving a signed file open. Refused approvals, or foundings, could take the room that a revocation needed.
- A key that was named in thousands of committees got no inbox stream, and its signer voted on nothing and did not say so. A rotation with dozens of rivals in a very large committee ended other tenants' streams.
- Under a `reply_bytes` of less than about 1 MiB, an executor could never read the feed. `body_bytes`, `reply_bytes` and `buffer_bytes` now count as at least 8 MiB.
- Under a low rate, Python's `feed`, `inbox` and `follow_inbox` failed at every start. A stranger's invitations could stop a Python signer in spite of `pinned`.
- A shard could be handed again and again to a replica that could not win. A handover that would help could wait ten minutes.
- On a restored fleet that had grown, a reinstalled node could dial the lost fleet, and never join.
- A damaged `data/owner` stopped its node for good. A start now mends it from `data/owner.copy`.
- A killed `cluster up` could leave a node that no command found, and a refused `cluster grow` left its nodes running.
- The upgrade of a fleet that 0.4.0 restored called up to six hours after the closing of proving lost. A fleet that 0.5.0 has upgraded keeps that gap.
- The command line took a `--max-life` so short that the committee could no longer rotate or freeze.
- A guardian could not sign a file of `rotation propose --approve --out`.
- The [example of a Python signer](../../docs/python.md#signers-and-executors) ignored votes that were refused, as under a rate limit. If you copied it, check the results of `batch`.

### What the fixes cost

- After most of a shard has restarted, a replica that it has left keeps its copy until most voters have scrubbed once, a minute for each gigabyte. Its node may be unready meanwhile.
- A leader with a low disk refuses new decisions until a replica with room has the history.
- A fleet with uneven zones may have to add several nodes with one order.
- In a committee that has listed 1,000 revoked keys, a proposal that adds a key waits while the leader reads the chain: about a second for 1,500 epochs.
- Inbox streams that are behind in thousands of committees catch up one at a time on each node.
- An executor that began with `--from-now`, or was rescoped, can pass over a new approval after its shard has gone back.
- An executor reads its pin before each payment.

The README lists the [known issues](../../README.md#known-issues).

## 0.5.0

### Fixed: wrong answers and lost data

- A shard that lost its old or its new replicas in the middle of a move could be called `LOST`, and the rebuild destroyed its decisions. It now goes on with the other set.
- A replica that its shard had left could drop the last good copy of a damaged entry.
- A data directory that had just been copied in did not survive a power cut, and a first backup might not.
- A restore, or a growth, healing or order after it, could put most of a shard on one machine. A growth could put it in one zone.
- A fleet that lost its stores and kept `data/owner` ran old requests again.
- A peer's file passed for a node's own in a store that was upgraded or restored.
- After a shard had lost its history, or a restore by 0.3.0, a reference that was approved in the lost part could be approved again.
- A restored fleet called the time complete in which the old one may still have run. That is now a gap, until proving is closed. After a later loss, `--at` could name the wrong epoch.
- An order that a drill was given ran on the live fleet, and a look at a drill could send later commands to its nodes.
- A second restore from one backup refused the chains that were saved after the first. `cluster restore --after` takes them.
- A thaw passed a `key revoke` that had only frozen, or the thief could finish an open thaw. The freeze now names the key. A thaw is checked again as it is approved, so a revocation that began at the prompt, or in the same `submit`, bars it.
- After a restore, an executor's old release could excuse a key that was revoked later, and `skip` gave no warning of an approval that had been paid. It now remembers its last 65,536 payments, so a restore neither repeats nor holds them.
- Once 1,000 keys were revoked, the command line and Python would seat a revoked key again.
- `quorate sign` signed an approval that a file asked for beside an open, though its review did not show it.
- `submit` of somebody's file made this machine pay for any committee that was founded in it.
- A `decision open` that was killed, and run again, made a second decision.
- A Python signer approved in a freeze when a decision came again.
- `verify --approved` took the receipt of a restored node that had been removed or rekeyed.
- Adjoining exports could leave out an outcome. An export's complete period now ends at its oldest open decision.
- After a restore, a watch missed a proposal that made a lost epoch again. Python's could miss an outcome after `max_life_ms` had changed.
- A fresh open could be refused as `past_retention`, if the retention dropped its reference's decision at that moment.

### Fixed: stalls and the rest

- Unread inbox streams, unfinished TLS handshakes, members' reserved proposals and a huge node number could each take a node far past `memory_mib`. The handshakes could stop it.
- The events of one tenant's past rotations could use up the others' room.
- Hostile seats or a stolen key could keep out their own removal or revocation by proposals. `rotation propose --approve --out` writes a file that gets past them. An ended proposal held its author's place until the next checkpoint.
- A low `requests_per_s` stopped `key revoke`, freezes, signers and executors. A burst is now at least two requests.
- While a rotation waited for a majority of the fleet, the inboxes of all committees on its shard were silent, and a new stream of a key that it removes could miss that epoch.
- Under a small `reply_bytes`, inbox streams with large decisions waiting ended again and again.
- One broken link between two of a shard's replicas could stop it after a restart.
- A node that lost a segment stayed unready if one entry in it had no good copy. An unreadable block among a payload's zeros was never repaired.
- Twins could fill a disk at an upgrade.
- Replacing every node's key in turn locked the last node out, in a fleet that had grown or been restored.
- A restored fleet stayed on hold for ever if the fleet committee's keys were gone. `cluster restore --close-proving` ends that.
- A new node of a restored fleet may take a lost node's address. `cluster restore --chain` and `committee prove` take an export whose receipt is by a node that is newer than the backup.
- Strangers' signatures on orders were kept, until the roster's history was too large to send.
- A node's restart could expire a cursor that was only a few events old.
- A node that was cut off took 4.5 s to answer a read of a committee. It now gives up after about 2.
- A pager stopped while nobody read its output. On a restored fleet, Python took ten seconds for each certificate.

### What the fixes cost

- Against 0.3.0, the median vote takes 1 to 2 ms longer, about as in 0.4.0. [The journal](../../journal/speed/earlier-figures.md#what-the-fixes-since-030-cost) has the runs.
- A start syncs each file of its data directory. An upgraded or restored store also seals its open segment.
- At the end of a move, a shard's answers wait for one round of witnessing. A write-off during a move can take two seconds longer.
- A node that runs short of room deletes the twins of sealed segments.
- An open without a reference takes four more syncs on the client.
- A thaw reads every decision since the last thaw.
- With 64 shards at one request a second, an executor takes two to three minutes for each payment.
- During a flood of connections, a new one waits in the kernel's backlog.

## 0.4.0

### Fixed: wrong answers and lost data

- Founders that missed the fleet's growth, or were wiped after it, could serve old epochs and fork a chain.
- A process that woke after its node was started elsewhere, a snapshot from before a restart, or a copy of a node could fork a chain. Of two copies, one now exits.
- One bad sector on each disk could lose every later approval, and an unreadable block emptied a node's store. Each segment now has a twin file, and damage is never taken for its end. A peer's file is told from a node's own.
- A shard that was cut off from the fleet went on deleting history after `fleet retention forever`, and let time locks run out where no veto could arrive.
- After a pause, decisions, rotations and orders passed long after their deadlines, and a stopped node's clock could expire them early.
- An inbox stream could stay open and never show the epoch that removed its key, and a new one could show an old epoch.
- A backup that was taken during a growth restored without a shard, and a restore could leave a shard on one disk. An incomplete backup was called whole.
- A restored fleet could be mixed up with the old one, and took requests from keys and tokens that had since been withdrawn. It now has an id of its own, and waits for `fleet close-proving`.
- `fleet write-off` took nodes that were running. Growth could put most of a shard on one machine, and a move could end before the history was copied. `can-stop` passed the last witnesses of an older roster.
- A signer with a backlog approved after a freeze. A machine that had been told of an epoch followed a restored fleet back before it, and a pin could go back.
- The executor could skip approvals under `--from-now` and `--allow-gaps`, and three kinds of bookmark skipped them with no gap.
- A pager could lose alarms after a restore, a rate limit, a closed terminal, or one alarm that its webhook refused.
- `verify` passed a squatter's approval, an export cut at both ends, and two outcomes of one decision. An export said "complete" without some proposals and approvals.
- A short id could name another decision. `decision open` after exit code 6 made a second one, and `submit` said "refused" of what later ran.
- A withdrawn token's stream and held requests went on.
- A shard that lost its new replicas in the middle of a move was called `LOST`, and the rebuild destroyed its decisions. It now goes back to the old ones. A fleet that lost its stores and kept `data/owner` ran old requests again.
- A shard could be rebuilt while it ran, as a move ended or beside wiped witnesses. A retired fleet committee could give orders in the same way.
- A node with a damaged ledger passed off a part as the whole, and logs and ledgers were cut because others lacked a record.
- The feed could skip outcomes, or stay `busy`, after an archive was repaired.
- Under a retention, an outcome that was missing from the middle of the archive passed for the retention's gap.
- A backup through a deposed leader could lack outcomes and rotations. A restore could lose a shard that was copied from a learner.
- `fleet can-stop` passed a node whose new replica the map lacked.
- `fleet trust --prune` believed one stale node. It now needs most.
- A late open that had been given its reference's decision could be refused as `past_retention` after a restart.
- A thaw could overtake a revocation. The command line now refuses one while a revocation is open or has lapsed, unless you pass `--thaw-anyway`.
- A forged vote could cost the true one of the same key.
- `decision wait`, the Python feed and a long-lived executor paid during a freeze, and for a stolen key. A signer approved under a stale epoch.
- An executor's skip left the program's children to pay, and a restart could run two copies of a payment.
- A watch that began or returned missed the alarms that stood.
- `executor skip` took the state of an executor that does not pay that committee.
- `key revoke` passed over the key's own proposals, its former seats, and what its credential could not see.
- `--at` left out removed keys that could still sign. A date now means the whole day, in UTC.

### Fixed: stalls and the rest

- Client input could exhaust a node's memory, with or without a token. Bytes are now charged before they are decoded.
- Valid proposals with many guardians made nodes exit. Padded proofs stalled other tenants. A member could keep out its own removal by waiting reads, or on low disks by old proposals.
- Quotas counted one call once for each shard, and a founding once for each try. Feed streams now count as `streams`.
- Full disks free themselves under a retention, and one no longer stops every list. A lost term, a damaged oldest checkpoint and an unreadable last block are mended.
- The service refuses a change of roster that leaves no majority. `fleet status` hears removed nodes that a shard still needs, and is not healthy with expired certificates, or beside a witness that cannot sync.
- A signer stopped behind 100,000 held decisions, or on a node that had lost a shard. The Rust client catches up over a slow link, and nodes find each other past a dead name server.
- Forged or replayed votes could keep out a removal. Calls that were cancelled together, or a slow reader's, closed their connection.
- Tenants take turns at the signature check and in a shard. One committee's hung payments no longer hold up another's.
- Requests, rotations and recovery go round a cut link. The status names nodes that run and do not answer, and one write-off must name every missing node. It also tells of nodes that were prepared and never added.
- A shard stalled when a stand-in won an election, or a replica could not catch up. A node is not ready until it has applied its log.
- Nodes resent every waiting request 40 times a second while a shard had no serving leader.
- A replica whose promotion was overwritten kept its node from being ready. One that lost the segment just before an election could not mend it from the old leader.
- A lost shard can be rebuilt on fewer nodes than it has replicas, and grows back.
- A leader that its neighbours cannot hear reaches the witnesses through other nodes.
- A frozen fleet committee can write off nodes, rebuild and close proving. A node whose peers were all replaced joins again.
- Backups work while a shard names a removed node, and with several lost entries. Reads that fail for 5 s count as damage.
- An event's id survives an outage.
- The dates of an indented certificate are checked. Removing the Debian package always disables its nodes.
- The console reads a key's whole inbox, keeps a new alarm on the screen, and finds a decision by id or reference.

### Added

- [Revoked keys and clearances](../../docs/committees.md#freezes-and-revoked-keys), and promise S. `key revoke` marks the key, also where it once sat. So do `key replace --revoke` and `rotation propose --revoke`. The console marks held approvals, and Rust has `Client::approvals`.
- A watch begins with the alarms that stand, and with those of proposals that ended while it was away. Alarms carry `text`, `proposal` and `executes_ms`, and an interrupted proposal raises one.
- A node whose ledger does not load serves nothing until a peer has lent the record. If none can, `quorate node` has [`--give-up-log`, `--give-up-ledger` and `--give-up-history`](../../docs/storage.md#a-record-that-nobody-has).
- `verify --approved` knows of a revocation or a freeze that this machine has executed, and `decision certificate` records a revoked clearance.
- `bench` marks a run void if its generator was over 10 ms late at p99, and its lanes share hot committees. `--no-clearances` plays older nodes.
- A node stops, and keeps its ledger, if the fleet has gone on without records that it witnessed.

### Faster

- Checking a signature takes about 5% less CPU with AVX-512 IFMA, and 3% less with AVX2. A whole node is no faster than [the noise](../../docs/performance.md).

### What the fixes cost

- Each batch takes two syncs in a row, where it took one. [Performance](../../docs/performance.md) has the figures.
- Time locks and the retention run only while a shard reaches a majority of the fleet, which its leader then reads two or three times a second.
- A witness counts only once half of the fleet has heard of its start. So a bare majority witnesses nothing after one of its nodes restarts, until another returns or is written off.
- If most nodes lose both their data and `node.peers.json`, the fleet waits for an operator.
- A restored fleet is read-only without the fleet committee's keys.
- While one machine of three is down, its shards stay a replica short.
- A signer reads the live epoch twice for each approval. `decision wait` with a short id reads the committee's whole history.

## 0.3.0

### Fixed: wrong answers and lost data

- A shard could go back to an old epoch, and lose outcomes, when a minority of disks was lost and a node that held the epoch was slow, down or cut off. An excused replica beside an untrue write-off could do the same.
- A withdrawal or a rotation could be lost with one disk of its shard, if most of the fleet's other disks were lost too.
- Founders that lost their data after the fleet had grown could found their shards anew.
- A fleet committee that had just been replaced, or had lost to a rival, could give orders.
- Replicas that crashed in turn could cost a shard its whole history, though no disk was lost.
- A node gave up a damaged record while another had a good copy, or passed off a damaged ledger as whole. Beside a minority of lost disks, either could lose an epoch or an outcome.
- A refilled node was ready before its witness had synced. A write-off was acknowledged before it was synced.
- A node that had missed a shard's move could accept its rebuild.
- After a shard had lost its older history, each refill dropped later certificates too.
- After a rollback of every disk and clock, a shard could go on without a new generation.
- A backup could take a shard from a refilled node just before its history was on the disk.
- An outage used up the retention. A time lock ran on while no inbox could be read.
- A backup could replace a better one, and a damaged `backup.json` restored too little.
- A proof could take a vetoed takeover past its lock. One with a stranger's signature added made nodes abort.
- A restore could draw a lost generation, so that an approved request ran again.
- New and restored nodes accepted a token that had been dropped, and knew no named credential.
- One damaged `node.peers.json` made the other nodes record that they were removed.
- The executor paid for a frozen committee, for a key that was revoked in an incident, and for a committee that a stranger had founded.
- A damaged bookmark, one of another feed, or a changed scope skipped approvals in silence.
- The guide's pipeline could pay a withdrawal twice.
- `key revoke` missed proposals that would admit the key.
- `verify` called an edited export complete.
- `fleet can-stop` counted on a replica that was far behind, or stopping.

### Fixed: stalls and the rest

- One tenant's inbox streams could stall every node, and one committee's large decisions could keep a signer from all others.
- A credential with no quota could use up `committee_bytes` for good.
- A time lock could stay shut if its leader kept changing, and a busy neighbour could stretch it.
- One failing payment stopped all of an executor's others.
- Under a retention, a full disk stayed full. What a node kept for a missing follower could pass `memory_mib`.
- A slow backup stopped the retention, and an interrupted one made every later one fail. One of a refilled node was very slow.
- A leader that was cut from most of the fleet, or could not apply its log, held up its shard. It now hands over.
- One restart could start a generation, though most of the shard had kept running.
- Refused connections could stop a majority that had run throughout.
- A replica never caught up past an entry with no good copy, or over a very slow link.
- A stream whose node was cut off from a leader was 8 s late. `fleet status` through a slow node called others down.
- A reload took an expired certificate. A wrong `stand-ins.json` went unreported.
- A guardian's stream lacked its committees' epochs. A veto's review did not say when the proposal executes.
- `committee show --at` failed on epochs of 0.1.0.
- Server-sent events did not pass a default nginx, and an outage closed an `EventSource` for good.
- The console hid proposals behind open decisions, did not name who can veto, and misled on a phone.
- Removing the Debian package left its nodes running. Programs that the command line starts had huge pages turned off.

### Added

- [References](../../docs/committees.md#references), and promise U: in one committee, at most one decision with a given reference is ever approved.
- Alarms for the start of a wait, a recovery and each veto. They show in watches, inbox streams, `committee show`, `rotation alarms`, metrics, alerts and the console. `watch --state FILE -- PROGRAM` hands each to a program.
- The executor holds approvals during an incident, and has `status`, `release`, `skip`, `rescope`, `--jobs` and `--listen`.
- `GET /v1/proposals` and its like list open proposals without the decisions around them.
- Clients outlive [new values](../../docs/api.md#new-values): one of a later release fails no list or stream, and is never signed unseen.
- Exports hold their epochs' times, and `verify --at` shows who could sign then.
- `fleet status` prints the one order that writes off every missing node. `fleet close-proving` ends proofs on a restored fleet.
- `bench --references`, `workloads/rivals.toml`, and `Certificate::verify_all` in Rust.
- A node may be given a token as `sha256:` and its hash.

### Faster

[Performance](../../docs/performance.md) has the figures.

- Clients' connections belong to front threads, which are fixed at the start and read once a beat. On separate machines a core carries about 1.3 times as much. A node's highest rate is lower, since its shards no longer leave the loop.
- Rival proposals cost far less: keys are checked in bulk, and replicas check signatures again only when votes would pass or end a proposal.
- A vote in a committee of hundreds no longer reads all the earlier ones.
- The verifier builds its larger tables piece by piece, and a node that was slow as a load began soon takes all of it.
- Inbox streams, the feed and `audit export` take less CPU.

## 0.2.0

### New [promises](../../docs/promises.md)

- **R:** a refused request never takes effect. While an earlier copy may still arrive, the answer is the unknown `unsettled`.
- **F:** one id never has two outcomes or two captured epochs, even if its shard's disks are rolled back. What may be lost reads `interrupted`. Withdrawals and news of an expiry now wait for a majority of the fleet.
- **L:** a rotation under a time lock waits out its delay, and a veto stops it.
- **I:** no key, committee or credential can stop another.
- **O:** every outcome can be collected once and in order.

### Fixed

- One wrong clock could delete history, or expire everything. Retention now counts time that the shard has run.
- One flipped bit made a node set its whole store aside. Damage is now [repaired record by record](../../docs/storage.md#damage), and a scrubber looks for it.
- `/readyz` passed on an empty disk. Ready and healthy now mean that the next node can be lost.
- A removed node could get back in, and answered "no committees". It now serves nothing.
- A dropped decision read `no_such_item`, and an export left it out silently. It now reads `past_retention`, and histories list their gaps.
- A watch could skip an epoch, or miss an outcome after a restart. The shipped watches now recover from the history, and report what they cannot.
- Proofs stopped verifying after `fleet rekey`, and running clients did not follow growth. Trust now follows the fleet committee's signed orders.
- A shard could stay down for good after two rebuild orders, after losing over 15 MiB of live epochs, or after one wrongly admitted vote.
- After a rollback of the whole fleet, entries that a cut-off leader had logged and never committed could count. A recovery now drops them. For that, an answer waits until all of a shard's replicas have synced its entry, or for a second round if one is late or down.
- One committee could stop all opens on its shard, and a key could delay its own replacement.
- A virtual machine that was restored with its memory went unnoticed. A fleet whose every disk was wiped accepted old requests again.
- An empty `data_dir` was taken for the directory of `node.toml`.
- A withdrawn token's open streams outlived it.
- A review could hide invisible characters, and did not show retired keys or a freeze.
- Numbers above 2^53 − 1, which JavaScript misreads, are refused in new epochs.

### Added for signers

- [Time locks, vetoes and recovery by guardians](../../docs/committees.md#time-locks-and-recovery), in the command line, the console and both clients.
- `key revoke` removes a key from every committee, and `key signed` lists what it signed.
- [Inbox streams and a durable feed of outcomes](../../docs/streams.md). `quorate executor` hands each verified approval to a program. The feed begins with the decisions that 0.1.0 archived.
- `quorate signer` follows one stream, and gains `--long-lived` and `--listen`. It and the executor follow a changed token or certificate authority.
- Epochs record when they were activated: `committee show --at`, `committee history --times`.
- Several keys in one command each get a result. More kinds of [key file](../../docs/keys.md#file-formats) load.

### Added for operators

- Online, incremental [backup and restore](../../docs/backup.md).
- [Named credentials](../../docs/limits.md) with scopes and quotas, and one memory budget for a node. Where there are several, each one's costly requests are held to a rate. New refusal: `forbidden`.
- `fleet can-stop`, `fleet status --healthy`, `fleet retention` and `fleet limits`. `fleet nodes` shows each node's release.
- A replica whose process has been gone for ten seconds is excused, so two more may restart without a write-off.
- SIGHUP reloads tokens, credentials and certificates.
- `cluster found` says which losses the fleet survives, and refuses layouts that cannot work. By default it makes enough shards for each machine to lead one.
- A Debian package, a scrape configuration, tested alerts, a Grafana dashboard, and [new metrics](../../docs/operations.md#monitoring).
- The [bench](../../crates/bench/README.md) plays signers, an executor, an abusive tenant, time locks, recoveries and every kind of member, and injects bit rot, wrong clocks and rollbacks of a shard.

### Faster

[Performance](../../docs/performance.md) has the figures.

- Followers apply a few bytes for each vote, and checkpoints no longer pause a shard.
- A node runs on one thread until it is busy, and a request waits for one batch, not four.
- A busy leader that stalls or is cut off is replaced in about a quarter of a second. A node with a slow disk or link hands its shards over.
- Leaders are spread by machine, and leave one that is short of CPU. Clients send a crowded node fewer and larger batches, and a hot shard's writes through its followers.
- Syncs are spaced on a disk that rations them. Refills yield to a full network as well as to a busy disk.
- A read that waits is sent again if its frame was lost.
- Signatures cost less on CPUs with AVX2 and FMA, and the verifier gives its memory back when the load ends.
- A node with an empty disk votes again within seconds, and copies the history in the background.
- Catching up, certificates and histories no longer hold up votes.
- An overloaded node paces opens, and still carries their votes.
