# A12: A refused `cluster grow` left its nodes behind

**Found by** a model, on real processes.

**How it showed.** The fleet committee had rotated, or a zone would have been crowded, so the order was refused. The new nodes ran on, and stayed in `cluster.toml` and `contacts.json`.
Clients trusted their keys, and after a power cut the fleet could wait for them.

**Cause.** `grow` prepares and starts the nodes before it gives the order, and undid nothing.

**Fix.** After a refusal, and once the roster shows that none was admitted, it stops them, deletes them, and takes them out of both files. After any other failure the order may yet run, so they stay.

**Test.** `orders::a_growth_that_is_refused_leaves_no_node_behind` failed before. It then grows again, with the same number.

**Cost.** To have a committee sign elsewhere, use `cluster prepare`, which keeps its nodes.
