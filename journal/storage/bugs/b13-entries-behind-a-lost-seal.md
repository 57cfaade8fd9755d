# B13: good entries behind a lost seal

**Found by** a tester, a model that did not write the code.

**How it showed.** A sealed segment lost its last 50 KB on two nodes, and the third had one spoilt entry. That certificate read `interrupted`, though two disks held its bytes. Or one bit
flipped in the seal of a copied segment on each node, and certificates read `busy` for good.

**Cause.** A rewrite found the old file's entries only through its seal, and a copied segment has no batches to rebuild one from.

**Fix.** The seal is in the segment's [twin](b11-one-bad-sector.md), for copied and rewritten segments too. An inspection puts it back before it judges any entry.

**Tests.** `a_segment_that_has_lost_its_end_keeps_the_entries_before` cuts both kinds, with no peer. It fails when the twin is ignored.
`a_sealed_segment_without_a_twin_is_replaced_all_the_same` keeps the old path covered.

**Cost.** 16 bytes more for each entry.

**Not done.** If the seal is lost in both files, the entries before it are still fetched from peers and not salvaged. The node then says that it lacks them, and a certificate with no other copy reads `interrupted`.
An upgraded store is in that state until the scrubber's first pass has written its twins.
