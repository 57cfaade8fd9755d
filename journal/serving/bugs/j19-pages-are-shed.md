# J19: under a small `reply_bytes`, prompt inbox readers never got what waited for them

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `reply_bytes = 262144`, ten decisions of 100 KB waited for a key. The streams of eight readers all ended with "the node is stopping, or reaches no shard".

**Cause.** The node's own page of notices counted as a reply that a client had yet to read. One that was larger than `reply_bytes` was dropped as it came, and so was each retry.

**Fix.** Those pages do not count, since the node takes them at once. The notices that it then keeps for streams have their own limit.

**Test.** `streams::prompt_readers_get_what_waits_for_them_though_a_page_is_larger_than_reply_bytes` failed before. The tester's script passes.

**Cost.** While a node hands it out, one page for each credential and shard lies outside `reply_bytes`.

**What I dropped.** Asking for smaller pages cannot do: one payload may be larger than the least `reply_bytes`.
