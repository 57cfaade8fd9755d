# Z50: an edited export is called complete, though it lacks an approval

> Fixed for a minority of wrong clocks. A list that was signed under one fast clock, beside one dead node, vouched for a time that had yet to come. It now signs the time of the log.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One replica of three was down, and another's clock was an hour fast. An export that was made then had lists which were signed as of an hour ahead. The clock was corrected, the node returned, and another payment was approved. The tester raised the unsigned `complete_until_ms` in the old export's last line. `verify` exited with 0, and called the file verified until a time after that payment.

That showed in 3 runs of 3. With right clocks, `verify` exited with 7 in both runs. Two random records had decisions that were dated up to a day before the time of a list which lacks them. The honest export claims the right period, so the harm needs somebody who edits the file. But the list is signed against exactly that person.

**Cause.** The tester saw the signed time, and read the rest. A listing's `now_ms` was `likely_ms`, which of two running clocks is the later. Decisions are dated by `reached_ms`, which is the earlier. The verifier takes `now_ms` as the end of what the list covers. By reading, five replicas need one down and two fast clocks, and Python's `verify_audit` has the same rule.

**Fix.** The node where a listing enters first reads a bookmark of the present from the committee's feed, and then the page. The bookmark has the log's time, and an idle shard logs a tick for it. Every decision that was logged before that read is in the history, and every later one is dated no earlier. The node signs the lesser of that time and the clocks' median, so no list covers more than it did. The median still matters while the log's time is ahead and about to be set back.

The signed bytes and the frames are as before, so a leader of 0.10.0 answers both reads, and no verifier changes. An exporter, of 0.10.0 too, reads such a bookmark before its first list and claims no more than that, so its claim does not shrink.

**Options that were not built.**

| Option | Why not |
|---|---|
| Put the log's time into `Dating::now_ms` | Gaps and `--since` take that for the true present, and the log's time can stand still |
| Add a field to `Items` | It saves a round, but changes a frame, so lists would stay wrong until the upgrade is finished. It also needs a tick for each read of a history |
| Read the time from `Events` | That logs no tick, so the list of an idle shard would be as old as its last entry |
| Make both reads at once | The time could then be read after the page, and cover a decision that the page lacks |

**The gate had the same flaw.** It sealed an approval as `never` once the attested time had passed the deadline, and that time is the median too. The voucher was true, since the gate then never pays, but one fast clock ended a payment that was in time. Attesting the log's time would be wrong, because a late payment must be held back by the later reading. So either clock still holds a payment back, and the gate gives up only when its own clock agrees with the shard's.

**Cost.** Each page of a list takes two reads in a row where it took one, which is one more round among the replicas, and one more trip to the leader if it enters elsewhere. While lists are read, an idle shard logs up to one tick a second. A gate whose clock is slow says `never` later by as much. These are calculated, not measured.

**What remains.** If most clocks are fast, the log's time is itself ahead. A list of that moment covers dates that are given out again once the time is set back. The honest export is bounded by the exporter's clock, but an edited one is not. No cure can stop a forger who has a token. In one execution, all clocks are an hour fast, he takes a list, the clocks are corrected, and a payment is approved. In the other, the shard was off for that hour, and nothing is approved. Every clock, the uptime and so his file are the same in both, and the second file is true. To sign the exporter's own clock into a list would stop only a forger who did not make the export. As the list's `until_ms` it would leave the decisions with fast dates unlisted, and a new field would make 0.10.0 refuse every new export. `a_list_from_a_spell_in_which_most_clocks_were_fast_covers_no_later_decision` is expected to fail. Lists that nodes of 0.10.0 have signed keep their times. The entry node of a listing must be of this release.

**Tests.** `a_signed_list_covers_no_time_at_which_a_decision_can_still_open` and `a_list_of_an_idle_shard_is_of_the_present` in [`answers.rs`](../../../crates/sim/tests/scripts/answers.rs), and `one_fast_clock_beside_a_dead_node_only_delays_a_payment` in [`story.rs`](../../../crates/gate/tests/thief/story.rs). The planted bugs are `list-is-dated-by-the-clocks` and `gate-gives-up-by-one-clock`.

On real processes the tester's script now exits with 0, since `verify` refuses the edited file with 7. The commands of 0.10.0 and of this release each exported from new nodes, and each verified both files as complete.
