# What gave way on the way to 0.10.0

> A model that wrote none of the changes read every changed test, judge and promise. No test of a fault was loosened to hide a failure, but six known issues had been closed too early, and three tests and one check cover less.

The rule is that a test which is itself wrong is replaced by one as strict, and that no promise gets narrower. I read the difference from `2bce665f` up to `0d661e09`, and the later change to `seeds.rs`. All verdicts come from reading. I ran only the tests that I put back or moved.
An earlier reading of this kind is in [tests that gave way](tests-that-gave-way.md).

## Tests that went with level 6

| Test | Verdict |
|---|---|
| The expected failures of M29, M73, M124, H11 and D2's feed | They follow from the floor. Each needed a node that runs at level 6 |
| `a_damaged_entry_that_peers_merely_lack_is_given_up_only_by_an_operator`, `no_write_off_names_a_key_while_a_node_could_not_read_that`, the two of newcomers in consensus, and that of `--drop-logs` | They follow from the floor. They tested old peers, and no old data |
| The waits for requests without a generation's id | Stricter. Such a request is now always refused, and one that ran before the migration is still answered |
| Old references, reports and revocations in the simulator | As strict. They make their data at level 6, migrate it, and demand the same |
| The two reviews of `finish-upgrade` beside 0.8.0 | As strict. `last_release/floor.rs` demands the names and the holds from the migration |
| The tests of `owner` and of a start's list of peers | As strict. They moved to `owner.rs` and `own_disk/tests.rs`. The one of birth times went with births |
| The backup of version 2 at level 6 | **It covers less.** It was the only half that paid that backup's approval. The fixture has no key to pardon the loss, so the other half can show only the hold |
| Copies under mount points in the first start after 0.8.0, and `no_word_makes_a_directory_count_that_missed_the_last_start_of_the_last_release` | **They gave way, and they covered old data.** Release 0.9.0 refused such a copy by its dates, even with the operator's word. The migration now gives that word and reads no date. E8's old test passes only because its data is of level 8 and is never migrated. E8 is a known issue again. The review could at least warn of such dates |
| The histories of the bench of 0.1.0 | Deleted with their reader, and the changelog says so. It is old data, which 0.1.0 had promised to keep readable, but no fleet's state |
| `named_bookmark`, and Python's roster without pages | They follow from dropping programs from before 0.8.0 |

## Tests whose fault or timing changed

| Test | Verdict |
|---|---|
| Rollbacks that give the copy the present token | As strict. Without the token the node would count the copy as empty, and the tests would no longer reach the rollback. No assertion changed, and `mounts.rs` has the copy without it |
| `a_write_off_that_was_on_one_lost_disk_can_be_given_again` (E33) | As strict. Level 7 keeps the old demand. Level 8 demands the right epoch where the old test demanded no answer, and both end as before |
| `nor_do_two_write_offs_of_nodes_that_come_and_go` (E33) | As strict. Both levels must fail the second order, and level 8 must refuse it for good |
| E33's two expected failures | Stricter. They cut the node off after each of three steps, and name the winner on two nodes |
| `keep_frames_in_order` in `waits.rs` | Accepted. The fault is a zone's return, and it, the seeds and the limit are unchanged. A lasting connection cannot reorder frames, and the simulator's other tests of waits already ran so. I did not trace the failing run myself |
| The sleep in `found_another`, in `timelines/proofs.rs` | Accepted. The tests are new, and the sleep sets their scene. Without it the record may be only on the disks that are then replaced, so there would be no kept timeline. No assertion waits for it |
| The random forks of `kept_logs.rs` | Stricter after resumed machines. The new late rotations pass only with a record each second, which is the lost minute below |
| The four pinned seeds of `seeds.rs` | As strict. They were there to draw a rebuild, and every seed of the search must pass |
| `Script::seeded`, and all foundings | They follow from stamps. The rehearsal keeps the founding at its old moment |
| The counts in `shares.rs`, from 280 to 240 and from 160 to 137 | They follow from the stamp, which costs a seat. The changelog says so |
| H14's test of reports and proposals | **It covers less.** It now runs only at level 7, so nothing shows the overlap at level 8 |
| The store's repairs, which keep one copy of each roll | As strict. Stores without rolls get the old fault, and rolls are new |

## Tests that were reversed or replaced

| Test | Verdict |
|---|---|
| The tests of opens with no reference | They follow from required references. `--no-reference` has lost the old checks for a repeat, and the changelog says so |
| The foundings after a restore or a wipe | Stricter. The thief's founding is refused, where it was held |
| A committee that began frozen on a restored fleet needs no pardon | It follows from stamps, since its founding cannot be an old one |
| A second salvage no longer holds a pardoned committee, and the witnesses name a hold | They follow from recorded holds. The test still demands `unknown` before proving closes |
| The tests of `--routine` | Stricter. Level 8 refuses the removal, and the Rust tests make the old chains at level 7 |
| Python's wait on a key that left in a freeze | **It covers less.** Only the offline verifier still sees such a chain in Python |
| `an_export_is_never_verified_as_complete`, and `--allow-unlisted` for old exports | They follow from signed lists |
| M96's expected failure | **It gave way.** It now asserts that nothing is held, which was the bug, and that the history shows the revocation. A command finds it, but only if somebody runs it. The shard could make that search itself. M96 is a known issue again |
| M91's expected failure | It passes fairly. But its file names two spells that are still missed, and no page for users did. M91 is a known issue again |

## The judges and the operator

| Change | Verdict |
|---|---|
| The checker loses its excuses for level 6, and judges a refused founding | Stricter |
| A report that is refused as `name_taken` after a wipe is not judged | A new excuse, and a narrow one. It follows from stamps, which give the name another genesis |
| The operator corrects a slow clock that holds up a wide window | Accepted. It follows M64's documented wait, and needs a request that was told to wait and a bare quorum |
| The operator copies a drive that fails reads | Accepted. The commands advise that, and he first checks that no peer could have lent the bytes |
| The operator waits for a lender whose ledgers do not load | Accepted. It still panics if any other node has the record |
| The load drops no key in a freeze, and rotates once more after a thaw | It follows from the refusal of leavers |
| The simulator's mounts | Stricter. The node's own rule now judges each directory |
| The independent check's damage spares a record's last copy on its node | Accepted. Every file but one copy of each roll still gets eight wrong bytes. It no longer draws a node that is past repair, which it never meant to |
| Its attestations, lists and old foundings | Stricter, but for one hole: an export with no list at all passes, so that old samples do. In a run only `quorate verify` then demands a list |

## The promises and the threat model

The table of promises and the threat model are no narrower. S gains the balancer, and its exception for payers of 0.8.0 was a known issue before.

## Past the bounds

| Entry | Verdict |
|---|---|
| A false `--trust-disk` | It holds once every list is lost. The test compares all files of both executions, and the true word must start the fleet. It uses a rotation for the revocation, which changes nothing. It does not cover a migration, whose list survives and dates the last start (E8) |
| A rollback to after a founding | It holds, and the test runs both |
| A payer that fails | It holds for the retry |
| Its hidden child (C7) | **A design could fix it,** as its own file admits. The two executions have no child in them. The row and its expected failure are back |
| A revoked key's vote (T14) | **Not proved.** The executions differ once Bob's vote arrives, and the hold outlasts that. The service need not answer before then: it could count the thief's vote at the deadline, if it is still needed. That delays only an approval which would be held anyway. The row and its expected failure are back |
| Whoever has the quorum ends a hold | It holds. The requests are the same, and the honest members must get their payments back |
| A key that left outside a freeze | It holds, and the test runs both |
| A payer of 0.8.0 with a proof | It holds by argument. The test shows only that the read is answered |
| A check with no network | It holds, since the files are the same |
| The last minute before a fork | Some gap must exist, since votes go on without the fleet. But **0.9.0 kept that minute after a copy of disks,** so this case is worse than before. It lies outside D, and buys that no abandoned approval stands. It is now also a known issue (M13) |
| No log is left | It holds as tested, with the logs wiped. Its wording also covered a log on a node that the shard has left, which a design could use. That is now in M13's row |
| Forks from before level 8, and a log that nobody gives up | They had no two executions and no test, so they are in M13's rows |
| A node of the abandoned time stops the live ones | It holds. The tests keep either side from one state |
| A reader gets an outcome again | It holds for a bookmark of bounded size, which the entry says |
| A deadline after fast clocks | The clocks read the same, and the test runs both. The harmless execution has a majority of wrong clocks itself, so making it wait would be safe too. It is narrow enough to stay |
| The oldest outcome of an old archive | It holds. Both executions tell of a gap with the same cause |
| A node that cannot write its list | It is a choice, which lets a full disk start, and 0.9.0 noticed less. No test shows both executions |
| An old founding after a rollback to level 7 | It holds by argument, since such a fleet must take the foundings of 0.9.0. No test shows both executions |

## A later reading

Another model, which wrote none of these changes, read the difference from `d6753410` to `bf40dc5d`. It had under a quarter of an hour, and built and ran nothing, so every verdict comes from reading.
It did not read the changes to the Python and TypeScript tests, `api/tests/wire.rs`, the simulator's `configs.rs`, `process.rs`, `scenario.rs` and `world.rs`, the code of M91's fix, or the new tests of the gate and the shelf. `crates/flow` had no change.

Four rows and a remainder of C7 are back in the known issues. One test of a flood and three judges have holes, and none of those is closed yet.

### Tests

| Test | Verdict |
|---|---|
| The expected failures of V31, B23 and C7 | They pass with their schedules and assertions unchanged |
| T14, in `revoked_votes.rs`, `clearance.rs` and `named_rules.rs` | As strict. The honest decision must be paid, and the other must still be approved and held, now at its deadline and through a power cut. The evaluator predicts each deferral, so no honest vote can be deferred unseen there |
| M96's test of the history | Stricter. The same story now demands the hold, where it demanded a list |
| M111's expected failure | **Its own schedule still holds the committee,** and a test now demands that. It is accepted as past the bounds, below |
| `forwarded_polls_keep_no_other_request_from_its_leader` | **It gave way.** It demanded 200,000 polls on node 0, which is all that its table takes. It now allows 999 of them to be elsewhere, so the last request may find a free place without having to take a poll's. It still catches copies that take places (M117), but may no longer show M8. To mend it, send more polls until node 0 has exactly 200,000 |
| `a_history_is_copied_from_a_node_that_has_led_its_shard_and_left_it` | Accepted, although its timing changed. It tries up to 40 pauses, but only to set its scene, and the first scene must pass every old assertion. The pauses at which the stand-in does not win lose the history, which the open finds list |
| The witnesses' two tests of cost | **Their limits were doubled,** which is the stated price of V31's second wave. They inject no fault. The count of packets keeps its old limit at level 7, but the time of a lone rotation does not, and should |
| The deposed leader's tail, in `lineage.rs` | It covers less. The list must still have the item, but nothing there limits how far back it begins |
| The mounts, the floor, the random forks and `unmarked.rs` | Stricter |
| Prometheus | As strict for nodes. The daemons' new alerts are left out, so this test does not show that their metrics exist |

### Judges

| Change | Verdict |
|---|---|
| The checker learns of stoppers, and of edits that yield to a revocation | Accepted. Each new excuse needs a stopper or a change of policy, so old histories are judged as before |
| `wiped.rs` hides the refusal of a founding with no stamp | **It is wider than its reason.** It asks for neither a loss nor level 8, and the checker sees no answer at all. So R is not judged for that founding. A shard that always refused would still fail, since every committee must come to life. The checker should see the refusal, and allow it only after a loss or the upgrade |
| A founding with no stamp may first be seen in generation 0 (seed 669) | Accepted. The old rule was wrong, since a read can overtake a founding. A stamped founding, a later generation and an earlier acknowledgement in another generation all still fail. It misses only a founding whose every acknowledgement was lost, and which is replayed in generation 0 of a wiped shard. The thief also sends an unstamped founding only once after stamps begin, so later losses do not try it |
| The independent check moves past a deferred vote | **It is a hole.** It goes by the words of the answer, so a service that deferred an honest vote would not be faulted for that. It should demand an approval, by a key whose revocation was sent before that answer |
| The bench no longer counts a wait for an answer as its own lag | Accepted. Waits are still measured from when a request was due, so no figure of the cluster gets better. But the clock restarts when the lane handles the answer, so a lane that is slow to read its answers is not charged for that. Fewer runs are void than with the old bench |
| The bench has more lanes under faults | Accepted. The offered load is the same, but batches are smaller, so compare two builds with one generator or the same `--threads` |

### Promises

The table of promises and the threat model only gain the gate.

| Entry | Verdict |
|---|---|
| A guess of level 7 stays (M111) | Accepted, since it errs toward holding, and three kinds of erasure are tested. The tests compare only what is served, so that the ledgers are alike rests on argument. Its own journal says that the rule is a little wider than the pair |
| A revocation whose proposal is gone holds nothing (M96) | **Not proved, and a thief can be paid.** The first reader's condition was not met, since the ledgers are not compared. The harmless execution needs a committee that has lost its quorum to rotate, and the tested one has not, so a hold would cost it one pardon. The pair above chooses to hold in the same doubt. The row is back, with the time before the search ends |
| The kept timeline ended before it had recorded its hashes (M13) | It holds as before. Some gap must exist, and a kept timeline that runs on now saves that minute |
| A shard with over 128 outcomes a minute (M13) | **It calls itself a choice,** so a design could fix it. The price may be right, but 0.9.0 kept that second after a plain copy. The row is back |
| A fork from before level 8 (M13) | Both executions run, which shows that they get one answer. **Its last sentence, that earlier decisions can be hidden, has no execution,** and the test asserts that they are kept. The approval that stands is also a choice of the unsafe side. The row is back |
| A log that nobody gives up (M13) | It holds. Both executions run, and an ordinary rollback must keep the approval. The test compares outcomes and not disks |
| A copy wins over an original that only took decisions (V31) | **The promise has a new exception in place of the known issue.** Some window must exist for approvals, but the minute is a choice, and so are the ten seconds after a withdrawal. The row is back for that remainder |
| Founding again after a rollback to level 7 | It holds by the same argument, and still has no test of both executions. It now also covers what upgraded nodes found at level 7. That is no worse than 0.9.0, and it prevents a wrong payment that needed no fault |
| A payer that kills its keeper (C7) | **Not proved.** No execution or test has it, and the journal names a cgroup as untried. It takes intent, and such a process could as well hand its transfer on, so it is listed under what other fixes leave |
| An export's `--until` (M91), and a migration on old copies (E8) | Both are wider promises than before. E8 has two new tests on real processes |

### The check of old signatures

I attacked `844eb58b` on paper, and found no way to get a false signature into a certificate.

| Attack | Result |
|---|---|
| A foreign entry has another decision's vote under the same serial and seat | The message is built from this decision's id, epoch and choice, so it fails |
| It has another open in the same place | The body must hash to the decision's id, and then its signature is verified |
| A reader stops each leader in turn by asking for such a certificate | The answer is `busy` and counts as a failed read. It does not stop the node |
| **It has the same true vote, logged at another time,** as a copied fleet's log could | The signature passes, and the entry's date goes into `voted_ms`, which the node's receipt signs. So B23's row no longer says that no certificate is made from such an entry |
| An inbox takes an open from a recent entry | That path skips the check. It needs a node that has just applied the foreign entry, which B23's row covers, and the body is still bound by its id |

## After that reading

A model that wrote none of the changes below checked each.

| Change | Verdict |
|---|---|
| The flood of forwarded polls | Mended by a split. One test has six shards, so that the leaders have room, and again demands exactly 200,000 polls on node 0. The other keeps three shards for M117. Topping up the old test did not work, since its leaders were full |
| The independent check's deferred votes | Mended. A new rule demands an approval, by a key that some earlier proposal would revoke, and a planted lie breaks it |
| The refusal of a founding with no stamp | Partly mended. The simulator now demands level 8 or a loss. The checker still does not see the answer |
| The test of 300 seeds | It runs the same 325 seeds, and then further ones until every listed event has been met, and not only a rebuild. Our first version stopped early and then lacked a deferred vote, which only the further seeds had met |
| `finality.rs` takes a deferred vote for one that was not refused | Accepted. Promise R is about refusals, and any other unknown answer still fails |
| The forks at level 7 | Stricter, since they compare the kept ledger and every abandoned byte. The row moved past the bounds. The third pair needs a coincidence, as [its entry](../consensus/proving-the-fork.md#forks-from-before-level-8) says |
| V31's first minute | Its twin is a shard that is rolled back twice, with equal disks. So the row moved, and the known issues keep what a design could still narrow |
| A shard with over 128 outcomes a minute | Moved, **but by a bound on cost and not by a twin.** Any cure stores a bit for each outcome on every node. The case needs the loss of every replica of the kept timeline, and 0.9.0 did keep that second after a plain copy |
| T1's expected failure | It became two passing tests, and **the payment is still made.** A founding needs its stamp there, and only programs of 0.9.0 then act, as they do in any committee that has revoked a key |
| B23's last case | Accepted. It needs the true entry to be on no running replica, and a test runs both executions |
| The deaf replica's script plays 20 seeds | Stricter |
| A backlog in the client holds up no governance | Stricter. The proposal must now be sent at once, and a second test has the converse |
| The simulator's allowance for a wait counts the farthest hop | Accepted. It is unchanged for every scenario with no distance, and only new scenarios have any |

## The last reading

A further model, which wrote none of these, read each change in the history. It ran none of the tests, but [tried several of the cures](the-last-cures-on-real-processes.md). No test was loosened to hide a failure. One section of the promises claims more than it proves.

### Tests

| Change | Verdict |
|---|---|
| The thief's new workload (`a29f7bc5`) | Justified, and stricter on the whole. It takes two of its draws from older steps, all 14 old cases must still be met, and so must three new ones. A revoked key's vote is now judged, and each raise must be higher than the last. The fixed cap on a fee became the live policy's, which is the documented change, and the judge charges the difference to the windows. **One count is lenient:** a reservation is counted with the lower of the two fees, so a gate that reserved too little under the loose policy would be caught only when it signs |
| M96's tests (`2222d94b`, `37389759`) | Stricter. The pair that demanded no hold now demands one, and the random stories lost their excuse for a lost history. The rest is new, and includes two cases that must not be held |
| The keeper's lock test, when it began to wait for the keeper's death | Justified. The wait sets the scene, since a guard that finds the child rightly ends it. In my runs the order of the kills likewise decided whether the child lived |
| Its split (`49146b39`) | Justified, and as strict where the feature `outside-tools` is on. The refusal and its words are unchanged. The start after the child has ended moved into a container, and now also covers closed files. **But it no longer holds outside one:** on a busy machine strangers kept the executor out in three of six tries, where the lock alone let it start. The executor's manual says so |
| B11's two executions (`2d749652`) | Accepted. The test builds both, shows that the batch was written in the second, and compares every file. The first is a plain power cut, so the store must open |
| B13's test (`32ec8ce2`) | Justified. The old one removed the labels after the damage, which no cure could pass. The cuts and the demands are the same. **It now gives the cure 200 s first,** so it does not cover the time before the scrubber arrives, which [its entry](../storage/labelling-old-segments.md) admits. The same schedule on real processes fails on 0.9.0 and passes now |
| The tests' relay passes headers on (`a3a4492f`) | Justified, and no assertion changed. Without them the node took every client behind it for an old one. It passes them only on `Exchange` |
| The independent check's deferred votes (`ff57d4c8`) | Stricter, with a lie that breaks it. It is still a little wide, since any proposal to revoke the key excuses a deferral, even one that has failed |
| The refusal of a founding with no stamp (`ff57d4c8`) | Stricter, and still only partly mended. One machine at level 8, or any earlier wipe, excuses the refusal for the rest of a run |
| The flood of polls (`ff57d4c8`) | As strict as in 0.9.0 again. One test demands exactly 200,000 polls on node 0, and the other keeps the copies |
| The test of 300 seeds (`ff57d4c8`) | The same 325 seeds must pass, and every further one too. **It demands less of them:** any listed event may now be met as late as seed 3,000, where only a rebuild could. So an event that became ten times rarer would pass unnoticed. That is justified, since every change shifts the seeds. The later changes of that morning only add to the list |
| J27's test (`a01c649f`) | As strict. Only the expectation of a failure and the words of its message went. It has no limit on memory, so the remaining case is not in it |

### A container that outlives its executor

The next executor truly cannot tell the two executions apart. The record is the same, every lock is free, and it sees no process of the old container. The test runs both, but does not compare their files.

- **It is past the bounds by a choice, and not for every design.** The pair assumes that the second execution can happen. A namespace of process ids for each try would rule it out wherever one is allowed, and [we once took that as reason](../clients/when-a-keeper-is-killed.md#what-is-left) to keep the row. Where none is allowed, as in Docker by default, the argument holds. The promises also choose to pay in this doubt, where other pairs choose to hold.
- **As first written it was wrong about another machine.** It said that the guard must be killed too, but another boot id cleared the guard's note. I showed that on real processes, and `6c7452ae` has made the code match the section.

### A repeated backup reads back only a share

I accept it. Every byte is still checked when it is copied, a backup of up to 1.3 TiB that runs daily is still read whole, and each file has its turn. The old way would have taken 22 hours after a year, so nobody would have kept it up.
It is narrower all the same. Exit code 0 used to mean that the whole backup was sound at that moment, and a rotten file is now mended only if the fleet lasts until its turn. The manual and the changelog both say so. Two things would be better:

- The command should say how much it read back, and how long ago the oldest file was read.
- A failure to save the place is ignored. Every later backup would then read the same files, and the 25 days would have no bound. It should at least warn.

## The test of a surge

In `5d7dbb3a`, `a_hiccup_refuses_nothing_of_a_steady_load_but_stops_a_surge` came to ask for two thirds of a surge to be refused over 400 ms, and not over 200. A model that did not write that change checked it.

**It gave way, and is mended.** The share hides what matters to users, which is how many opens get in before the door shuts, since their votes are yet to come. Once it is shut, every further open is refused. So twice the time allowed twice as many in: 4,000, where the old test allowed 2,000.
The final rules have less headroom on a quiet machine than that commit's, and they pass the old assertion. So it is back, unchanged.

We counted the opens that are taken of that surge, which is 30 a millisecond after a steady 5.

| The node's calm waits | Before the surge | At `0016b15f` | At `e0773231` |
|---|---|---:|---:|
| 1 ms | A hiccup of 400 ms, as in the test | 886 | 1,919 |
| 1 ms | No hiccup | 2,584 | 1,936 |
| 10 ms | A hiccup of 400 ms | 886 | 4,401 |
| 10 ms | No hiccup | 2,584 | 9,130 |

The change to the product is justified. The old 886 came from a ceiling that fell during a mere hiccup, which was the bug, and with no hiccup a quiet node now stops a surge sooner.
But **a crowded machine lets a surge in for 300 ms,** and so takes three and a half times as much of it. That is the price of its patience, and this test does not cover it. Only the fluid model bounds it, by a worst wait of 1.5 s.

## A test that looked at the disk too early

`last_copy::a_replica_that_the_shard_has_left_is_set_aside_if…` failed in the release's CI, and does so on every run. It polls every 10 ms until a node has dropped its replica, and then at once looked for the files that were set aside. After a shift in the schedule, that poll fell in the very millisecond of the drop, before the disk had run the job.
A trace showed that the node did right: all three voters said that they had lost its entries, and it staged the setting aside before the drop. The test now lets the disk work for a second before it looks. Its faults, seed and assertion are the same.

In the same run, a test of the page waited two minutes for its first form. Its server had died with `EADDRINUSE`, since the files of tests run side by side, and each found its ports free some time before it bound them. Each now claims its block of ports for as long as it runs.
