# G9: A node that is cut off takes twice as long to answer as promised

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A read through such a node gave its `unknown` after 4.5 s, where the API's page says about 2.

**Cause.** After 0.9 s without its shard, a read goes to the witnesses. Nothing looked at its deadline there, so it waited until that round gave up, 3.5 s later. Chains and lists of committees waited in the same place.

**Fix.** A read that waits for the witnesses is answered `waiting_for_witnesses` when its own time is over. The round goes on. A status and an order still wait for their survey, whose result is their answer.

**Test.** `cutoffs::a_node_that_is_cut_off_says_so_within_about_two_seconds` in the simulator failed before the fix.

**Cost.** A read of a committee whose round needs longer than its two seconds must be sent again. It then goes to the witnesses at once.
