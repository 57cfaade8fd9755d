# Z73: lists and foundings stop with the leading zone

> Open. Each node must find every node of the dead zone dead before a read of the witnesses passes it.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A healthy fleet of 300 nodes lost its first leading zone. Each node that was then asked for the list of committees, or for a founding's stamp, said `waiting_for_witnesses` for up to 44 s. Nodes that were first asked 44 s after the loss took another 12 to 44 s. A lock of 2 s took 26 s, and a restarted node took 47 s to be ready, against 2.7 s and 0.6 s without leading zones. Opens and rotations went on at once.

That showed in 4 runs of 4. With 39 nodes and a zone that fell silent, the wait was 7 to 8 s. With no leading zones, no list or founding took over 0.6 s.

**Cause.** By reading, the overlay is ordered by zone, so the first zone is one block that begins at position 0. Every fallback read is routed there, and every catch-up goes to the planned leader, which is in that zone too. A node may call 64 strangers at once, and then four a second, and each hop begins its own search only when the question reaches it. That is 9 s a hop for a zone of 100. For 3,000 nodes it would be about four minutes a hop, which nobody has run.

**Cures.** None has been tried. A question must pass a dead zone in a time that does not grow with the zone, at every node and after each restart.

**Test.** `a_list_passes_the_leading_zone_once_that_has_stopped` was expected to fail, until the bug was mended.
