# K8: One flipped bit in `data/owner` stopped a node for good

**Found by** a tester, a model that did not write the code.

**How it showed.** The node ran on, healthy. At its next start it exited, and blamed its configuration. With two such nodes of three, a power cut stopped the fleet.

**Cause.** The file had no second copy, so damage read as another node's directory.

**Fix.** A start writes `owner.copy` too. If that names this node, a claim that is illegible, or differs in a few digits of the network's id, is written again. Earlier releases ignore the copy.

**What that missed.** A tester flipped 105 bits, one at a time, and 99 were mended. A flip in the node's number or the format reads as another's claim, which may have been copied over this directory without its copy.
To take that would make two replicas of one. A flip of the format from 5 to 1 also deleted the twins, and a file that the disk could not read stopped the node.

**Second fix.** The claim ends in its own checksum, so one that carries this node's was this node's. The checksum is written in spaces and tabs, which 0.6.0 trims, so the data format stays. An I/O error counts as an illegible claim.

**Tests.** In `data_dir::tests`: `a_damaged_claim_is_mended_from_its_copy_and_another_nodes_is_not`, `a_claim_that_the_disk_cannot_read_is_mended_only_from_its_copy`, and
`no_flipped_bit_in_the_claim_stops_a_node_or_costs_its_twins`, which replaces the test that was expected to fail.

**Cost.** One more small file. A directory has the checksum from its first start under this release.

**Left.** Only a start reads the two files. If both are damaged by then, the node stops, and says what to do.
