# Labelling the segments of earlier releases

> The scrubber has each segment without labels compacted with all its entries kept, which closes B13 with no peer and no stored progress. B23 was to be closed by the same pass, but needs another, which the audit now is.

## The problem

A segment that was copied or rewritten has no batches. Release 0.9.0 put [a label before each entry](bugs/b13-entries-behind-a-lost-seal.md), so that the entries can be salvaged once the seal and the twin are gone. What earlier releases wrote still had none.
The refilled node in the fixture of version 6 has 20 such segments.

The plan was one pass for B13 and [B23](bugs/b23-another-nodes-file.md): compare each entry of an unlabelled segment with the peers', and rewrite the segment with labels.
**That was a wrong guess.** The two bugs concern different files. Replication can put a foreign entry in an ordinary batch, and 0.9.0 labels whatever it copies, so the pass would miss both.
And a label needs no peer's word, since it only repeats what the seal says. A salvage still proves each run of entries by its terms.

## B13

| Option | Verdict |
|---|---|
| Compare with the peers first | One dead peer would hold up every label, and B23 would stay |
| Rewrite at the start, or in the offline migration | The node would be unready for as long as it takes to copy its history. Stores at level 7 have such segments too, and never migrate |
| Treat a lack of labels as damage | The repair exists. But it runs at full speed, reports damage, and keeps its draft on a full disk |
| Keep only the entries that are still needed | A copied segment is not in the spans from which a compaction learns those, so it would keep nothing. It would also mix two changes |
| **A compaction that keeps all that the seal lists** | Chosen |

The scrubber already worked out whether a segment has labels. It now reports one that has none. The compaction is the existing one, with its draft, its wait for readers and backups, its mark and its rename.
The file is the only record of progress, so a crash costs one draft. No level is needed, since every release reads such a file and 0.9.0 writes them.

Two models attacked the design on paper.

| Attack | Answer |
|---|---|
| A label makes a peer's segment look like the node's own | A withheld segment waits for its verdict, and one with another mark does not open. The new seal carries the old mark. Each has a test |
| Every copied segment counts as recent, so the log would roll over for ever | Copied segments skip that check |
| It starves other work | Repairs go first. It takes turns with checkpoints and refills, and comes after every compaction that frees room. The first version came before the retention's |
| A segment is rewritten again at every pass | One with no entries counts as labelled. The tests count no write in later passes |
| An entry that no peer can supply keeps its segment under repair for good | That repair now writes its file once without a supply, and keeps the spoilt bytes |
| That turns an entry that cannot be read for now into a hole | It is not done while the file has an unread block |
| The next backup copies those files again, and hard links no longer share them | True. The changelog says so |

**Tests.** The store's `labels` tests cut the power at every write in three ways, leave no room to spare, and fill the disk under a draft. `formats` takes the node of version 6 through repeated power cuts, and compares every entry after each.
Random seeds strip the labels from the stores that they vet, and demand them back. The 300 seeds from 7000000 pass, and relabel 166 segments. With the cure taken out, 6 of the first 40 fail, such as 7000002.

The test that was expected to fail erased the labels after the seal was cut, when no pass could have run. It now strips them first, lets the fleet run, and then makes the same cuts and the same demands.
It also moves the entries together, as the old releases did. Labels that are merely zeroed are mended in place, which 0.9.0 already did.

**Cost.** Each such segment is read and written once at the scrubber's pace, and grows by 32 bytes for each entry. We did not time that on a large store.

**Left.** A segment is as exposed as before until the scrubber has reached it, which can take a week in a large store, and for as long as it waits for room, a verdict or an unreadable block.

## B23 needs another pass

This was the first design. It was never built, since [a simpler audit](auditing-old-entries.md) avoids its hard parts.

1. At level 8, each replica audits its log up to the entry that entered that level. It does so in the background lane, and needs only each entry's term and whether it is an election.
2. Each end of a run of one term is a seam. The vetting judges it as it now judges the end of a segment: by the checkpoint's terms, by the next entry, or else by asking every peer.
3. A segment that the node's own disk shows to be foreign is replaced and kept aside. One that only peers dispute is withheld, and nothing is deleted.
4. The replica serves meanwhile. To withhold all inherited entries first would keep a terabyte unreadable for about 17 hours at the scrubber's usual 16 MiB a second, and for longer if a peer is dead.
5. The audited index is stored for each group. A refill, a repair or a restore that brings in older entries lowers it again, since the lender may not have finished.

These are the hard parts:

- Today a segment is withheld only before any entry is read, and never while it is open or if it was copied. The audit needs all three.
- A foreign entry can lie in the middle of a segment, with true ones after it. So a break between two terms does not always show which side is foreign, and the vetting's rule that the later side vouches for the earlier cannot be taken over unexamined.
- A false alarm would withhold sound history on every replica at once. The seeds must first show that no salvage or restore leaves a change of term without an election.
- If every replica has the foreign entries and no checkpoint lists their term, nothing may be left to contradict them.

A cheaper check, that a term changes only at an election, should pass the present test. We rejected it because it misses a foreign run that ends just before an election, and so only narrows the bug.
