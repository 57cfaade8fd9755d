# B13: good entries behind a lost seal

**Found by** a tester, a model that did not write the code.

**How it showed.** A sealed segment lost its last 50 KB on two nodes, and the third had one spoilt entry. That certificate read `interrupted`, though two disks held its bytes. Or one bit
flipped in the seal of a copied segment on each node, and certificates read `busy` for good.

**Cause.** A rewrite found the old file's entries only through its seal, and a copied segment has no batches to rebuild one from.

**Fix.** The seal is in the segment's [twin](b11-one-bad-sector.md), for copied and rewritten segments too. An inspection puts it back before it judges any entry.

**Tests.** `a_segment_that_has_lost_its_end_keeps_the_entries_before` cuts both kinds, with no peer. It fails when the twin is ignored.
`a_sealed_segment_without_a_twin_is_replaced_all_the_same` keeps the old path covered.

**Cost.** 16 bytes more for each entry.

## With the twin lost too

[E11](e11-entries-before-a-lost-seal.md) salvaged such a segment by its batches. One that a refill or a repair had written has none, so nothing said where its entries lay.

**Fix.** Each entry there now follows a label with its group, index, length and checksum. The salvage searches for labels, and the core proves those entries by their terms as it does any others. The scrubber writes a damaged label again from the seal.

| Option | Verdict |
|---|---|
| Search the file for the checksum that a peer wants | It helps only while some peer still has its seal |
| Write such segments as batches | A batch lists its entries at its end, so a cut would lose a whole step of the copy. An entry that is mended late would also seem to replace all after it |
| **A label before each entry** | Chosen |

Labels need no level. Every release finds entries by the seal alone, and rewritten segments have always had unused bytes between entries.

**Test.** `lost_seals::so_is_one_in_a_segment_that_has_been_rewritten` was expected to fail, and is unchanged.

**Cost.** 32 bytes for each entry of such a segment, and one more small read for each in the scrubber's pass.

**Left in 0.9.0,** and [since fixed](../labelling-old-segments.md). The segments that an earlier release has copied or rewritten have no labels. Once their seal and twin are both gone, no byte on that disk can show an entry of theirs to be intact.
`open_bug_b13_so_is_one_in_a_segment_that_an_earlier_release_has_rewritten` was expected to fail. It erased the labels. It counted as this bug only if that one certificate read before the cuts, reads `interrupted` after them, and every other still reads.

A model read the code for two cures, and built neither.

| Option | Verdict |
|---|---|
| Rewrite every such segment after the upgrade | It would replace sound history on every node that was ever refilled, and needs room. A compaction does not handle copied segments, and a rewrite must wait for the [vetting](b23-another-nodes-file.md) |
| Search the cut file for the checksum that a peer wants | The question has no length, and the checksum has only 32 bits. A search of every offset and length would find false entries |
