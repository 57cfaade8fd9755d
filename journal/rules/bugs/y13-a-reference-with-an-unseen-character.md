# Y13: A reference with an unseen character was paid twice

**Found by** a tester, a model that did not write the code.

**How it showed.** A spreadsheet saved a batch again as "CSV UTF-8", which adds a byte order mark. Python signed the first reference with it, and that invoice was paid twice.

**Cause.** Only the command line refused such a reference, and only at its ends.

**Fix.** The shard's leader refuses an open whose reference is free and holds a character that nobody sees. The command line's own check is gone, so every client gets the same answer. An ASCII reference costs one `is_ascii`.

| Option | Why not |
|---|---|
| Refuse it when a reference is parsed | Stored decisions and certificates would no longer open |
| Refuse it at admission | Whoever repeats a stored reference would be refused, would drop the mark, and would pay twice. The leader knows that the reference is taken, and gives its decision |
| Compare references without those characters | Stored indexes are keyed by the bytes, and two stored decisions might then share a reference |
| Refuse all but ASCII | References are users' text. Joiners, variation selectors and the wide space stay, where a script needs them |

**What it does not do.** Letters that look alike, and an accent that is spelt in two ways, still make two references. A reference that an earlier release stored with a mark is still another than the one without.

**Tests.** `test_a_byte_order_mark_makes_no_second_reference` in [Python](../../../clients/python/tests/test_defaults.py), which failed against the old service, and the test in [`reference.rs`](../../../crates/protocol/src/reference.rs).
