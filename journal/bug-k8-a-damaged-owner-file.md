# K8: One flipped bit in `data/owner` stopped a node for good (partly open)

**Found by** a tester, a model that did not write the code.

**How it showed.** The node ran on, healthy. At its next start it exited, and blamed its configuration. With two such nodes of three, a power cut stopped the fleet.

**Cause.** The file had no second copy, so damage read as another node's directory.

**Fix.** A start writes `owner.copy` too. If that names this node, a claim that is illegible, or differs in a few digits of the network's id, is written again. Earlier releases ignore the copy.

**What it does not mend.** A claim that reads as another node's or another format's, as after a flip in one of those digits. A directory without a copy may have been copied over this one, and to take it
would make two replicas of one. Nor a file that the disk cannot read. The node stops, and for a wrong claim it now says what to do. Nothing is lost. The scrubber reads neither file, so nothing warns earlier.
`data_dir::tests::a_flipped_bit_in_the_nodes_number_stops_no_node` is expected to fail.

**Test.** `data_dir::tests::a_damaged_claim_is_mended_from_its_copy_and_another_nodes_is_not` failed before. The tester's script now holds.

**Cost.** One more small file.

A tester then flipped 105 bits, one at a time, and 99 were mended. The rest were in the numbers or the id's tail, which `is_damaged` does not parse.
