# Z50: an edited export is called complete, though it lacks an approval

> Open. A list that is signed under one fast clock, beside one dead node, vouches for a time that has yet to come.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One replica of three was down, and another's clock was an hour fast. An export that was made then had lists which were signed as of an hour ahead. The clock was corrected, the node returned, and another payment was approved. The tester raised the unsigned `complete_until_ms` in the old export's last line. `verify` exited with 0, and called the file verified until a time after that payment.

That showed in 3 runs of 3. With right clocks, `verify` exited with 7 in both runs. Two random records had decisions that were dated up to a day before the time of a list which lacks them. The honest export claims the right period, so the harm needs somebody who edits the file. But the list is signed against exactly that person.

**Cause.** The tester saw the signed time, and read the rest. A listing's `now_ms` is `likely_ms`, which of two running clocks is the later. Decisions are dated by `reached_ms`, which is the earlier. The verifier takes `now_ms` as the end of what the list covers. By reading, five replicas need one down and two fast clocks, and Python's `verify_audit` has the same rule.

**Cures.** None has been tried. A cure must sign a time before which no later decision can be dated, such as the log's own time. The exporter already bounds its claim so, but nothing signs that bound. A cure must also deal with a list from before the shard's time was set back.

**Test.** `a_signed_list_covers_no_time_at_which_a_decision_can_still_open` in [`answers.rs`](../../../crates/sim/tests/scripts/open_bugs/answers.rs). It is expected to fail.
