# Y286 and Y287: one stuttering node stops every ending time lock

> Mended. The soundings brought it, so no release has it. It broke promise L and the rule that a minority's fault costs only time.

**Found by** a model tester, on real processes, within two hours of the [soundings](../soundings.md). The model that mended it found Y287 by reading, and showed it in the simulator.

**How it showed.** Of nine nodes, the one at the overlay's first position was paused for 0.6 s in every 0.75 s. It had no replica of the lock's shard, and vetoes were taken within 0.05 s. A lock of 5 s was still open after 100 s. Y287 is the same with the shard's leader paused.

**Cause.** Every shard's soundings went through that one node, which is passed by only once it is suspected. A short pause never leads to that. The clock takes each silence beyond 250 ms off twice, so it took one node's pauses for cuts of the fleet. A paused leader asks nothing, and took the lack of answers for a cut too.

## The fix

A sounding goes one of four *ways*, which end at the first, last, second and last but one position. A leader begins with the first. It takes the next after a silence of a second, or once it has missed half a second beyond a sixteenth of the time. It gives a new way 1.5 s before it judges it, and goes back to the first after two minutes.

At first a leader that had not run for over 250 ms did not count that time as missed. For two seconds it also excused as much silence again, since the gap among its questions comes back a round trip later. That [hid cuts](y392-frozen-replicas-let-a-lock-beat-vetoes.md), so such a leader now hands over instead.

| Option | Verdict |
|---|---|
| The leader sends its own wave when the shared one is late | One slow node would make 600 leaders do so |
| Always ask by two ways | Twice the waves in a calm fleet |
| Suspect a node sooner | Changes every route, for the sake of one clock |
| Two ways | Too few with two zones, where a wave needs the one relay by which it enters the other |
| Four ways, left after 250 ms beyond a thirty-second of the time | Built first. Calm fleets of 39 nodes in very distant regions left the first way in all four runs |
| **Four ways, left after 500 ms beyond a sixteenth** | Chosen. No calm run of the lock tests across regions leaves the first way |

## Why it is safe

No second model attacked this before it landed. These are its author's arguments and attacks.

- **An answer proves the same by every way:** a sure majority was heard after the question. Relays compare their own serials, so an answer by one way may serve a fresh enough asker by another. What counts as served is unchanged.
- **Can a change of way hide a cut?** A shard that is cut off hears no majority by any way, and a change forgives no missed time. The tests of Y163 and Y172 go round the ways about a hundred times each, and pass.
- **Can a leader find a good way while vetoes find none?** Yes, if only some links flap. It then does reach a majority, and that is the veto whose own connection is down, which no clock can see. Before, that depended on where the one way ran.
- **Can a pause hide a cut?** At first it could: with pauses of 0.3 s in every second, Y172's cuts beat a veto again. So a silence that no pause explains now ends all excuses for four seconds. By argument, cuts that each fall within a pause of the leader could still pass unseen, and be judged as in 0.10.0, by the limit of one second. Three tries with pauses in time with the cuts lost no veto. A pause alone delays a veto by its own length, since the kernel goes on taking packets.
- **Is one way always clear?** A question stays in the outermost block of its end, so the first and last ways share no relay. In a fleet that needs two blocks for a majority, the two ways that end in the block without the faulty node send their waves in by different relays. This fails only if that node's block is so small that every majority needs the node.

A leader whose own links lose many packets still slows its lock, on purpose: vetoes come by those links.

## Cost

A calm fleet gets as many waves as before. While a node on the first way is at fault, and for two minutes after, it gets at most four times as many, whatever the number of shards (calculated).
Each meeting with the faulty node costs a lock about two seconds, and there is one every two minutes. A simulated lock of five minutes was under 8 s late.

On real processes, with debug builds and a fresh fleet for each case, the tester's lock of 5 s took 5.9 to 7.1 s under four beats of pauses, short cuts, and 25% and 40% loss. With each replica paused in turn it took 5.1 to 5.8 s. Y172's script lost no veto in six trials of 30, nor in four after the excuse was narrowed.

**Tests.** In the simulator's `locks/regions.rs`: `a_lock_runs_whichever_node_stutters`, `a_long_lock_runs_though_the_fleets_reader_stutters_throughout` and `a_lock_runs_while_its_leader_stutters`. Each fails with the fix switched off. `a_lock_stands_still_through_short_cuts_though_its_leader_stutters` has the attack.
