# J15: a rotation that waits for the fleet silences its shard's inboxes

**Open. Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Six of nine nodes were down, and one shard had all its replicas. Committee A cast the last vote of a rotation, which rightly waited for a majority of the fleet.
The signer of committee B, on the same shard, then heard of none of five new decisions. Votes by hand still counted.

**Cause.** A node takes all its news of a shard in pages, in log order, under one cursor (`state/streams/inbox.rs`). The page with A's new epoch waits at the gate, and all later news lies behind it.

**Why it is not fixed.** Ending the page before that epoch frees nothing later. Leaving the epoch out would lose it, and the node needs it to know whose inbox A's next decisions belong in.
A fix needs a page that says "A is withheld", and a node that fetches A's epoch and open items once the gate opens. That changes the notices between nodes and their mailboxes, and was not tried.
A second cursor, for decisions that are sent ahead of the epoch, was thought through and not built either. A read that has waited is moved on to the present, which would step over the withheld epoch, as in B18.
It would also have to wake when the gate opens, and a joining stream's list, which rides on the same request, would still wait. Today such a stream fails and says so; with half a fix it would seem alive.
No answer is wrong meanwhile, the news comes once a majority is back, and locks stand still until then.

**Test.** `an_inbox_is_told_of_a_decision_while_another_committees_rotation_waits_for_the_fleet`, in the simulator, is expected to fail.
