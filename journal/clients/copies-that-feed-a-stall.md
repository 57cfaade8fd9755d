# Copies that feed a stall

> When a leader was slow, clients and forwarding nodes sent it everything again, and dialled all its followers. Now one write goes ahead, and the rest wait for its answer.

## The problem

A run of 3,000 nodes on 100 noisy machines, at `9004ea97`, counted these.

| Run | Requests | Clients' retries | Dials by routers, of all | Opens that ended as `too_late` |
|---|---:|---:|---|---:|
| The peak | 24.4 million | 65,621 | 635 of 877 | 17 |
| Twice the peak | 36.0 million | 810,603 | 3,915 of 4,590 | 40 |
| The peak, while a zone is lost and returns | 35.9 million | 897,294 | 25,000 of 67,000 | 182 |
| `storm.toml` | 9.3 million | 1,566,077 | 111,000 of 119,000 | 34,565 |

In the storm, replicas sent twice as many messages of routing as of consensus. And every run had single waits of 11 s, the calm one too, in which nodes shed next to nothing.

## The causes

1. **Clients moved all their jobs at each stall.** After 200 ms without progress they went to a follower, and after 200 more to another. Both could only forward them to the same leader, which woke to three times its load. A trace of one hot committee showed 5,730 and 6,741 jobs move in one tick, while the leader's queue was simply 600 ms deep.
2. **The forwarding node sent a request again after 700 ms,** even over a sound connection to a leader that answered its probes.
3. **A copy puts a refusal in doubt.** An open whose opener has just been removed waits at the gate, so it is the likeliest to be copied. Promise R then lets it be neither refused nor accepted until its time to be submitted is over. That is the 11 s. The simulator shows this chain, and for the large runs we infer it from the codes.
4. **Every silence of 100 ms probed all five replicas, and one of 200 ms dialled them.** Each follower passes a probe on to the leader and back. A slow answer did that anew after each answered probe.

## The design

- **Scouts** (`client/dispatch/scouts.rs`). New requests avoid a troubled node as before, and reads leave it. Of the writes that are out there, one leaves every 200 ms. The rest leave once the shard has answered a request that was sent 100 ms after theirs. If the node comes back first, its answers count, and nothing is in doubt. A stream is closed after six times its limit, where writes that had never moved would have made that three.
- **A request that went straight to a leader is not sent again while that leader shows that it serves,** unless the count of frames shows a loss. Waiting reads already relied on that count. A relayed request is sent again once, and after that only if a direct way has appeared, or after 700 ms.
- **Replicas that are strangers are probed only after 500 ms.** Until then a node asks its guess, first by the relay and then directly. In a fleet of up to 64 nodes nobody is a stranger, so nothing changes there.

No message changes.

| Option | Verdict |
|---|---|
| Narrow the window at a stall, so that moved jobs wait in the client | It still sends each job twice, and then ramps up. Not built |
| Go by the shard's round trip over all streams | It helps a deep queue, but not a sudden stall. Not built |
| Stretch the router's timers on a starved node | A read that is not probed goes to the witnesses after 900 ms, which costs far more than a dial. Not built |
| Never send a relayed request again unless a direct way has appeared | Built, and it lost. A probe got through where the request had not, and `a_read_whose_relay_is_frozen_goes_straight_to_the_leader` failed |
| Resolve the doubt when every copy has been answered | It would end more of the long waits. It changes the guard of R, so it needs its own attack |

## Measured

Ten nodes of `e6825039` carried 1,500 decisions a second on a saturated machine, so only the client differs. The two ran at the same time, once each.

| Trouble | Client | Retries | Votes' p99, ms | Longest, ms |
|---|---|---:|---:|---:|
| Three machines of five stop for 500 ms, five times | Before | 104,270 | 848 | 1,253 |
| | With scouts | 15,998 | 717 | 1,081 |
| One machine stops for 4 s, three times | Before | 1,184 | 151 | 371 |
| | With scouts | 3,452 | 163 | 354 |

By mistake we first ran the old client against itself, which shows the noise: 100,240 and 62,172 retries in the stalls, and 3,237 and 11,006 with a dead machine. So only the first pair's difference means anything.

In the simulator, 95 of 100 nodes each forwarded a vote that waited a second at the gate. Each cost 10 messages of requests and 116 of routing before, and now 6 and 41, counting every hop.

**A wrong guess.** We first blamed the gate for the 4.8 s at the zone's loss, since its p99 read 4.3 s. That histogram has no bucket between 1 and 5 s, and no rotation took over 1.9 s.

A second run of 3,000 nodes had the cures of [Z82](../speed/bugs/z82-a-request-stays-with-a-dead-replica.md) and many others, but nothing of this page. The loss cost 1.45 s. The return cost 2.8 s at one generator of twelve, and under 1.4 s at the rest. No leader had moved back by then. The machines were 75% busy for two seconds, with about 10,000 new connections.

## Cost

After a real loss, the writes that were out wait for one more round trip and a tick. In a fleet of over 64 nodes, a request that entered outside its shard finds a dead leader's heir up to 300 ms later.
Tests: `writes_leave_a_silent_node_only_once_a_scout_has_been_answered_elsewhere`, and the simulator's [`forwarding.rs`](../../crates/sim/tests/scripts/forwarding.rs).
