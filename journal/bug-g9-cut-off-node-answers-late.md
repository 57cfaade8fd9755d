# G9: A node that is cut off takes twice as long to answer as promised (open)

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A read through such a node gave its `unknown` after 4.5 s, where the API's page says about 2.

**Cause.** By reading: the node waits its whole patience for the shard, and then again for the witnesses.

**Fix.** None was tried. It costs a client time and never an answer, and the shipped clients try another node long before.

**Test.** `cutoffs::a_node_that_is_cut_off_says_so_within_about_two_seconds` in the simulator is expected to fail.

**Cost.** None.
