# Y504: a lossy link without BBR, or a narrow one, causes elections (open)

> Heartbeats wait behind entries on a full link. It is what the move to BBR left, and it costs only time.

**Found by** a model that measured [leading zones](../leading-zones.md) on real processes. Release 0.9.0 has it too.

**How it showed.** With 1% of the packets between regions lost, 250 decisions a second caused over 100 elections in a run, and votes waited for seconds.

**Cause.** CUBIC takes each lost packet for congestion, so the link carries too little. Entries and heartbeats share it, and a follower stands after 0.5 to 0.7 s.

**What was mended.** [A distant link that loses packets moves to BBR](../lossy-links.md), and that entry has the figures.

**What is left.** A node whose kernel does not give it BBR stays with CUBIC, and a link that is full for any other reason holds heartbeats up in the same way. Neither has been run since that fix, so both follow from the earlier runs and from reading. The next step is to bound what a leader sends by what its link has lately carried.

**Test.** It has none, since no test in the suite loses real packets.
