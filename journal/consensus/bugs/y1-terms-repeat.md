# Y1: Two timelines used the same terms, and replicas diverged

**Found by** a random schedule of abandoned timelines, in one seed of 3,000.

**How it showed.** A disk from an abandoned time brought a higher term. The live group took it up and counted on, just as the abandoned time had. A second disk from that time then matched the live log by term and index, and held other entries.

**Cause.** Only unanimous elections had a random part.

**Fix.** Every term carries [32 random bits of its life](../timelines.md#terms).

**Test.** `terms::an_abandoned_disk_makes_no_term_repeat`, in the simulator.
