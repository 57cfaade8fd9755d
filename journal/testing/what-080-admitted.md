# What 0.8.0 admitted, and what became of it

> Each shortfall that this journal listed at release 0.8.0, with its fix, its test or its limit.

A model read the journal of `e4f912c3` for whatever a design or a fix had left, and found 131 items. Another model held each against the code, the manual and this journal. That was done by reading, unless a row says otherwise.
An id names the entry that admitted the item, or the one that fixed it. The [index](../README.md) leads to both.

| Verdict | Means |
|---|---|
| Fixed | The named entry has the fix and its test |
| Limit | No node or client can know better, and the manual says so. A *twin* is a harmless execution that looks the same |
| Open | It has a test that is expected to fail, and belongs among the [known issues](../../docs/known-issues.md) |
| Not reproduced | It was seen once or only read, and no test shows it |
| Untested | It is real, and has neither a fix, a proof nor a test that is expected to fail |

A fix that needs level 7 leaves the bug in a fleet that has not finished its upgrade.

## The service: losses, wrong answers and trust

| Item | Verdict | Where |
|---|---|---|
| C26: a paused leader of a forgotten move wins | Fixed | E1, `nor_does_a_leader_from_such_a_move_that_was_paused` |
| C26: a life that is over 64 terms ahead wins | Fixed | E1 deleted that limit |
| B20: a generation is drawn again | Fixed | `a_generation_that_is_drawn_again_runs_no_request_twice_that_had_over_a_minute` |
| A second first start repeats generation 0 | Fixed | E12, `a_second_first_start_passes_for_the_first_in_no_answer` |
| C19: a true rotation cannot be proved | Fixed | `every_rotation_can_be_proved_though_the_last_restart_was_misdated_too`. Dates still judge backups from before 0.8.0, as [backup] says |
| C19: an abandoned rotation is proved | Fixed | By the same rule, with the same exception |
| C19: the machine that took the backup was fast too, so a true delay does not fit | Limit | Its twin is a vetoed rotation under right clocks. [Backup][backup] |
| An abandoned disk passes on its write-off | Fixed | E9, `an_abandoned_write_off_stops_only_the_nodes_that_hold_it` |
| C14: a log of 0.7.0 wins at the upgrade | Fixed | E10 and M38, `among_logs_without_a_beginning_a_winner_needs_most_voters_behind_it` |
| A node is ready one write early | Fixed | E3, `a_replica_that_has_just_become_ready_has_its_history_on_its_disk` |
| B23: a foreign entry is believed | Fixed | `a_foreign_segment_is_not_believed_though_no_peer_is_left_to_contradict_it`. One that an earlier release copied out is a known issue with no test |
| B13: entries behind a lost seal | Open | E11 fixed the rest. `open_bug_b13_so_is_one_in_a_segment_that_an_earlier_release_has_rewritten` |
| B11: a damaged last batch reads as a crash | Open | Only for zeros: `so_is_a_last_batch_that_has_become_zeros` |
| A9: a restored fleet keeps its old zones | Untested | Grow such a fleet under the old names |
| Y5: a rebuild that is written by hand leaves out the only full copy | Fixed | `no_rebuild_leaves_out_the_only_whole_copy_for_learners` |
| L2: a shard is lost beside its old replicas | Limit | Approvals may have followed the move's end, and most of the new disks are gone, which is past promise D |
| B22: a stolen node's key forges a rival roster | Limit | Nodes are [assumed not to lie][threats]. M75 has the case with no forgery, and its twin |
| B22: founders that began again serve old epochs | Limit | [Promises][promises], with a power cut before the growth as the twin |
| O9, R1: a departed node's receipt counts | Fixed | M28, for payers. An auditor's check must take it, as the [threat model][threats] says |
| F1: a genesis that an early `submit` passed on counts as chosen | Untested | Nothing tells that pin from a founder's. `--genesis` checks it |
| O6, R12: a client that names no network is answered by a drill | Limit | Its request is the same for both fleets. The [API](../../docs/api.md) says to name one |
| The dependencies of Python and Node.js were never audited, and `humantime` is unmaintained | Untested | `npm audit` was refused by its registry again, and `pip-audit` was not rerun. See [advisories](advisories.md) |
| A witness that is halfway through an offer reports a recovery without its generation | Not reproduced | It needs a tail that consensus now drops. No test tries it |
| B5: the status shows an epoch that the shard then drops | Not reproduced | Its twin is a shard that died in its sweep |
| B6: the loss of the oldest outcome is blamed on the retention | Open | Only below level 7: `nor_one_that_was_archived_below_level_7` |
| DK3: a foreign segment with a number close by | Fixed | `nor_does_the_open_segment_of_a_store_that_drew_a_number_close_by` |

## The service: crashes and hangs

| Item | Verdict | Where |
|---|---|---|
| H14: waiting rotations pass the budget | Open | Most is fixed. `so_do_first_reports_and_proposals_together` |
| L4: two write-offs add up to half a roster | Limit | It takes an [untrue write-off][promises] |
| J4: a stand-in wins beside logs that end at its base | Not reproduced | `it_can_do_so_though_the_voter_has_no_record_of_that_commit` reaches such logs, and the shard recovers |
| A sweep through one bridge | Fixed | E42, `a_restarted_shard_sweeps_through_its_one_bridge` |
| Q2: two half-connected nodes stop every list and lock | Not reproduced | `a_stand_in_that_hears_no_majority_either_stops_no_reads`. In a chain of three, only the reads of those nodes stall |
| J33: a leader with a slow quorum | Fixed | `a_leader_that_is_cut_down_to_a_slow_quorum_is_replaced` |
| J31: idle peers report old syncs | Fixed | `a_slow_leader_hands_over_though_its_idle_peers_were_once_slower` |
| J34: checkpoints starve a refill | Fixed | `a_refill_ends_though_checkpoints_keep_the_disk_busy` |
| J32: a node takes itself for a copy | Fixed | `a_start_with_a_slow_clock_and_no_list_of_peers_stops_only_once` |
| J29: a foreign segment ends the log | Fixed | `a_replica_whose_log_ends_in_a_foreign_segment_mends_itself` |
| J16: a lost segment held a whole term | Fixed | E43, `an_old_leader_lends_all_of_its_term_by_what_the_holder_had_claimed` |
| K1: a node that awaits a repair leads | Fixed | M47, `so_does_one_whose_repair_waits_for_a_replica_that_is_away` |
| B12, B4: a damaged entry that nobody has | Fixed | E43 and M62, if it was never committed. Any other may be a last copy, and [waits for an operator][storage] |
| A disk that is full to the last byte never frees itself | Open | E36 and M63 fixed most. `full_disks_free_themselves_with_no_room_to_archive_the_decisions_that_keep_their_log` |
| J3: one full disk stops the fleet after a power cut | Fixed | E36, `a_fleet_starts_again_beside_a_disk_that_is_full_to_the_last_byte` |
| K8, B11: both copies of a claim or a batch are damaged | Limit | Nothing then says whose directory it is, or what the batch held. The node says what to do, and [storage] has the second case |
| A wiped node stays `catching up` beside founders that began again | Not reproduced | `a_wiped_later_node_that_starts_beside_founders_that_began_again_needs_no_restart` passed 20 times. The first schedule is not on record |
| Seed 97315226: a node stops as written off | Limit | An order holds until its deadline: `a_write_off_that_comes_after_its_node_was_back_stops_only_that_node` |
| K3, N9: a dead relay, and an heir that loses | Open | `so_they_do_if_the_third_dies_before_the_second_has_caught_up`. The heir's stalls are bounded by `handovers_to_a_preferred_leader_that_loses_become_rare` |
| J8, B17, K9: a roster with no majority | Open | E42, `founders_that_were_lost_in_a_growth_can_be_revived`. The [runbook] has the other two cases |
| O11: a backup of 1,000 shards hangs | Not reproduced | It was run again, and ended after 42.5 s |

## The service: other promises

| Item | Verdict | Where |
|---|---|---|
| J30: a young sync hides a slow search | Fixed | `a_slow_search_and_the_slow_sync_after_it_add_up` |
| Seeds 61000807 and 97312149: a slow link is noticed after 2.2 s | Not reproduced | That is within the three seconds that are promised |
| Seed 73004919: two split votes take 2 s | Not reproduced | See the [open seeds](open-seeds.md) |
| Seeds 80019051 and 120006754: slow reads after a handover and a move | Not reproduced | The same |
| Seed 32104941: a gate takes 3.5 s past six deaf nodes of eleven | Open | M94, `it_does_so_before_a_request_times_out` |
| J27: opens with references wait for checkpoints | Open | `references_do_not_wait_if_every_replica_has_checkpoints_to_store` |
| An open whose signer was removed stays `unsettled` | Limit | Promise R demands that doubt, since the key could be seated again |
| B20's guard refuses short lives of 0.7.0 | Limit | Level 7 refuses those clients' opens altogether |
| An acknowledged order is on one disk | Fixed | E33 |
| A20, K4, Q1, O12: the status takes a node's word | Untested | No command can check a node that it does not reach. The console could show a bad certificate, and does not |
| A26, A29, R7: files that 0.3.0 and 0.6.0 wrote | Untested | What they dropped is nowhere else. Each entry has the way out |
| A22: a restore into a mount point fails late | Fixed | It is refused first, unless it is a bind mount |
| Y15: a token that is typed as a name is quoted | Limit | It is a valid name. [Keys][keys] says what is never quoted |
| The goals that 3,000 nodes miss | Limit | They are figures of speed, which [scale](../../docs/scale.md) gives |
| A bench under faults had 3,574 interrupted | Not reproduced | It broke no promise. A quiet run is [still owed](open-finds.md) |

## Tests that failed now and then

| Item | Verdict | Where |
|---|---|---|
| `MOVE_SEEDS` past 40 | Fixed | The test signed for a generation that was ending. It now waits for the shard |
| The independent check's seed 135401 missed its 45 s | Not reproduced | Later full runs passed. Two partial ones [missed it too](open-finds.md) |
| The judges' false alarms | Untested | The [open seeds](open-seeds.md) have them. None is the product's fault |
| A draw that was narrowed after it failed | Open | D2 widened it again. `a_cursor_of_one_such_branch_has_expired_on_the_other` |
| Random damage to both copies of a batch | Limit | Its seeds are fixed. Such a disk is [past repair][storage] |
| A removal failed once at a load of 340 | Not reproduced | It then passed 60 of 60 |
| X1, X7, X8 and a demo, each mended by a guess | Not reproduced | No later entry tells of a failure |

## What was declared past the bounds

[Twins](../consensus/twins.md) has both executions of each limit.

| Item | Verdict | Where |
|---|---|---|
| Most of the fleet is rolled back | Limit | [Promises][promises] |
| Most of a shard is rolled back | Limit | The same |
| An untrue write-off | Limit | The same |
| B17: a retired fleet committee gives orders | Limit | The same. Since E8 a node needs a list that it can write |
| A node with no data and no list trusts removed peers | Limit | The same |
| A machine is restored with its memory | Open | D2 mended the feed. The two seconds in which nobody notices have no twin, as the manual says |
| Fast clocks let in a far deadline | Open | M64, `a_clock_that_stays_fast_after_most_were_lets_in_no_deadline_past_the_longest_life` |
| A lost node's key proves a vetoed rotation | Limit | [Threat model][threats] |
| A thaw ends a revoked member's report | Fixed | E20, `what_a_revoked_member_has_reported_needs_a_pardon_in_the_same_rotation_or_a_later_one` |
| A faulty node lets a forged signature through | Fixed | M44, for rotations. For decisions it is a [node that lies][threats] |
| A recovery keeps an overwritten tail of 0.1.0 | Untested | It has a twin, but the manual does not name it |

## Clients, rules and serving

| Item | Verdict | Where |
|---|---|---|
| P46: the second of two stolen keys is paid | Fixed | E20 |
| T25: a stranger's genesis is trusted | Fixed | E17, `waiting_needs_a_genesis_that_somebody_chose` |
| T1, P40: a stolen key is removed and not revoked | Limit | T1 fixed it for a reported key, and in a freeze. Otherwise the members sign just what they do for a routine removal |
| Y13, T9: one reference in two spellings | Open | E22 fixed new ones. `so_does_one_that_was_stored_with_a_selector` |
| Y12: a fresh machine repeats every payment | Fixed | `a_running_machine_that_has_gone_back_to_before_its_first_run_repeats_no_payment` |
| P1, T24: an open is repeated elsewhere | Open | `a_killed_open_that_is_still_on_its_way_is_not_made_again` |
| A restore loses a revocation | Fixed | M36 |
| P13: a skipped reference is paid after a restore | Fixed | A paid one is for the [program's own record][streams] |
| Y34: a drill closes proving beside the live fleet | Limit | E31 and M26 fixed what a node can see. A fleet that is out of reach [looks dead][backup] |
| C1: lines that were read are paid after a freeze | Limit | E15 takes back unread ones. [Streams][streams] |
| C7: a detached child pays on | Open | E46 fixed most. `so_does_one_that_sets_a_lower_limit` |
| T4: a restart cancels a revocation | Fixed | M32 holds the approvals |
| A thief is paid while a recovery waits | Open | M32 fixed the rest. `a_thief_who_has_the_rotation_quorum_cannot_pardon_himself` |
| N1 to N3: payers of 0.3.0 pay a thief | Limit | They send no request first. The [upgrade](../../docs/operations.md#from-080-or-earlier) has the step |
| C8: refused events stop a watch | Fixed | E24, `an_alarm_arrives_though_the_queue_is_full_of_openings_that_are_not_taken` |
| W2, W3, W6: a stranger's invitations delay an alarm | Open | `a_strangers_many_committees_keep_no_real_invitation_waiting` |
| P33: a life of 1 ms ends all rotation | Fixed | E35, `no_life_is_set_that_leaves_no_time_to_rotate_and_a_stored_one_is_kept` |
| U1: a library with a slow clock cannot submit | Fixed | `test_a_host_whose_clock_is_minutes_slow_can_open_and_freeze` |
| P57, T24: another process forgets a doubt | Limit | That is sending it again, which promise R excepts |
| H14 | Open | As above |
| H27: a copy of a needed key rejects its removal | Limit | Its vote is the owner's, byte for byte. [Committees][committees] gives the way round |
| Two of three evict the third over his veto | Limit | It is the same act as removing a stolen key. [Committees][committees] |
| Three people of six cannot freeze, and a key's two spellings do not add up | Limit | [Committees][committees] gives the default. Since E25 the other spelling is refused |
| T22: `verify` passes a held approval | Limit | It uses no network. [Command line](../../docs/cli.md#proofs) |
| P28: a payment repeats after `from_now` | Limit | Its twin was open through a power cut. [Streams][streams] says to act once for each id |
| T14: a revoked key spoils an open decision | Open | `a_revoked_key_cannot_spoil_an_honest_decision_that_was_open` |
| P41, P45: a thief's own committees delay his revocation | Open | `a_file_of_removals_does_not_wait_for_the_thiefs_own_committees` |
| P2, H4: a thief uses up a shared token | Fixed | E23 and M60, `a_thief_who_uses_up_the_tokens_quota_is_revoked_all_the_same` |
| H11, H22: a lone removal finds no room | Fixed | `so_is_a_removal_that_has_yet_to_gather_its_votes` |
| U3: an executor of many shards starves under a low rate | Open | `a_refused_read_does_not_wait_behind_idle_polls` |
| T12, T27: a first payment waits behind hung programs | Open | `a_first_payment_does_not_wait_for_a_crowd_that_came_with_it`. The pages that come twice on a full link have no test |
| One tenant's floods hold others up | Open | M8, M58 and M60 fixed most. `so_does_a_flood_of_large_ones`. The floods were not measured again |
| J23: a stranger keeps an inbox waiting for its turn | Open | `nor_does_it_keep_another_waiting` |
| J18: an inbox never catches up under repeated faults | Not reproduced | Not rerun at that size |
| A loop stayed saturated after three pauses | Not reproduced | Seen once, at `72d8b2a` |
| A starved leader stays if its peers are busy too | Fixed | M93, `beside_busy_peers_a_leader_hands_over_once_its_starvation_has_lasted` |
| Accepted decisions expire under overload | Fixed | M59, `an_open_with_little_life_left_is_turned_away_only_in_a_lasting_overload_and_just_after` |
| H15, H18, H22: some memory is outside the budget | Untested | One try at a tenant's table of headers reached 68 MiB. Leave the nodes headroom |
| T21, P29: two ids share twelve digits | Fixed | `a_vote_by_the_shown_digits_goes_to_no_twin_that_has_replaced_its_decision` |
| T15: a list shows an epoch and pins nothing | Fixed | M36 holds the payments after a restore |
| A report from a drill counts on the live fleet | Limit | A report must outlast a restore, so it names no fleet. It can only freeze. [Backup][backup] |
| Y14: a failed reload keeps a deleted token | Fixed | `a_deleted_token_is_withdrawn_by_a_reload_that_fails` |
| A wallet is given invisible characters as text | Open | M95, `a_wallet_is_given_no_invisible_character_as_text` |
| Y15: a new key is not encrypted | Limit | An unattended command has no passphrase. [Keys][keys] |
| B8: a forged vote on a proposal counts | Fixed | M44, `a_forged_vote_that_decides_nothing_is_refused_too_and_reports_nobody` |
| T23, B10, C11: an export omits decisions | Limit | E13 and M45 fixed what the dates show. [Promises][promises] has the rest. No signature covers the list, and `verify` says so |
| A watch misses an open that a return brings back | Not reproduced | The watch is told of the loss |
| J24, B18: an inbox leaves out a lost decision | Fixed | It gives the notice `lost` |
| B19, Y3, B21: a request passes a second late | Fixed | M37. A lock's half second for each leader is [stated][committees] |
| B15: a lock runs while all clients are cut off | Limit | Its twin is a quiet day. [Threat model][threats] |
| H19, S8: the whole history of a large roster | Limit | It is read in pages |

[backup]: ../../docs/backup.md
[committees]: ../../docs/committees.md
[keys]: ../../docs/keys.md
[promises]: ../../docs/promises.md
[runbook]: ../../docs/recovery.md
[storage]: ../../docs/storage.md
[streams]: ../../docs/streams.md
[threats]: ../../docs/threat-model.md
