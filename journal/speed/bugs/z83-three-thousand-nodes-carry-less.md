# Z83: 3,000 nodes carry less than 300 on the same machines

> Mended in part. At twice the peak they held requests for 48 s, and a storm made 99,790 decisions expire. They have since carried twice the peak, but a storm still holds writes up.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** Each figure is one run on 100 noisy servers of four cores, with 50 shards. The generators lost time too, so the bench calls every run void. No run had a violation.

| Run | Finished a second | Nodes' cores | Writes in ms: median; p99; longest | Opens refused |
|---|---:|---:|---|---:|
| 300 nodes, twice the peak | 100,005 | 51 | 37; 216; 561 | 0 |
| 3,000 nodes, the peak | 49,742 | 98 | 54; 2,753; 11,403 | 83 |
| 3,000 nodes, twice the peak | 81,125 | 140 | 301; 34,079; 47,972 | 197,845 |
| 3,000 nodes, `storm.toml` | 36,703 | 146 | 319; 17,564; 22,020 | 100,790 |

In the storm 99,790 accepted decisions expired, and 77,815 at twice the peak. A calm run has about 1,200.

**Cause.** It is not traced, and small fleets did not reproduce it. The 30 witnesses of a machine [wake and sync at the same instants](z80-every-expiry-makes-every-node-sync.md), and its replicas queue behind them. The longest waits fit the client's order, which sends opens after all votes and late ones last. As a lead, forwarding nodes dial all of a shard's replicas after 200 ms of silence, and the fleet's connections rose from 107,000 to 418,000.

**Cures.** The cause above is as it stood when this was found. With the cures of Z80, Z81, Z84 and [K79](../../clients/bugs/k79-opens-wait-in-the-client.md), one run at `bfb5c89f` finished 100,084 decisions a second and refused none, and its longest write took 457 ms. Its hosts stole only 6%, so it does not say what each cure gained. In [three later runs](../../fleet/three-thousand-at-level-9.md#the-third) on noisier hosts, two refused nothing, and one refused 22,021 opens. At four times the peak, 4% of the accepted decisions expired. [The storm](z83-a-storm-sent-each-link-five-times.md) has its own file.

**Test.** There is none, since it has shown only on many machines.
