# Journal

Each file records a design decision or a bug: the problem, the options with their numbers, and the wrong guesses. A file tells of the time when it was written.
The [docs](../docs) describe the product as it is, and the README's [known issues](../README.md#known-issues) are the bugs that are still open.
The letter in a bug's id only says in which group it was found. `journal/index` writes this page.

## The rules of a committee

- [Alarms, and revoking a seat that is yet to come](rules/alarms.md): A wait that begins is an alarm, in a list of its own.
- [Where waiting is safe in both executions](rules/choices-past-the-bounds.md): Two equal executions prove only that one answer must serve both. This entry asks, for eight known cases, whether a wait or a hold could be that answer.
- [A revoked key's approval waits for the deadline](rules/deferred-votes.md): From level 8 such a vote is logged, but counted only if the decision would otherwise expire. To every client the network seems to have delayed it, so P4 keeps its words (T14).
- [Passkeys, wallets and batches: an envelope inside the signature](rules/envelopes.md): A signature is 64 bytes and then an optional envelope. `PublicKey::verify` judges all of it from the key and the message alone, so no request, layout or caller gained a field.
- [A true signature behind a forged one](rules/forged-votes.md): A true signature behind a forged one.
- [How a lock's clock judges the fleet](rules/judging-the-fleet-apart.md): A moment counts if the shard answers within a second, and the fleet is heard within a second. How long a read or a gate takes no longer matters. Soundings have since replaced its reads, and raised its cap.
- [No key leaves in a freeze without being revoked](rules/leavers.md): Payers always hold for a key that left in a freeze, and level 8 refuses such a rotation. `--routine` is gone (T1).
- [A loss stands as a report](rules/lost-reports.md): After a restore, the service refuses each committee's next thaw until a quorum signs a pardon of `lost`.
- [Named rules: clauses in the epoch, chosen at the open](rules/named-rules.md): An epoch has a threshold or named rules. A decision names one, a single `Jury` counts it everywhere, and a decision without a rule has no more bytes than before.
- [A policy's hash and stoppers in the epoch](rules/policies-and-stoppers.md): The epoch holds the hash of the document that says what a vault pays, and lists the members who may stop a decision. The service never reads the document. A stop is a withdrawal that keeps its reference, and an edit of the policy yields to a waiting revocation.
- [A rejection's reason travels in its signature](rules/reasons-for-rejections.md): A key signs the reason together with its rejection, and the text goes in the signature's envelope. So votes, log entries and certificates have no new field, and nobody can drop or change a reason. A client of 0.9.0 cannot read it, and so gets its proofs without that rejection.
- [A hold is a record in the ledger](rules/recorded-holds.md): From level 8 each hold is written to the ledger as it begins, and ends when an epoch revokes or pardons its subject. A salvage and a read from the witnesses no longer guess.
- [References](rules/references.md): A caller's own id is kept unique by sorted tables that are derived from the archive.
- [Reports: the service stops a stolen key](rules/reports.md): Members sign reports that add up to a freeze, the shard refuses a thaw that leaves one unsettled, and a proposal may bring all its approvals.
- [Revoked keys, and the clearance of an approval](rules/revocation.md): Every epoch lists all revoked keys, and old clients cannot pay past one.
- [Rotation rules: joint approval, and a snapshot at open](rules/rotation-rules.md): A rotation needs the old members and the new, and a decision keeps the epoch in which it opened.
- [A shard searches its old history for holds](rules/searching-the-old-history.md): At level 8 each shard reads its history from before level 7 once. It records a hold for each revocation that a quorum approved in vain (M96), and drops a guessed hold that a whole history refutes (M111). A committee clears nothing until then, and where its history is gone it is held if its reporters may have been a quorum.
- [The code for time, gaps and resuming is still longer than 0.7.0's](rules/shortening-time-and-resuming.md): Nineteen parts were switched off in turn, and none was covered by another.
- [A rate for slow signatures, taken before they are checked](rules/slow-signatures.md): Among several credentials, each front checks about 3,000 slow signatures a second for each. That cut a bystander's p99 beside floods of votes on decisions by 27 to 54%. Floods of foundings needed more.
- [A lock's clock hears the fleet by soundings](rules/soundings.md): A question that ends with its first wave, and of which many can be under way, tells distance from a cut. It ends Y171, Y172, Y193 and what was left of Z72.
- [An alarm that stands, and a revocation that says what is left](rules/standing-alarms.md): Alarms outlast cursors and redirects, and `key revoke` says what it left undone.
- [A thaw waits for a revocation](rules/thaws.md): Why a thaw waits for a revocation, and why the command line checks that.
- [Time, and when history is dropped](rules/time-and-retention.md): A quorum's time ends things, and the leader decides what history has aged out.
- [Time locks, vetoes and recovery](rules/time-locks.md): Locks, vetoes and recovery, on a clock that runs only while the shard answers.
- [Dates are labels, and the uptime tells the true time](rules/uptime.md): Gaps, `--since` and `--at` go by a count of time that has surely passed, so no clock of the past can make them omit anything.

### Bugs

- [A33: Slow clocks end a loss too early](rules/bugs/a33-slow-clocks-end-a-loss-early.md)
- [B8: A forged vote cost the true one](rules/bugs/b8-vote-behind-a-forgery.md)
- [B15: a lock ran out where no veto could arrive](rules/bugs/b15-lock-runs-while-cut-off.md)
- [B19: a peer's last clock reading counted for ever](rules/bugs/b19-stale-clock-readings.md)
- [B21: a fresh request was refused as `past_retention`](rules/bugs/b21-fresh-request-past-retention.md)
- [C6: Under a lowered `max_life_ms`, the default life was refused](rules/bugs/c6-lowered-max-life.md)
- [C10: fast clocks left the retention's horizon in the future](rules/bugs/c10-a-horizon-in-the-future.md)
- [C11: one slow clock beside stopped nodes backdates epochs and decisions](rules/bugs/c11-a-slow-clock-backdates.md)
- [C13: A loss that fast clocks have dated refuses later exports](rules/bugs/c13-a-loss-dated-by-fast-clocks.md)
- [C15: a loss that went back into a spell of fast clocks left lost approvals in no gap](rules/bugs/c15-a-loss-into-a-fast-spell.md)
- [C16: an approval that fast clocks dated was dropped, and no export owned up to it](rules/bugs/c16-a-lowered-horizon-hides-an-approval.md)
- [C17: a feed that passes over the retention also passes over a loss](rules/bugs/c17-the-retention-hides-a-loss.md)
- [C21: one fast clock beside stopped nodes carried a false time on](rules/bugs/c21-one-fast-clock-carries-a-false-time-on.md)
- [C24: A slow link passed for a slow clock, and put a shard's time ahead](rules/bugs/c24-a-slow-link-passes-for-a-slow-clock.md)
- [C25: after a restore, a report could outlive a pardon](rules/bugs/c25-a-report-outlives-a-pardon.md)
- [E6: requests that were refused for good took effect](rules/bugs/e6-refused-requests-take-effect.md)
- [E7: an open was answered with a decision about another payload](rules/bugs/e7-a-reference-gives-another-payload.md)
- [E13: under wrong clocks, an export omits an approval and a gap ends early](rules/bugs/e13-exports-and-gaps-under-wrong-clocks.md)
- [E14: one stolen key could invent reporters, and so keep a committee frozen](rules/bugs/e14-invented-reporters.md)
- [E19: by default, a desk that could not meet a rule could rotate it away](rules/bugs/e19-one-clause-rotates-the-others-away.md)
- [E20: a thaw ended reports that none of its signers had pardoned](rules/bugs/e20-reports-that-nobody-pardoned.md)
- [E22: one invoice was approved in two spellings of its reference](rules/bugs/e22-one-reference-in-two-spellings.md)
- [E23: a thief kept out his own removal](rules/bugs/e23-a-thief-keeps-out-his-removal.md)
- [E25: under a full list, a revoked key got a seat again as a passkey](rules/bugs/e25-a-revoked-key-returns-as-a-passkey.md)
- [E35: a longest life of 1 ms, set through a library, ended all rotation](rules/bugs/e35-a-tiny-life-ends-all-rotation.md)
- [E41: one tenant took a shard's memory, or its loop](rules/bugs/e41-one-tenant-takes-the-memory-or-the-loop.md)
- [H9: Guardians were not counted, so parked proposals passed the memory budget](rules/bugs/h9-uncounted-guardians.md)
- [H11: A member could keep out its own removal, by waits or by old proposals](rules/bugs/h11-removal-kept-out.md)
- [H14: reserved proposals passed the memory budget (partly open)](rules/bugs/h14-reserved-proposals-pass-the-budget.md)
- [H16: a stolen key's proposals kept out its revocation](rules/bugs/h16-proposals-keep-out-a-revocation.md)
- [H21: a withdrawn proposal kept its place](rules/bugs/h21-a-withdrawn-proposal-keeps-its-place.md)
- [H22: one tenant's backed proposals used up every tenant's reserve](rules/bugs/h22-backed-proposals-use-up-the-reserve.md)
- [H23: a second credential stopped the old committees from revoking keys](rules/bugs/h23-committees-with-no-founder-cannot-revoke.md)
- [H24: refused approvals counted as in flight, and kept out a revocation](rules/bugs/h24-refused-approvals-count-as-in-flight.md)
- [H25: foundings took the room of marks that were waiting](rules/bugs/h25-foundings-ignore-promised-growth.md)
- [H27: Where every key is needed, a copy of one ends each freeze and revocation](rules/bugs/h27-a-needed-key-ends-its-own-freeze.md)
- [K17: a young shard told of a gap, although it had dropped nothing](rules/bugs/k17-a-gap-with-nothing-dropped.md): A checkpoint that had archived nothing was taken for one of an older format. Only a shard that has had such a format now goes by those.
- [M44: followers took their leader's word for a rotation's signatures](rules/bugs/m44-followers-took-their-leaders-word.md)
- [M45: an outage hides part of a fall, and `--until` omits an approval](rules/bugs/m45-an-outage-hides-part-of-a-fall.md)
- [M64: one fast clock let in a deadline past the longest life](rules/bugs/m64-a-deadline-past-the-longest-life.md)
- [M91: a full table of dates forgot a spell of fast clocks](rules/bugs/m91-a-full-table-of-dates-forgot-a-spell.md)
- [M97: A respelt reference was paid twice before `finish-upgrade`](rules/bugs/m97-a-respelt-reference-before-the-order.md)
- [M103: A thief filled the ceiling on revoked keys](rules/bugs/m103-a-thief-filled-the-ceiling.md)
- [M106: A full pool of reports refused the revocation of a seated key](rules/bugs/m106-a-full-pool-refused-a-seated-keys-revocation.md)
- [M107: A replacement was taken in place, and its newcomer's consent was refused](rules/bugs/m107-a-consent-found-no-place.md)
- [M110: Hostile seats kept an honest key's place taken](rules/bugs/m110-hostile-seats-kept-a-place-taken.md)
- [P33: `--max-life 1ms` left a committee unable to rotate or freeze](rules/bugs/p33-a-life-too-short-to-rotate.md)
- [R3: After a lost history, a reference is approved twice, with no hold](rules/bugs/r3-lost-history-frees-references.md)
- [R11: A fleet that 0.3.0 restored still approved a lost reference again, in three ways](rules/bugs/r11-an-old-restore-frees-references.md)
- [S8: Under a full list, a revoked key could be seated again](rules/bugs/s8-a-full-list-lets-a-key-return.md)
- [Y3: a time lock ran out while every veto failed](rules/bugs/y3-a-lock-ran-while-nothing-was-answered.md)
- [Y13: A reference with an unseen character was paid twice](rules/bugs/y13-a-reference-with-an-unseen-character.md)
- [Y163: a time lock beats a veto while the links flap](rules/bugs/y163-a-lock-beats-a-veto-under-flapping-cuts.md): The first fix of Z72 counted the last second of every cut, so short cuts added up, which broke promise L. No release had this bug.
- [Y171: a lock stands still across very distant regions](rules/bugs/y171-a-lock-stands-still-across-very-distant-regions.md): Mended at level 9. The fix of Y163 had brought Z72 back where regions are 300 ms or more apart.
- [Y172: cuts of under a second count for a lock](rules/bugs/y172-cuts-under-a-second-count-for-a-lock.md): Mended at level 9, and still in 0.10.0. A veto could lose while the links flapped quickly, which broke promise L.
- [Y286 and Y287: one stuttering node stops every ending time lock](rules/bugs/y286-one-stuttering-node-stops-every-lock.md): Mended. The soundings brought it, so no release has it. It broke promise L and the rule that a minority's fault costs only time.
- [Y320: after a short retention was raised, a fresh request read `past_retention`](rules/bugs/y320-a-raised-retention-forgot-what-never-ran.md)
- [Y392: a lock ran on while all its replicas were frozen](rules/bugs/y392-frozen-replicas-let-a-lock-beat-vetoes.md): Mended. The first mend of Y287 brought it, so no release has it.
- [Y448: an ending lock stands still while its shard needs a node that stutters (open)](rules/bugs/y448-a-lock-waits-for-a-node-that-stutters.md): The fix of Y392 brought it. It errs on the safe side, and stays because the other choice let a lock beat a veto.
- [Z55: a deferred vote is misdated, and an old winner reads `interrupted`](rules/bugs/z55-a-misdated-vote-and-a-forgotten-winner.md): Fixed. An audit dated a decision too early if a deferred vote approved it. After a shard's loss, only the last 64 winners were found.
- [Z72: across regions, neighbours' rotations stopped a time lock](rules/bugs/z72-neighbours-rotations-stop-a-time-lock.md)

## Consensus and rollbacks

- [A census of the disks](consensus/a-census-of-the-disks.md): About once a minute the fleet notes which nodes have its witnessed records on disk. If most of those later lack them, the shards wait for an operator. So a minority of a copy's disks no longer wins after a power cut (K2, Y205).
- [Why a copy wins over an original that has only taken decisions](consensus/a-copy-that-wins.md): The rest of V31 leaves the same disks as a shard that is rolled back twice, which must need no operator. The spacing of a busy shard's hashes (M13) has a lower bound too.
- [A founding names its generation](consensus/bound-foundings.md): Epoch 1 carries the id of its shard's generation as an entry of `revoked`, so no loss lets a thief found a committee again, and 0.9.0 still reads it.
- [Comparing what a witness starts with](consensus/comparing-a-start.md): A recovering witness passes on its ledgers and write-offs only after one roll call has shown that none of them is of another timeline. It asks only if somebody lacks them, so calm times and plain restarts cost nothing (Y101, Y102).
- [Our own Raft, or raft-rs](consensus/consensus-library.md): Our own Raft, for the sake of the restart protocol.
- [Followers find the commit](consensus/followers-find-the-commit.md): Where a leader's nearest majority is in another region, voters tell each other what they have accepted, so three records of a commit exist after one round trip and not two.
- [Requests sign a wide id of their generation](consensus/generation-ids.md)
- [Waiting for a replica that has long been dead](consensus/long-dead.md): That election waits for every member that is not written off.
- [Proving where two timelines part](consensus/proving-the-fork.md): From level 8 a shard's ledger gets the hashes of its outcomes, and a log of another timeline keeps just what those prove (M13, M104, V3).
- [A read that crosses once](consensus/reads-that-cross-once.md): A design, which is not built: the voter that forwards a read counts as having answered its round, so a read from a second region takes one round trip and needs no lease.
- [No answer rests on a generation's number alone](consensus/repeated-numbers.md)
- [Restarting on a disk that may be old](consensus/restart-protocol.md): Every start is unsure, until a marker or a unanimous election.
- [A machine that is restored with its memory](consensus/restored-memory.md): Numbered frames expose a machine that was put back with its memory.
- [One outcome for each id, though disks roll back](consensus/rollbacks.md): How an id keeps one outcome though disks roll back.
- [No stamps at level 7, unless the shard has lost data](consensus/stamps-at-level-7.md): The payers of 0.9.0 take a stamp for a revoked key, and then pay a key that left in a freeze. So a founding gets no stamp while a leader of 0.9.0 can still allow such a rotation.
- [Storing that a record has passed](consensus/storing-the-passage.md): From level 8 an epoch is revealed only once most witnesses have stored that it is witnessed, so a copy of the fleet cannot replace it in silence (V31). That costs a lone rotation a second wave.
- [Dropping the tail of a cut-off leader](consensus/tails.md): A second round of syncs lets a winner drop a cut-off leader's tail.
- [The best abandoned log leads, wherever it is](consensus/the-best-last-resort.md): From level 8 a log that was given up stands for election even on a node that its shard has left, and no emptier log may lead while it exists (M13).
- [Timelines and lives](consensus/timelines.md): Only a running, confirmed process says which of two ledgers is live, and the ledger says which of two logs is; terms and ballots rank neither (L6, C14, Y1).
- [Why each caveat stays](consensus/twins.md): A caveat stays only if a promise demands the same answer in a twin schedule.
- [Why a rotation keeps two synced rounds](consensus/two-rounds-are-needed.md): One round cannot protect an epoch from a copy of the fleet as two do, whatever a sweep records, unless every node answers it. So the work on speed made the rounds cheaper, and took out only the third.

### Bugs

- [A34: One old disk outranked its shard after a leap of terms that no sweep followed](consensus/bugs/a34-a-leap-that-no-sweep-follows.md)
- [B1: Founders that missed the growth forked a chain](consensus/bugs/b1-founders-fork.md)
- [B2: Wiped founders forgot committees](consensus/bugs/b2-founders-forget.md)
- [B5: Wiped witnesses admitted a rebuild, and the status showed an unsynced epoch](consensus/bugs/b5-unsure-witnesses.md)
- [B16: an earlier start spoke after a later one, and the chain forked](consensus/bugs/b16-earlier-start.md)
- [B20: a generation repeated after the documented minute off](consensus/bugs/b20-generation-repeats.md)
- [B22: founders that began again served old epochs](consensus/bugs/b22-founders-begin-again.md)
- [C14: one old disk outranks a shard that began again by slow clocks](consensus/bugs/c14-an-old-disk-outranks-its-shard.md)
- [C26: a voter that a rollback forgot wins a later election](consensus/bugs/c26-a-forgotten-voter-wins.md)
- [E1: a leader from an earlier life of the log wakes](consensus/bugs/e1-a-replaced-leader-wakes.md)
- [E4: an abandoned approval is put on another member](consensus/bugs/e4-an-archive-is-read-in-another-chain.md)
- [E5: a late vote approves beside one slow clock](consensus/bugs/e5-a-late-vote-passes-beside-a-slow-clock.md)
- [E9: an abandoned disk passes on its write-off](consensus/bugs/e9-an-abandoned-disk-passes-on-its-write-off.md)
- [E10: an old disk outranks its shard in the restart that upgrades from 0.7.0](consensus/bugs/e10-an-old-disk-wins-at-the-upgrade.md)
- [E12: a second first start repeats generation 0](consensus/bugs/e12-a-second-first-start.md)
- [E44: restarts end items that should stay open](consensus/bugs/e44-restarts-end-items-early.md)
- [K5: a shard was called lost beside its intact old replicas](consensus/bugs/k5-new-voters-die-mid-move.md)
- [L1: The mark of an opened store hid a loss of data](consensus/bugs/l1-the-mark-hides-a-loss.md)
- [L5: A committee can outlive its founding, and then has no chain](consensus/bugs/l5-a-committee-without-a-chain.md)
- [L6: One disk from an abandoned time can stop the good nodes](consensus/bugs/l6-an-abandoned-disk-stops-the-good-nodes.md)
- [M12: a roster's version hid a fork, and a write-off could then choose a timeline](consensus/bugs/m12-a-roster-hides-a-fork.md)
- [M13: keeping a timeline that no replica holds loses the decisions from before the fork](consensus/bugs/m13-a-timeline-with-no-replica.md)
- [M37 and M42: only a quorum's clocks can say that a request is in time](consensus/bugs/m37-m42-only-a-quorum-can-say-in-time.md)
- [M38: an old log outranked its shard's move](consensus/bugs/m38-an-old-log-outranks-a-move.md)
- [M90: A fetch stuck to a holder of another timeline](consensus/bugs/m90-a-fetch-stuck-to-another-timeline.md)
- [M101: the approvals of a quiet abandoned time stand](consensus/bugs/m101-a-quiet-abandoned-time-stands.md)
- [M104: a kept replica that lags costs the decisions from before the fork](consensus/bugs/m104-a-lagging-kept-replica-costs-the-past.md)
- [N9: a shard was handed to a replica that could not win](consensus/bugs/n9-handover-to-a-loser.md)
- [V32: two forgotten learners kept each other's copies](consensus/bugs/v32-two-learners-kept-each-other.md)
- [Y1: Two timelines used the same terms, and replicas diverged](consensus/bugs/y1-terms-repeat.md)
- [Y101: one disk of a copy wins each shard on which the original did not rotate](consensus/bugs/y101-a-copy-wins-a-quiet-shard.md): Forks were judged for each shard's ledger alone, so an epoch on one shard protected no other. A node now compares all its ledgers with the fleet's before it passes any on.
- [Y102: an abandoned write-off enters the fleet through an empty disk](consensus/bugs/y102-an-abandoned-write-off-enters-through-an-empty-disk.md): A node on an empty disk learned the order from an abandoned disk, and passed it on as news. The holder now keeps the order until the fleet has agreed to it.
- [Y104: several disks with an abandoned write-off hang the fleet](consensus/bugs/y104-abandoned-disks-hang-the-fleet.md): No node stopped, and the advice was wrong. A node now also hears the peers that its doubtful order has written off.
- [Y181: an expiry within a lease does not protect a fleet from its copy](consensus/bugs/y181-a-leased-expiry-leaves-no-trace.md): Fixed at level 9. No record followed such an expiry, so a copy from just before it had the same ledger.
- [Y205: a copy whose ledgers only extend the original's wins](consensus/bugs/y205-a-copy-only-extends-the-original.md): A node on a copy's disk now stops if a majority that has caught up lacks a record which that disk calls witnessed.
- [Y266: one disk of a copy and a partition undid a removal](consensus/bugs/y266-a-copy-vouches-for-itself.md)
- [Y267 and Y268: a status ended a comparison, and an order did not](consensus/bugs/y267-a-status-ends-a-comparison.md)
- [Y288: a failover left an expiry without a record](consensus/bugs/y288-a-failover-left-an-expiry-without-a-record.md): The fix of Y181 missed a leader that falls within 750 ms of an expiry. No release had that fix.
- [Y323: a node was ready while a replica still said that it had lost its log](consensus/bugs/y323-ready-while-it-still-admitted-a-loss.md)
- [Y360 to Y362: the census raised two false alarms, and missed a copy](consensus/bugs/y360-faults-of-the-census.md)
- [Y363: beside an empty disk, a status still let a copy win](consensus/bugs/y363-a-status-beside-an-empty-disk.md)
- [Y390 and Y391: one disk of a copy that changed its roster won](consensus/bugs/y390-a-copy-that-changed-its-roster.md): The census now also protects the original from a copy that has shrunk or grown, unless the copy's disks are half of the nodes that it kept.
- [Y446: a node that took a rebuild alone later stops as another timeline](consensus/bugs/y446-a-rebuild-that-one-node-took-stops-it.md): Open, and also in 0.10.0. It costs one node's disk, and the fleet goes on.
- [Y449: a disk of a copy that replaced nodes stops the fleet, and shows no fork (open)](consensus/bugs/y449-a-copy-that-replaced-nodes-shows-no-fork.md): Nothing is lost, but neither the status nor `fleet recover` points to the way out. It is what the fix of Y390 and Y391 left.
- [Y460: the status offered to keep an empty ledger](consensus/bugs/y460-the-status-offered-an-empty-ledger.md)
- [Y461: a denial outlives the ledger that made it](consensus/bugs/y461-a-denial-outlives-its-ledger.md): Open. It has shown only in the simulator, and only after an operator had left the runbook.
- [Y462: a removed node's comparison waited for a dead node for ever](consensus/bugs/y462-a-removed-node-waits-for-the-dead.md)
- [Y490: in a slow start of 3,000 nodes, comparisons send gigabytes](consensus/bugs/y490-a-comparison-carries-the-census.md): Open. Every comparison carries the whole census, so each of its messages has 10 kB at that size. It cost only time. No release has it.
- [Y502: a disk that left a copy before its census wins (open)](consensus/bugs/y502-a-disk-that-left-a-copy-before-its-census.md): After a power cut, one such disk undoes the original's approvals and brings in the copy's epoch, although that copy did take a census. It is more of what the fix of Y205 left.
- [Z76: two troubles that were each seen once](consensus/bugs/z76-two-troubles-that-were-seen-once.md): Open. A replica stayed unsure for 150 s, and a test of rival proposals failed with its message lost. The first is not traced, and the second was most likely a stall, which the test now allows for.

## The fleet

- [A token names the disk](fleet/a-token-names-the-disk.md): A data directory counts only if it holds the token that the node's list names, and each start renews that token. One pure function judges this, and the rules about dates, births and moves are gone (E8, M84).
- [A large fleet that boots on few cores](fleet/boot.md): A starved fleet slows down, since it no longer answers slowness with more work (Y20).
- [A node's keys reach its pod once](fleet/containers.md): The chart's pods wait for a machine's directory on their volumes, as machines wait for `scp`. Nothing is kept in a Secret.
- [Going round a cut, and not moving the leader](fleet/cut-links.md): Cuts are gone round, and no leader moves.
- [Drills under load](fleet/drills.md): `measure/drills.py` loses each zone, shrinks a fleet, cuts its power and upgrades it, while the bench checks every answer. No run broke a promise. On a quiet machine, only the power cut made a request wait a second.
- [The drills, done from the manual alone](fleet/drills-from-the-manual.md): A model that wrote none of the code did each drill from the README and `docs/`. No answer was wrong and nothing was lost. Three messages misled it and the manual had three gaps, all now mended.
- [Why a storm held writes for half a second](fleet/early-majorities.md): The writes waited at the gate, and the gate waited for relays that lingered level by level. A relay now reports as soon as most of its block has answered.
- [A fleet with empty disks waits](fleet/empty-fleet.md): Any node that has lost its data is blank, and a first start needs a mark that lies on the data disk, so unmounted disks never pass for a new fleet (Y7).
- [Excusing a long-dead witness](fleet/excusing-the-dead.md): A ledger record takes a dead node out of every later majority and leaves the roster alone, so a power cut no longer waits for it. Two holes in our first rules were found by random seeds and by a second reader, and none by the model.
- [Noticing a dead or slow node](fleet/failure-detection.md): A node is judged by all its frames, and only while they are dense.
- [Five stalls that stay in 0.10.0](fleet/five-stalls-that-stay.md): K3, M94, M128, M86 and M63 were read again before the release. None has a cure that is both small and clearly safe, and this says what each would need.
- [A replica stays until its successor has the history](fleet/last-copy.md): A dead replica stays until its successor has the history.
- [Leading zones keep a fleet that spans regions near its clients](fleet/leading-zones.md): The roster lists the zones that lead. Placement, succession, stand-ins, shedding and the witnesses' tree all follow from that one list, and a lost peer now counts as infinitely far.
- [Leases ahead, at moments that all shards share](fleet/leases-ahead.md): Expiries made every node of 3,000 sync 13 times a second. Each shard now leases them before they are due, and one wave in 750 ms carries the leases of all shards. An expiry no longer waits at the gate.
- [Links go down once](fleet/links-go-down-once.md): A storm on 3,000 nodes sent each link five times to each node, because every answer to lateness sent its links again. A relay now leaves out the links that it has spread before, and an origin hands its wave straight to the collector.
- [A distant link that loses packets moves to BBR](fleet/lossy-links.md): At 1% loss, CUBIC held each link between regions to ten packets in flight, and heartbeats waited behind entries. Moving such a connection to BBR cut the elections from 104 and 231 to under 10, which is what the same busy machine gives with no loss.
- [3,000 nodes on many machines](fleet/many-machines.md): The peak takes 59 to 73 cores and no fault loses anything, but the goals for waits are missed.
- [Level 8 on many machines, in turn with 0.9.0](fleet/many-machines-again.md): With 3,000 nodes, level 8 first took a fifth more CPU than 0.9.0 and was no better in a storm. No answer was wrong, every goal for waits is missed, and the hosts' noise explains much of the tail.
- [One command to recover](fleet/one-command-to-recover.md): `quorate fleet recover` turns the status into the next order or step. It chains the write-off, the rebuilds and the removal, but never gives up a machine on its own word.
- [What 3,000 nodes on one machine still pay](fleet/one-machine.md): The boot's goals are met, once links give their buffers back. The pileup's is missed because of the one disk.
- [One proof that nobody has more](fleet/one-proof.md): One poll proves that nobody has more, for sweeps, reads, orders and rebuilds.
- [Write-offs and revivals take turns](fleet/orders-take-turns.md): Nodes agree on each write-off and revival by adding intents to their set of detached orders. The survey that they already had is an atomic snapshot, so consensus needed no ballots and no new message (E33).
- [Placement: computed by everyone, carried out by each shard](fleet/placement.md): Every node computes the plan, and each shard carries out its part.
- [What ready, healthy and removed mean](fleet/readiness.md): A node is ready once it is sure of every shard that is placed on it.
- [A rebuild keeps its survivors' log](fleet/rebuild-with-survivors.md): A lost shard that has a live replica stays the same consensus group, and an order forces new voters on it (Y5).
- [A refilled replica votes before it has the history](fleet/refill.md): A wiped replica votes before it has copied the history.
- [The relay: a hypercube, with waves out and questions in](fleet/relay.md): Waves and questions travel over a hypercube.
- [Reviving a dead node](fleet/revival.md): A detached order gives a node's number to a new key. To the protocols that is a restart on an empty disk, so they did not change.
- [Rolling upgrades](fleet/rolling-upgrades.md): A release speaks two levels, and keeps to the lower until the fleet committee orders the higher. The level then spreads with every frame, so no node stores what its data directory does not declare.
- [Seals: witness first, and activate afterwards](fleet/seals.md): A busy shard goes on under the old epoch while the fleet stores a routine rotation, so bystanders wait only for a mark that needs no sync. With witnesses whose writes take 400 ms, opens waited 2.5 s and now wait about 0.1 s. A rotation pays one more round.
- [Shards follow the load](fleet/shards-by-load.md): A new network gets one shard for each 1,000 decisions a second that it expects, so 3,000 nodes have 50 and not 600.
- [Slow turns, and a collector that says it is there](fleet/slow-turns.md): Expiries made every node of 3,000 sync ten times a second. Their ticks now share slow turns, which saves 8 to 15% of the peak's CPU and shortens no wait. A relay also acknowledges a wave on its way up, which did not cure the storm.
- [A storm of rotations, as a group commit](fleet/storms.md): In a storm every wave goes by one node, which sends them down one tree every 24 ms.
- [Whom a sweep waits for](fleet/sweep.md): A sweep ends on a sure majority, or on every node that is not written off.
- [The floor at level 7, and the offline migration](fleet/the-floor-at-level-7.md): Nodes run only at levels 7 and 8, and still read every earlier format. Older data is refused until `quorate cluster migrate` has shown what level 7 will hold and taken the operator's word for the disk. No new node can raise a fleet by accident.
- [The tags and layouts of level 8](fleet/the-tags-of-level-8.md): One table of every number that level 8 takes or reserves. Several features change formats in one release, and a tag that is hashed or stored can never be given again.
- [Three levels at once](fleet/three-levels-at-once.md): Release 0.11.0 adds level 9 and still runs at level 7, where each earlier release spoke only two levels.
- [3,000 nodes at level 9](fleet/three-thousand-at-level-9.md): On the same noisy machines, the peak now takes 62 cores where 0.10.0 takes 99, and its p99 is near that of 300 nodes. Most goals for cores, storms, zones and restarts are still missed.
- [3,000 nodes before the release of 0.11.0](fleet/three-thousand-before-the-release.md): The last fixes add about two cores to 52 at the peak, and two power cuts of all lost nothing. Both starts were slower than the control's. A starved machine may explain that, and we could not rule the fixes out.
- [Upgrading a real fleet from 0.7.0](fleet/upgrading-from-070.md): Both the documented upgrade and a wrong one lost nothing, but the next scheduled backup destroyed the way back.
- [Two dead ends: a frozen fleet committee, and a node that knows nobody](fleet/ways-back.md): A frozen fleet committee, and a node that knows nobody.
- [Witnesses: one replicated ledger for each shard](fleet/witnesses.md): Each shard has one hash-chained ledger, held by a majority of all nodes.
- [Promise Z: a healthy fleet outlives any zone](fleet/zones.md): One function says which zones are fatal. Orders, the status and a metric all ask it, and a second order says that a fatal zone is intended.

### Bugs

- [A1: Growth of a restored fleet put most of a shard on one machine](fleet/bugs/a1-restored-growth-crowds.md)
- [A2: A large node number made every status exhaust a node's memory](fleet/bugs/a2-large-node-number.md)
- [A3: Replacing every node's key in turn locked the last node out](fleet/bugs/a3-last-rekey-locks-a-node-out.md)
- [A4: A restore put most of every shard on one machine, in silence](fleet/bugs/a4-restore-crowds.md)
- [A5: Growth put a whole shard in one zone](fleet/bugs/a5-growth-crowds-a-zone.md)
- [A8: A restored fleet healed and moved by the lost hosts](fleet/bugs/a8-restored-fleet-heals-by-lost-hosts.md)
- [A9: A restore dropped the zones of its file](fleet/bugs/a9-stand-ins-lose-their-zones.md)
- [A11: One crowded shard let a growth crowd all the others](fleet/bugs/a11-a-crowded-shard-lifts-the-guard.md)
- [A12: A refused `cluster grow` left its nodes behind](fleet/bugs/a12-a-refused-growth-leaves-its-nodes.md)
- [A13: Commands believed the old roster of a node that was cut off](fleet/bugs/a13-a-cut-off-nodes-roster-is-believed.md)
- [A14: A killed `cluster up` left a node that no command could find](fleet/bugs/a14-a-killed-starter-leaves-no-pid.md)
- [A19: `cluster stop` exited with 0 beside a node that a service manager ran](fleet/bugs/a19-stop-exits-0-beside-a-service.md)
- [A20: the status passed certificates that clients refuse](fleet/bugs/a20-certificates-that-clients-refuse.md)
- [A21: A refused growth deleted nodes that a running node waited for](fleet/bugs/a21-a-refused-growth-deletes-awaited-nodes.md)
- [A23: `can-stop` said yes beside a node that was low on disk](fleet/bugs/a23-can-stop-beside-a-low-disk.md)
- [A24: A node that was cut off from every peer counted as up](fleet/bugs/a24-a-node-that-is-cut-off-counts-as-up.md)
- [A25: `cluster remove` left a prepared node trusted, and failed on its number later](fleet/bugs/a25-removing-a-prepared-node.md)
- [A26: A cluster file that 0.3.0 had pruned refuses a live node's receipts](fleet/bugs/a26-a-cluster-file-that-0-3-0-pruned.md)
- [A27: `can-stop` answered by a status that was five seconds old](fleet/bugs/a27-a-status-from-before-the-handshakes.md)
- [A28: After a refused growth beside a stopped node, `cluster up` waited with no warning](fleet/bugs/a28-kept-nodes-are-not-named.md)
- [A30: `can-stop` let the only link between two halves go](fleet/bugs/a30-can-stop-under-a-partial-cut.md)
- [A31: Shards can wait for a prepared node that was removed](fleet/bugs/a31-a-removed-prepared-node-is-still-awaited.md)
- [A32: `fleet rebuild` denied or passed over shards that might be lost](fleet/bugs/a32-a-rebuild-passes-over-shards-in-doubt.md)
- [A delivery that was cut short could not be finished](fleet/bugs/a-delivery-that-was-cut-short.md)
- [A stray replica outlives a restart](fleet/bugs/a-stray-replica-outlives-a-restart.md): A replica that only a lost move had added was never dropped once its node had restarted, so that node stayed unready. An old sweep in its log passed for the new one.
- [B3: A shard that had just moved was rebuilt while it ran](fleet/bugs/b3-rebuilt-while-it-runs.md)
- [B17: a retired fleet key wrote off nodes](fleet/bugs/b17-retired-fleet-key.md)
- [B24: a move ended though its new voters had lost the history](fleet/bugs/b24-move-ends-without-history.md)
- [`cluster start` took a dying node for a running one](fleet/bugs/cluster-start-and-a-dying-node.md): The command now asks the kernel and the node whether the process is ending, and waits for it if so.
- [E8: copies under bare mount points undid a revocation](fleet/bugs/e8-a-copy-under-a-mount-point.md)
- [E30: a revival broke the chain of trust, in a fleet that said `healthy`](fleet/bugs/e30-a-revival-breaks-the-chain-of-trust.md)
- [E32: a removal gave one zone most of a shard](fleet/bugs/e32-a-removal-crowded-a-zone.md)
- [E33: an accepted order did nothing, or was forgotten](fleet/bugs/e33-an-accepted-order-did-nothing.md)
- [E34: an order gave up a node that its signers did not mean](fleet/bugs/e34-an-order-gave-up-a-live-node.md)
- [E37: the chart's budget let a second pod go](fleet/bugs/e37-the-budget-let-a-second-pod-go.md)
- [E42: a shard stayed down behind one bridge, or after its founders were lost](fleet/bugs/e42-a-shard-stays-down.md)
- [F2: Nodes of commit 1b36d3dd and new ones accepted each other](fleet/bugs/f2-old-and-new-nodes-meet.md)
- [G4: An indented certificate, huge pages, and a purge](fleet/bugs/g4-pem-pages-and-purge.md)
- [G7: An option of the allocator was set too late](fleet/bugs/g7-allocator-options.md)
- [J1: A frozen fleet committee could not bring the fleet back](fleet/bugs/j1-frozen-fleet-committee.md)
- [J2: One broken link kept a fleet down after a power cut](fleet/bugs/j2-one-broken-link.md)
- [J4: A shard stalled behind a stand-in or a one-way cut](fleet/bugs/j4-stand-ins-and-one-way-cuts.md)
- [J7: A founder never joined again once its peers were replaced](fleet/bugs/j7-founder-that-knows-nobody.md)
- [J8: an order left a roster with no live majority](fleet/bugs/j8-roster-without-a-majority.md)
- [J9: seven nodes that lost three could never rebuild](fleet/bugs/j9-seven-lose-three.md)
- [J10: a shard that healed beside a spare learner lost its leader](fleet/bugs/j10-spare-learner.md)
- [J26: a node that had been starved delayed the next failover](fleet/bugs/j26-patience-outlasts-starvation.md)
- [J27: a leader with checkpoints to store held up references](fleet/bugs/j27-a-successor-with-checkpoints-to-store.md)
- [J28: a replica that cannot start does not ask a stand-in for its entries](fleet/bugs/j28-a-repair-overlooks-a-stand-in.md)
- [J30: a sync that has just begun hides a slow search](fleet/bugs/j30-a-young-sync-hides-a-slow-search.md)
- [J31: idle peers report old syncs, and a slow leader stays](fleet/bugs/j31-idle-peers-report-old-syncs.md)
- [J32: a node with a slow clock and a new disk takes its own past for a copy](fleet/bugs/j32-a-node-takes-itself-for-a-copy.md)
- [J33: a leader that is cut down to a slow quorum stays](fleet/bugs/j33-a-leader-with-a-slow-quorum.md)
- [J34: checkpoints starve a refill](fleet/bugs/j34-checkpoints-starve-a-refill.md)
- [K3: after a power cut, one broken link inside a shard stopped it](fleet/bugs/k3-broken-link-in-a-shard.md)
- [K4: a node whose witness could not sync was ready and healthy](fleet/bugs/k4-hung-witness.md)
- [K6: a replica that its shard had left dropped the last good copy of an entry](fleet/bugs/k6-leaver-drops-the-last-copy.md)
- [K9: A power cut at the end of a removal left shards waiting for nodes that their peers refused](fleet/bugs/k9-a-removed-node-is-shut-out-too-soon.md)
- [K108: a confirmed order can be overlooked, and its rival accepted](fleet/bugs/k108-an-order-on-a-bare-majority.md): Open. It is reproduced, and needs no excuse. With rollbacks, no design that goes on without a minority can tell.
- [K111: a lost shard kept a node blank](fleet/bugs/k111-a-lost-shard-kept-a-node-blank.md): A blank node could not catch up with a shard that had no leader, so it counted for no order, not even for that shard's rebuild.
- [L2: A move could end unseen, and its shard was then lost with no warning](fleet/bugs/l2-lost-while-shown-mid-move.md)
- [L3: voters that were written off while they ran overrode the fence](fleet/bugs/l3-an-untrue-write-off-overrides-the-fence.md)
- [L4: A write-off of a minority stopped shards for good](fleet/bugs/l4-a-write-off-strands-shards.md)
- [M9: a known loss was told as a harmless restart](fleet/bugs/m9-a-known-loss-told-as-a-restart.md)
- [M11: a rebuild did not wait for a survivor that was being removed](fleet/bugs/m11-a-rebuild-passed-over-a-leaver.md)
- [M25: a minority of empty disks undid an epoch after a growth](fleet/bugs/m25-empty-founders-undo-an-epoch.md)
- [M29: mounting the disks one by one lost approvals](fleet/bugs/m29-disks-mounted-one-by-one.md)
- [M40: a reload took another host's certificate](fleet/bugs/m40-a-reload-takes-another-hosts-certificate.md)
- [M41: a prepared node's key was trusted before any vote](fleet/bugs/m41-a-prepared-key-is-trusted.md)
- [M43: an accepted disk ends the wait for the others](fleet/bugs/m43-an-accepted-disk-ends-the-wait.md)
- [M52: A growth into new zones could not be called off](fleet/bugs/m52-a-growth-could-not-be-called-off.md)
- [M57: a node with a hung disk outlasted SIGTERM](fleet/bugs/m57-a-hung-disk-outlasts-sigterm.md)
- [M66: A shard that is rebuilt onto nodes of 0.8.0 does not start](fleet/bugs/m66-a-rebuild-onto-old-nodes-waits.md)
- [M67: A follower that had just become ready could delay a failover](fleet/bugs/m67-a-ready-follower-delays-a-failover.md)
- [M75: a node of an abandoned roster stopped the live fleet, which advised deleting its data](fleet/bugs/m75-an-abandoned-roster-stops-the-live-fleet.md)
- [M79: a reload took two certificates that every client refuses](fleet/bugs/m79-a-reload-took-a-certificate-that-clients-refuse.md)
- [M80: a node whose file system hung ignored SIGTERM](fleet/bugs/m80-a-hung-file-system-outlasted-sigterm.md)
- [M84: the advice to trust a disk undid a removal](fleet/bugs/m84-the-advice-to-trust-a-disk-undid-a-removal.md)
- [M89: `--trust-disk` by root kept the node from starting](fleet/bugs/m89-roots-word-stopped-the-node.md)
- [M94: a gate is slow past many deaf nodes (open)](fleet/bugs/m94-a-gate-is-slow-past-deaf-nodes.md)
- [M102: a removal of the abandoned time outlasts `--give-up-timeline`](fleet/bugs/m102-an-abandoned-removal-lasts.md)
- [M105: data that was synced back onto its first disk counted as empty](fleet/bugs/m105-data-synced-back-counted-as-empty.md)
- [M124: a revival that 0.8.0 prepared is accepted, and its shard waits](fleet/bugs/m124-a-revival-prepared-by-080-waits.md)
- [M128: a failed handover deposes the leader later](fleet/bugs/m128-a-failed-handover-deposes-the-leader-later.md): A successor whose disk has just become slow deposes its leader, seconds after the handover was given up. That leader now stands again at once.
- [Refusals that waited ten seconds for no reason](fleet/bugs/needless-doubt.md)
- [O2: a write-off took nodes that were running](fleet/bugs/o2-write-off-of-running-nodes.md)
- [O4: growth put most of a shard on one machine](fleet/bugs/o4-majority-on-one-machine.md)
- [O9: the key of a node that had left signed receipts](fleet/bugs/o9-departed-keys-sign-receipts.md)
- [O12: the status misled](fleet/bugs/o12-misleading-status.md)
- [O13: growth spoilt a cluster's directory](fleet/bugs/o13-growth-spoils-the-directory.md)
- [O15: `can-stop` let the majority of an older roster go](fleet/bugs/o15-can-stop-and-older-rosters.md)
- [Q1: A bare majority with one restarted node witnesses nothing](fleet/bugs/q1-bare-majority-waits.md)
- [Q2: one half-connected node stopped every time lock and every list](fleet/bugs/q2-half-connected-reader.md)
- [Q3: A founder that restarted while it waited branded the network as having lost data](fleet/bugs/q3-restart-before-founding.md)
- [Q4: Deleting `data/blank` did nothing on a node that had not met its peers](fleet/bugs/q4-blank-comes-back.md)
- [R12: A reinstalled node of a restored fleet dialled the lost fleet](fleet/bugs/r12-a-reinstalled-node-dials-the-lost-fleet.md)
- [Y4: stand-ins gave a zone most of a shard](fleet/bugs/y4-stand-ins-crowd-a-zone.md)
- [Y103: with the first leading zone dead, every tick waited for its wave's second try](fleet/bugs/y103-a-climb-into-a-dead-zone.md)
- [Y145: a restore by 0.10.0 did not serve if most nodes had no replica](fleet/bugs/y145-an-old-restore-without-logs-never-served.md)
- [Y146: proving closes beside a paused node whose queue of calls is full](fleet/bugs/y146-a-paused-node-with-a-full-queue.md): A call that times out now clears an address only if its machine does not refuse a call to port 0 either.
- [Y230: the status advised reviving a node that was removed](fleet/bugs/y230-the-status-advises-reviving-a-removed-node.md): The advised command was refused. The status now advises only the write-off if an awaited node was removed.
- [Y261: a fleet that was restored into renamed zones could be led in none](fleet/bugs/y261-leading-zones-after-a-restore.md)
- [Y280 to Y282: three waits at the collector's window](fleet/bugs/y280-three-waits-at-the-collectors-window.md): Each could last the window's longest wait of eight seconds, in a fleet of 1,152 nodes or more. No release had them.
- [Y290: after a loss of history, the wait for a healthy fleet never ended](fleet/bugs/y290-a-wait-for-health-never-ended-after-a-loss.md)
- [Y298: after a revival, every shard waited for a node that was only prepared](fleet/bugs/y298-a-revival-waited-for-a-prepared-node.md)
- [Y299: a first sweep had not ended ten seconds after the last fault](fleet/bugs/y299-a-sweep-by-everyone-took-over-ten-seconds.md)
- [Y321: a node of 0.9.0 that had never met its fleet could not be upgraded](fleet/bugs/y321-a-node-of-090-that-never-met-its-fleet.md)
- [Y385: a true renewal by the same root was refused](fleet/bugs/y385-a-true-renewal-was-refused.md)
- [Y393: `cluster revive` hung beside accepted disks](fleet/bugs/y393-a-revival-hangs-beside-accepted-disks.md)
- [Y402: `can-stop` released a removed node that a shard still needed](fleet/bugs/y402-can-stop-released-a-needed-node.md)
- [Y403: the status believed an empty node about shards that had left it](fleet/bugs/y403-the-status-believed-a-phantom-replica.md)
- [Y404: `can-stop --wipe` overlooked a disk that still counted as empty](fleet/bugs/y404-can-stop-overlooked-an-empty-disk.md)
- [Y441 and Y442: two upgrade steps failed as they were written](fleet/bugs/y441-two-upgrade-steps-failed-as-written.md): Both are mended, and no release has them.
- [Y443: after an order of a shelf or of leading zones, no node could read the roster's news](fleet/bugs/y443-the-rosters-news-could-not-be-read.md): Mended. Release 0.10.0 has it too. It broke promises P1 and S with a minority of old disks, and stranded a node in plain use.
- [Y444: a revived node that first ran 0.9.0 could not be upgraded](fleet/bugs/y444-a-revived-node-of-090-could-not-be-upgraded.md): Mended. It is what the fix of Y321 had left, and no release has it.
- [Y480: `can-stop` says no for half a minute after a staggered start (open)](fleet/bugs/y480-can-stop-says-no-after-a-staggered-start.md): A node goes on naming a peer as unreached for 30 s after its last probe, although that peer has started since.
- [Y504: a lossy link without BBR, or a narrow one, causes elections (open)](fleet/bugs/y504-a-lossy-link-without-bbr.md): Heartbeats wait behind entries on a full link. It is what the move to BBR left, and it costs only time.
- [Y505: the status gives wrong advice for an empty node that a shard was moving to (open)](fleet/bugs/y505-the-status-misses-an-empty-target-of-a-move.md): The shard waits for good, and neither the status nor `fleet recover` names the way out. Nothing was lost, and the faults are past the bounds.
- [Z33: a restored fleet could start empty and healthy](fleet/bugs/z33-a-restored-directory-was-marked-new.md)
- [Z34: a restore refused a true chain](fleet/bugs/z34-a-restore-refused-a-true-chain.md)
- [Z35: an old copy passed for the disk, and undid a revocation](fleet/bugs/z35-an-old-copy-passed-for-the-disk.md)
- [Z38: proving closed beside a paused fleet](fleet/bugs/z38-proving-closed-beside-a-paused-fleet.md)
- [Z70 and K97: the operator's tools counted witnesses that do not count](fleet/bugs/z70-the-tools-counted-witnesses-that-do-not-count.md)
- [Z71: the migration's review named no held committee, and the way back to 0.7.0 did not work](fleet/bugs/z71-the-review-named-no-held-committee.md)
- [Z73: lists and foundings stopped with the leading zone](fleet/bugs/z73-lists-stop-with-the-leading-zone.md): Each node had to find every node of the dead zone dead before a read of the witnesses passed it. It now tries one.
- [Z74: a power cut just after `fleet add` stopped every shard](fleet/bugs/z74-a-power-cut-after-a-growth.md): Newcomers with unmarked disks counted as lost disks before they had anything to lose. Now a roster, or a shard, relies on a node only once its disk counts, and until then nothing waits for that disk.

## Storage and backups

- [The archive](storage/archive.md): Ended decisions go to sorted runs that point into the log.
- [Auditing the entries of earlier releases](storage/auditing-old-entries.md): Each replica reads the old part of its log, judges the last entry of each run of one term, and withholds what is in doubt. It stores nothing and replaces no file, and so needs none of the hard parts of the first design (B23).
- [A restore is a power cut that says what it is](storage/backup.md): A backup copies a few nodes' files, and a restore is a declared power cut.
- [Backups of millions of files](storage/backups-of-many-files.md): Every backup failed past 62,600 files, because one request named them all. They are now named in pages, and a repeated backup reads back a share of the old one and not all of it. It still lists every file.
- [What a backup must hold, and who gets it back](storage/backup-floor.md): What a backup must hold, and who gets a shard back.
- [A shard as a closed machine](storage/closed-shard.md): A shard is a closed machine that borrows nothing from its node.
- [Comparing an old entry when it is used](storage/comparing-old-entries.md): A replica applies an entry from before 0.9.0, or takes a vote's time from it, only once the other replicas have been asked and none has another. That needs no scan, no stored progress and no new message (B23).
- [Costs that grew with age](storage/costs-that-grew-with-age.md): A page of history now has a budget of reads, the index is prefetched, and moves give back their room. A start is 4.6 times quicker, but still lists every file. A cold index and the bytes of a light load miss their goals.
- [A segment that ended with its term](storage/end-of-a-term.md): How a lost segment that ended with its term is proved, and when a retention cannot explain a hole.
- [A full disk frees itself](storage/full-disks.md): A node keeps enough room to record what frees its disk.
- [Going back from an upgrade is a restore](storage/going-back.md): The way back is the old release's restore of its own backup, with the hold and the proofs of any restore, and never copies of the data directories (Y6).
- [Hashing the opens](storage/hashing-the-opens.md): From level 8 a list believes its bookmark's date only as far as a hash proves that the reader had the same opens. That ends D2.
- [Entries with no good copy](storage/holes.md): Entries and outcomes with no good copy.
- [A base with no state](storage/hollow-bases.md)
- [Labelling the segments of earlier releases](storage/labelling-old-segments.md): The scrubber has each segment without labels compacted with all its entries kept, which closes B13 with no peer and no stored progress. B23 was to be closed by the same pass, but needs another, which the audit now is.
- [The log](storage/log.md): Our own log, with one sync for all shards and one manifest.
- [The archive is read by parts](storage/parts.md): The archive reads the same after a repair or a copy.
- [A proof must have been possible](storage/proving.md): A restored fleet takes a later epoch only if it could have happened.
- [Reading the disk without stopping the loop](storage/reading-off-the-loop.md): Cold reads go to another thread, with a snapshot.
- [Repairing damage](storage/repair.md): Damage is mended in place, from a peer's copy.
- [Rolls: the head of a segment no longer repeats the history](storage/rolls.md): Each segment began with lists that grow with age, so the bytes written grew with its square. At level 8 those lists live in a file that the head names. After a year that is 8 bytes a decision in place of 4,495.
- [Effects, an arena, and checkpoints without a pause](storage/shard-state.md): Entries hold effects, decisions live in an arena, and a checkpoint makes no pause.
- [A node whose ledger does not load is down, and nothing is cut because others lack it](storage/silence.md): A node whose ledger does not load is down, and nothing is cut because others lack it.
- [Freezing what is stored](storage/stored-layouts.md): Stored layouts are frozen apart from the types in memory.
- [One module knows the formats, and the state machine asks for rules by name](storage/the-legacy-module.md): 112 tests of a format in 42 files became 55 named rules in one table, and state is filed by its meaning. No stored or sent byte changed.
- [The shelf](storage/the-shelf.md): Old log entries can move to two object stores, while outcomes, references and the list of packs stay on the nodes. A lookup asks only a cache, so no store can hold up anything but an old certificate. A node kept an eighth of its bytes. Its cost at the peak has an entry of its own.

### Bugs

- [A6: A data directory that was copied in did not survive a power cut](storage/bugs/a6-a-copied-directory-is-not-synced.md)
- [A7: an unreadable block among zeros was never repaired](storage/bugs/a7-unreadable-zeros.md)
- [A10: A first backup did not sync the name of its directory](storage/bugs/a10-first-backup-is-not-synced.md)
- [A22: A restore into a mount point failed at the end, and left a hidden fleet](storage/bugs/a22-a-restore-into-a-mount-point.md)
- [A29: A backup of a fleet on hold forgot whose receipts prove](storage/bugs/a29-a-backup-on-hold-forgets-who-proves.md)
- [One flipped bit in a twin made a shortened segment past repair](storage/bugs/a-flipped-bit-in-a-twin.md)
- [B4: A record with a good copy was given up](storage/bugs/b4-record-called-gone.md)
- [B6: The feed skipped outcomes after an archive was repaired](storage/bugs/b6-feed-after-repair.md)
- [B7: A backup through a deposed leader lacked what was acknowledged](storage/bugs/b7-backup-by-a-deposed-leader.md)
- [B11: one bad sector dropped everything after it](storage/bugs/b11-one-bad-sector.md)
- [B12: one unreadable block emptied the store](storage/bugs/b12-unreadable-block-empties-the-store.md)
- [B13: good entries behind a lost seal](storage/bugs/b13-entries-behind-a-lost-seal.md)
- [B14: a shard that was cut off went on deleting](storage/bugs/b14-cut-off-shard-deletes.md)
- [B23: another node's file passed for the node's own](storage/bugs/b23-another-nodes-file.md)
- [C12: a trim outlives the entry that allowed it, and a history omits items with no gap](storage/bugs/c12-a-trim-outlives-its-entry.md)
- [C19: after a backup under fast clocks, a true rotation could not be proved](storage/bugs/c19-a-fast-backup-refuses-a-proof.md)
- [C22: a restore was taken for a salvage, and named a loss from 1970](storage/bugs/c22-a-restore-was-taken-for-a-salvage.md)
- [C23: a restored fleet says `on_hold` again for a moment, after a shard gets new disks](storage/bugs/c23-on-hold-again-after-new-disks.md)
- [D1: an upgrade filled the disk with twins](storage/bugs/d1-twins-fill-the-disk.md)
- [D2: after snapshots with memory, the feed skipped outcomes](storage/bugs/d2-snapshots-reuse-outcome-numbers.md)
- [DK2: over 256 dead entries kept every node unready](storage/bugs/dk2-hundreds-of-dead-entries.md)
- [DK3: another store's segment made a node delete its log](storage/bugs/dk3-foreign-segment-deletes-the-log.md)
- [DK4: stale twins stopped a second upgrade](storage/bugs/dk4-stale-twins.md)
- [E2: reads that failed for a while made nodes erase good entries](storage/bugs/e2-failed-reads-erase-entries.md)
- [E3: a node was ready before its history was on its disk](storage/bugs/e3-ready-before-it-is-stored.md)
- [E11: a certificate read `interrupted`, though two disks held its bytes](storage/bugs/e11-entries-before-a-lost-seal.md)
- [E31: a drill closed proving beside a fleet that had new keys](storage/bugs/e31-a-drill-beside-a-rekeyed-fleet.md)
- [E36: disks that were full to the last byte](storage/bugs/e36-the-last-byte.md)
- [E43: a replica stayed closed for what a peer had, or for what nobody needed](storage/bugs/e43-a-replica-that-stays-closed.md)
- [F1: No node could read a checkpoint of commit 1b36d3dd](storage/bugs/f1-checkpoints-of-format-4.md)
- [F3: An order by the new command ended a running executor of an earlier 0.4.0](storage/bugs/f3-an-order-ends-an-older-executor.md)
- [F4: An upgrade called all the life of a restored fleet lost](storage/bugs/f4-an-upgrade-calls-a-restored-life-lost.md)
- [F5: A second restore forgot the hold of one by commit 1b36d3dd](storage/bugs/f5-a-second-restore-forgets-a-hold.md)
- [F6: After two restores by 0.4.0, the first one's hold was called complete](storage/bugs/f6-two-restores-by-0-4-0.md)
- [F7: once the time is set back, the hold of a restore by 0.4.0 is called complete again](storage/bugs/f7-a-time-set-back-forgets-a-hold.md)
- [G10: the witness's store grew with every withdrawal](storage/bugs/g10-witness-store-grows.md)
- [J3: A full disk kept a fleet down, and the status blamed a majority](storage/bugs/j3-full-disk-after-a-power-cut.md)
- [J5: Two entries with no good copy stopped the feed and backups](storage/bugs/j5-two-dead-entries.md)
- [J6: Every backup failed while a shard named a removed node](storage/bugs/j6-backup-with-a-removed-node.md)
- [J11: one full disk stopped every list](storage/bugs/j11-one-full-disk.md)
- [J12: full disks that never freed themselves](storage/bugs/j12-full-disks-never-free.md)
- [J13: damage that a node never got over](storage/bugs/j13-unreadable-block-and-damaged-base.md)
- [J14: a dead name server, or one broken link, kept nodes unready](storage/bugs/j14-slow-lookup.md)
- [J16: a lost segment that held a whole term](storage/bugs/j16-segment-with-a-whole-term.md)
- [J25: One lost entry stopped every export of its committee](storage/bugs/j25-a-lost-entry-stops-exports.md)
- [J29: a foreign segment at the end of a log holds up its replica](storage/bugs/j29-a-foreign-segment-ends-the-log.md)
- [K1: a repair that stalls keeps certificates and the feed busy](storage/bugs/k1-stalled-repair.md)
- [K2: a fleet that lost its stores began again at generation 0](storage/bugs/k2-lost-stores.md)
- [K7: Voters that had restarted let a leaver drop the last good copy](storage/bugs/k7-a-restart-forgets-the-damage.md)
- [K8: One flipped bit in `data/owner` stopped a node for good](storage/bugs/k8-a-damaged-owner-file.md)
- [K5, K41 and K73: where a wait was weighed](storage/bugs/k41-waits-that-were-weighed.md): None of these was changed. A wait is the right answer only if no promise forbids it in the harmless execution. All of this is by reading.
- [K89, K99 and Y332: smaller faults of the shelf, and those that stay](storage/bugs/k89-smaller-faults-of-the-shelf.md): Failed fetches now rest, and the status names a store that hangs and an entry that differs. K75, K9, K112 and a part of Z31 are open.
- [M14: a backup replaced the last copy of an archive](storage/bugs/m14-a-backup-replaces-the-last-archive.md)
- [M15: a long chain could not be proved](storage/bugs/m15-a-long-chain-cannot-be-proved.md)
- [M16: many restarts passed for a second loss, and stopped repeated backups](storage/bugs/m16-restarts-pass-for-a-loss.md)
- [M20: proving did not add up the delays of a chain](storage/bugs/m20-delays-do-not-add-up.md)
- [M21: a backup that broke off could spoil the one before](storage/bugs/m21-a-broken-off-backup-spoils-the-last.md)
- [M22: a decision that outlives the retention breaks a series of exports](storage/bugs/m22-an-open-decision-breaks-a-series-of-exports.md)
- [M26: a drill closed proving beside a live fleet that was itself restored](storage/bugs/m26-a-drill-beside-a-restored-fleet.md)
- [M27: after an upgrade, the next backup replaced the one that 0.8.0 could restore](storage/bugs/m27-a-backup-replaces-the-way-back.md)
- [M46: passing read errors erased a write-off](storage/bugs/m46-failed-reads-erase-a-write-off.md)
- [M47: a leader whose drive failed reads kept its shard, and a takeover executed](storage/bugs/m47-a-leader-that-cannot-read-stays.md)
- [M54: a crash in the second try of a store's first write keeps its node from starting](storage/bugs/m54-a-second-try-of-the-first-write.md)
- [M62: After a power cut, a damaged entry that was never committed stops its shard](storage/bugs/m62-an-uncommitted-entry-and-a-power-cut.md)
- [M63: Votes used up the room in which full disks free themselves](storage/bugs/m63-votes-used-up-the-last-room.md)
- [M71: a log that had expired passed for a lost disk](storage/bugs/m71-an-expired-log-passed-for-a-lost-disk.md)
- [M73: one nearly full leader stopped every vote](storage/bugs/m73-one-full-leader-stopped-all-votes.md)
- [M86: A damaged entry that the power cut itself left uncommitted stopped its shard](storage/bugs/m86-a-power-cut-left-a-damaged-entry-uncommitted.md): Fixed at level 9. The closed replica asks every member what it has claimed, and drops an entry that cannot have been stable.
- [M88: a checkpoint waited for room that its node held](storage/bugs/m88-a-checkpoint-waited-for-held-room.md)
- [M92: a damaged entry past the end of a quiet shard's log kept its replica closed](storage/bugs/m92-a-damaged-entry-past-a-quiet-log.md)
- [M113: the program that filled a disk took the spare room too](storage/bugs/m113-the-filler-took-the-spare-room.md): A node gave its spare room back just before the disk was full. This was one of three reasons why a test failed now and then.
- [M114: expired entries stayed in the open segment of a low disk](storage/bugs/m114-expired-entries-in-the-open-segment.md): Up to 1 MiB that had expired was not freed until the segment had grown to that size.
- [M123: one cut-off node made backups fail](storage/bugs/m123-a-cut-off-node-failed-backups.md)
- [M125: a flipped bit in a segment's padding passed for a spoilt batch](storage/bugs/m125-a-flipped-bit-passed-for-a-batch.md): A node whose open segment had no twin refused to start over one bit that held no data.
- [M126: the vetting forgot that peers had agreed](storage/bugs/m126-vetting-forgot-who-had-agreed.md): A sound segment passed for a last copy, since the peers that had confirmed it trimmed it while another was away.
- [N4: One request to `/backup` took 270 MiB](storage/bugs/n4-backup-request-memory.md)
- [N5: backups failed under a rate below the number of shards](storage/bugs/n5-backup-under-a-rate.md)
- [O1: a backup made during growth restored without a shard](storage/bugs/o1-backup-during-growth.md)
- [O3: a restore left its last steps to the running fleet](storage/bugs/o3-restore-leaves-work-to-the-fleet.md)
- [O6: a restored fleet had no identity of its own](storage/bugs/o6-restored-fleet-identity.md)
- [O7: an incomplete backup was called whole](storage/bugs/o7-incomplete-backup.md)
- [O8: a restore or a rebuild went on as if nothing had been lost](storage/bugs/o8-restore-forgets-later-changes.md)
- [O10: what release 0.1.0 had dropped was denied](storage/bugs/o10-dropped-by-0-1-0.md)
- [O11: two fleets of which no backup could be made](storage/bugs/o11-backups-that-always-fail.md)
- [O14: `committee prove` exited as refused after taking effect](storage/bugs/o14-prove-exit-code.md)
- [O16: a slow clock at the restore hid the loss](storage/bugs/o16-slow-clock-at-restore.md)
- [R1: On a restored fleet, `verify --approved` takes the receipt of a key that has left](storage/bugs/r1-restored-nodes-key-signs-receipts.md)
- [R2: A restore's gap ends at its first start, though the old fleet may run on](storage/bugs/r2-gap-ends-before-the-old-fleet.md)
- [R4: A frozen fleet committee kept a restored fleet read-only for its whole lock](storage/bugs/r4-frozen-fleet-committee-holds-a-restore.md)
- [R5: An order given to a drill runs on the live fleet](storage/bugs/r5-a-drills-order-runs-on-the-live-fleet.md)
- [R6: A restored fleet stayed on hold for ever if the fleet committee's keys were gone](storage/bugs/r6-no-keys-to-close-proving.md)
- [R7: After a restore and a loss of disks, `--at` named the wrong epoch](storage/bugs/r7-a-wiped-shard-hides-a-restore.md)
- [R8: A second restore from one backup refused the chains that were saved after the first](storage/bugs/r8-second-restore-refuses-chains.md)
- [R9: A drill that had grown overwrote the remembered roster of the fleet that it came from](storage/bugs/r9-a-drill-overwrites-the-remembered-roster.md)
- [R10: A proved chain lifted the hold on a fleet that 0.3.0 restored](storage/bugs/r10-a-proof-lifts-a-hold.md)
- [V10: a history was called lost while a node that had left still held it](storage/bugs/v10-a-history-on-a-node-that-had-left.md): Wiped voters got their checkpoint from a former replica, and never asked it for the history before that.
- [V33: the audit of a copy that its shard has left never ends](storage/bugs/v33-an-audit-never-ends.md): Fixed. The audit now reads such a copy to its end, and begins anew if that end is overwritten.
- [X8: A directory's lock could outlive its handle, and fail a test](storage/bugs/x8-lock-outlives-its-handle.md)
- [Y105: comparing old entries floods slow disks](storage/bugs/y105-comparing-old-entries-floods-slow-disks.md): After a migration from 0.8.0, one old certificate cost each peer thousands of reads. A peer now reads neighbours together, and answers a question once.
- [Y121: prune deleted packs that a restored fleet needed](storage/bugs/y121-prune-deleted-what-a-restored-fleet-needs.md)
- [Y122: a revived or added machine gets no shelf, and leads all the same](storage/bugs/y122-a-new-machine-gets-no-shelf.md): Fixed. Such a node now leaves the lead to one that has the shelf, and is not handed it back.
- [Y123: a closed replica believes a foreign entry, and approvals are lost](storage/bugs/y123-a-closed-replica-believes-a-foreign-entry.md): A replica that had lost its checkpoints took a lagging peer's "cannot tell" for an answer. It now asks that peer for its entries as they are.
- [Y141 and Y142: one unreadable object stopped the dropping and the filling](storage/bugs/y141-an-unreadable-object-stopped-the-shelf.md)
- [Y143: a repeated backup waited a minute a pack for a hanging store](storage/bugs/y143-a-backup-waited-for-a-hanging-store.md)
- [Y144: prune deleted what a fleet kept after a rollback](storage/bugs/y144-prune-after-a-rollback.md)
- [Y147: a sound drill with a shelf needed attention](storage/bugs/y147-a-sound-drill-needed-attention.md)
- [Y173: a store that fails only the reads of packs](storage/bugs/y173-a-store-that-fails-only-reads-of-packs.md): Fixed. It came with the fix of Y141. A node now remembers a put that cured nothing, and reads on at once when a pack is back.
- [Y174: a paused node costs a prune 30 s for each shard](storage/bugs/y174-a-paused-node-slows-a-prune.md): Fixed. It came with the fix of Y144.
- [Y182: a damaged entry is not mended once its peers have moved it to the shelf](storage/bugs/y182-a-shelved-entry-is-not-lent.md): Fixed at level 9. Its peers now read the packs for a replica that cannot start. If it has lost the entries' checksums too, it drops them (Y214).
- [Y231: a chain from after a growth is refused, and the error does not say why](storage/bugs/y231-a-chain-from-after-a-growth-is-refused-obscurely.md): A restored fleet takes only a receipt by a node from the time of its backup. The error now says so, and what to do.
- [Y260: a restore took a wrong key for the shelf](storage/bugs/y260-a-restore-takes-a-wrong-shelf-key.md)
- [Y322: after a crash beside a leap, a sound store reported damage](storage/bugs/y322-recovery-stepped-back-over-a-deleted-segment.md)
- [Y324: a pack that both stores have lost is not made again once the retention has cut into it](storage/bugs/y324-a-lost-pack-that-the-retention-has-cut.md): Open. It has shown only in the simulator, and gave no wrong answer.
- [Y330: damaged checkpoints kept a replica closed beside a whole shelf](storage/bugs/y330-damaged-checkpoints-kept-a-replica-closed.md): Open. A fix that had such a replica drop its log lost a last copy, and was taken back.
- [Y331: a lender that could not read an old entry just then said that it lacked it](storage/bugs/y331-an-unread-entry-passed-for-lacking.md): The asker then believed its own entry, even a foreign one. The answer now ends before such an entry.
- [Y371: a neighbour's decision breaks a quiet committee's series (open)](storage/bugs/y371-a-neighbours-decision-breaks-a-quiet-series.md): The fix of K96 holds only if the whole shard is quiet. Nothing is lost, and no export claims too much.
- [Y372: one shelved open decision stops a signer while the stores are down](storage/bugs/y372-a-shelved-open-decision-stops-a-signer.md): An inbox's page failed if one of its entries needed a store, and the signer then voted on nothing new. The shard now puts that decision off, and the stream is told of it once a store is back.
- [Y374: a shelved open decision cannot be withdrawn while the stores are down](storage/bugs/y374-a-shelved-open-decision-cannot-be-withdrawn.md): The command line read a decision before it voted, and if the pack was lost, that read called an open decision `interrupted`. It now reads `on_hold`, and a rejection, a withdrawal or a stop needs no payload.
- [Y400 and Y401: a full disk after an upgrade from 0.10.0](storage/bugs/y400-an-upgraded-node-lost-its-spare-room.md)
- [Y463: many readers of the shelf evict each other's entries](storage/bugs/y463-readers-of-the-shelf-evict-each-other.md): Open. It has shown only in the simulator, whose cache is a 64th of a node's. Nothing is lost, and no answer is wrong.
- [Z30: A damaged base made a node drop its whole archive](storage/bugs/z30-a-damaged-base-dropped-the-archive.md)
- [Z31: a backup deleted the last copy of what the shelf had lost](storage/bugs/z31-a-backup-deleted-the-last-copy.md)
- [Z31, first half: Nodes dropped entries that both stores had lost](storage/bugs/z31-nodes-dropped-what-both-stores-had-lost.md)
- [Z32: a repeated backup succeeded over rot](storage/bugs/z32-a-repeated-backup-succeeded-over-rot.md)
- [Z36: Whole certificates on a sound shelf could not be had](storage/bugs/z36-whole-certificates-that-could-not-be-had.md)
- [Z37: Commands and the status said more than they had checked](storage/bugs/z37-commands-said-more-than-they-had-checked.md)
- [Z39, Z40 and Z41: The shelf freed no disk, or fell behind unnoticed](storage/bugs/z39-the-shelf-freed-no-disk.md)
- [Z40: one open decision filled the disks in spite of a shelf](storage/bugs/z40-an-open-decision-filled-the-disks.md): A tight disk now lets an open decision's entries go to the shelf too. With room, it keeps them as before.

## Serving clients

- [The front of a node, and its client](serving/api.md): Signatures are checked from a queue, where an overload can be seen and shed.
- [A ceiling on opens](serving/a-ceiling-on-opens.md): A node admits opens against the votes that they will bring. That worked only once no detour or handover brought a full node the votes of others.
- [A stall is no overload](serving/a-stall-is-no-overload.md): The ceiling on opens took a stall or a crowded machine for an overload, and on such a machine an overload never ended. A node now learns how long it waits when calm, and is as patient as that calls for.
- [Charging bytes before they are decoded](serving/charging-bytes.md): A connection's buffers, lists and time are charged before decoding.
- [Charging reads of the ledgers](serving/charging-reads-of-the-ledgers.md)
- [Clients that hold a resource and do nothing](serving/dawdlers.md): Whoever has held a resource idle for longest gives way.
- [The id of a server-sent event](serving/event-ids.md): Short ids that survive failures.
- [Why a flood of foundings stopped other tenants](serving/floods-of-foundings.md): A front checked foundings without any bound, and on a crowded machine it made a modest tenant sit out turns for having waited for a core. Both are mended, but the gain in waits is not clear of the noise.
- [Fixed threads for clients](serving/fronts.md): A fixed few threads own the connections, and rest between beats.
- [Charging memory, disk and work to whoever caused them](serving/isolation.md): Memory, disk and work are charged to whoever caused them.
- [One home for load control, and a meter on governance](serving/load-control.md): A storm waits for the time that decisions leave, and each older rule was switched off in turn.
- [Notices that faulted runs missed](serving/missed-notices.md): Why two faulted runs of the bench each missed about 50,000 notices.
- [Noticing starvation sooner](serving/noticing-starvation.md): A starved leader costs the time that it takes to notice, so a stall now ends a reading of the load early.
- [Pacing opens by their votes](serving/overload.md): Opens are paced by the votes that they will cause.
- [A floor for the pacer of a new node, not taken](serving/pacer-floor.md): It cured the swings of an overload in the fluid model, and on real nodes it made votes wait longer for no sure gain.
- [Slow is not dead](serving/slow-is-not-dead.md): Patience follows the time of a commit, a starved node leads nothing, and no log can stop the loop.
- [Inbox streams and the feed](serving/streams.md): Each node subscribes at the shards' leaders, and fans out to its own streams.
- [Whose turn it is in a shard](serving/turns.md): A shard's turns go by credential, then committee, then member.

### Bugs

- [B9: A failure blanked the id of a stream](serving/bugs/b9-failure-blanks-the-id.md)
- [B18: An inbox stream stayed open, and never showed the epoch that removed its key](serving/bugs/b18-silent-inbox.md)
- [C18: A waiting `from_now` page skipped approvals at a failover](serving/bugs/c18-a-waiting-page-takes-a-new-now.md)
- [E45: a raised quota of foundings still refused](serving/bugs/e45-a-raised-quota-still-refused.md)
- [G1: Honest gRPC clients lost their connections](serving/bugs/g1-honest-connections-closed.md)
- [G2: A feed of 128 shards could not be resumed](serving/bugs/g2-id-outgrows-headers.md)
- [G3: A request that came in pieces was refused](serving/bugs/g3-request-in-pieces.md)
- [G8: foreign files in the index's folder](serving/bugs/g8-foreign-files-in-the-index.md)
- [G8: one restart expires a recent cursor](serving/bugs/g8-restart-expires-a-cursor.md)
- [G9: A node that is cut off takes twice as long to answer as promised](serving/bugs/g9-cut-off-node-answers-late.md)
- [H1: Calls with no token filled a node's memory](serving/bugs/h1-calls-without-a-token.md)
- [H2: One message took a gigabyte](serving/bugs/h2-decoded-before-any-bound.md)
- [H3: Unread refusals passed the memory budget](serving/bugs/h3-unread-refusals.md)
- [H4: Forged votes kept out a member's removal](serving/bugs/h4-forged-votes-keep-out-a-removal.md)
- [H5: Resent references starved a shard](serving/bugs/h5-resent-references.md)
- [H6: One tenant's lists hid another's alarms](serving/bugs/h6-lists-hide-alarms.md)
- [H7: Empty batches slowed other tenants](serving/bugs/h7-empty-batches.md)
- [H8: Valid proposals made an entry too large for the log, and nodes exited](serving/bugs/h8-large-entries.md)
- [H10: A withdrawn token's stream went on, and its held requests still ran](serving/bugs/h10-withdrawn-token.md)
- [H12: Proofs that repeated a signature stalled other tenants](serving/bugs/h12-padded-proofs.md)
- [H13: Three limits counted the wrong thing](serving/bugs/h13-quotas-that-miscount.md)
- [H15: the events of past rotations used up the memory](serving/bugs/h15-events-use-up-the-pool.md)
- [H17: unread inbox streams passed the memory budget](serving/bugs/h17-stalled-inboxes.md)
- [H18: unfinished TLS handshakes passed the memory budget, and could stop a node](serving/bugs/h18-evicted-sockets.md)
- [H19: padded orders were kept for ever, until the roster's history could not be read](serving/bugs/h19-padded-orders.md)
- [H20: marks that were pending together overfilled the pool for good](serving/bugs/h20-pending-marks-overfill-the-pool.md)
- [H26: one client's large answers fill the link between two nodes](serving/bugs/h26-large-answers-fill-the-link.md)
- [J15: a rotation that waits for the fleet silences its shard's inboxes](serving/bugs/j15-rotation-silences-inboxes.md)
- [J17: a new stream was never told of a removal that waited for the fleet](serving/bugs/j17-removal-untold.md)
- [J18: on a small node, one rotation ended other tenants' inbox streams](serving/bugs/j18-rotation-ends-inboxes.md)
- [J19: under a small `reply_bytes`, prompt inbox readers never got what waited for them](serving/bugs/j19-pages-are-shed.md)
- [J20: a key that was named in thousands of committees got no inbox stream](serving/bugs/j20-key-in-many-committees.md)
- [J21: under a small `reply_bytes`, an executor could never read the feed](serving/bugs/j21-limits-under-one-message.md)
- [J22: A turn for each credential took a node past its memory, and slow readers took it from each other](serving/bugs/j22-a-turn-for-each-credential.md)
- [J23: A slow reader keeps another credential's very large inbox from catching up](serving/bugs/j23-a-slow-reader-keeps-the-turn.md)
- [J24: One lost entry stopped its voters' inbox streams for a whole shard](serving/bugs/j24-a-lost-entry-stops-inboxes.md)
- [M5: Idle polls kept out vetoes and revocations](serving/bugs/m5-idle-polls-keep-out-a-veto.md)
- [M6: A leader whose reads were slow kept its shard](serving/bugs/m6-a-leader-that-reads-slowly-stays.md)
- [M8: One tenant's lists and polls held up another's requests](serving/bugs/m8-one-tenants-reads-hold-up-another.md)
- [M48: with a hung disk, `/healthz` gave no answer](serving/bugs/m48-a-hung-disk-silences-healthz.md)
- [M58: a flood of slow votes had quick ones shed](serving/bugs/m58-slow-votes-shed-quick-ones.md)
- [M59: under overload, decisions that were accepted expired](serving/bugs/m59-accepted-decisions-expire-under-overload.md)
- [M60: one tenant's flood of foundings and rotations holds up the others (partly open)](serving/bugs/m60-enactments-are-checked-at-no-rate.md)
- [M61: one tenant's quota closed a connection that a proxy shared with another](serving/bugs/m61-a-quota-closed-a-proxys-connection.md)
- [M74: after a stall, a quiet shard took no report, proposal or list](serving/bugs/m74-a-stall-shut-the-heavy-window.md)
- [M93: busy peers hid a starved leader](serving/bugs/m93-busy-peers-hid-a-starved-leader.md)
- [M99: a thief's padded enactments kept out his removal](serving/bugs/m99-padded-enactments-kept-out-a-removal.md)
- [M117: Resent polls filled a leader's places](serving/bugs/m117-resent-polls-fill-a-leaders-places.md): Each copy of a forwarded poll took a place at the leader, so polls that would have fitted were answered early.
- [M119: enactments that were padded with true signatures kept out a veto](serving/bugs/m119-true-padding-kept-out-a-veto.md)
- [S9: five proposals of one member made each other start again for ever](serving/bugs/s9-vettings-evict-each-other.md)
- [U4: Two new reads failed under narrow credentials](serving/bugs/u4-new-reads-under-narrow-credentials.md)
- [W7: an inbox stream omits an alarm](serving/bugs/w7-an-inbox-omits-an-alarm.md)
- [Y14: A comment in the token file was a token](serving/bugs/y14-a-comment-was-a-token.md)
- [Y17: A credential for `treasury` also read `treasury2`](serving/bugs/y17-a-scope-covered-its-neighbours.md)
- [Y161: honest payers use up the pace of the ledgers' reads](serving/bugs/y161-paced-reads-fail-while-a-shard-is-down.md)
- [Y162: attestations that wait for a down shard fill a node](serving/bugs/y162-attested-decisions-fill-a-node.md)
- [Y387: after a restore, honest proofs that run at once time out](serving/bugs/y387-proofs-at-once-time-out.md): A front held long proofs to a rate, so those at the end of its line timed out. It now holds none while a restored fleet has yet to close proving.
- [Y511: A stream that joins on a lagging node gets a later epoch than its key's removal](serving/bugs/y511-a-joining-stream-gets-a-later-epoch.md): Open. The notice is true and shows that the key has left, but it is not the one that the manual promises. 0.10.0 does the same.
- [Z7: A thief with the backend's token kept out every stop](serving/bugs/z07-a-thief-kept-out-every-stop.md)
- [Z56: One tenant stopped every node by reading a founding](serving/bugs/z56-reads-of-a-founding-stopped-every-node.md)
- [Z57: Attestations of a down shard took a node past its memory, and stalled the sound shards](serving/bugs/z57-attestations-of-a-down-shard.md)
- [Z75: an idle node with a fast clock refused opens](serving/bugs/z75-a-fast-clock-refuses-opens.md): The ceiling on opens called an open late by that node's clock alone. It now goes by the time that most nodes have reached.

## Clients and the command line

- [The auditor's report: many committees, the time of each vote, and a spreadsheet](clients/auditors-report.md): The time of a vote is read from the log entry that holds its signature, and the certificate's receipt covers it. The CSV is made only from verified proofs.
- [A keeper for each program](clients/a-keeper-for-each-program.md): Each program runs below a subreaper, so no child can hide from its daemon. A stand-in parent keeps `kill $PPID` working. The marks in the environment and in `ulimit -x` are deleted (C7).
- [A record of each try](clients/a-record-of-each-try.md): The executor took a free lock to mean that nothing of the last try ran. Now each try has a file, which only a process that has seen it end deletes. One that is left stops the next executor until the try is shown to be over, or an operator says so (C7).
- [Behind a load balancer or a proxy](clients/behind-a-balancer.md)
- [What a client stores, and what a file can prove](clients/bookmarks.md): A bookmark names its network, shard and scope, and has a checksum.
- [One core for every client](clients/client-core.md)
- [The command line: believe the server only about what is pending](clients/command-line.md): It recomputes what it signs, and believes the server only about what is pending.
- [The console's long lists, and new alarms](clients/console.md): A key's page reads its whole inbox, and only new alarms stick.
- [Copies that feed a stall](clients/copies-that-feed-a-stall.md): When a leader was slow, clients and forwarding nodes sent it everything again, and dialled all its followers. Now one write goes ahead, and the rest wait for its answer.
- [An executor that is safe by default](clients/executor.md): Each committee has its own queue, which can wait while the others go on.
- [One executor, as a machine](clients/executor-machine.md): One machine with no I/O starts each payment after a fresh read.
- [A signer's fresh epoch](clients/fresh-epochs.md): A signer makes one read for many approvals.
- [The command line's work became two libraries](clients/libraries-under-the-command-line.md): The command line went from 11,974 lines to 6,311, which is under half of 0.7.0's 13,251. Nearly all of that was moved and little deleted, so the Rust client crates together grew by 2,075 lines. A Rust program can now sign, revoke a key, give orders and run a signer with its own policy.
- [Readers resume by lineage, and not by dates](clients/lineage.md): A bookmark names its generation by id, with its ancestors' ends and its reader's start, and one function on the node locates it.
- [Clients that outlive new values](clients/new-values.md): A client is lenient about what it is told, and strict about what it signs.
- [Switches that are off by default](clients/off-by-default.md): Which switches explain themselves in the code, and the reasons for those that no other entry covers.
- [A client says that it understands holds](clients/old-payers.md): While a hold stands that no epoch shows, a node gives an approval's proof only to a client that sends `quorate-understands: holds`. It refuses nothing else (M32, M36).
- [What old programs still cost](clients/old-programs.md): A node cannot tell a client of 0.3.0 from one of 0.7.0, so the fence that keeps the first from paying a thief stays.
- [One answer for a held approval, and reports beside a vote](clients/one-answer-for-a-held-approval.md): The client core's `Held` gives the cause and the remedy on every surface, and reviews warn of reports of theft (V4, V6). The page no longer breaks a row inside an amount (V7).
- [One launch for every program](clients/one-launch.md): A daemon's child closes the daemon's files first, and the program's own process makes the last check just before its exec. That ends three hangs (Z58) and a payment after a freeze (Z52).
- [One signed read clears only the approvals that are handed over together](clients/one-read-for-a-batch.md): A feed that gives one approval at a time cannot pass one round trip for each without breaking promise S, so it stays near 1,300 a second. Rust can now ask for a batch, as Python and TypeScript could, and then clears over 10,000 a second. TypeScript's bulk opens cost 18% less CPU.
- [One rule for paying after a thaw](clients/one-rule-for-a-thaw.md): The executor and the libraries keep their own queues, and ask one function whether a payment may start.
- [One runner for every program of a user's](clients/one-runner-of-programs.md)
- [One watch for every client](clients/one-watch.md)
- [References and durations, as people type them](clients/pasted-text.md): References and durations as people paste them.
- [Wrong payments that can still happen](clients/payments-still-at-risk.md)
- [Plans: thousands of committees, and one signature from each person](clients/plans.md): `quorate plan` compares a list with the live epochs. Its file holds one signature for each person, over a tree of that person's own part, and `submit` makes the paths.
- [How a policy's document reaches those who sign](clients/policy-documents.md): The epoch has only a hash, so the document travels beside it: in a plan or a file, in the home, in a folder, or from the page's server. The client core refuses to back a new hash without the document. Nothing else ever needs it.
- [Why Python's feed is slow at one approval to a page](clients/python-feed.md): Each page waits for a linearizable read. Python's HTTP library doubled that wait, and is gone. The read stays.
- [Long chains in the Python client](clients/python-long-chains.md): How the Python client verifies a chain of 10,000 epochs.
- [A name's addresses are raced](clients/racing-addresses.md)
- [A long-lived executor reads ahead](clients/reading-ahead.md)
- [Every open needs a reference](clients/references-are-required.md): Each shipped client refuses an open that has no reference, unless its caller opts out, and the search for equal opens is deleted.
- [When a client may say "refused"](clients/refusals.md): A refusal that can clear is held back while a copy of the request is unanswered.
- [One way to replace a file](clients/replacing-files.md): Every program replaces a file through one crate, which syncs its name, keeps its owner, and lets a rewriter lock it.
- [The nodes sign the list of an export's decisions](clients/signed-lists.md): Whoever handed over an export could delete an approval and lower one unsigned count (V8, T23). An export now carries a signed listing for each page of the history, and `verify` demands that they leave nothing out. An export with no list exits with 6, since an old file and a stripped one can be equal.
- [A payment starts only on a node's signature over the payer's nonce](clients/signed-reads.md): Nothing signed said that an epoch is live now, so a balancer could hide a freeze by repeating old replies (V1). The node where a request enters now signs its ordinary reads together with a nonce, and every payer demands that. One node's signature is enough, and nothing is replicated.
- [What Python still repeated, and why it has not halved](clients/slimming-python.md): The package lost its copies of the safety rules, and 299 lines. It has 3,886 since its own connections came, and half of 0.7.0's is 2,674.
- [What left the command line, and what is still written twice](clients/slimming-the-command-line.md): Four pieces became libraries, and the command line went from 13,872 lines to 11,951. The goal of half of 0.7.0's 13,251 is not met, and the executor still has its own copy of one rule. A later pass left only one verified walk along a chain.
- [Slow keys](clients/slow-keys.md): A signer puts a decision last once it has waited for a quarter of its time, so an overloaded key still gets half of them approved. A signer command can keep running. A revocation asks a device once for each step, and not once for each committee.
- [Slow name servers, and files that change under a client](clients/slow-name-servers-and-changed-files.md): A lookup now outlives the attempt that began it, so one dead name server locks nobody out (V20). The libraries read the token and the authority again after a failure (V24). Two small faults of deployment (V25, V28) are recorded here too.
- [The clients' speed, side by side](clients/speed.md)
- [`key revoke` stops a key by reports](clients/stopping-a-key.md): What the command sends and in which order, why it no longer guesses who was robbed, and how long 4,000 committees take.
- [A manual of half the length](clients/the-manual.md): What left the manual, where it went, and why it was not simply deleted.
- [The page to approve on](clients/the-page.md)
- [The page and a token that cannot read a pin](clients/the-page-and-a-narrow-token.md): The list of what waits asks for an attestation of its pins, only to learn whether the token may read them all.
- [Whose receipts count](clients/trust.md): Which nodes' receipts count, as the roster changes.
- [A TypeScript client with no rule of its own](clients/typescript.md)
- [A watch that outlives its cursor](clients/watch-recovery.md): A watch outlives its cursor by remembering the open ids and a time.
- [Webhooks ride on the pager](clients/webhooks.md): `watch --webhook` keeps bare events in the pager's state, reads their details at each try, and names each by its content.
- [What a signer sees, and what a script is told](clients/what-a-signer-sees.md): True statements that misled a signer or a script, and what replaced them.
- [When a keeper is killed](clients/when-a-keeper-is-killed.md): The executor is now a subreaper too, and ends what a killed keeper leaves. A payer's processes inherit a lock, so no executor starts beside one that survived both. A survivor that has also closed the lock's file was left (C7).
- [Who could sign at a time](clients/who-could-sign.md): Why `--at` is an upper bound.
- [Payments that were called wrong by design, decided anew](clients/wrong-payments-by-design.md): Of K11 and K12, one case is a bug: a retry opens again what its opener has withdrawn. The others are what the caller asked for.

### Bugs

- [B10: `--at` gave the wrong signers](clients/bugs/b10-who-could-sign.md)
- [C1: a long-lived program read a thief's line long after the freeze](clients/bugs/c1-line-waits-in-the-pipe.md)
- [C2: `key revoke` missed a waiting thaw where the key had already left](clients/bugs/c2-revoke-misses-a-waiting-thaw.md)
- [C3: `--from-now` skipped in silence while the cluster was away](clients/bugs/c3-from-now-with-the-cluster-away.md)
- [C4: a pager whose terminal had closed died at its next event](clients/bugs/c4-closed-terminal.md)
- [C5: Python's watch passed an alarm under a narrowed scope](clients/bugs/c5-python-watch-scope.md)
- [C7: a dead script left its `timeout` child paying](clients/bugs/c7-timeout-child-outlives-its-script.md)
- [C8: one oversized alarm silenced a pager](clients/bugs/c8-one-alarm-blocks-the-pager.md)
- [C9: A thaw passed an unfinished revocation](clients/bugs/c9-thaw-over-an-unfinished-revocation.md)
- [C20: A watch that last saw fast clocks missed a restore, and what followed it](clients/bugs/c20-a-watch-dated-by-fast-clocks.md)
- [A client never went back to a node that it had found down](clients/bugs/client-forgets-a-node-that-was-down.md)
- [E15: A payer that was held up acted on a read from before the freeze](clients/bugs/e15-an-old-read-allowed-a-payment.md)
- [E16: A revocation by file exited with 0 while the thief was still paid](clients/bugs/e16-a-file-judged-only-what-it-sent.md)
- [E17: By default, a stranger's committee was paid](clients/bugs/e17-a-strangers-committee-was-paid.md)
- [E18: Whoever carried a file chose what was pinned, and what a review said](clients/bugs/e18-a-carrier-chose-what-was-pinned-and-reviewed.md)
- [E21: A freeze from a list waited out the time lock](clients/bugs/e21-a-freeze-from-a-list-waited.md)
- [E22: A retry that failed on its own machine forgot an unsettled open](clients/bugs/e22-a-failed-retry-forgot-an-open.md)
- [E24: A watch dropped a settled report, and stopped reading behind refused events](clients/bugs/e24-a-settled-report-was-dropped.md)
- [E26: `verifyCertificate` gave a payload that nobody signed](clients/bugs/e26-a-payload-nobody-signed.md)
- [E27: A heartbeat passed for service](clients/bugs/e27-a-heartbeat-is-not-service.md)
- [E28: A browser sent a write twice, and an open that ran was called refused](clients/bugs/e28-a-browser-sends-twice.md)
- [E29: Input was misread in silence](clients/bugs/e29-input-misread-in-silence.md)
- [E38: A watch died with its pager, and no webhook reached a P-384 receiver](clients/bugs/e38-a-pager-that-cannot-be-reached.md)
- [E39: One committee's backlog or payload left a signer's other committees unsigned](clients/bugs/e39-one-committee-starved-a-signer.md)
- [E40: A balancer, a watch and a stranger each stopped a client](clients/bugs/e40-one-trouble-stopped-the-rest.md)
- [E45: `submit` of a plan said FAILED of steps that took effect](clients/bugs/e45-a-plan-called-an-executed-step-failed.md)
- [E46: Python held back an approval that was made on purpose](clients/bugs/e46-a-deliberate-approval-was-held-back.md)
- [E46: A payer's child outlived the executor](clients/bugs/e46-a-payers-child-outlived-the-executor.md)
- [E46: `openMany` failed with a passkey](clients/bugs/e46-open-many-with-a-passkey.md)
- [E47: An authority that was appended to `ca.pem` was dropped](clients/bugs/e47-an-appended-authority-was-dropped.md)
- [E48: Python's `Decision.wait` failed against nodes of 0.7.0](clients/bugs/e48-a-wait-failed-against-old-nodes.md)
- [E49: The pages showed old news as new](clients/bugs/e49-the-pages-showed-old-news.md)
- [G9: any user could take the executor's lock](clients/bugs/g9-executor-lock-is-open-to-all.md)
- [G9: Python refused a token file of two lines](clients/bugs/g9-python-token-file.md)
- [K12: a retry opened again what its opener had withdrawn](clients/bugs/k12-a-retry-undid-a-withdrawal.md): From level 9 a withdrawal keeps its reference against the same payload, until the committee rotates. A retry that comes after a rotation still opens it again.
- [K13: a balancer passes an approval off as gone](clients/bugs/k13-a-balancer-passes-an-approval-off-as-gone.md): A missing proof or a refusal was believed, and told as a gap. A reader now asks for a node's signature that the approval is gone.
- [K33: a key that was reported after it had left was paid](clients/bugs/k33-a-reported-leaver-was-paid.md): One report now holds the approvals that rest on such a key, in the executor, the libraries, the command line and the gate. The service still calls them clear.
- [K79: past the capacity, opens waited in the client until they were worthless](clients/bugs/k79-opens-wait-in-the-client.md): The Rust client kept opens behind all votes until its deadline. It now gives them up within a second, once a shard has fallen behind for 1.5 s. One hot committee still lets too many expire.
- [K117: a true export could fail its verification](clients/bugs/k117-a-true-export-failed-its-verification.md): If the retention dropped a listed decision amid an export, and its date was ahead of the signed gap, the file looked forged. The exporter now writes nothing then, and says to export again.
- [An executor that lost its pins paid nothing, and was healthy](clients/bugs/lead-executor-loses-its-pins.md)
- [M1: A library's watch gave no report that was made before it began, or while it was off](clients/bugs/m1-a-librarys-watch-gave-no-standing-report.md)
- [M2: A watch that began from an inbox's list missed a rotation under a time lock](clients/bugs/m2-a-listed-watch-missed-a-locked-rotation.md)
- [M3: `verify --approved` passed a payment that only the fleet's operator had signed](clients/bugs/m3-verify-took-the-fleet-for-chosen.md)
- [M4: A signer sent rejections in a frozen committee](clients/bugs/m4-a-signer-rejected-in-a-freeze.md)
- [M23: Python's feed put a roster's history in the wrong field](clients/bugs/m23-the-feed-misplaced-a-roster.md)
- [M24: A vote that was never sent cleared a revoked approval](clients/bugs/m24-a-vote-that-was-never-sent.md)
- [M28: The libraries' verifiers passed an approval on a departed node's receipt](clients/bugs/m28-a-departed-nodes-receipt.md)
- [M30: Under a small quota, TypeScript's inbox never gave an item](clients/bugs/m30-an-inbox-under-a-quota.md)
- [M31: One committee that did not verify kept a theft from being reported in any](clients/bugs/m31-one-committee-stops-all-reports.md)
- [M32: A thief was paid while his revocation waited](clients/bugs/m32-a-thief-was-paid-while-his-revocation-waited.md)
- [M34: A signer gave up a decision that one node had forbidden](clients/bugs/m34-a-signer-gave-up-at-forbidden.md)
- [M35: A fast clock dated the start of a watch by key](clients/bugs/m35-a-fast-clock-dated-a-watch.md)
- [M36: A restore lost a revocation, and the thief was paid](clients/bugs/m36-a-restore-lost-a-revocation.md)
- [M39: The proofs of a page's held approvals were all fetched at once](clients/bugs/m39-held-approvals-flooded-a-slow-link.md)
- [M49: A signer throttled a slow policy that judges many lines at once](clients/bugs/m49-a-slow-policy-was-throttled.md)
- [M50: The page offered a member's former key first, under her name](clients/bugs/m50-the-page-showed-two-carols.md)
- [M51: Verifiers refused some of the executor's certificates](clients/bugs/m51-the-executors-certificates-did-not-verify.md)
- [M53: a watch with a pager ended at a loss](clients/bugs/m53-a-pager-ends-at-a-loss.md)
- [M55: Python's verifier passed a held approval](clients/bugs/m55-python-verifies-a-held-approval.md)
- [M56: to accept one loss hid the next](clients/bugs/m56-one-accepted-loss-hides-the-next.md)
- [M65: The search for a proposal's twin let a thief keep out his removal](clients/bugs/m65-a-search-for-twins-kept-out-a-removal.md)
- [M68: Two offline verifiers passed the approval of a key that left in a freeze](clients/bugs/m68-two-verifiers-passed-a-leaver.md)
- [M69: The loss of a shard's disks lifted the hold of an approved revocation](clients/bugs/m69-a-shards-loss-lifted-a-hold.md)
- [M70: A veto first listed every open decision](clients/bugs/m70-a-veto-waited-for-a-list.md)
- [M72: A hold ended though its key was neither revoked nor pardoned](clients/bugs/m72-a-hold-ended-with-its-report.md)
- [M76: After a policy's slow start, one backlog kept every place](clients/bugs/m76-a-slow-start-gave-a-backlog-every-place.md)
- [M77: A stranger's large founding slowed the other committees](clients/bugs/m77-a-stranger-slowed-the-others.md)
- [M78: One key's proposals pushed another committee's takeover off the page](clients/bugs/m78-a-flood-hid-a-takeover-on-the-page.md)
- [M81: Small stalls and silences of the clients](clients/bugs/m81-what-reading-had-found-in-the-clients.md)
- [M82: An owed approval of a lost committee stopped a feed for all](clients/bugs/m82-an-owed-approval-stopped-the-feed.md)
- [M83: A signer spent a committee's places on decisions that had expired](clients/bugs/m83-expired-lines-took-a-committees-places.md)
- [M85: A thief founded a lost committee again, and was paid](clients/bugs/m85-a-refounded-committee-paid-the-thief.md)
- [M87: `finish-upgrade` stopped payments, and nothing had said that it would](clients/bugs/m87-finish-upgrade-held-payments-unannounced.md)
- [M95: a wallet was given invisible characters as text](clients/bugs/m95-a-wallet-is-given-invisible-text.md)
- [M96: One stray report stopped a committee for good](clients/bugs/m96-a-stray-report-stopped-a-committee.md)
- [M98: A waiting pardon ended the hold of a later revocation](clients/bugs/m98-a-waiting-pardon-ended-a-later-hold.md)
- [M100: The look for an equal open had no bound](clients/bugs/m100-the-look-for-an-equal-open-had-no-bound.md)
- [M108: After a restore, an executor refused each new approval as older than its state](clients/bugs/m108-a-restore-moved-the-horizon.md)
- [M109: A stolen guardian barred the rotation that revoked him](clients/bugs/m109-a-stolen-guardian-barred-his-own-revocation.md)
- [M111: The upgrade held a time-locked committee for good](clients/bugs/m111-an-upgrade-held-a-locked-committee-for-good.md)
- [M112: A thief was paid after a total wipe](clients/bugs/m112-a-thief-was-paid-after-a-total-wipe.md)
- [M115: The look for an equal open saw nothing past 4,000 votes](clients/bugs/m115-the-look-ended-at-4000-votes.md)
- [M116: After a restore, the libraries gave one owed approval twice](clients/bugs/m116-an-approval-was-owed-twice.md)
- [M118: One stolen guardian's approval spared a waiting pardon](clients/bugs/m118-a-stolen-guardian-spared-a-pardon.md)
- [M120: One member's proposals pushed his own removal off the page](clients/bugs/m120-a-members-flood-hid-his-removal.md)
- [M121: `--from-start` paid nothing on a state that began with `--from-now`](clients/bugs/m121-from-start-was-ignored.md)
- [M122: A fleet that 0.7.0 had restored was not held at level 7](clients/bugs/m122-an-early-restore-was-not-held.md)
- [N1: an executor of 0.3.0 stops at a revocation, and its advice drops a payment](clients/bugs/n1-old-executor-stops-at-a-revocation.md)
- [N2: A pager of 0.3.0 missed a takeover after a revocation](clients/bugs/n2-old-pager-is-blind.md)
- [N3: a page that may lag gave a thief's proof](clients/bugs/n3-lagging-pages-give-a-thiefs-proof.md)
- [N6: A slow reader put the pin back](clients/bugs/n6-pin-goes-back.md)
- [N7: No node started on a `node.toml` that 0.1.0 had written](clients/bugs/n7-old-retention-line.md)
- [N8: a restored fleet refuses a new node at a lost node's address](clients/bugs/n8-lost-address-is-refused.md)
- [O5: `fleet trust` dropped the fleet's own nodes](clients/bugs/o5-trust-drops-own-nodes.md)
- [P1: An open that was killed, and run again, made two decisions](clients/bugs/p1-a-killed-open-is-made-twice.md)
- [P2: A low rate stopped a freeze and a revocation](clients/bugs/p2-a-rate-stops-a-freeze.md)
- [P3: `sign` signed an approval that its review did not show](clients/bugs/p3-a-hidden-approval.md)
- [P4: A genesis that was only passed on made its committee one to pay for](clients/bugs/p4-a-relayed-genesis-is-paid.md)
- [P5: A thaw passed a revocation that had only frozen](clients/bugs/p5-a-thaw-passes-a-bare-freeze.md)
- [P6: `key revoke` missed a thaw that the stolen key could finish](clients/bugs/p6-an-open-thaw-and-a-stolen-key.md)
- [P7: After a restore, an old release excused a key that was revoked later](clients/bugs/p7-a-release-outlives-its-epoch.md)
- [P8: A Python signer approved in a freeze when a decision came again](clients/bugs/p8-python-approves-the-second-time.md)
- [P9: Adjoining exports left out the outcome of what was open between them](clients/bugs/p9-exports-miss-an-outcome.md)
- [P10: On a restored fleet, Python took ten seconds for each certificate](clients/bugs/p10-python-waits-for-a-stand-in.md)
- [P11: An output that nobody read stopped a pager](clients/bugs/p11-blocked-output-stops-a-pager.md)
- [P12: Python's watch missed an outcome after the limit on lives had changed](clients/bugs/p12-python-watch-and-the-limit-on-lives.md)
- [P13: After a restore, `skip` gave no warning for a payment that had been made](clients/bugs/p13-a-repeated-approval-seems-unpaid.md)
- [P14: `cluster restore --chain` refused a true export](clients/bugs/p14-restore-refuses-a-true-export.md)
- [P15: A thaw missed a revocation that was lost before the freeze](clients/bugs/p15-a-gap-before-the-freeze.md)
- [P16: A guardian could not sign a file of `rotation propose --approve --out`](clients/bugs/p16-a-guardian-and-an-approving-file.md)
- [P17: After a restore, an approval that was waiting was paid twice](clients/bugs/p17-a-waiting-approval-is-paid-twice.md)
- [P18: A revocation that began after a thaw's check was passed](clients/bugs/p18-a-thaw-is-checked-too-early.md)
- [P19: `key revoke --freeze` approved a thief's freeze that accused an honest member](clients/bugs/p19-a-freeze-that-accuses-another.md)
- [P20: A thaw whose check outlasted its terms was refused as too late](clients/bugs/p20-a-thaw-outlasts-its-terms.md)
- [P21: Under a rate, a signer with a backlog in one committee became six times slower](clients/bugs/p21-a-signer-retries-in-a-crowd.md)
- [P22: `submit` ignored an accusation beside a thaw](clients/bugs/p22-a-stale-accusation-beside-a-thaw.md)
- [P23: A thaw missed a revocation once the shard's time had been set back](clients/bugs/p23-a-thaw-and-a-time-set-back.md)
- [P24: `key revoke` without `--freeze` left no trace where it could not drop the key](clients/bugs/p24-an-undroppable-key-is-not-accused.md)
- [P25: `cluster restore --after` trusted keys that its file distrusted](clients/bugs/p25-a-second-restore-forgets-distrust.md)
- [P26: A genesis that 0.4.0's `submit` pinned was still one to pay for](clients/bugs/p26-pins-that-submit-chose.md)
- [P27: A thaw's refusal called an executed revocation unfinished](clients/bugs/p27-an-executed-revocation-is-called-unfinished.md)
- [P28: After a restore, an executor paid what `--from-now` had passed over](clients/bugs/p28-a-restore-goes-behind-from-now.md)
- [P29: `executor skip` skipped another decision with the same first digits](clients/bugs/p29-a-skip-takes-a-twin.md)
- [P30: After a restore, the executor paid an approval that it listed as held](clients/bugs/p30-a-held-approval-comes-again.md)
- [P31: A running executor ignored its machine's newer pin](clients/bugs/p31-an-executor-ignores-a-newer-pin.md)
- [P32: After a restore, a library's feed gives outcomes from before `from_now`](clients/bugs/p32-a-librarys-from-now.md)
- [P40: Python dropped a key during a freeze without revoking it](clients/bugs/p40-a-key-leaves-a-freeze-unmarked.md)
- [P41: A thief kept `key revoke` from ever getting through](clients/bugs/p41-a-thief-delays-a-revocation.md)
- [P42: An approved decision was in neither of two adjoining exports](clients/bugs/p42-an-export-lacks-an-epoch.md)
- [P43: Under a low rate, Python's feed and inbox never got through](clients/bugs/p43-python-under-a-rate.md)
- [P44: A stranger's invitations stopped a Python signer in spite of `pinned`](clients/bugs/p44-invitations-stop-a-python-signer.md)
- [P45: A thief can delay the file of `key revoke --out`](clients/bugs/p45-a-thief-delays-a-file.md)
- [P46: A member whose key left in a freeze cancelled her revocation of the thief](clients/bugs/p46-a-replaced-key-cancels-its-revocation.md)
- [P47: The fixes of P15, P16 and P22 each broke an honest use](clients/bugs/p47-three-regressions-of-thaws-and-files.md)
- [P48: `key revoke` signed rejections after a no to its second question](clients/bugs/p48-a-no-that-still-signs.md)
- [P49: A skip by a short id is stored only after the whole history is read](clients/bugs/p49-a-short-id-delays-a-skip.md)
- [P50: `key revoke` withdraws the accusation that it has just made](clients/bugs/p50-a-revocation-withdraws-its-accusation.md)
- [P51: The example of a Python signer lost its votes in silence](clients/bugs/p51-the-example-signer-loses-votes.md)
- [P52: A running executor paid a committee after `committee forget`](clients/bugs/p52-a-forgotten-committee-is-paid.md)
- [P53: `signer --trust-policy` waived doubts that its policy had never been shown](clients/bugs/p53-a-policy-is-told-stale-news.md)
- [P54: `committee prove` ignored `--genesis`, and pinned nothing](clients/bugs/p54-a-proof-pins-nothing.md)
- [P55: A signer approved with its own revoked key](clients/bugs/p55-a-signer-approves-with-its-revoked-key.md)
- [P56: `executor --once` exited with 0 and left approvals unpaid](clients/bugs/p56-a-single-run-ends-early-with-0.md)
- [P57: Python said `Refused` of a vote whose earlier copy then counted](clients/bugs/p57-python-forgets-a-votes-doubt.md)
- [P58: At the gap of a restore, an executor first paid its queue](clients/bugs/p58-an-executor-pays-its-queue-at-a-gap.md)
- [P59: After a restore, a library gave what a lost freeze held, and only then the gap](clients/bugs/p59-a-library-pays-before-the-gap.md)
- [P60: `--allow-gaps` passed approvals that went missing during the run](clients/bugs/p60-a-leave-covers-later-gaps.md)
- [P61: `committee prove` exited 3 after a part of its chain was taken](clients/bugs/p61-a-proof-cut-short.md)
- [P62: `verify` passed a fork that ends before the pin](clients/bugs/p62-a-fork-that-ends-before-the-pin.md)
- [P63: `wait --at-most` said "it is still open" of an approved decision](clients/bugs/p63-a-wait-guesses-still-open.md)
- [P64: the veto of `key revoke` waited for unrelated committees](clients/bugs/p64-a-veto-waits-for-unrelated-committees.md)
- [P65: a second stolen key could dismiss a revocation, and a thaw then paid the thief](clients/bugs/p65-a-stolen-key-dismisses-a-revocation.md)
- [P66: After a rescope and a plain restart, an executor held approvals that were due](clients/bugs/p66-a-rescope-holds-a-backlog.md)
- [P68: The veto of `key revoke` waits for the key's seats on a shard that is away](clients/bugs/p68-a-veto-waits-for-a-shard-that-is-away.md)
- [P69: With `allow_gaps=True`, Python gave what a lost freeze had held before it told of the loss](clients/bugs/p69-python-gives-an-approval-before-the-gap.md)
- [P71: After a salvage, payers that were behind paid what a lost freeze had held](clients/bugs/p71-a-salvage-is-told-after-the-payments.md)
- [P72: After a wipe, each power cut held the approvals that were open across it](clients/bugs/p72-a-start-outlives-its-numbers.md)
- [S7: a watch's state was written with no sync of its directory](clients/bugs/s7-watch-state-sync.md)
- [T1: What a stolen key had signed was still paid](clients/bugs/t1-a-revoked-key-is-paid.md)
- [T1: Only the executor held the approvals of a key that left in a freeze](clients/bugs/t1-only-the-executor-held-a-leavers-approvals.md)
- [T2: A signer approved under a stale epoch](clients/bugs/t2-signer-on-a-paused-node.md)
- [T3: `key revoke` passed over the key's own takeover](clients/bugs/t3-revoke-misses-the-takeover.md)
- [T4: A restart cancelled a waiting revocation, and nobody was told](clients/bugs/t4-restart-cancels-a-revocation.md)
- [T5: An executor paid for a committee whose genesis nobody gave it](clients/bugs/t5-executor-pays-a-squatter.md)
- [T6: A skipped approval was paid](clients/bugs/t6-skipped-and-then-paid.md)
- [T7: Two copies of one payment ran at once](clients/bugs/t7-two-copies-of-a-payment.md)
- [T8: `--from-now` skipped a shard that was away](clients/bugs/t8-from-now-with-a-shard-away.md)
- [T8 in Python: `from_now` skipped in silence](clients/bugs/t8-python-from-now.md)
- [T9: One reference was approved twice](clients/bugs/t9-one-reference-two-ways.md)
- [T10: An alarm was never delivered](clients/bugs/t10-alarms-never-delivered.md)
- [T11: `6m` was six minutes](clients/bugs/t11-six-m.md)
- [T12: Hung or held payments held up other committees](clients/bugs/t12-one-committee-holds-up-others.md)
- [T13: A skip by root, or a power cut, stopped an executor](clients/bugs/t13-root-skip-and-empty-pin.md)
- [T14: A signer with a backlog approved after a freeze](clients/bugs/t14-signer-approves-after-a-freeze.md)
- [T15: A machine that had been told of an epoch took the older chain](clients/bugs/t15-told-but-not-pinned.md)
- [T15: a watch told of an epoch, and its machine later took the older chain](clients/bugs/t15-watch-pins.md)
- [T16: a watch that ran across a restore failed for ever, or missed a takeover](clients/bugs/t16-watch-across-a-restore.md)
- [T17: one `limit_reached` ended the executor](clients/bugs/t17-executor-ends-at-a-rate-limit.md)
- [T17: one `limit_reached` ended a watch](clients/bugs/t17-watch-under-a-rate.md)
- [T18: `key revoke --reject-opened` rejected nothing once the key was out](clients/bugs/t18-reject-opened-after-the-removal.md)
- [T19: `--allow-gaps` passed every later gap](clients/bugs/t19-a-leave-covers-later-gaps.md)
- [T20: three kinds of wrong bookmark skipped approvals](clients/bugs/t20-wrong-bookmarks.md)
- [T21: A short id named another decision](clients/bugs/t21-short-ids.md)
- [T22: `verify` exited 0 on five falsehoods](clients/bugs/t22-verify-exits-0.md)
- [T23: an export said "complete", and was not](clients/bugs/t23-incomplete-exports.md)
- [T24: `executor --once` exited with 0 when it was stopped](clients/bugs/t24-stopped-executor-exits-0.md)
- [T24: `submit` said refused of what ran, and an open was made twice](clients/bugs/t24-submit-and-open-again.md)
- [T25: Python's feed trusted strangers, and an inbox left decisions out](clients/bugs/t25-unpinned-and-left-out.md)
- [T26: A signer stopped signing, and said nothing](clients/bugs/t26-signer-falls-silent.md)
- [T27: the Rust client on a slow link, and behind a tunnel](clients/bugs/t27-slow-links-and-tunnels.md)
- [T28: After a restore, a watch missed a proposal that made a lost epoch again](clients/bugs/t28-a-watch-misses-a-repeated-takeover.md)
- [U1: A machine whose clock was a minute slow could not open, freeze or revoke](clients/bugs/u1-slow-clock-cannot-freeze.md)
- [U2: An executor with many holds could never pass a gap under a rate](clients/bugs/u2-gap-never-passed-under-a-rate.md)
- [U3: Under a low rate, an executor with a backlog hardly paid](clients/bugs/u3-executor-starves-under-a-rate.md)
- [V1: A key's page left out the most urgent decisions](clients/bugs/v1-a-keys-page.md)
- [V2: Back hid a new alarm](clients/bugs/v2-back-hides-an-alarm.md)
- [V3: Dead ends in the console](clients/bugs/v3-dead-ends.md)
- [V4: An open tab mixed a lost epoch with the new one of that number](clients/bugs/v4-a-tab-mixes-two-epochs.md)
- [V5: The console denied a decision and a seat that were there](clients/bugs/v5-the-console-denies-what-is-there.md)
- [V7: Three reviews misled](clients/bugs/v7-three-reviews-misled.md)
- [V10: A veto from a new home waited for a chain](clients/bugs/v10-a-veto-waited-for-a-chain.md)
- [A webhook ignored 410, 429 and Retry-After (V22)](clients/bugs/v22-a-webhook-ignored-retry-after.md): A watch now leaves its receiver alone when that asks for it. No rest is longer than an hour, or than a minute while an alarm is owed.
- [V23: a signer's single run fetched everything at once](clients/bugs/v23-a-single-run-fetched-everything-at-once.md): `signer --once` timed out behind its own downloads on a slow link. It now fetches no more at once than its link has lately carried.
- [W1: a takeover executed with no page, under a leader that lacked the history](clients/bugs/w1-no-alarm-without-the-history.md)
- [W2: a stranger's invitations kept a takeover's alarm from a watch by key](clients/bugs/w2-invitations-delay-an-alarm.md)
- [W3: a stranger's invitations made the pager drop a real recovery's alarm](clients/bugs/w3-the-pager-drops-an-invitation.md)
- [W4: Python's watch repeated an alarm after its proposal had ended](clients/bugs/w4-a-stale-look-repeats-an-alarm.md)
- [W5: each queued alarm of a shard that was away held the pager for 5 s](clients/bugs/w5-a-shard-that-is-away-holds-the-pager.md)
- [W6: alarms of ended proposals keep a live one of the same committee waiting](clients/bugs/w6-ended-proposals-delay-an-alarm.md)
- [X2: A check took the feed's first page for all of it](clients/bugs/x2-one-page-for-the-whole.md)
- [Y10: A chain's first page passed for the whole chain](clients/bugs/y10-a-first-page-passed-for-the-chain.md)
- [Y11: A committee's file thawed it](clients/bugs/y11-a-file-thawed-its-committee.md)
- [Y12: A skipped approval was paid, since its state had gone missing](clients/bugs/y12-a-skipped-approval-was-paid.md)
- [Y15: Errors repeated private keys](clients/bugs/y15-errors-repeated-private-keys.md)
- [Y16: A token went out in clear text](clients/bugs/y16-a-token-went-out-in-clear-text.md)
- [Y19: The console denied proposals, and showed a held approval as plain](clients/bugs/y19-the-console-denied-proposals.md)
- [Y34: a drill that went live, and an executor that paid nothing](clients/bugs/y34-two-silent-mistakes.md)
- [Y111: payers go on paying after the fleet has resumed with its memory](clients/bugs/y111-payers-pay-on-after-a-resume.md): A payer learned of a loss by the generation, which such a resume keeps. It now asks the feed whether its place is still good, about once a second.
- [Y112: a vetoed takeover waits again, and a webhook's receiver does not hear of it](clients/bugs/y112-a-vetoed-takeover-waits-again-unheard.md): After a fleet resumed with its memory, the repeated alarm had the id of the first, and no gap was told. A watch now tells of a loss if its shard has not had the events up to its cursor.
- [Y113: a signer's single run still floods its link, after small decisions](clients/bugs/y113-a-single-run-floods-its-link-after-small-decisions.md): Each fetch earned a place whatever its size, and a run tried each decision only once. A run now goes in passes.
- [Y114: a silent shard held up a signer's single run](clients/bugs/y114-a-silent-shard-held-up-a-single-run.md): The cure of V23 let one shard take all the places for fetches. No release had this bug.
- [Y197: after a failure, Python and TypeScript tried the dead machine's other nodes](clients/bugs/y197-the-next-node-was-on-the-dead-machine.md)
- [Y198: a needless copy left a refusal unsettled for the open's whole life](clients/bugs/y198-a-copy-left-a-refusal-unsettled.md)
- [Y209: a balancer hides a committee from the feed with a narrower token](clients/bugs/y209-a-narrower-token-hides-a-committee.md): A signed page did not say whose token it was cut down for, which was a way round the fix of Z53. Now it does, and a reader takes only its own.
- [Y218: an executor on a slow link paid nothing while approvals kept coming](clients/bugs/y218-an-executor-starved-on-a-slow-link.md): The feed's confirmation counted only while the bookmark stood still. It now counts for every approval that was read before it. No release had this bug.
- [Y240: a far client gave up opens after an outage](clients/bugs/y240-a-far-client-gave-up-opens-after-an-outage.md): The cure of K79 took the regrowth of the client's own window for an overload, and its slow window then kept that up for 15 to 20 s. Fixed before any release.
- [Y250: `verify --at` trusted an export's unsigned gaps](clients/bugs/y250-verify-at-trusted-unsigned-gaps.md): Whoever edited an export could take a loss out, and have `--at` name an epoch for a time that the shard had lost. It now also goes by the gaps in the signed list.
- [Y257: true exports of a vault asked for a policy that they lacked](clients/bugs/y257-true-exports-asked-for-a-policy.md): A voucher was judged by a longer chain than its export's, and one by a revoked key was written without its policy. Both failed `verify` with 7.
- [Y258: Python's `client.trust` forgot which nodes had left](clients/bugs/y258-pythons-trust-forgot-who-had-left.md): Three ways to verify a certificate in Python took an approval on a removed node's receipt. Each now knows the keys that have left.
- [Y283 to Y285: three faults in the read of reports](clients/bugs/y283-three-faults-in-the-read-of-reports.md): The fix of K33 let a wait pay after a freeze, stopped distant payers, and missed `verify --approved`.
- [Y311 and Y312: the Python and TypeScript clients wait long in an overload, and at a silent node](clients/bugs/y311-y312-python-and-typescript-wait-long.md): Open. They send a shed open again until their timeout (Y311), and take 3 s to leave a node that has fallen silent (Y312). Neither gives a wrong answer.
- [Y370: a damaged proof passes for a gap](clients/bugs/y370-a-damaged-proof-passes-for-a-gap.md): A balancer that damaged an approval's proof, in place of stripping it, made a Python payer that allows gaps pass that approval for good. The payer now fetches the certificate by itself, and never passes an approval that it cannot read.
- [Y381: one passing refusal ended a TypeScript inbox](clients/bugs/y381-one-refusal-ended-a-typescript-inbox.md): The failure of a late committee's read was kept for ever. It now ends only the stream on which it came.
- [Y410: a feed that allows gaps paid approvals that it knew were lost](clients/bugs/y410-a-feed-paid-what-it-knew-was-lost.md): Python's and TypeScript's feeds told of the loss, and on the same page handed over an approval that they had read before it. Such an approval is now owed, and is read again first.
- [Y420: a Rust payer paid nothing under a small quota](clients/bugs/y420-a-rust-payer-stalled-under-a-rate.md): `Approvals` gave up at each refusal for its rate, and every new try needed more requests than the rate let through at once. It now waits for the rate, as the executor does.
- [Y500: a library's inbox ends at a thaw while both stores are down (open)](clients/bugs/y500-an-inbox-ends-at-a-thaw-while-the-stores-are-down.md): It is what the fix of Y372 left. `quorate signer` goes on.
- [Y501: a series of exports showed a lost decision's first outcome](clients/bugs/y501-a-series-showed-a-lost-decisions-first-outcome.md): Mended.
- [Z1: A stopped decision was paid on the receipt of a node that had left](clients/bugs/z1-a-departed-nodes-receipt-was-paid.md)
- [Z50: an edited export is called complete, though it lacks an approval](clients/bugs/z50-an-edited-export-lacks-an-approval.md): Fixed for a minority of wrong clocks. A list that was signed under one fast clock, beside one dead node, vouched for a time that had yet to come. It now signs the time of the log.
- [Z51: an open that was called refused ran later](clients/bugs/z51-a-refused-open-runs-behind-a-balancer.md): A client took its first attempt for the only copy, though a balancer may have repeated it. A stream now carries no write until it is too late to repeat the stream, and an answer over HTTP/1.1 shows whether anything has read it on the way.
- [Z52: a payment began 3 s after a freeze](clients/bugs/z52-a-payment-after-a-stalled-volume.md): The volume of the executor's state stalled in the middle of a launch, after the permit's last check.
- [Z53: a balancer hides an approval, and a payer of 0.9.0 pays a key that left](clients/bugs/z53-a-hidden-approval-and-an-old-payer.md): The feed's pages were not signed. Now a node signs each for its reader's query and nonce. A committee that was stamped at level 7 misled the payers of 0.9.0, so such a founding now waits for `finish-upgrade`.
- [Z54: the page took a failed read for an empty list](clients/bugs/z54-the-page-took-a-failed-read-for-an-empty-list.md)
- [Z58: the executor hung for good, in three ways](clients/bugs/z58-the-executor-hung-for-good.md): A launch could block the daemon's thread for ever, and not even SIGTERM ended it. Signers and watches had the same launch.
- [Z59: a signer's backlog lets another committee's decisions expire](clients/bugs/z59-a-backlog-expires-other-decisions.md): A decision that had become late waited behind the timely ones of every committee. Committees now take turns. This was a regression of 0.10.0.
- [Z60: a bulk feed stalls behind nginx, and clients leave their balancer](clients/bugs/z60-two-stalls-behind-a-balancer.md): An attestation of 200 long names was too long a request for nginx. A client dropped its balancer's address together with the nodes that had it.
- [Z61: links and words of the page and the console mislead](clients/bugs/z61-the-page-and-the-console-mislead.md): Mended in part. The console still shows a change of policy as two hashes, and the page lacks some words.

## Paying from vaults

- [The Ethereum node is many nodes](payments/a-hostile-ethereum-node.md): Two answers are joined only through a block's hash. What cannot be joined is `unknown`, or is asked again.
- [The gate](payments/the-gate.md): One program holds the asset keys, votes last and keeps the only record of limits. A mark in the token shows up an old copy of that record.
- [The relay keeps no file](payments/the-relay.md): The gate's record says what is owed, and an account's nonce says what is mined. So the relay is a loop of its own, and not a program under `quorate executor`.
- [What the gate trusts](payments/what-the-gate-trusts.md): The gate acts only on what one signed read shows, in the generation that the open names. It infers nothing from dates, from its clock at a start, or from the shape of a rule.

### Bugs

- [Y131: The gate could not go back to 0.10.0](payments/bugs/y131-the-gate-could-not-go-back.md)
- [Y132: A late approver backed a wait](payments/bugs/y132-a-late-approver-backed-a-wait.md)
- [Y133: Two relays offered the same funds](payments/bugs/y133-two-relays-offered-funds-twice.md)
- [Y134: A plain payment read `unknown` as it was mined](payments/bugs/y134-a-plain-payment-read-unknown.md)
- [Y135: A stop during the gate's restart waited 30 s](payments/bugs/y135-a-stop-during-the-gates-restart.md)
- [Y136: A relay that started without Ethereum carried nothing](payments/bugs/y136-a-relay-that-started-without-ethereum.md)
- [Y137: A new record was never taught the roster](payments/bugs/y137-a-new-record-was-never-taught-the-roster.md)
- [Y155: a series of exports counted the voucher of a revoked gate's key](payments/bugs/y155-a-series-of-exports-across-a-revoked-gate-key.md): What `verify` counted depended on the order of the files, which was a way round the fix of Z13. It now judges vouchers once all files are read.
- [Y156: a rotation swaps the gate for another member, and no review warns](payments/bugs/y156-the-gate-is-swapped-for-a-person.md): Mended: the review warns. It was a way round the fix of Z11.
- [Y157: two rotations take the gate out of a tier, and the second has no warning](payments/bugs/y157-the-gate-is-dropped-in-two-steps.md): Mended: the review warns. It was a way round the fix of Z11.
- [Y217: an upgraded gate dropped a stop, and paid that reference after a restore](payments/bugs/y217-an-upgraded-gate-dropped-a-stop.md): The gate guessed its keys of 0.10.0 from its vouchers, and sealed only the stops under those. It now seals every stop of a transfer. No release had this bug.
- [Y223: the gate's upgrade paid nothing for a whole time lock](payments/bugs/y223-the-gates-upgrade-paid-nothing-for-a-time-lock.md): Fixed. The steps swapped the gate before the rotation, and the relay's health did not show that the gate had no key of the vault.
- [Y224: going back with a gate was said to lose nothing](payments/bugs/y224-going-back-with-a-gate-was-said-to-lose-nothing.md): Fixed in the manual, which now gives the steps and their price. The cure of Z5 had changed both, and also what `--revoke` does at the upgrade.
- [Y300: a stop that read `interrupted` was not sealed, and was paid after a restore](payments/bugs/y300-a-stop-that-read-interrupted-was-not-sealed.md): Where the gate could not vouch `never`, it kept nothing. It now seals `unknown` too.
- [Y301: the relay missed a stop in a short stall, and called itself healthy](payments/bugs/y301-the-relay-missed-a-stop-in-a-short-stall.md): The relay learned of stops from the inbox, which tells only of open decisions. It now follows the feed of outcomes.
- [Y302: a lost approval kept its share of a limit](payments/bugs/y302-a-lost-approval-kept-its-share-of-a-limit.md)
- [Y303: fast clocks of the shard ended an approval, with a false alarm of theft](payments/bugs/y303-fast-shard-clocks-ended-an-approval.md)
- [Y304: the page's server did not resend a stop](payments/bugs/y304-the-pages-server-did-not-resend-a-stop.md)
- [Y305: a promise of 0.10.0 was paid although its wait rested on a revoked key](payments/bugs/y305-a-promise-lost-its-approvers.md)
- [Y306: a relay stayed with a node of 0.10.0](payments/bugs/y306-a-relay-stayed-with-a-node-of-0-10-0.md)
- [Y373: no alarm for an approval that is given up](payments/bugs/y373-no-alarm-for-an-approval-that-is-given-up.md): Under a record that had replaced a lost one, the relay missed its alarm if a backend's question ended the payment first. The alarm now goes by the decision's outcome.
- [Y380: after a spell of fast clocks, the relay missed stops and called itself healthy](payments/bugs/y380-the-search-for-stops-went-blind.md): The search kept its place by the shard's clocks, and never moved it back. It now begins again when they have gone back.
- [Y382: each vault fetched the same parents of the final block](payments/bugs/y382-each-vault-walked-the-same-parents.md): The cache of parents was filled only after each call. One vault now fetches a parent while the others wait.
- [Y383: an old rejection closed its reference for good](payments/bugs/y383-an-old-rejection-closed-its-reference.md): The gate sealed `unknown` for a rejection that it could not vouch for. It now gives that answer and keeps nothing.
- [Y411: a passing refusal made the relay skip stops for good](payments/bugs/y411-a-passing-refusal-hid-stops.md): The relay took any refusal of a certificate for its loss, even one of its token. It now passes over a stop only if the refusal says that it is gone.
- [Y440: an upgraded gate signed a false `never` of 0.10.0 anew](payments/bugs/y440-an-upgraded-gate-signed-a-false-never.md): Mended. It broke promise G, and no release has it.
- [Y445: an export showed a failed transfer like a paid one](payments/bugs/y445-an-export-showed-a-failed-transfer-like-a-paid-one.md): Mended.
- [Y503: a shelved open transfer slows its vault while both stores are down (open)](payments/bugs/y503-a-shelved-open-transfer-slows-its-vault.md): Each new payment of that vault takes about 30 s in place of 2. It costs only time.
- [Z1: The gate paid a stopped transfer on a departed node's receipt](payments/bugs/z1-the-gate-paid-a-stopped-transfer.md)
- [Z2: An interrupted `add` left an address that could not pay, or stopped the gate](payments/bugs/z2-an-interrupted-add.md)
- [Z3: the advice for a hold paid twice](payments/bugs/z3-the-advice-for-a-hold-paid-twice.md)
- [Z4: A paid reference got a verified `never`](payments/bugs/z4-a-paid-reference-was-vouched-never-paid.md)
- [Z5: The manual's steps after a restore and a lost record paid twice](payments/bugs/z5-a-restore-and-a-lost-record-paid-twice.md)
- [Z5: two gates paid one reference twice](payments/bugs/z5-two-gates-pay-twice.md): Each gate keeps its own record, and the service cannot tell two gates with one member's key apart. That key is now made in the token and cannot leave it, so two gates are two members.
- [Z6: A paid transfer read `failed`, and an unpaid or short one `paid`](payments/bugs/z6-wrong-answers-about-a-payment.md)
- [Z8: A tier's wait was skipped](payments/bugs/z8-a-tiers-wait-was-skipped.md)
- [Z9: A wrong clock at the gate's start freed a limit, or paid late](payments/bugs/z9-a-wrong-clock-at-the-gates-start.md)
- [Z10: An idle gate learned of no epoch and no stop](payments/bugs/z10-an-idle-gate-learned-nothing.md)
- [Z11: a review named the wrong payee, and a rotation dropped the gate](payments/bugs/z11-a-review-named-the-wrong-payee.md)
- [Z12 and K76: A transaction with too little gas, or a low tip at the cap, blocked its vault](payments/bugs/z12-a-nonce-that-no-vote-could-free.md)
- [Z13: monthly exports did not reconcile](payments/bugs/z13-monthly-exports-did-not-reconcile.md)
- [Z14: A rollup's fee passed `max_fee`, and unfunded transfers were signed](payments/bugs/z14-offers-that-the-vault-could-not-pay.md)
- [Z15: Large opens stopped a vault, a slow Ethereum node stretched waits, and a rate limit starved all vaults](payments/bugs/z15-one-round-shared-every-failure.md)
- [Z16: A stale PIN locked the token](payments/bugs/z16-a-stale-pin-locked-the-token.md)
- [Z16: The gate refused every node of a restored fleet](payments/bugs/z16-the-gate-refused-a-restored-fleet.md)
- [Z17: Transfers were stranded by a new key, an edited policy or a long wait](payments/bugs/z17-transfers-were-stranded.md)
- [Z18: A pruned Ethereum node silenced the relay, and a lagging one raised false alarms](payments/bugs/z18-pruning-silenced-the-log-and-lag-raised-alarms.md)
- [Z19 and K101: wrong exit codes and messages around payments](payments/bugs/z19-wrong-exit-codes-and-messages.md)

## Speed

- [The verifier on Zen 3](speed/avx2.md): The AVX2 engine, measured and tuned on a processor that has no IFMA.
- [A quarter in reserve](speed/a-quarter-in-reserve.md): Each of a calm rotation's two waves leaves out a different quarter of a large fleet, so a node syncs 1.5 times for a rotation in place of twice. In a model of 3,000 witnesses that also makes the rotation up to 17% quicker, and among 100 with disks of their own about 10% slower.
- [Batching: one beat](speed/batching.md): Busy nodes seal their batches on one beat.
- [A decision's cost by thread, and what was tried on each](speed/by-thread.md): Nothing had slowed the plain build. Without IFMA half of the cost is the verifier, fewer entries could save 4%, and the beat is the only large lever outside it.
- [What limits five large machines](speed/ceiling.md): What limits five large machines: the loop, and then the wire.
- [Making governance cheap](speed/cheap-governance.md): Followers take their leader's word for a rotation's signatures, fronts remember sound keys, and strides are applied in sips.
- [Crowding: a hot committee on a small, shared machine](speed/crowding.md): A node that waits for a core gets larger batches and fewer shards.
- [Attempts at the disk's row and the loop's](speed/disk-and-loop.md): Six changes to the product and eleven other ways to sync gained at most 1% each. The disk's row is the price of two syncs, and the loop has no large part left.
- [The figures of earlier releases](speed/earlier-figures.md): The manual's figures for 0.2.0 to 0.7.0, as they stood.
- [Fewer writes and pages for busy streams](speed/fewer-writes.md): Four ways to write less often to signers and executors. Two were kept, and each saves about 1%. Half of 0.7.0's CPU is still missed.
- [The figures of 0.8.0](speed/figures-of-080.md): The release beside 0.7.0 and PostgreSQL. It is cheaper under load, but light loads gain nothing, and an idle node holds more memory.
- [The first working version](speed/first-working.md): The version against which later ones are measured.
- [Huge pages for a busy node](speed/huge-pages.md): Huge pages for a busy node's whole heap.
- [Lasting loads](speed/lasting-loads.md): A leader is judged by its best and an heir by its worst. That took six shards on equally robbed machines from about 40 elections in 15 s to four or five, and left the tail much as it was.
- [Idle and light nodes](speed/light-nodes.md): An idle shard slows its heartbeats to two a second, and a light node of a large fleet seals every 16 ms.
- [What a beat costs the loop](speed/loop-cost.md): What a beat costs the loop, and why that was not halved.
- [Every run behind the figures](speed/measurements.md): Every run behind the published figures.
- [A node's threads and connections](speed/node-threads.md): A node's threads, connections and memory, before it had fronts.
- [Notices in their final bytes, receipts' checks, and fewer writes](speed/notices-receipts-and-writes.md): Six small changes take about 7 µs off a decision with signers, by races of their parts. Larger calls of the verifier, rustls's unbuffered interface and the allocator's options do not pay.
- [One path for a vote](speed/one-path-for-a-vote.md): A lone request is now a batch of one, and a vote is decoded in place and judged in one pass. That saves an estimated 2 µs of a decision's 107. The budget's rows stay far above the model's.
- [The optimised build](speed/optimised-build.md): The build that a profile guides, and the settings that gained nothing.
- [Signing receipts together](speed/receipts.md): Signing a page's receipts in the verifier's lanes.
- [Recovering in the gap between two faults](speed/recovery-between-faults.md): Level 8 was not worse than 0.9.0 under faults or in a storm: three runs a side had misled us. But both lost up to several percent of their decisions when faults came a second apart, because a leader paced a follower that its quorum waited for, and clients slept on after an outage. With both mended, the run approves 99.95%.
- [Storms of rival proposals](speed/rival-storms.md): What makes a storm of rival proposals dear, and what was cut.
- [The roofline, and how far the product is from it](speed/roofline.md): What a decision must cost, the product beside that, and stalls beside a starved or paused node.
- [Three thousand nodes: what was tried, and what is still missed](speed/scale.md): What was tried on 3,000 nodes, and which aims are missed.
- [Sealing as soon as the clocks are read](speed/sealing-on-the-clocks.md): A leader asks for its followers' clocks at the beat and seals when they are back, so a write waits half a beat where it waited one and a half, and a busy node can afford a beat of 8 ms.
- [Sheaves, and what else was tried on the data path](speed/sheaves.md): Votes and small opens travel as one request for each shard. That takes 15% off the core, which does not show in whole nodes; the goal of 1.5 times is missed.
- [Taking a storm's signatures off the loop](speed/signatures-off-the-loop.md): Spare threads decode and check an entry while it is committed, and the loop never waits for them. That halves the rotations' tail in a storm, and misses the goal. A proposal's vote is still logged whole, since seats, sheaves and a tally would save a twentieth of a loop and put the check back on it.
- [Small costs of a request and an entry](speed/small-costs.md): Local changes gain 1% of the loop at most. The profile from which a redesign should start.
- [What streams and certificates cost](speed/stream-cost.md): What streams and certificates cost, and what was cut.
- [The figures of 0.10.0](speed/the-figures-of-0100.md): Against 0.9.0, the peak gives 1.16 times the decisions per core where the goal was 1.4. Storms and regions are quicker, but calm rotations are slower, and 3,000 nodes on one machine are much slower.
- [The mark in the second wave](speed/the-mark-in-the-second-wave.md): A calm sealed rotation takes two waves in place of three. That saves 4.6 of 25 ms on 60 simulated nodes, and a wake on every node. Five real nodes gain only 2 ms, and stay at 1.4 times 0.9.0. Its committee's opens now wait for a synced wave, as they did in 0.9.0.
- [The shelf at the peak](speed/the-shelf-at-the-peak.md): Opens stalled because outcomes left memory by a timer, before the index had them. They now stay until it has them, and an open's p99 with a shelf is 66 ms, not 17 s. The shelf's own threads take 4% of the CPU, which is near their limit. The whole cost is 9 to 12%, and a vote's p99 is 20 ms longer, so both goals were missed. With the looks of level 9, a shelf adds 8 to 15% to the CPU, and under a fifth to the p99.
- [Three regressions from 0.7.0](speed/three-regressions.md): A lone writer and an idle node paid for huge pages that came too early and never left. The long tail of `readers.toml` did not repeat, and was probably the generator's.
- [Waking on a clock](speed/ticks.md): Waking the loop on a clock saved at most 8%, for too long a wait.
- [The signature verifier](speed/verifier.md): Our own Ed25519 verifier, with a table for each key.
- [What a calm rotation waits for](speed/what-a-calm-rotation-waits-for.md): Of the 12 ms that level 8 added to a rotation in the simulator, 5 were a wait for the next beat, which is gone. The rest is a second synced wave and the activation's commit. On larger fleets, a token bucket that was sized for one wave cost 3 ms more.
- [What a wake costs, and which ones can go](speed/what-a-wake-costs.md): A witness's loop now wakes two and a half times for a wave, and an idle witness six times a second. A light follower syncs once for a batch. What is left is about 140 µs of cold code for each wake, in which nothing is large.
- [What holds a storm back](speed/what-holds-a-storm-back.md): The leader's window capped a storm's votes just below their rate once commits took 30 ms, whatever the CPU. That is mended, though few real runs show it. Four attempts to cut the loop's work gained too little to show. The loops are still full, so the goal of 250 ms is missed.
- [What the fixes of 0.9.0 cost together](speed/what-the-fixes-of-090-cost.md): At the peak, a decision costs up to 7% more CPU than in 0.8.0, and a write waits about 4 ms longer.
- [What the fixes of level 8 cost](speed/what-the-fixes-of-level-8-cost.md): Level 8 has no measurable cost at the peak, with or without signers. It did worse than 0.9.0 in a storm of rival proposals, and under faults two of its three runs approved less than 99% of their decisions. No run broke a promise. Later runs showed that neither difference was a regression.
- [What the first fixes of level 9 cost](speed/what-the-fixes-of-level-9-cost.md): The gate is as fast as in 0.10.0, within the noise. The main job approves 99.9% under faults. After the later fixes, the peak needs the same CPU as in 0.10.0, within 1.1%.
- [Where the time goes](speed/where-the-time-goes.md): With 3,000 nodes at the peak, a write takes five times what the hardware needs and the nodes use ten times the CPU. Half of that CPU is witnessing, the machines mostly wait, and the last ones are those whose hosts withheld their cores.
- [Signers and an executor at the peak](speed/whole-job.md): What the whole job costs beyond the votes, and how one executor came to keep up.
- [What witnessing costs](speed/witness-cost.md): The price of witnessing a rotation before it is reported.

### Bugs

- [K80: stolen time sheds a calm load](speed/bugs/k80-stolen-time-sheds-a-calm-load.md): A surge that the node could carry met the ceiling on opens, if its host stole time meanwhile. And one stall shed whatever came next.
- [Y183: since 0.10.0, a founding takes twice the waves](speed/bugs/y183-a-founding-takes-two-gates.md): Fixed. Each new shard had a second record witnessed just after its first ones, when the nodes had stopped resting.
- [Y189: every witness read its whole store back twice a minute](speed/bugs/y189-every-witness-reread-its-store-twice-a-minute.md): Mended. In a fleet of over 64 nodes, passes over the witness's store now lie up to ten minutes apart.
- [Y190: a new leader's first gate queued behind a storm](speed/bugs/y190-a-new-leader-queued-behind-a-storm.md): Mended before any release. That gate now passes the collector's window at once.
- [Y233: in an overload, votes wait three times as long as in 0.10.0](speed/bugs/y233-votes-wait-longer-in-an-overload.md): Mended in part, with Y241. The votes of an overload's first opens still wait longer.
- [Y234: a starved leader with little to do can stay for over eight seconds](speed/bugs/y234-a-starved-leader-with-little-to-do-stays.md): One likely cause is mended, but the long stay did not show again, with or without that. So it stays open.
- [Y241: under a client of 0.10.0, overloaded nodes let decisions expire](speed/bugs/y241-an-old-client-drowns-new-nodes.md): If a host stole time from overloaded nodes, 10 to 20% of the decisions that they accepted from a Rust client of 0.10.0 expired. The overload lay in the client, behind its window, and the nodes now take a full window for a long wait. That ended the expiries in four real runs of five.
- [Y376: a large batch on starved nodes keeps out brief opens](speed/bugs/y376-a-large-batch-keeps-out-brief-opens.md): A batch's full window passes for an overload, and the node then refused that credential's brief opens for 15 s after the batch. A calm node now spares a connection's few brief opens. They are still refused during the batch.
- [Y386: beside a dead shard, an idle node refused opens of sound shards](speed/bugs/y386-a-dead-shard-passes-for-an-overload.md)
- [Z80: nearly every expiry makes every node sync](speed/bugs/z80-every-expiry-makes-every-node-sync.md): Fixed at level 9. A lease that was taken after an expiry seldom covered the shard's next one. At the peak, nodes with no replica took 67 of 98 cores.
- [Z81: leaders hand over where all machines fare alike](speed/bugs/z81-leaders-hand-over-by-noise.md): A pressed leader picked whichever follower looked best at that instant. It now compares what has lasted.
- [Z82: a request stayed with a dead replica](speed/bugs/z82-a-request-stays-with-a-dead-replica.md): A request that had moved twice stayed with its third node, even if that was silent. A small one now leaves whenever some other node answers.
- [Z83: a storm sent each link five times](speed/bugs/z83-a-storm-sent-each-link-five-times.md): Lateness made the relay repeat a storm's links, which made the nodes later. That is mended. A storm is still more than 100 shared machines can do in two seconds, so it now queues at the collector.
- [Z83: 3,000 nodes carry less than 300 on the same machines](speed/bugs/z83-three-thousand-nodes-carry-less.md): Mended in part. At twice the peak they held requests for 48 s, and a storm made 99,790 decisions expire. They have since carried twice the peak, but a storm still holds writes up.
- [Z84: after a power cut, 3,000 nodes are ready only after 17 s](speed/bugs/z84-a-large-fleet-is-slow-to-be-ready.md): Mended in part. Two pauses of a boot went by the fleet's size alone, and now go by a node's starvation too. The slowest machine still takes seconds to open its data, and a start under load is not clearly quicker.

## Checking

- [Security advisories](testing/advisories.md): The locked dependencies, checked against known advisories.
- [Seeds that can find what reviews found](testing/aimed-draws.md): Growth, moves, last copies and lost segments, drawn by the seeds.
- [A custody firm's jobs, from the manual alone](testing/a-custody-firm.md): A newcomer to the project explained the promises back, did a firm's four jobs, and tried to get wrong results from rules, passkeys, wallets and plans. The service gave none. The command line gave two, and both are mended.
- [A custody firm's jobs again, after the manual was rewritten](testing/a-custody-firm-again.md): A second newcomer did all four jobs without reading any source. Three needed no mend. In the fourth, the guide's payment script silently left one of two approvals unpaid.
- [Each test has a network of its own](testing/a-network-for-each-test.md): nextest starts every test in a new network namespace, so no test can take another's port.
- [A newcomer does the tutorial and three incidents](testing/a-newcomer-and-three-incidents.md): The tutorial and all three incidents succeeded from the manual alone. The stumbles were things that the manual did not say, and the runbook was rewritten by symptom.
- [A newcomer follows a vote and a rotation through the code](testing/a-walk-through-the-code.md): The map named crates but no file or function, so both paths had to be found by listing files. It now gives both, and 77 comments on them were rewritten or added.
- [Planted bugs live in the source, and share the tests' build](testing/bugs-planted-in-the-source.md): About a hundred bugs behind a macro replace 730 patches. They move with their code, need no build of their own, and are never shipped.
- [Checking every answer at 700,000 requests a second](testing/checker.md): Each answer under load is held between two bounds, with no search.
- [Checking references, holds and alarms from outside](testing/checking-references-from-outside.md): The outside check's rules for references, holds and alarms.
- [Checking R and F from outside](testing/checking-r-and-f-from-outside.md): Allowances come from what the check did, never from what the service says.
- [Checking S and standing alarms from outside](testing/checking-s-from-outside.md): How a clearance is bounded from outside, and a late watch that had never begun.
- [A check of five redesigns by a model that wrote none of them](testing/checking-the-redesigns-of-080.md): Real nodes and fresh seeds showed no wrong answer and no loss. They found one bad command, one slow answer, and two weakened tests.
- [A check of vouching, ticks and the changed tests, by a model that wrote none of them](testing/checking-vouching-and-ticks.md): No wrong answer was found. Two judges had become too lenient, the independent check had two faults of its own, and its full run failed.
- [CI that builds once, and runs its stages side by side](testing/ci-side-by-side.md): From 42 to 47 minutes to under twelve, with no test dropped.
- [Copies, stops and keepers on real processes](testing/copies-stops-and-keepers-on-real-processes.md): A tester who wrote none of them tried the cures of V31, M13, T14 and C7, and the stoppers. No answer was wrong. One kind of child escaped the executor's kill, which is mended, and a time lock left T14 open, which is mended too.
- [Holding later versions to what 0.1.0 stored](testing/fixtures.md): Data that each release wrote is kept, and must open whole.
- [What fuzzing found](testing/fuzzing.md): What the fuzzers found.
- [One committee from many lanes, and a client that notices silence](testing/generator.md): Many lanes of the load share one committee by reading its chain.
- [Guards behind guards](testing/guards-behind-guards.md): Why tests stopped reaching the guards that they were written for, and what reaches each now.
- [Recorded holds and the stores' changes against age, on real processes](testing/holds-and-aged-stores-on-real-processes.md): No payer of this release paid what promise S holds, nothing confirmed was lost, and no list was short. The fence for old payers missed the executor of 0.8.0, and one sentence of the promises claimed too much. Both are mended, and three lesser finds are open.
- [Schedules aimed at pairs of mechanisms](testing/hostile-rounds.md): Schedules aimed at restarts and moves, two mechanisms at a time.
- [Hostile rounds: retention, locks, the feed, restores and references](testing/hostile-rounds-history.md): The same for retention, locks, the feed, restores and references.
- [The known issues, by id](testing/known-issues-by-id.md): The manual lists open bugs by symptom and names no ids. This table leads from the id that a test or a journal entry uses to its row.
- [Checking losses and safe defaults from outside](testing/losses-from-outside.md): Real fleets went through rollbacks, forks and restores beside wrong clocks, with every kind of reader. An export and both watches had a fault each.
- [What is open in 0.11.0](testing/open-finds.md): The suspected bugs, untried leads and missing checks that the known issues do not list.
- [The seeds that failed, and why](testing/open-seeds.md): The cause of each rare seed that failed.
- [All planted bugs of 0.8.0, from one build](testing/planted-bugs-in-full.md)
- [Requests at their limits](testing/requests-at-their-limits.md): Small nodes under every request at its limits.
- [Results of the independent check](testing/results-of-the-independent-check.md): What `audit/run` checked on releases before 0.8.0, also under real power cuts.
- [Trying to break the last fixes of 0.8.0](testing/reviewing-the-last-fixes-of-080.md): A model that wrote none of them read each fix, and attacked it. It found a hang in sound fleets before that landed, answers that crossed after a fork, and one wait that is now a known issue. The final code broke no rule.
- [Model-checking rollbacks](testing/rollback-model.md): The rollback protocol has a model that was written apart from the code.
- [Seals, found commits and excused nodes on real processes](testing/seals-and-excuses-on-real-processes.md): Nine runs of the bench and part of the independent check found no broken promise at `03d335b6`. It was a short trial with the existing checkers, and it aimed no fault at the moment of a seal.
- [Random seeds judge losses against the true time](testing/seeds-against-true-time.md): No wrong clock or loss excuses a history or a reader, and three quick schedules meet what the ordinary seeds are too thin for.
- [Seeds with traps](testing/seeds-with-traps.md): Seeds from 2,000,000,000 on plant a foreign entry, send a thief's vote, unpack an old copy over a disk, and crash a node just after it has deleted a roll. Each of seven planted bugs now fails 6 to 16 of 120 seeds.
- [The simulator, and what it found](testing/simulator.md): The shipped code runs under seeded faults, and what that found.
- [Plots, and what the simulator forgave](testing/simulator-plots.md): Plots line up the faults that chance does not.
- [Six cures of level 8, tried on real processes](testing/six-cures-on-real-processes.md): A model that wrote none of them tried the cures of M13, M104, T14, V10 and D2, and old executors beside rejections with reasons. It found no wrong answer and no loss. D2's own case, machines that resume with their memory, was not reached.
- [Testing level 9, and then its mends](testing/testing-level-9-and-its-mends.md): Three testers took the whole system, and six more then took the fixes. Each second tester found a way round a fix, or a bug that a fix had brought.
- [Tests and documents that gave way](testing/tests-that-gave-way.md): Which weakened tests and promises of 0.8.0 are restored, and what a second reader said of the tests that changed since.
- [A suite that is quick and steady on two cores](testing/test-suite.md): How the suite stays quick and steady on two cores.
- [The independent check on level 9](testing/the-audit-on-level-9.md): Two full runs of `audit/run` passed, with 3.9 million calls under 274 faults. They found three bugs in the check, one of which explains most of its failures on 0.10.0. **A third run, on the release candidate, failed.** It broke one rule by a bug of the check, and one by an old and harmless bug of inbox streams, which is open. A fourth passed, with that bug still there.
- [The floor, stamps and signed reads on real processes](testing/the-floor-stamps-and-signed-reads-on-real-processes.md): A model that wrote none of these tried to break them from the manual, with the command line, release 0.9.0 and a relay of its own. It found no loss and no wrong payment, and two smaller faults.
- [A second reading of the last changes in 0.8.0](testing/the-last-changes-of-080.md): Five late changes were read against the code that they replaced. We found no wrong answer, one needless refusal and one stricter read.
- [The last check of release 0.8.0, by a model that wrote none of its features](testing/the-last-check-of-080.md): The final code broke no rule. Before that, a repair that could destroy the last sound copy of an entry was reverted, and two changed tests were tightened.
- [The last check of release 0.10.0, by a model that wrote none of it](testing/the-last-check-of-0100.md): In 5.4 million calls under 277 faults, the release candidate gave no wrong answer. No run of it was clean, since six waits ran out on a very busy machine. Earlier the check found a node that never became ready, which is mended.
- [The last cures of level 8, tried on real processes](testing/the-last-cures-on-real-processes.md): A model that wrote none of them tried the cures of C7, E33, M96, B13, B23, D2 and V27, and ran the older scripts that were left. It broke C7 in two ways, which are now mended, and saw one silent run of an executor that it cannot explain. The others held, but B23's last case was not reached.
- [The scripts that first showed each bug, run on level 8](testing/the-older-cases-on-0100.md): On the release candidate, 76 of the 77 scripts that ran for the bugs of 0.8.0 exit with 0, and the other shows a known issue. So do 16 of 17 for the bugs of 0.9.0, and the other does once it takes the check's mended damage. None showed a loss, a wrong answer or a regression.
- [The shelf, tried on real processes](testing/the-shelf-on-real-processes.md): A model that wrote none of the shelf killed its nodes, rolled them back and spoiled its stores. No answer was wrong. The scrubber never mended a pack that was cut to no bytes, so a second fault could lose it. `bbb3babc` has the fix.
- [The testers of the release](testing/the-testers-of-the-release.md): Three testers took the whole of 0.11.0, one ran all the first cases again, and two then took the last fixes. They found narrow ways to a wrong payment or answer, of which one stays open, and two of the last fixes brought new bugs. Two last records of clients' requests broke no promise, but the very last tester found one more narrow loss and a stall, which are open.
- [Trying to get a thief paid](testing/thief-from-outside.md): A model that wrote none of the reports played a stolen key on real processes. It got the thief paid in three ways. Two are fixed, and the third is the design's own rule.
- [K106: three scripts that passed only with their own seed](testing/three-scripts-and-their-seeds.md): Two had shown faults of the nodes, which were mended without the list of finds being told. The third had a premise that held only by luck.
- [Trying the kept list of peers](testing/trying-the-kept-list.md): A model that did not write it tried the cure of M102 on real processes. It held in four schedules. In a fifth, an operator's mistake left two nodes refusing a third, while the status said `healthy`.
- [Trying the token and the timelines](testing/trying-the-token-and-the-timelines.md): A model that wrote neither tried both cures on real processes. They held in their own cases, and two ways to undo a rotation are left beside them.
- [Two hundred vaults, by an outsider](testing/two-hundred-vaults.md): A newcomer set up 200 vaults from the manual at the first try, and got no wrong payment. Seven faults were found and mended, of which the worst called a paid reference `unsigned`.
- [Two late locks across regions](testing/two-late-locks-across-regions.md): Seeds 2000710345 and 5447 each open a time lock later than the judge allows. They are Y193, which a higher cap has mended, and Y194. Neither opens a lock early.
- [What 0.8.0 admitted, and what became of it](testing/what-080-admitted.md): Each shortfall that this journal listed at release 0.8.0, with its fix, its test or its limit.
- [What releases 0.2.0 to 0.9.0 changed, and what their fixes cost](testing/what-each-release-changed.md): The full lists of fixes, additions and gains of each release up to 0.9.0, with the figures and the costs that the changelog used to give.
- [What gave way on the way to 0.10.0](testing/what-gave-way-in-0100.md): A model that wrote none of the changes read every changed test, judge and promise. No test of a fault was loosened to hide a failure, but six known issues had been closed too early, and three tests and one check cover less.
- [What is left after 0.10.0](testing/what-is-left-of-level-8.md): Where the main job, the losses, payments, the shelf and the tidying stand against their goals, and what to do next, in order.
- [What is left of level 9's fixes](testing/what-is-left-of-level-9.md): The open bugs in the order in which to take them, the promises that became narrower, and the checks that have not run.

### Bugs

- [A newcomer could not read past a founder that reached only it](testing/bugs/a-newcomer-reads-through-one-founder.md)
- [Twenty-five places where the documents disagreed](testing/bugs/docs-disagreements.md)
- [G5: The bench called a full pool a violation](testing/bugs/g5-bench-and-the-pool.md)
- [G6: The changelog said that clients of 0.2.0 go on working](testing/bugs/g6-changelog-on-0-2-0.md)
- [M127: the checker held that an open decision cannot lose its certificate](testing/bugs/m127-an-open-decision-can-lose-its-certificate.md): A lost history took an open decision's request and left the decision, and the checker took that for a breach of F.
- [M129: the simulator's operator corrects a very slow clock too late](testing/bugs/m129-the-operator-corrects-a-clock-too-late.md): A proposal rightly waited for the clocks, and the judge gave up just as the operator corrected one.
- [T9 and T11: two places where the simulator had given way](testing/bugs/t9-t11-two-lenient-stages.md)
- [The bench took an outage for missed notices](testing/bugs/the-bench-took-an-outage-for-missed-notices.md): A test of the inbox failed on a slow restart, and passed when notices were dropped.
- [Two tests did not wait for the whole answer](testing/bugs/two-tests-did-not-wait-for-the-whole-answer.md): Two tests of real processes failed now and then, since each went on from a status that was still incomplete.
- [V30: the independent check's own damage could be past repair](testing/bugs/v30-the-checks-damage-was-past-repair.md): Eight random wrong bytes in every file sometimes spoilt both copies of one record. The node rightly exited, and the check called that a failure.
- [X1: a founder that was called took the true ledger, and forgot the call](testing/bugs/x1-called-founder.md)
- [X3: Six fault tests were weakened after they failed](testing/bugs/x3-weakened-tests.md)
- [X4: Judges that excused too much](testing/bugs/x4-lenient-judges.md)
- [X6: The fuzzers had not been run, and found two panics](testing/bugs/x6-fuzzing-finds.md)
- [X7: A browser test hung for good](testing/bugs/x7-browser-test-hangs.md)
- [X9: Tests of wrong clocks failed now and then, on a process id that came round again](testing/bugs/x9-faketime-fails-on-a-reused-pid.md)
- [X10: A Python test passed only before the cluster's first restart](testing/bugs/x10-a-test-needs-the-first-generation.md)
- [Y213: a test of backups needed a node that had stopped writing](testing/bugs/y213-a-test-of-backups-needed-a-still-node.md): Fixed in the test. It took for granted that the witness's file does not change between two backups, which a timer of 300 ms had made true.
- [Y225: three checks of the gate had lapsed](testing/bugs/y225-three-checks-of-the-gate-had-lapsed.md): Fixed in the tests. Moving the gate's key into its token had left three facts untested. Restoring one showed a mistake in the seeded thief (Y226).
- [Y232: nothing checked an open that the bench dropped](testing/bugs/y232-nothing-checks-an-open-that-the-bench-drops.md): The bench dropped an open that was not admitted, exited with 0, and did not check that the open had no effect. It now checks that, and says how many it dropped.
- [Y310: the bench took a quota's refusals for broken promises](testing/bugs/y310-the-bench-took-a-quota-for-a-breach.md): On a credential with a quota, `quorate bench` reported violations that were none.
- [Y375: two tests failed once each under load](testing/bugs/y375-two-tests-failed-once-under-load.md): One raced a node, and is mended. The other asserted a speed, and no longer does.
- [Y430: The audit's gRPC calls fell behind whenever its client was busy](testing/bugs/y430-the-audits-grpc-fell-behind.md): Fixed. gRPC finished one operation in each turn of the client's event loop, so the audit's waits ran out on a sound fleet.
- [Y431: The audit's flood was no overload on a quiet core](testing/bugs/y431-the-audits-flood-was-no-overload.md): Fixed, by replacing the test. If the nodes carry the flood, the audit repeats it at three times the rate.
- [Y432: The audit exceeded a quota with reads that may now pass it](testing/bugs/y432-the-audit-exceeded-a-quota-with-exempt-reads.md): Fixed. It uses pages of the feed, and the rule is the same.
- [Y510: The audit did not know the executor's hold for a reported key that has left](testing/bugs/y510-the-audit-knew-no-hold-for-a-reported-leaver.md): Fixed in the check. The executor did what the manual says.
