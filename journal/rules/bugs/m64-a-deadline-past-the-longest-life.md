# M64: one fast clock let in a deadline past the longest life

**Found by** the simulator, before 0.7.0. It was kept by choice, and the checker excused it. A model that read the caveats of 0.8.0 pointed out that it has no twin which demands the answer.

**How it showed.** One replica of three was down, and one was fast. A decision was opened whose deadline lay past its epoch's longest life, by as much as that clock was wrong. Keys that left meanwhile could vote on it for that much longer.

**Cause.** The deadline was held to the median of the running clocks, and of two that is the faster. To go by the slower would have stopped committees with short lives whenever a clock was slow.

| Option | Verdict |
|---|---|
| End the item once the uptime since its opening exceeds the longest life | Not built. The item would end before the deadline that its opener signed |
| Refuse it by the slower clock | The refusal would be untrue if that clock is the wrong one |
| **Wait until a quorum's clocks allow the deadline, or the uptime since they agreed does** | Chosen. A clock that falls behind beside a running leader stops nothing |

**What failed.** The first version broke `one_slow_clock_refuses_nothing_while_a_bare_majority_is_up`. We blamed the slack of the carried time, and allowed for that, but it still failed: with two clocks, no time is carried past the slower. The count behind it starts anew from that clock, so that failed too. The rule now counts from the last time that was undisputed, and that test is unchanged.

**Cost.** Say that only a bare majority runs, one clock is slow, and the leader has restarted since they agreed. An open or a proposal can then get `waiting_for_clocks`, if its life and that clock's error together exceed the longest life. That holds for a removal too, but never for a report.

**Left.** A deadline can still pass the longest life by two seconds. It can pass it by more if most clocks were fast, and only one of the two that run is then corrected. In the twin both were right and that one fell behind. Waiting would be safe there, so this is a choice, which the test above demands. The checker excuses only these two cases. `a_clock_that_stays_fast_after_most_were_lets_in_no_deadline_past_the_longest_life` is expected to fail.

**Test.** `deadlines::as_many_fast_clocks_as_right_ones_let_in_no_deadline_past_the_longest_life` saw the decision open without the rule. It was not tried on real processes.

## The window to submit

**How it showed.** At `f97a2681`, [seven seeds](../../testing/open-seeds.md#on-the-way-to-090) failed with "a deadline too far ahead". We took them for what is left above, which was a wrong guess: the checker says the same of `submit_by_ms`. In the four that we traced, the life was about a day of the seven allowed. But `submit_by_ms` lay past its window of 24 hours, by about 4 s in three and by 609 s in one.

**Cause.** The faster clock judges both terms, and the wait covered only the deadline. Restores count on that window to tell when a lost request can no longer run. No seed showed such a replay, and we did not try to stage one.

**Fix.** The same wait covers both terms. The checker is unchanged. What is left of the deadline is left of the window too.

**Cost.** In the case under Cost above, a request also waits if its window and the slow clock's error together exceed 24 hours. One that is signed by file may have only five minutes to spare.

**Test.** `deadlines::a_fast_clock_in_a_bare_majority_does_not_widen_the_window_to_submit` saw the decision open without the fix. It was not tried on real processes.

## The second fix: only a quorum's clocks count

What is under "Left" above was a wrong answer, kept for availability. So the count from the last undisputed time is gone, and its two seconds of slack with it. An item opens only once the shard's time allows its terms.

**Cost.** While only a bare majority runs and one of its clocks is slow, the wait under "Cost" above needs no restart of the leader. A clock that is over a day slow then holds up every open and proposal, until it is corrected or another replica runs. Votes, vetoes and reports go on.

**Left.** The shard's time does not go back until a quorum's clocks are ten seconds behind it. So after a spell of fast clocks, a deadline that the spell had allowed can still be taken, but no later one.

**Tests.** `a_clock_that_stays_fast_after_most_were_lets_in_no_deadline_past_the_longest_life` now passes, and `nor_does_a_fast_clock_let_a_deadline_pass_it_by_a_second` covers the slack.
`one_slow_clock_refuses_nothing_while_a_bare_majority_is_up` is the first one's twin, and demanded the opposite answer. It now demands that the open waits and is not refused, that it is taken once a third clock runs, and that an earlier decision is approved meanwhile.
The checker still has its excuse, `may_guess_ahead_to`. The 1,200 seeds from 913000000 also pass without it, so it can go after a longer run.

**Why the rest stays.** `what_a_spell_of_fast_clocks_has_allowed_cannot_be_told_from_what_the_true_time_allows` runs two executions. In one, every clock is eight seconds fast for a spell. In the other, eight seconds pass while the machines are suspended, and their clocks later fall behind by as much.
Both clocks of every node read the same in the two. The open is too long in the first, and in the second it is in order. It would have been taken in either a moment earlier.

## The third fix: the log's time allows nothing

A model that listed the known bugs saw that those two executions prove too little, and called the rest K43: the open may wait in both.

**Fix.** A new item's terms must fit a time that the log has reached *and* that the median of the running clocks shows now. So the open waits until the true time allows it, or until the shard sets its time back and refuses it. Only a leader judges this, so no level is needed.

**What failed.** The first version went by a quorum's clocks alone. With one replica of three down and one clock a year slow, that stopped every open, where the log's time had let short ones through. `a_history_owns_up_to_what_opened_while_its_time_stood_still` caught it, and so did seed 124.

**Cost.** After most clocks go back by under ten seconds, a request whose terms are within that of their limit waits for as long. It has not run on real processes.

**Left.** If only two replicas run and one of them stays fast, what the spell had allowed is still taken. To wait there is the first version.

**Test.** `what_only_a_spell_of_fast_clocks_has_allowed_waits_until_the_clocks_allow_it_again` replaces the test of the two executions, which demanded that the open be taken in both.
