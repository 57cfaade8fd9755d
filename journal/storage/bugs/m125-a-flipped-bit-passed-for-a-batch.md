# M125: a flipped bit in a segment's padding passed for a spoilt batch

> A node whose open segment had no twin refused to start over one bit that held no data.

**Found by** the simulator, in seed 901004884 at `948f1f38`.

**How it showed.** A wiped node crashed in its first write, after its segment had a name and before it had a twin. A bit then flipped in the zeros after the head. The node would not start, and said that its last batch was spoilt. Nothing was lost.

**Cause.** Without a twin, any byte other than zero after the last good batch stood for a batch that may have been confirmed.

**Fix.** A single bit among zeros no longer does. Even the first byte of a batch has three. The same disk without that flip has always opened, so this believes nothing that was not believed before. A last batch of zeros is still [B11](b11-one-bad-sector.md).

We did not make the twin before the segment, since a twin by itself stands for a segment that was lost.

**Test.** In the store, `a_flipped_bit_after_the_head_of_a_segment_without_a_twin_is_no_batch` fails without the fix. It also shows that two bits still stop the node.

**Cost.** None.
