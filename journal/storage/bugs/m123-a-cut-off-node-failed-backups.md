# M123: one cut-off node made backups fail

**Found by** a model tester, on real processes. Release 0.8.0 has it too.

**How it showed.** Clients reached a node that its peers did not, and the roster had changed since the cut. In 10 of 32 runs, `fleet backup` failed with "the roster has changed meanwhile", which was untrue.

**Cause.** The survey had a second opinion, but the roster's history was one node's word. No attempt passed over that node.

**Fix.** A caller that has a survey asks up to four of the nodes that reported, until the history is as new. Backups do so, and so do `fleet trust --prune`, write-offs and the commands that prepare nodes.

**Cost.** More requests, but only after an old history.

**Left.** A command that makes no survey still takes one node's history. That may lack the latest keys, which a client learns when it meets one.

**Test.** `a_node_that_is_cut_off_is_passed_over_for_one_that_has_todays_roster` now also takes ten backups. The other commands have no such test.
