# K3: after a power cut, one broken link inside a shard stops it

**Open.** **Found by** a tester, a model that did not write the code. The power fails while the leader alone has its last entry. All five replicas return, and one link from that leader is broken.
The shard serves nothing until the link is mended, and is back a second later. The status names both nodes. Nothing is lost, and no answer is wrong.

## Cause

Only the best log can win the unanimous election, and it needs every replica's vote. Waves and requests have detours. Consensus has none.

## Why it is open

I did not try a fix. The plain one is to relay polls and votes through a third replica. But a relayed message would pass by the check that only a node's [highest start](bug-b16-earlier-start.md) is heard, which looks at frames.
It must carry its sender's start, and be checked like a frame. That is too near a fork to build without far more testing than there was time for. The cut replica would also stay unsure, so the election's other rules need a second look.

## Test

`cuts::a_shard_comes_back_from_a_power_cut_with_a_link_of_its_best_log_broken` in the simulator's scripts is expected to fail.
