# The seeds that failed, and why

> The cause of each rare seed that failed.

Seeds shift with every commit, so each is named with its own. Scripts are in `crates/sim/tests/scripts`, and each failed without its fix.
[cut-links.md](../fleet/cut-links.md) has the choices behind the larger fixes.

## The 26 stalls of 4127890

They were among 100,100 seeds from 400000. Each was replayed with every replica's state printed. A seed marked * also passes at that commit with its fix applied.

| Seeds | Whose fault | Cause | Script |
|---|---|---|---|
| 420643, 480927, 495818 | Product | The leader served, but the nodes that were asked could not reach it. Only streams went round by a follower | `cuts::a_node_that_is_cut_from_the_leader…` |
| 471877 | Product | The leader heard too few witnesses for its gate | `cuts::a_gate_opens…`, `cuts::a_sweeping_leader…`, `cuts::witnesses_catch_up…` |
| 402036*, 425375* | Product | A voter wanted its last entry proved by a stand-in, which began just after that entry and wanted the voter's history | `stalls::a_stand_in_that_wins_an_election_can_bring_back…` |
| 450702* | Product | A replica that could not catch up said that it might yet get the history, so the leader never gave that up | `stalls::a_history_is_given_up…` |
| 400465 | Product | A replica with over a hundred entries to apply won the election, and kept the shard | `stalls::a_winner_that_has_much_left_to_apply…` |
| 483398 | Product | Two such replicas called themselves ready | `stalls::a_replica_that_has_much_left_to_apply…` |
| 458168 | Product | Old round trips to quiet peers hid a slow link for a second | `stalls::a_slow_link_is_noticed…` |
| 486660 | Product | A request waited at the old leader after its node had heard from the new one | `stalls::a_request_follows_the_new_leader…` |
| 419433, 452146 | Product | A second handover, to a stand-in for the dead preferred leader | `waits::a_shard_stays_with_its_new_leader…` |
| 498575 | Product | Only removed nodes knew that a shard was lost, and they told no node of the roster | `ceiling::a_shard_comes_back_though…` |
| 406646* | Both | For 2.5 s, two replicas gave up every poll for that of a third, which was too slow to win. The seed then failed as the next two did | `cuts::a_deaf_replica_that_stands_first…` |
| 473609*, 492247* | Judge | It counted the client's own rest after `unsettled` as a wait. Each copy after that answer is now timed afresh | |
| 401820*, 405423*, 407271*, 433424*, 443518*, 481514*, 483758*, 484430* | Simulator | Its links ignored the nodes that a machine remembers. In each, a sweep waited for just those nodes | |
| 451513* | Simulator | The same. Its operator also waited for a roster that only the rebuild could show | |

Two more of those seeds, 419162 and 441586, were wrong answers. A node offered a backup a history that it had copied and not yet written. It now waits for that write.
Readiness and reads do not, since a full disk would then hold up answers that the node has. So a node can still call itself ready one write early.

## Later sweeps

| Commit | Seeds | Whose fault | Cause | Script |
|---|---|---|---|---|
| e52db98 | 1010736 | Product | As 420643 | |
| e52db98 | 1008372, 1011155 | Product | A removed node kept leading, and no survey asks it | `stalls::a_removed_leader…` |
| 435bc58 | 2003705 | Simulator | Its operator waited two minutes for a node that was stopping behind a held disk job. It now asks another | |
| ea0b011 | 10000572*, 10400198*, 10500379*, 10600045* | Product | A retired replica became a learner, and its later term deposed the leader for an election timeout | In consensus, `a_learner_that_brings_a_later_term…` |
| ea0b011 | 10100554*, 10101085*, 10101829*, 10102379*, 10302032* | Product | Four nodes were left, a rebuild needed five, and none could join | `stalls::a_shard_of_five_is_rebuilt…` |
| Uncommitted | Two | Product | A shard that was backed up from a learner was restored to no voter | `backups::a_shard_that_was_backed_up_from_a_learner…` |
| Uncommitted | One | Product | A stand-in won, and its quorum needed history that only a replica beside it had | `stalls::a_stand_in_that_wins_an_election_leaves…` |
| 4ab010d | 20102099* | Product | While a shard had no serving leader, each node resent all its waiting requests every 25 ms: 240 MB/s in all. The simulator keeps every frame, and reached 17 GB | `stalls::requests_that_wait_for_a_leader…` |
| 4ab010d | 2011* | Product | A new node led before its move was witnessed. It asked the founders' roster through one founder, which reached no other, and later tries start only from nodes that have answered | `cuts::a_new_leader_does_not_ask_the_old_roster…` |
| Uncommitted | 9101971 | Product | A learner logged the entry that made it a voter, and the next leader dropped both. Nobody spoke to it again, and its node was never ready | `moves::a_replica_that_votes_only_by_an_overwritten_entry…` |
| f028d34 | 32104941* | Product | Six of eleven nodes could not hear the leader, which heard them and so kept choosing them as relays. With no answer, no later try had another node to start from, and a gate stayed shut for 25 s. Tries now start from each node in turn until one answers. Under that cut a gate still takes 3.5 s | `cuts::a_gate_gets_past_deaf_nodes…` |
| f028d34 | 31903441 | Product | A late open was given its reference's approved decision, which nothing records. After a new generation the retention's horizon covered its `submit_by`, and the retry was refused as `past_retention`. That refusal now also looks for the holder | `a_late_duplicate_is_given_its_decision_while_the_retention…` |
| Near dd4c9a32 | 711692 | Product | A member's two places for proposals were held by ended ones until a checkpoint took them, up to 30 s later. A place is now free once its proposal has ended and is past its `submit_by_ms`. Older logs replay as they did | `stalls::a_proposal_that_is_over_frees…` |
| d47c4eec, eaaae84c | 6003282, 6011290, 7001668, 7002208, 7004566 | Simulator | It expected every growth to pass. It now counts the zones itself: a growth that would crowd one must be refused, unless a node is written off, and any other must pass | |

**The storm.** We suspected the new detours, but nothing multiplied: it was the plain retry, with large payloads and a stalemate of 130 s.
Longer rests would slow every failover. Probes alone follow no redirection, and bring no reason to give the client. So a request has three tries, and then only the lightest goes,
with a probe whose answer releases the rest. That costs them one round trip. The seed then took 3.1 GB, and 1.4 GB once new writes waited behind the spent ones too.

**The voter by a lost entry** now asks the recorded voters, as any retired replica does, and names the end of its log. They agree only once they have applied a later entry and do not count it as a member.
To ask whether they hold its entry would fail on a trimmed log. To wait until nobody has addressed it failed too: two such replicas poll each other for ever.

## The four stalls of 0.7.0

Each seed fails at `0984e731`, and passes there with these four cures. The last then takes 54 s of processor time.

| Seed | Cause | Cure | Test |
|---|---|---|---|
| 64000268 | A refill spent three barren rounds of its holders, 1.8 s, on each of 88 entries that had no good copy | After one hole, the next costs one round and no rest. A prototype took it from the first lender, and so would skip an entry that another holder has | `lost_entries::a_refill_does_not_rest…` |
| 65007448 | With 5% of frames lost, a first sweep missed one node in try after try. A relayed answer needs four frames or more | Each retry of a roll call also asks its last four unheard nodes directly. Over 500 such starts, the time until all shards serve fell from 1.8 to 1.4 s at the median, and from 7.9 to 3.8 s at worst | `past_seeds::every_shard_soon_serves…` |
| 65002406 | An open with a reference first reads the index, so a slow disk showed only at the sync after that. Seed 31002260 of f028d34 was the same | A search of over 100 ms counts as a sync. Shorter ones must not, or their speed would hide slow syncs | `past_seeds::a_leader_whose_slow_disk…` |
| 64028069 | Under a retention of 2 s, one open decision kept 2,900 checkpoints as future bases, and each segment's head lists them all | Past the retention, checkpoints are thinned to an eighth of their age apart. So the log can outlast a long decision by an eighth of its life | In the store, `a_decision_that_stays_open…` |

## The seeds of 0.8.0

These come from the runs with [judges of the true time](seeds-against-true-time.md).
Of 20,000 from 80000000, run at `17392be5` with the last draws of `Timelines` added, 23 failed. None lost data, omitted an item or showed a wrong epoch. Two named a gap that was not there, one stalled, one was slow, and 19 were the judges' faults.
All but the slow one pass there with the cures below. Of 2,500 from 90000000 near `d33654ef`, which has the cures, none fails.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 71001674, 71002500 | Product | An archive that had lost its oldest part passed for a trimmed one. So a shard with no retention named a `retention` gap, which would end later with each checkpoint and bar every export | Only an archive with all its runs can be trimmed. `refills::a_lost_history_is_not_taken…` |
| 80003223, 80018373 | Product | The same false gap. A refill took a volume from one lender, and from another a checkpoint that lay inside it | A trim that the log does not know is confirmed by the archive's first part. `refills::nor_is_a_history_that_two_lenders…` |
| 80003674, and 52028833 below | Product | A founder was cut from the other two. A shard moved to it and two newcomers, and was handed to it while the old roster still witnessed the shard | A leader keeps its shard until the move's end and the new roster are witnessed. Waiting for the move alone left 3 stalls in 150 runs of the script, and both left none in 500. `past_seeds::shards_serve_after…` |
| 80004378 | Judge | A lost segment held a whole term, so no lender could prove its copy, as the docs say. The operator gave the log up, and that was not counted as a lost disk. The same rule had excused too much since terms have had random bits | Both are corrected |
| 71000693; by their messages 71002568 and 71002852 | Judge | A shard stays on a removed node if leaving would give a zone most of it | The judge counts room by zones |
| 80002094 and 17 more | Judge | An open for a wiped fleet was answered with the later decision that held its reference, and so did not run | That answer is allowed |
| 836 | Judge | A wiped fleet ran a request of its first generation again, before requests signed an id | The readers begin anew with the fleet |
| 73004919 | Chance | Two followers polled within 2 ms of each other twice in a row, and the second time split the vote. The third election was ending when the judge stopped, 2 s after the request | None. A replica yields only every other time, since its rival may never hear an answer |
| 80019051 | Product, traced in part | A leader with a slow link had handed over. Half a second later, a read entered at a node outside the shard, and had waited 320 ms where 312 are allowed. That node probably still tried the old leader | None, and no test |

Of 55,000 from 120000000 at `296a8c17`, nine fail. Six pass there with these cures. None of the nine was a wrong answer.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 120013596, 120018100 | Simulator | The checker objected that nobody had proposed an epoch. Reports had frozen the committee before a restore: in the first seed a chain showed that at 4.7 s, and the restore came at 5.8 s. The load learned of such an epoch only from a read of the committee, so it took this one for the restored fleet's. It then "forged" a successor with every member's signature and a lost node's key, which is a true proof | The epochs of saved chains count as old. So does a stop on an old parent, unless the same generation was seen without it. That last rule draws the forgery a little less often |
| 120028492 | Judge | A restored fleet refused a founding with `on_hold`, as documented. The checker knew that refusal only for opens, proposals and reports | It is allowed after a restore, and only then. `only_a_reference_after_a_loss_or_a_restored_fleet_is_on_hold` |
| 120049885 | Judge | The fleet answered everything. A removed node kept an old membership, and the judge's set of hosts took its members in and let them go on alternate ticks. Each time counted as a new loss, for which the load resent 25 requests, so it never drained | The set is extended first and judged afterwards, which excuses less than before |
| 120024642, and 30900390 below | Simulator | A vote concerned records that no disk had any more. The node waited and advised `--give-up-history`, a step that the simulator's operator did not know | The operator takes it, after the same check that nobody has the record |
| 120014420 | Product | A follower had caught up on a disk that synced in 2 s, and was patient for that reason. The patience fades over 12 s. So when its leader paused 6 s later, it refused the other follower's poll for 1.2 s | The disk's part of the patience ends once the node has caught up. That shifts the seed's schedule, so the evidence is `past_seeds::a_follower_that_started_on_a_slow_disk…`, whose failover falls from 2,737 to 640 ms. A first version of that script passed without the cure. It mended the disk after a fixed time, and gave the node nothing to catch up on |

Of 1,500 from 130000000 with those cures, one failed, by the judge's fault. In 130000913 a report that was signed before a restore was sent again to a fleet with no hold, as releases before 0.4.0 restored it, and froze the committee.
Its true chain was then rightly refused. The judge had counted only reports that were signed afterwards. We first took it for a copy that was still on its way, and `9f3fc61f` mended only that case.

The other three of those nine are below, with the three that failed of 20,000 from 140000000 at `d07b6a47`. None was a wrong answer.
Only the later three could still be replayed, at `b63dce23`. So the earlier ones are matched by their symptoms alone.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 140005697 | Judge | A fleet began in one zone and grew into three. The third zone's only node died, and every spare was in the leader's zone, so the shard rightly kept a written-off voter. The judge went by the founders' zones | It goes by the shard's planned nodes. The seed passes with that change alone |
| 140011570; perhaps 120016043 | Product | The leader had been starved, and its timeouts were still stretched four to ten times. Each try of its sweep lost one node's answer, and then waited out that patience. We had blamed the loss alone, which is why 300 foundings with no fault showed nothing | A patient roll call still asks its last four nodes directly, at the usual intervals. `past_seeds::a_fleet_that_was_starved…`: over 200 runs, the time to serve fell from 4.7 to 0.9 s at the median, and from 10.0 to 5.5 s at worst |
| 140000096; probably 120022612 | Product | A dozing leader hears its followers only twice a second, so the old round trips to peers that merely greet it outvoted them for 1.3 s. Only then did ten ticks of evidence begin | Five ticks suffice for a link, and dozing followers count before quieter peers. `past_seeds::a_dozing_leader_whose_link_slows…`: the latest of 80 handovers came after 3,520 ms, after 3,020 with the first change, and after 2,920 with both |
| 120006754 | Product | Reads waited over 293 ms for the gate at the end of a move. The node that collects a storm's waves had died silently five seconds before | [A stand-in now takes over after 100 ms](../fleet/one-machine.md#a-collector-that-has-died). That is not shown to be its cure |

For the slow link we also thought of counting a round trip of 800 ms as 800 ms of evidence. We did not build that: the frames that waited through a pause look the same, so one pause would make a node slow.

With these cures, near `cb44f9fa`, none of 10,000 seeds from 160000000 fails. At the earlier rate one or two would have, so that alone shows little.

## The first 100,000 of 0.8.0

Of the 100,000 seeds from 170000000 to 170099999 at `06be4e2e`, 99,993 passed and seven failed. Each was replayed and traced.
The aim was no wrong answer, and the run missed it: two seeds contradict the manual. Neither lost data, approved anything or ran a request twice.
One more stalled for good, two were slow, and two were the judges' faults.

| Seed | Whose fault | Cause | What became of it |
|---|---|---|---|
| 170026369 | Product, a wrong refusal | Under slow clocks, a second restore drew a lost generation's number. A vote on a lost proposal then got `no_such_item` instead of `interrupted` | It was part of B20, and is [mended since](../consensus/repeated-numbers.md) |
| 170009876 | Product, a wrong freeze | A report named a pardon that a restore had lost. It counted after a new pardon in an epoch of the same number | [C25](../rules/bugs/c25-a-report-outlives-a-pardon.md) |
| 170092751 | Product, a stall | A voter that could not start never asked the stand-in that had its lost entries | [J28](../fleet/bugs/j28-a-repair-overlooks-a-stand-in.md) |
| 170092192 | Product, slow | Opens with references waited for a new leader's backlog of checkpoints | [J27](../fleet/bugs/j27-a-successor-with-checkpoints-to-store.md) |
| 170027367 | Product, slow | A follower that had been starved refused polls, so an election took 1.7 s | [J26](../fleet/bugs/j26-patience-outlasts-starvation.md) |
| 170048173 | Judge | A proposal was committed and not yet answered when all disks were copied. A power cut with one old disk dropped it, and its retry was refused as `stale`. Then every disk went back, and it read `interrupted`. Promise R does not reach that far | The checker allows that after a rollback of the fleet, if another copy was unanswered (`712b4a3c`). A second model checked the change. The manual had allowed it of a proposal that "went stale", and now names the refusal too |
| 170076192 | Judge | Old disks left no replica with a shard's history. So a page passed over an outcome and told of a `loss`, as promise O asks. A later rollback brought that history back, and the judge holds that a reader is owed all that the shard has in the end | An excuse for all that follows a `loss` could hide a real omission. So the judge now excuses only a number that such a page passed over while a history was given up, and only if disks went back afterwards. The seed then passes with the same trace. A second model checked the change |

Of 3,000 from 180000000 near `9d5c83e9`, one failed, by the judge's fault. In 180001852 a decision read `approved` and later `expired`. Logging each ending showed that it had expired first, at 52.0 s, with nobody looking.
All disks went back, and it passed at 73.9 s under clocks that were set back, as the manual allows. Another rollback then brought back disks of the first timeline.
The checker knew that order only for withdrawals. It now allows it for an expiry too, if the fleet lost its disks both before and after the approval, and clocks were wrong. A second model checked that, and the manual now names this order too. See `only_an_expiry_that_the_fleet_lost_can_come_back_after_an_approval`.

## The last run of 0.8.0

At `65207ac9`, the seven seeds above pass, and so do all 16,650 from 300000000. Schedules shift, so the scripts are the better evidence of those cures.

Of the 100,000 seeds from 310000000 to 310099999 at `db03f51b`, 99,986 passed and 14 failed. That took 37 minutes on up to 27 cores of a busy machine. Each failure was replayed.
The aim was no wrong answer, and this run missed it too: one seed showed a way to lose acknowledged decisions. Five were waits or a needless stop, and eight were one judge's fault.

| Seeds | Whose fault | Cause | What became of it |
|---|---|---|---|
| 310098162 | Product, a loss | A shard was rolled back during a move. Its newcomer later won an election, and replaced what the shard had committed since | [C26](../consensus/bugs/c26-a-forgotten-voter-wins.md). That case is mended, and a narrower one is open |
| 310070502 | Product, a stall | Cut links left a leader needing a follower with a slow disk | [J33](../fleet/bugs/j33-a-leader-with-a-slow-quorum.md), open |
| 310044268 | Product, a stall | Idle peers still reported old slow syncs, so a slow leader took itself for sound | [J31](../fleet/bugs/j31-idle-peers-report-old-syncs.md), open |
| 310074905 | Product, a stalled refill | Checkpoints kept copied history off the disk | [J34](../fleet/bugs/j34-checkpoints-starve-a-refill.md), mended since |
| 310008395 | Product, slow | A young sync hid a slow search, and a handover came 700 ms late | [J30](../fleet/bugs/j30-a-young-sync-hides-a-slow-search.md), mended since |
| 310065912 | Product, a needless stop | A node with a slow clock and an empty disk was outranked twice by its own past | [J32](../fleet/bugs/j32-a-node-takes-itself-for-a-copy.md), mended since |
| 310005564, 310009141, 310010315, 310033083, 310048363, 310049787, 310075015, 310092648 | Judge | It waited for the note of a vetting from a store that had no segment to vet | Such a store must now report no damage instead. All eight pass with that change alone, and a second model checked it |

Since that run, the simulated code has gained only the fix of C26 and the one below. With the first of those, 29,499 of the 29,500 seeds from 320000000 pass.
Seed 320011776 fails with the same trace without that fix, by the judge's fault. A leader first touched its slow disk after 2.4 s, with a search of the index, and the judge stopped that open 0.9 s later.
It extends its allowance from the first slow sync, and knows nothing of searches. We have left that judge as it is.

Its reviewer also ran the consensus tests with `SEEDS=0..3000`. There `corrupt_messages_never_panic_a_replica` overflowed a subtraction in `Log::last_possible_match`, with the fix or without.
A corrupt message had left a term that began at index 0. The subtraction now saturates, all 3,000 pass, and seed 933 always runs.

## On the way to 0.9.0

Seeds 313, 325, 346 and 1162 stalled at `10de5de5`, and 550000007 and 550000342 at `e8881fde`. Each was replayed there. In each, a destroyed node and a fast clock left a shard [no quorum of right clocks](../consensus/bugs/m37-m42-only-a-quorum-can-say-in-time.md), so it rightly waited.
We had guessed that the last two waited for a `submit_by_ms` which equals the judge's patience. That only decided which request the judge saw.

Two runs on unlanded commits just before `81f2d36a` followed. Nine of 4,000 from 600000000 failed, and after the first two cures, eight of 10,000 from 601000000. None lost data or approved anything wrongly.
Schedules shift with each cure, so these seeds were not run again.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 600000475, 600001208; by their messages 600002779, 600003413 and 600003501 | Product, in the first draft of M37's fix | Beside one slow clock, the old reading of a far follower looked as if it would outvote the leader's clock, so every write waited for that follower | That guess allows for a reading's age. `clocks::a_slow_clock_has_no_request_wait…` |
| 600000086, 600003588 | Simulator | The stage of locks ended while a leader that it had killed was down, and no later stage starts nodes | It runs until that node has started |
| 601001893, 601005611 | Product, in M37's fix | An open with a reference was let in just after the step's screening. In a bare majority no second frame woke the leader, so it waited for a tick | `clocks::an_open_with_a_reference_goes_on…` |
| 601001340 | Product | A new store would not open after a full disk and a crash | [M54](../storage/bugs/m54-a-second-try-of-the-first-write.md) |
| 601002760, 601008732 | Simulator | A late open rightly waited, beside a destroyed node and a slow clock | The operator corrects a slow clock that a quorum needs, once a request is told to wait |
| 600003517; by its message 601003508 | Simulator | The stage of the sleeper wiped two replicas of another shard, whose third was the sleeper | It waits until no shard would need the sleeper |
| 601001408 | Judge | The operator waited 11 s for one answer, and no node was started or observed meanwhile. So a node that had just started passed for long sound | A node that was down at the last look was unsound until this one |
| 601003527 | Product, though we first blamed the judge | Two replicas of five dropped expired logs on full disks, and a third was wiped. The feed told of a `loss`, since most logs were empty. The judge counted the first two as restarts | None, and no test. The judge was made to excuse it, and a second reader had that undone |
| 600001926 | Product, slow | A shard's replicas all restarted, one on a disk from an abandoned timeline. That node stopped only 9.8 s after the links had healed, and the shard then served. It kept fetching from a replica that was unsure too | [M90](../consensus/bugs/m90-a-fetch-stuck-to-another-timeline.md) |

At `f97a2681`, a run from 700000000 accepted terms that lay too far ahead. In 700000877, 700000946, 700001374 and 700001727, a fast clock [widened the window to submit](../rules/bugs/m64-a-deadline-past-the-longest-life.md#the-window-to-submit), which was the product's fault.
Seeds 700003948, 700004677 and 700004830 gave the same message, and were not traced. All seven pass there with that fix alone, and so do 600 from 710000000.

Two seeds failed in the store at `948f1f38`. Both pass there with these cures alone.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 901004884 | Product | A flipped bit in the padding of a segment without a twin passed for a spoilt batch | [M125](../storage/bugs/m125-a-flipped-bit-passed-for-a-batch.md) |
| 901005313 | Product | Three peers confirmed a segment, and trimmed it before the fourth was back. It then passed for a last copy | [M126](../storage/bugs/m126-vetting-forgot-who-had-agreed.md) |

Of 41,000 fresh seeds from 901000000, seven failed. The first 6,000 ran at `948f1f38`, the next 14,000 at `8cc00d0d`, and the rest at `2cf7393e`. Of 6,700 more near `855073d27`, one failed. None of those that were traced was a wrong answer.

| Seeds | Whose fault | Cause | Cure and test |
|---|---|---|---|
| 911002959 | Judge | It held that only an ended decision leaves its signatures to the log, but every decision does. A lost history took an open one's request, and the checkpoint kept it open | [M127](bugs/m127-an-open-decision-can-lose-its-certificate.md) |
| 901012151, 901018981 | Product | M126 and M125, as in 901005313 and 901004884 | Each fails without its cure, and passes with it |
| 901021665 | Product, slow | A successor's disk had just slowed. Its new term deposed the leader 1.4 s later, which cost an election. We infer that from the roles and a script | [M128](../fleet/bugs/m128-a-failed-handover-deposes-the-leader-later.md) is open, with an expected failure |
| 901026137 | Simulator | A proposal rightly waited beside a dead node and a clock that was 425 days slow. The operator corrected it only as the judge gave up | [M129](bugs/m129-the-operator-corrects-a-clock-too-late.md) is open, with no test |
| 901032207 | Not settled | Node 0 waited for a rotten entry that node 2 had, while node 2 served nothing because its own ledger was damaged. We did not find why nobody lent that ledger's record | None. It also fails at `948f1f38` |

Seed 603001992 was noted as stalling at `16625378`. It passes there, and at `10c7c7fd` and `f663cd07`, so the run was probably of a commit before its rebase. That stall stays untraced.

The slow answers of 80019051, 61000807, 73004919 and 320011776 still have no script, since we could not bring them about on today's code. We did not replay them at their own commits.

| Tried | Runs | Worst |
|---|---|---|
| A leader dies in silence | 1,600 | A new one after 1,085 ms. The next worst was 760 ms |
| Its link slows to 400 or 700 ms, and a node outside the shard reads | 270 | Reads were slow until 2.8 s. A first read after 3.3 s waited 791 ms, which may be the case of 80019051 |
| Its slow disk is first touched by a search | 30 | The open took 1,454 ms |

## The last three seeds of 0.9.0

Each fails at `2bce665f`, and all three are faults of the simulator's operator. With the cures they pass on the first commits of level 8, where their traces show the same steps. `run/operator_tests.rs` has each schedule with no draw, and each fails without its cure.

| Seed | Cause | Cure |
|---|---|---|
| 901043315 | [M129](bugs/m129-the-operator-corrects-a-clock-too-late.md). One node of three is destroyed, and another's clock is 314 days slow, so a proposal rightly waits | The operator also corrects a needed clock once a request waits whose window that clock does not allow |
| 901041817 | A removed node's log has unreadable blocks. The commands refuse and advise `ddrescue`, as documented, and the operator did not know that step | It zeroes those blocks first, after the usual check that no peer could have lent them |
| 901032207 | Node 0 lacked an entry that only node 2 had, and node 2 lent none while its ledger was damaged. We had looked for why nobody lent the ledger's record. Nobody had it. The operator came to both nodes in one tick, and took node 0 first | It sees to such a node first. The manual now gives that order, since a real operator would otherwise give up a log for nothing |

A study wrote the first two cures, and another model checked them. It narrowed the first, which also took `waiting_for_replicas` for a wait for the clocks, and went by the slowest clock of any machine. Either could have ended a needless wait that the judge should see.
The second counts no disk as lost, so it excuses nothing. Its trace also showed the operator giving up one shard nine times in a tick, which is mended.

Our first script for the slow clock passed with no cure. Its shard had seen the true time, which allows the window whatever a clock says later.

## A late lock over distant zones

Seed 2000000478 is the only one of the first 800 [with traps](seeds-with-traps.md) that fails, and it does so before any trap. A lock of 20 s is still shut after 40 s, in which its shard's leader was killed seven times.
The zones are up to 200 ms apart, one frame in twenty is lost, and each crash is followed by two elections, since the shard returns to its leading zone. The judge allows 2 s for a crash, whatever the distance, and 6 s besides.

**The judge is wrong, and the product keeps its promise.** We replayed the seed on the code that the traps were written on, with every slice of the lock's clock printed. It draws another schedule at `e0773231`, and passes there.

| Where the 40 s went | In all | For each crash |
|---|---:|---:|
| Counted and logged | 19.1 s | |
| From a crash until the next leader serves | 12.2 s | 1.6 to 1.8 s |
| From the start of a handover's election until the leading zone serves again | 2.9 s | 0.4 s |
| Served, but in the step that a crash cut short | 2.2 s | 0.3 s |
| Served, but in the step that a handover cut short | 2.1 s | 0.3 s |
| Before the first step, which counts nothing, and the rest | 1.5 s | |

No slice was taken for an outage, so the lost frames never stopped the clock of a leader that served. The lock lacked 0.9 s, and promise L says that it runs only while its shard answers.
A crash alone cost 2.06 s, which is about what the judge allows. But the judge takes a crash for one change of leader, and with a leading zone it is two. The second cost 5.0 s in all, and only the spare 6 s paid for that.

We changed neither the judge nor the product, so a like seed can fail again. The judge should allow for each change of leader, by the farthest hop, as it does for other waits. A leader could also log its step before it hands over, which would gain only 0.3 s each time. A late lock pays nobody wrongly.

## A deferral after two restores

Seed 2100000296 was the only one of 300 that failed at `e0773231` with [the cure for stray replicas](../fleet/bugs/a-stray-replica-outlives-a-restart.md), and it fails alike without that cure. It was the judge's fault.
The fleet was restored, closed proving, and was then restored again as releases before 0.4.0 did it. Such a fleet never closes proving, and rightly holds an approval. The judge expected a clear one, since it counted the first fleet's closing. The seed passes once `deferrals.rs` also asks whether the last restore drew an id, and the judge then still demands one exact clearance.

With that change, one of 120 seeds that end in a restore failed, and it is **not traced.** In 2100000699, which also fails at `e0773231`, a new fleet of ten loses 5% of its frames and delays 20%. Two nodes are wiped, a leader is paused and one of its followers is destroyed, all within 4 s. That leader is still provisional at 14 s, so its shard has never served. It looks like the slow first sweep of 65007448.

## The sweep of 0.10.0

Of the 13,000 fresh seeds from 2000100000 to 2000112999 at `c86d8647`, 12,991 passed and nine failed. Each was replayed and traced.
The aim was no wrong answer, and the run missed it: three seeds showed one bug that gave a vote a false time. It needs an entry that a release before 0.9.0 copied from another log, and it is mended. No seed lost data, and no node panicked.

| Seeds | Whose fault | Cause | What became of it |
|---|---|---|---|
| 2000105341, 2000107336, 2000108576 | Product, a wrong answer | A replica with a foreign entry asked the other two for theirs. One was cut off. The other lagged by a term, and said that it could not tell. The asker was elected, and as a leader it counted that answer, so it believed its entry for good | Mended in `9c8a1d69`, with which all three pass. So do 2,000 runs of that stage alone, though at the sweep's rate only about two would have failed. The better evidence is `comparisons::a_new_leader_does_not_take…`, which fails without the cure |
| None | Product, a wrong answer | Reading that code showed the same hole in a closed replica, which computes a lost checkpoint again. No seed draws that | Mended in `93db7d28`. `comparisons::nor_does_a_replica…` fails without the cure. [The reasons](../storage/comparing-old-entries.md#the-decisions-within-it) |
| 2000102166 | Product, a copy that is never dropped | A shard lost three disks of five, and with them a move that had added two learners. Each learner takes the other's polls for a sign that it is needed, so neither asks to leave. Both nodes are ready. The judge noticed only because the audit of such a copy never ends, as in the next row | Open as V32, with `strays::two_learners…`, which also shows the way round. 0.9.0 counts polls in the same way |
| 2000103027 | Product, an audit that never ends | A former learner rightly kept its copy, since the voters had lost that history. The audit reads only applied entries, and with no leader the copy never applies its last one. So `log/unvetted` stays. The judge's message says that a segment is withheld, but none is, and the node is ready | Mended since, as [V33](../storage/bugs/v33-an-audit-never-ends.md) |
| 2000102013 | Judge, and a needless look by the product | No roll was missing. A node crashed just after a rollover, and the segment before had been deleted. Recovery tried the next older one, from before a leap in the numbers, found that it did not lead to the new head, and had it inspected. The node was `damaged` for under 20 ms, and nothing needed repair | Mended since in the product, as [Y322](../storage/bugs/y322-recovery-stepped-back-over-a-deleted-segment.md). The judge could have looked again after 160 ms, but a repair in that time could hide a missing roll |
| 2000105842 | Judge | "Founded again". A restore lost a committee, and its founding was rightly refused as `interrupted`. Its saved chain was then proved, by a request that timed out at the gate. The founding was sent again, and was answered as any retry is | Open. [Its excuse was taken back](#the-sweeps-of-0110) |
| 2000106200 | Judge | As in [the deferral after two restores](#a-deferral-after-two-restores) | It passes with that mend, which `c86d8647` lacks |
| 2000108428 | Judge, traced in part | A lock of 2 s opened 5.2 s after its proposal was sent, where 4.4 s are allowed at any distance. The zones were up to 200 ms apart and a sync took 50 ms, so the approval alone was answered after 1.2 s. Without the flood beside it, it takes 5.0 s. We did not print the slices of its clock | Not mended. As [above](#a-late-lock-over-distant-zones), the judge should allow for the distance |

In 2000108428, two nodes that had been removed from the fleet still took their finished move for unfinished 45 s later, and kept their copies. No judge objected, and we did not trace it.

**After the cures.** Of the 7,000 fresh seeds from 2000150000 to 2000156999 at `93db7d28`, which has both cures, 6,999 passed and one failed. It was traced, and was no wrong answer. The next thousand were stopped part of the way with no failure, and are not counted.

| Seed | Whose fault | Cause | What became of it |
|---|---|---|---|
| 2000152973 | Judge | "Founded again", though it ran once. A founding with no stamp was logged at 3.59 s, just before the shard's level rose, and on a shard that knew of no loss. A read at 3.74 s missed it, since it was not yet witnessed. The judge allows that only in generation 0, and this shard's number had risen when all its replicas restarted | [Mended since](#the-sweeps-of-0110) |

## The sweeps of 0.11.0

Of the 22,000 fresh seeds from 2100000000 at `72d05515`, six failed. One was a wrong answer, and none lost data. The first four pass at that commit with their cures.

| Seed | Whose fault | Cause | What became of it |
|---|---|---|---|
| 2100006633 | Product, a wrong answer | Just after a short retention was raised, a request that never ran read `past_retention` | Mended, as [Y320](../rules/bugs/y320-a-raised-retention-forgot-what-never-ran.md) |
| 2100012015 | Product | Recovery stepped back over a deleted segment, and reported damage on a sound disk | Mended, as [Y322](../storage/bugs/y322-recovery-stepped-back-over-a-deleted-segment.md) |
| 2100002547 | Product | A sweep dropped answers that came in with its deadline, and did not ask those nodes again directly | Mended, as [Y299](../fleet/bugs/y299-a-sweep-by-everyone-took-over-ten-seconds.md) |
| 2100006029 | Judge | "Founded again", though it ran once. One leader had raised its level and asked for a stamp. The next had yet to hear of that, and took the founding without one. The shard had restarted, and lost nothing | The judge is corrected, as below |
| 2100021323 | Product | A lock of 2 s took 7.6 s across regions. Its slices lasted 0.6 to 1.1 s, and each counted for at most 375 ms | That is [Y193](two-late-locks-across-regions.md), whose cap has since been raised. With that cap alone the seed still fails at its commit, by how much we did not measure. The [soundings](../rules/soundings.md) that came with it cannot be put in without shifting the seed |
| 2100007782 | Product | A lock of 20 s was shut after 40 s while its leader kept crashing | It has the schedule of [Y194](two-late-locks-across-regions.md), which is open: a crash every 5 s, an election a second later, and then a handover back to the preferred node. We did not print its steps |

For 2100021323 we first blamed the judge, which allows nothing for distance, and gave it six more round trips. The seed still failed, so we printed the slices, and left the judge as it was.

**The judge of foundings** objects if a read has missed a founding in some generation, and that generation then shows it. It was given two more excuses, of which the first stays:

- A founding with no stamp, in the generation that first acknowledges it, if the faults have never gone past the bounds of its shard. Only a loss can take a founding away. The judge used to ask for generation 0, but a mere restart raises that number too. Within the bounds, a founding that vanishes is a breach of P1, which the checker judges.
- A committee whose true chain was sent as a proof since the last restore, and not refused. The proof brings it back, and its founding is then answered as any retry is. That was 2000105842. A second model found this excuse too wide, since it also held before the proof had landed, and after a later wipe. It is taken back, so that seed fails again by the judge's fault.

**The second sweep,** at `f1f750e1`, has these cures but that of Y299. Four of its first 7,000 seeds failed, of which 6,000 were from 2200000000 and 1,000 from 3200000000. It ended with 9,000 seeds and no further failure.

| Seeds | Whose fault | Cause | What became of it |
|---|---|---|---|
| 2200002544 | Product, a wrong answer | A history named a loss that had not happened. A node was ready while a replica still said that it had lost its log | Mended, as [Y323](../consensus/bugs/y323-ready-while-it-still-admitted-a-loss.md) |
| 3200000421, 3200000737 | Product | A pack that both stores had lost could not be made again, since the retention had dropped its first entries | Open, as [Y324](../storage/bugs/y324-a-lost-pack-that-the-retention-has-cut.md) |
| 2200005034, and 9682 at `3f320da3` | Judge, and bad advice by the product | A report was refused as `name_taken`, which was true. After a fork the simulator's operator had kept an empty ledger, so the shard lost its committees, and one was founded anew. The judge allowed that refusal only after a wipe | The status offered the same choice, and is mended as [Y460](../consensus/bugs/y460-the-status-offered-an-empty-ledger.md). The judge allows the refusal after any loss of the whole fleet, but now only if it names another founding that was sent. Both seeds then pass |

At `3f320da3`, seeds 2100002547, 2100021323, 2100007782 and 2000105842 pass. That says little, since their schedules have shifted.

### The sweeps before the release

Every seed from 3000000000 on has a shelf, damage and lost packs. The lower ones draw everything else.

Of these 39,000 seeds, twelve failed. Each was traced, the last one only by reading. None was a wrong answer, and none lost data within the promises. The nodes of `2f395c91` are those of the release. Batches that were stopped part of the way are not counted, and showed no failure.

| Commit | Seeds | Ran | Failed |
|---|---|---|---|
| `3f320da3` | From 4100000000 | 1,500 | 3 |
| `27d4b112` | From 2300000000 and 2310000000 | 12,500 | 4 |
| `2f395c91`, which has the cure of Y462 | Batches from 2320000000, and all from 2330000000 | 17,000 | 0 |
| `2f395c91` | Batches from 4200001500 | 2,000 | 3 |
| `2f395c91` | From 2340000000 | 6,000 | 2 |

| Seeds | Whose fault | Cause | What became of it |
|---|---|---|---|
| 4100000647, 4100000782, 4200005901, 4200007981 | Product, a stall | Both stores lost a pack whose first entries a retention of 2 s then dropped, before the window had passed. We printed when each node dropped them. Every certificate was still given | Open, as [Y324](../storage/bugs/y324-a-lost-pack-that-the-retention-has-cut.md) |
| 4100000704, 4200005644 | Judge | "Damage has cost a node its history". A shard had left a replica before that had copied its history, so it lacked the same entries before any damage was done. In the second seed it was dropped 3 s later. In the first it was on a removed node, which too few voters answered, and we did not trace why | No node may now lack more than it did before the damage, and both seeds pass. A first correction excused only removed nodes |
| 2310000476 | Product, after a wrong step by the operator | As in 2200005034, the report's `name_taken` was true, and the corrected judge passes it. But here the kept node was stopped by a stale denial, and the operator then gave up the shard's last ledger | Open, as [Y461](../consensus/bugs/y461-a-denial-outlives-its-ledger.md) |
| 2300004931 | Product, a lasting stall | After a power cut, only a removed node had a shard's last record. It waited for two dead nodes, and their write-off waited for it | Mended, as [Y462](../consensus/bugs/y462-a-removed-node-waits-for-the-dead.md) |
| 2300007907 | Judge | A shard had lost all its voters and its older history. The certificate of a decision that was still open read `on_hold`, as the manual has said since `b019e41e`. The checker knew only `interrupted` there | It takes both on the same conditions, and the seed then passes |
| 2300009376 | Product, a stall | Readers of old certificates evicted each other's entries from the shelf's cache | Open, as [Y463](../storage/bugs/y463-readers-of-the-shelf-evict-each-other.md) |
| 2340000760 | Judge | As 2300007907. The sweep's build predates that correction | It passes at `7edfd0d4` |
| 2340004798 | Product, a node that does not start | A node crashed in its first write, so its one segment had a header and no twin. Two bits of its disk then flipped. By reading, both hit that segment's padding, and [M125's fix](../storage/bugs/m125-a-flipped-bit-passed-for-a-batch.md) tells only a single bit from a spoilt batch. The node refused to start, and named the cut that cures it | Open, as the rest of M125. It still fails at `7edfd0d4`, and has no test but that seed |

## Three seeds of 0.4.0

Of 100,000 seeds at `ea2da43`, three failed. That commit is not in the history, so for four releases we held that they could not be replayed, and that one may have been a wrong answer.
That was a wrong guess. `git log -S` finds the commit that first listed them, `b6cdb875`, and all three fail there as described.

| Seed | Whose fault | Cause | What became of it |
|---|---|---|---|
| 42700326 | Judge | The leader was paused from 5.5 to 9.1 s, and its successor acknowledged a decision at 6.8 s. On waking, the old leader answered two polls for news before it stepped down. News needs no quorum, so its pages ended before that decision, and so did their cursor. The judge took the second page for the present. The rot and the wipes that we had suspected played no part | A decision now falls due only at a poll that no deposed leader can answer. With that change alone the seed passes there, and the very next poll tells of the decision, at 10.0 s |
| 43802919 | Simulator | As in 30900390 below. Two voters were wiped, and the third lost the segment with entries 31 to 60. It advised `--give-up-history`, which the simulator's operator did not know | The operator has since learned that step. With it alone the seed passes there |
| 43406106 | Judge, and a gap in the manual | As in 31601808 below. One founder missed the growth, one lost its disk and its list of peers, and the third was written off, while the later nodes were cut off. The first two then denied a rotation that had executed. Their [twin](../consensus/twins.md) is a fleet that never grew | The manual had lost that exception in a rewrite, and has it again. The simulator still takes the case for a failure. That has cost two false alarms in all, and an excuse could hide a real rewind |

For the first, we could have had each poll wait for a quorum. That would cost a round of consensus for each page of each node, and the inbox would have heard no sooner.

J26 and J27 were mended before the release, and so was [a newcomer's fallback read](bugs/a-newcomer-reads-through-one-founder.md). With those three changes to `45e6f430`, all 3,000 seeds from 201000000 pass. So do 3,000 from 201003000 at `3add6b9e`.

## Not mended

Of 100,000 seeds at f028d34, eight failed. Three are above. These five were traced, and not mended then. The first was the gravest.

| Seed | Whose fault | Cause | What would mend it |
|---|---|---|---|
| 31800321 | Product | Five of eleven nodes were written off, and an order then removed two *living* ones. It was accepted, though it left four standing in a roster of nine, which can witness nothing. The moves hung. After the next power cut no sweep could end, so no shard served and no further order could be given. At first only `fleet remove` refused this | **Mended since,** as [J8](../fleet/bugs/j8-roster-without-a-majority.md): the node where the order enters refuses it. A write-off that races the order gains nothing, since silent nodes count against the majority too. `six_nodes_of_eleven_cannot_remove_two_of_their_own` has this schedule and that race, and fails without the check |
| 30900390 | Simulator, and a gap in the product | A node lost the segment with entries 5 to 23, and the other two voters were wiped. It stayed unready and advised `--give-up-history`, as documented, but the simulator's operator knows only the other two ways to give up. With that step added, the seed passes. Meanwhile the node leads, and says `busy` of a certificate: of a lost run of entries, only the first counts as lost | The operator has since learned that step |
| 31601743 | Judge | Entry 3 rotted after its node had started and read it. The node waited for entry 12, which nobody had. After 20 s the judge opened a copy of the disk, found entry 3 too, and blamed the node for damage that it had not yet met. Given 40 s, the node repairs it and the seed passes | Have the operator wait for a pass of the scrubber |
| 30902485 | Product | A leader's disk stuck, and consensus handed over by itself, to the first voter with every entry. Unlike the rebalancer it does not know who is catching up. That voter had just had a full disk for 130 s, and its stored checkpoints were 100 entries behind. Its index waits for them, so an open with a reference waited too, for 720 ms when the judge stopped it. We first guessed that another shard's checkpoint hid the backlog; it did not | **Mended since,** as [J27](../fleet/bugs/j27-a-successor-with-checkpoints-to-store.md) |
| 31601808 | Judge | In a growth, founders 2 and 3 missed it, 1 lost its list of peers, 0 and 4 were wiped, destroyed and written off, and the later nodes were cut off. [promises.md](../../docs/promises.md) lists that case, whose twin is a fleet that never grew. The simulator's bounds do not know it, so it reports P1 | Teach the bounds that case |

Of 5,000 at `0a2ef924` with the fixes of L2, L3 and N9, one fails, as it does without them. In 82002086 a restored fleet loses 5% of its frames and delays 20%. A sweep needs everyone, and nine tries in a row miss the node that started last.
The tenth hears it, and then starts again because that start is news, so the shard serves nothing for over 10 s. That is the stall of 65007448, [since mended](#the-four-stalls-of-070). The seed passes there if that cure alone is switched on 1.6 s into the stall.

Of 19,000 from 7006000, at two commits near `d36b6602`, none fails.

At `0a2ef924`, 52019826 gives a wrong answer: a history omits what was trimmed by an entry that was then lost. That is [C12](../storage/bugs/c12-a-trim-outlives-its-entry.md).

These fail at `4e320eb5`. The two from 61000000 are the only ones of 30,000 fresh seeds.

| Seed | What happens |
|---|---|
| 53013930 | A loss, which is [C14](../consensus/bugs/c14-an-old-disk-outranks-its-shard.md) |
| 53022150 | C12 |
| 1222 | A salvage kept a committee whose founding no ledger had, which is [L5](../consensus/bugs/l5-a-committee-without-a-chain.md) |
| 61005404 | The judge's fault, as in 31601743. A node waited for entry 22, which nobody had, and its entry 14 rotted meanwhile |
| 52028833 | A stall, [since mended](#the-seeds-of-080). Founder 2 is cut from founders 0 and 1, and nodes 3 and 4 join. A shard moves to 2, 3 and 4 and is handed to 2, and serves nothing for 15 s. The end of its move probably waits at the gate |
| 61000807 | A slow answer, traced in part and not mended. A leader notices its slow link after 2.2 s and hands over 0.4 s later. A read from before then has waited 1.8 s when the judge stops it |

Of 8,000 from 62005000, near `f079cfd5`, none fails. Nor did any from 62000000 at `0c908b22`, in a run that was stopped after about 6,000, judging by its time.

Of 10,000 from 63000000 at `89b5489d`, one fails. That was [C24](../rules/bugs/c24-a-slow-link-passes-for-a-slow-clock.md).

The rest come from reading.

- **A stand-in that wins, beside logs that end at its base with no record of that commit.** They still wait for each other. Within the bounds, both followers must crash
  within a second of that entry, and the leader's disk be lost. Wiping the stand-in should end it.
- **A sweep whose shard has one bridge to the fleet** was thought never to end. It does, within a script's 30 s, also with another node down: `cuts::so_does_a_sweep_end`. A first version of that script left no sure majority running, and so rightly waited.
- A return to the preferred leader while another voter is down takes two rounds for each entry, which may be more than the judge allows.
- The simulator does not keep out, as real nodes do, a removed node that an old disk lists.
