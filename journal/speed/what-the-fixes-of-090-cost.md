# What the fixes of 0.9.0 cost together

> At the peak, a decision costs up to 7% more CPU than in 0.8.0, and a write waits about 4 ms longer.

We ran this on plain release builds of `e4f912c3`, which is 0.8.0, and of `3d807cc7`, three times each and in turn. Each run had a new seed, and the machine had 32 virtual AMD EPYC cores and no other work.

```sh
quorate bench workloads/peak.toml --nodes 5 --duration 16 --ttl 4 --seed $RANDOM --json
```

| | 0.8.0 | With the fixes |
|---|---|---|
| Nodes' CPU for a decision, µs | 168.7; 167.0; 169.3 | 178.8; 178.6; 168.8 |
| Vote p50, ms | 12.4; 11.7; 16.9 | 16.1; 16.5; 15.6 |
| Vote p99, ms | 21.9; 22.9; 28.7 | 24.6; 25.7; 22.5 |
| Read p50, ms | 13.1; 12.5; 18.2 | 12.8; 13.1; 12.2 |
| Largest node, MiB | 416; 407; 393 | 411; 410; 427 |
| Bytes written for a decision | 6,454; 6,563; 6,379 | 6,761; 6,581; 6,133 |

Every run kept up with 50,000 decisions a second, and none had a violation or a refused open. In the third run of 0.8.0 the cores waited 31 s in all for the host's, against 1 to 11 s in the others.

In 0.8.0 a vote was a little quicker than a read. It is now over 3 ms slower in every run. We take that for [the round that reads the clocks](../consensus/bugs/m37-m42-only-a-quorum-can-say-in-time.md), but did not measure any fix by itself.

Storms of rival proposals, in which every replica again checks each signature, and overload are not measured. Nor are the fixes after that commit.
