# J22: A turn for each credential took a node past its memory, and slow readers took it from each other

**Found by** a tester, a model that did not write the code, in the fix of [J20](j20-key-in-many-committees.md). No release had it.

**How it showed.** Sixty credentials each opened one stream for a key in 13,000 committees, and a node with `memory_mib = 256` held 571 MiB.
Two readers of one credential, at 200 KB/s, ended each other every 9 to 18 s, and neither caught up.

**Cause.** Each credential had a stream whose debts did not count, and nothing bounded their sum. And the kernel wakes a writer only when a third of its buffer is free, so a slow reader seemed to stand still for over four seconds.

**Fix.** The node has one turn, in `inbox/turn.rs`. Each time that it is taken from a holder, the patience doubles, up to 64 s, until one catches up.

**Tests.** `credentials_share_one_turn…` and `a_slow_reader_catches_up…` each fail with their half taken out. By the tester's scripts the node now peaks at 142 MiB, and a slow reader catches up in 72 s. J20's scripts still pass.

**Cost.** Such streams of different credentials now wait for each other, which is [J23](j23-a-slow-reader-keeps-the-turn.md). A reader below about 20 KB/s can still lose the turn.
