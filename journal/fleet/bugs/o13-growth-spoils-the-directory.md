# O13: growth spoilt a cluster's directory

**Found by** a tester, a model that did not write the code.

**How it showed.** After `fleet remove` and then `cluster grow`, every `cluster` command failed, `down` too. Two `cluster grow` at once gave two nodes one number.

**Cause.** Growth rewrote `contacts.json` from the roster, and so dropped a removed node whose files were still there. Such a node could not
have restarted either, though a shard might need it. And nothing kept two commands from reading the same next number.

**Fix.** The file keeps a removed node while its directory exists or a shard needs it. `grow`, `prepare` and `remove` hold a lock on the directory.
`grow` holds it through the vote, since numbers are admitted in order (`cluster/growth.rs`).

**Tests.** `a_cluster_grows_after_one_of_its_nodes_was_voted_out` and `two_growths_at_once_take_turns`. They were not run on the old code; their scripts fail there, and pass now.
