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
