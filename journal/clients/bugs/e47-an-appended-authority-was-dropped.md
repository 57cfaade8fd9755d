# E47: An authority that was appended to `ca.pem` was dropped

**Found by** a model that did not write the code. It is what the fix of Y30 left.

**How it showed.** After `cat new.pem >> ca.pem`, the command line refused the node's certificate if the old file had lacked its last newline, or the new one began with a byte order mark.

**Cause.** The parser passes over a section that does not begin a line, and only a mark at the start of the file was removed.

**Fix.** `read_pem` removes every such mark, and begins each section on a new line. Clients, the node's chain and the cluster's authority are all read through it. It costs nothing.

**Test.** `an_appended_authority_counts_after_a_missing_newline_or_a_byte_order_mark` in [`cluster_file.rs`](../../../crates/client/tests/cluster_file.rs).
