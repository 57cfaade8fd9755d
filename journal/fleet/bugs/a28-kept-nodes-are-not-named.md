# A28: After a refused growth beside a stopped node, `cluster up` waited with no warning

**Found by** a tester, a model that did not write the code, in the second fix of [A21](a21-a-refused-growth-deletes-awaited-nodes.md).

**How it showed.** One node was stopped, and `cluster grow` was refused. `cluster up` then kept saying that node 5 had not been voted in.

**Cause.** `grow` cannot rule out that a service manager started the stopped node, so it keeps the new ones. It did not say so. `cluster up` waits for every prepared node, which is how a new machine joins.

**Fix.** The refusal says that they stay, and gives the two ways on. The wait itself is unchanged: it is the price of A21, whose stall was of the whole fleet.

**Test.** `a_refused_growth_that_keeps_its_nodes_says_how_to_drop_them` failed before, and follows that advice. The tester's script does not, so it still waits.

**Cost.** One more command after such a refusal.
