# Comparing what a witness starts with

> A recovering witness passes on its ledgers and write-offs only after one roll call has shown that none of them is of another timeline. It asks only if somebody lacks them, so calm times and plain restarts cost nothing (Y101, Y102).

## The problem

[One disk of a copy won every quiet shard](bugs/y101-a-copy-wins-a-quiet-shard.md), and [an abandoned write-off passed through an empty disk](bugs/y102-an-abandoned-write-off-enters-through-an-empty-disk.md). In both, a node handed out one part of its disk while another part would have shown where that disk was from.

## Options

All but the chosen one were weighed by reading.

| Option | Verdict |
|---|---|
| The receiver compares all ledgers with the sender's | An empty or lagging receiver fits both sides. It takes one ledger from each, and passes the copy's on as its own. And the copy's node may win the election, and never be asked |
| A sure witness takes nothing from an unsure one | It does nothing after a power cut |
| Count the disks that lack a record | Within the bounds, four of five can lack a witnessed epoch |
| Each record names the heads of the other ledgers | It changes the ledger's format, and costs bytes in every rotation |
| The holder asks eight peers | A zone of foreign disks that boots first vouches for itself |
| The holder asks a majority | The copy's disk, an empty one and one that lags are a majority of five |
| Every start compares, within its introduction | Introductions are shared on their way, and these could not be. That is 9 million frames of 2.5 KB at 3,000 nodes |
| **The holder asks whom a ceiling would, and only on demand** | Chosen |

## The decisions within it

- **Only the higher of two copies can see a conflict.** So the question carries the asker's witnessed stamps, and the answer has the other's where they differ. A node that objects just stays silent. The fork itself is still found, shown and settled as before, since a piece without records shows where two copies part.
- **It waits for no node that a ceiling does not,** or it could stall a sweep that would have ended. So it does without the written off and the excused, and a majority that is sure of some shard will do. The node at first counted itself in that majority, which was [a bug](bugs/y266-a-copy-vouches-for-itself.md).
- **An order says whom it gives up,** in a wave of its own. Its poll may need a ledger whose holder waits for the dead node. The first idea was that any roll call should release the holder, but every status makes one.
- **A node that lacks the roster cannot take a wave,** and cannot get the roster before the holder is cleared. So the holder also asks the missing nodes as guests of the founding roster. Such a node gets the fleet committee's ledger on a plain majority. Otherwise it would look dead in the status, and be written off with the dead one.
- **Only a poll makes it urgent.** The first design started one at once for any replica that asked, and on any node that was sure of some shard. Another model, attacking it on paper, pointed out that disks are never equal after a real power cut, so that about 2,000 of 3,000 nodes would have begun a roll call. Now any other demand waits 4 to 20 ms for each node of the fleet. By then the shard's new leader has usually published, and nothing is inherited any more.

That model also expected the copy's link to leak through the shard's log, before the winner's sweep. The seeds without an approval draw that case, since the other logs are then prefixes of the copy's, and none showed it.

## Cost

Nothing is sent in calm times, or when one node restarts, or after a power cut that left the disks equal. Otherwise it is about one roll call for each shard whose ledgers differ, with no sync.

In the witnesses' own simulator, 512 nodes and 8 shards lost power after a third of the nodes had missed each shard's last rotation. The boot took 230 messages for each node and 220 ms, against 194 and 145 ms at level 8. `boot.rs` pins that count. Of [three power cuts of 3,000 nodes](../fleet/three-thousand-before-the-release.md#power-cuts-of-all), two had no comparison, and the slowest had about 126 ([Y490](bugs/y490-a-comparison-carries-the-census.md)).

A lagging or empty node that meets only recovering ones now waits for the rest of the fleet before it gets their records. Three tests had set up a node that copies a lone peer. They now do that at level 8, and two of them also check that it does not happen at level 9.
