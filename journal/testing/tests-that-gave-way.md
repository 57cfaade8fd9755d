# Tests and documents that gave way

> Which weakened tests and promises of 0.8.0 are restored, and what a second reader said of the tests that changed since.

## From 0.8.0

A model read the history from 0.7.0 to 0.8.0, and found 14 tests and 18 places in the documents that had given way.

| What gave way | Now |
|---|---|
| Clauses of promises I, L, O and S, the conditions for restarts in turn, and the caveat on the retention's clocks | They are back. The known issues say where I still fails |
| "No promise but L rests on a clock", and "no design could act otherwise" | Both are corrected |
| C26, B20, C19, J30, J32, J34, a second first start, a slow clock in a bare majority, and the end of a restart's gap | They are fixed, but for what their files leave |
| `a_starved_fleet_only_slows_down` lost its assertion on elections, and its limit on frames rose from 2 times to 8 | Both are back. Heartbeats are counted apart, and may come no faster than in a calm boot |
| The draw of an overwritten tail was narrowed | It is as wide as at first, and D2 is fixed |
| H11's expected failure was replaced by an easier path | The old case came back, and passes since its fix |
| A quick vote beside a flood could be shed without limit | It must be done again (M58) |
| Followers did not check a rotation's signatures | They do again (M44) |
| One tenant's flood of foundings had no id and no test | It is M60, which is fixed but for large requests |
| A watch with a pager exited at a loss | It goes on (M53). One without a pager still exits, since its code is its only signal |
| A loss has no start, and tests that it spares sound time were deleted | Upheld, since C15 showed those starts to be wrong. `--allow-gaps=TIME` now accepts past losses only (M56) |
| A deadline could pass the longest life | Mostly fixed (M64) |
| The independent check took `unsettled` and `on_hold` without bound | Both have a bound. A loss excuses `on_hold` only until a drill, and "not on record" counts as a denial of a vote's item |
| The executor's 45 s were missed, and that plan was run again alone | The limit never changed. To release and pay 400 held approvals took 16 s with 0.7.0, 12 s with 0.8.0 and 10 s now, in one run each on a busy machine |
| A test of rebuilds started a dead node | Upheld. The old schedule is back too, as a test of the way out |
| The simulator started every node before it vetted stores | Half the seeds now leave a dead one dead |
| The checker excused a refused thaw for ever after a loss, and the judge excused a log that was given up | The first ends at the pardon, and the second consults the checkpoint |
| Failed seeds had no test | Two have scripts, which pass. Four slow answers have none |
| The forgery seeds were halved, an overload's onset was left out, and the bench's full pool got a longer life | The first two are back. The third is upheld, since the short life made the test depend on speed |
| After a rollback, a withdrawn or expired item can pass | Upheld as a choice. The only cure ends every open item at each power cut |
| The other exceptions of the promises | Upheld by reading, as twins |

Models that had made none of those changes judged them.

The 18 places where the documents contradicted each other are settled. Python's verifier now refuses a held approval (M55), and an overload sheds opens that could not finish (M59).
Three were settled in words only. A watch of 0.3.0 can miss an alarm, a watch that is catching up gives alarms out of order, and an export's gap keeps the exit code 3.

## Since then

A model that wrote none of the changes read every hunk from `e4f912c3` to `aa0e53b8` that removes a line from a test or a judge. Most were as strict, or as much looser as a changed rule needs. Four were not.

| What was weakened | Now |
|---|---|
| The checker took either level's answer to a thaw, so no seed judged E20 | It is strict again, except in the bench and after an order to raise the level |
| A test of fast clocks got an open with more time, in order to pass | Its old input is back, as the expected failure of M42 |
| The independent check no longer sends requests without a `generation_id`, and does not check that they are refused | It sends some, and they must be refused |
| A planted bug of C26 went with the branch that it changed, but the journal still cited it | It is remade |

The 300 seeds of CI then all passed, but none of them met a rebuild amid faults, which the test demands. Four of the next 900 did, so that was probably chance, though we have no rate for 0.8.0. Those four now run beside the 300, and a second reader accepted that.

`a_stranger_is_not_paid_until_its_genesis_is_given…` forgot its pins by deleting their folder, and then expected the same approvals again. That is now refused, as Y12's second case. The test empties the folder instead, with the same assertions. A second reader found it as strict.

The independent check crashed on the line with which a watch tells of settled reports. It now demands exactly those lines that are due, and its samples were recorded anew. A second reader found that as strict too.

A third model read the same hunks from `10de5de5` to `f97a2681`, and ran nothing. It found these weakened.

| What was weakened | Now |
|---|---|
| M13's expected failure was replaced by a case with `--keep-logs` | The old one came back, and passes since logs are kept by default |
| After seed 601003527, the judge excused a loss when one disk of five was wiped and two full ones had dropped expired logs | That is undone. The seed's false `loss` was M71, which is fixed |
| A script of failovers had its timing changed | The old timing is back, and passes since M67's fix |
| A planted bug named a test that had been renamed | It names the new one, and has not been run |
| `what_a_restored_leader_writes…` and `a_history_owns_up_to_what_was_lost_while…` need a stale leader to log an open, which it probably no longer does | Both send a founding, and assert that it was logged. Each catches its planted bug, the second only as two faults at once |
| Eight process tests of founders take a 503 as their sign, which the wait for disks now gives anyway | Five catch a planted bug, and the witness has two tests of its own. Two in `starts.rs` catch theirs only by the status's advice, so two in `blank_witnesses.rs` now catch it by a wrong answer |
| The seeds' operator corrects a slow clock for any wait, also that of a timely request | It does so only for a request that is truly late. No planted bug shows that this bites. One that we tried failed the same three seeds with either operator |
| The independent check allows `frozen` after one vote on any revocation under safeguards, and never demands it. Neither checker ends that excuse at a veto | Both checkers allow it from the old quorum on, and demand it. A veto no longer ends the hold |
| Four tests of forged votes and `forgeries.rs` run only at level 7, where no audit is reached | They run at both levels |
| E41's test now enacts, where it proposed and voted | It runs both ways |
| The stage of locks restarts the node that the vetting was to find dead. Five scripts date their open only after the clock is corrected | The vetting kills a node itself, and CI demands that case. The scripts first date a founding under the fast clocks |

That reader accepts the proof that M42's wait must stay. It does not accept that E8, T14, M36, Y12 or P1 has no fix. It found the checker's change for M32's second case only as much looser as that rule needs. Another read [the bench's new count of missed notices](bugs/the-bench-took-an-outage-for-missed-notices.md), and found one hole, which is mended.

[Guards behind guards](guards-behind-guards.md) says why those tests had stopped biting, and so had eight of the first 271 planted bugs that were run.

A fourth model read the same kinds of hunk from `f97a2681` to `e09ba38a`, and ran nothing. Six weakenings were mended on its word. Five more were mended later.

| What was weakened | Now |
|---|---|
| The checker excused `frozen` for a report that was first sent after the upgrade, or after its key's removal | It excuses only a report that can have preceded the hold's cause |
| M100's only test passed with no reads | It counts the command line's reads through a relay |
| `forwarded_polls` kept frames in order, which avoided a real fault | Frames overtake again, and that fault is fixed (M117) |
| `consensus-forgotten-voter-wins` lost its script | `Follower::may_follow` masked it. The script catches a patch that removes both guards |
| B13's expected failure took any `interrupted`. Python's for P1 repeated a reported open, and no killed one | Both are narrowed |

That reader found most of the narrower promises forced, or the cost of a fix. It holds that W's alarms out of turn stand in for a fix.

A fifth model read from `e09ba38a` to `c29c92e67`, and ran nothing. It confirmed those five cures. It found these as strict, or only as much looser as a rule needs: the tests that sign a short-lived open anew if it came too late, the wait beside one slow clock (M64), the replaced expected failure of M95, the checker's change for M127, [two tests with races](bugs/two-tests-did-not-wait-for-the-whole-answer.md), and four changes that follow Y12, E8 and M85. These are not mended.

| What is weakened | Cure |
|---|---|
| The independent check's `_is_overtaken` excuses every view of a stream but the last. A new stream had once given a view that was 0.5 s old, with the current one in the same batch. The cause is known only from reading | Excuse only the views before the first whole one, or have the node drop pages that are older than the stream |
| The checker's `may_guess_ahead_to` still excuses what M64's fix removed | Drop it. 1,200 seeds passed without it |
| The checker's excuse for M127 asks only that the decision was seen earlier, and not that this was before the loss | Compare the times |
| A test of full disks waits for killed nodes to end, since `cluster start` takes a dying node for a running one | Mend that command |

That reader accepts that no fix exists for M32's thief and offline verifiers, for T1 and T14, and for D2 with old clients. It does not accept that of M13, D2's cursors, C7, M112, or the payers of 0.8.0 under promise S.
