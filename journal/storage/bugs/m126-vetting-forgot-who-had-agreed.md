# M126: the vetting forgot that peers had agreed

> A sound segment passed for a last copy, since the peers that had confirmed it trimmed it while another was away.

**Found by** the simulator, in seed 901005313 at `948f1f38`.

**How it showed.** A node [vetted](b23-another-nodes-file.md) a segment while one replica was dead. The other three agreed, and the retention then took the entry from them. When the last one came back, the segment waited for an operator, and its replica stayed closed. Nothing was lost.

**Cause.** Each round of questions replaced a peer's answer, so "cannot tell" replaced "agrees".

**Fix.** A peer that agreed still counts once it has lost the entry, as it already did once it had died. That ends if any peer has ever contradicted the entry, since two nodes may have had one foreign file.

**Tests.** In `repair::vetting`, `peers_that_have_agreed_still_count_once_they_have_lost_the_entry` fails without the fix. `they_do_not_if_another_has_contradicted_it` fails without the exception.

**Cost.** Two copies of a foreign segment pass if no replica has the true entry. They now do so even if one of them goes before the last replica has answered.

## A restart forgot them again

The answers are only in memory, so a node that restarted after the trim still needed its operator.

**Fix.** Entries that have expired need no verdict. If no peer has the entry, and a sound one says that it has expired, the node drops its log up to there, as it would for a [damaged entry](../hollow-bases.md). To store the answers would not have helped a node that was down while its peers trimmed.

**Test.** `a_segment_that_the_others_have_trimmed_needs_no_verdict` fails under the planted bug `expired-segment-awaits-a-verdict`. It was not run on real processes.

**Cost.** None that is known. It works from level 9 on. If the peers have lost the entry instead, the segment is a last copy, and only the operator can vouch for it.
