# Z83: a storm sent each link five times

> Lateness made the relay repeat a storm's links, which made the nodes later. That is mended. A storm is still more than 100 shared machines can do in two seconds, so it now queues at the collector.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0. It is the storm's part of [Z83](z83-three-thousand-nodes-carry-less.md), and was also known as K82.

**How it showed.** On 3,000 nodes, `storm.toml` held writes for 22 s, 99,790 accepted decisions expired, and 100,790 opens were refused.

**Cause.** Stand-ins, second tries, new leaders and fallback reads each sent their links down a whole subtree again. Leaders also stopped sealing once the gate was slow. Three earlier cures had failed, since nobody had counted the messages by kind.

**Fix.** A relay hands each link down once, waves go straight to the collector, seals go on behind a slow gate, and the collector keeps to a window. [The design](../../fleet/links-go-down-once.md) has what each gains, the failed tries and the costs.

| One run each on 100 machines | Waves, GB | Writes' p99, s | Rotations' p99, s | Opens refused |
|---|---:|---:|---:|---:|
| Before | 38.3 | 14.1 | 12.1 | 34,567 |
| With all but the window, and with this release's other work on speed | 9.7 | 3.6 | 5.1 | 45,937 |

So that run still missed the goal, which is that no write waits a second and none is refused. Its client gave opens up sooner, so the refusals are not alike. The window was built after it.

With the window and the client's fewer copies, [three runs](../../fleet/three-thousand-at-level-9.md#the-third) on noisier hosts had a p99 of 0.4, 3.3 and 0.8 s, and refused 764, 5,464 and 623 opens. Their rotations' p99 was 5.7 to 7.5 s. So the goal is still missed.

**Tests.** [`lateness.rs`](../../../crates/witness/tests/fleet/lateness.rs) counts the bytes, the turns and the machines' backlog. `a_rotation_behind_a_slow_gate_is_sealed_too` is in the simulator's `seals.rs`. A quarter of the seeds send every wave by the collector, with the least window.
