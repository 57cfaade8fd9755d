# A thousand machines: what the fleet did the first time

## The problem

The relay had been counted in memory at 3,000 nodes, and 1,000 real processes had booted on one overloaded machine,
in 42 s. Nothing larger than five nodes had run on separate machines. There were 40 minutes and 750 core-hours, and
growing to 1,000 machines took 12 of those minutes. So no code was changed: this is one build, `6f66735`, measured.
The figures are in [docs/scale.md](../docs/scale.md).

## Choices

| Choice | Why |
|---|---|
| One core a machine | Two would have overspent. It makes the hottest committee's leader as slow as it can be |
| One shard for each node in the size sweep | The default gives 20 nodes a leader each but 200 nodes only 40 leaders, which would have measured the default |
| Sizes run side by side, on separate machines | Time. They may have shared hosts |
| `pace = "8ms"` for the first three large runs | A rehearsal, with 420 nodes on 140 machines at the default 3 ms, had tails of seconds |
| Machines shuffled in the fleet file | Cells follow the file's order, and the 50 machines to be cut were numbered together |

## Wrong guesses

- **That 3,000 nodes would boot badly.** They served in about 15 s, and in 17 s after all were killed. The slow boots
  on one machine were probably just its load.
- **That reads on random nodes would swamp the fleet with handshakes,** and that slow first connections would trip the
  900 ms fallback to the witnesses, which costs a message to every node. The storm's first seven seconds had a p99 of
  up to 2.3 s, which may be that, and then it settled at 73 ms. It did not feed on itself.
- **That the longer pace had been a mistake,** since the median machine was 22% busy. Back at 3 ms the peak's median
  vote fell from 28 to 20 ms, but the p99 of writes rose from 0.35 s to 6 s, and 0.4% of opens came too late. The runs
  differ in length (30 and 130 s), but in seconds 10 to 30 alone the longer pace mostly had the lower tail too. The pace
  should suit the busiest machine and not the median one.
- **That five times the machines would carry more.** At 200,000 mild decisions a second, 976 machines with 3,000 nodes
  had a p99 of 1.1 s, and 200 machines with 200 nodes 153 ms. A 3,000-node network has one leader for each five nodes,
  placed with no regard to which share a machine; that is the suspect, untested.
- **That a short pace gives the best tail.** On 20 machines, 3 ms crossed a 50 ms p99 at 10,000 decisions a second,
  and 8 ms held 48 ms at 30,000. But 8 ms also gave 75 ms at 20,000, a minute earlier, so the noise is as large as the
  effect on the tail. A pace that follows the node's load is the obvious next trial. It was not built.

## Where the CPU goes

On 200 machines, going from 50,000 to 200,000 decisions a second took the median machine from 60% to 79% busy, and
the node's process from 19% to 27%. The marginal decision therefore costs about 250 µs of machine time over five
replicas, 110 µs of it in the process. The rest is a fixed price for stepping every 3 ms: packets, which these
machines push through a tunnel on the same core, and syncs. Those two were not told apart.

## Not explained

- In the fault run, some requests waited 20 s *after* the zone was healed. The longest waits all ended at about 74 s,
  which is 10 s after the dead machines were started. One shard that needed them would look like that, and so would an
  overloaded hot shard. Nodes' logs were not kept.
- The peak's tail is put down to the hottest committee because mild traffic at the same rate lacks it, and because it
  steps every 10 s, when the ranks change. Waits were not recorded by shard.

## Flaws in the runs

One generator lost its links to five machines around the last run (mild, four times), which may have added to its tail.

The first run on 60 machines, the first at 8 ms and the first rehearsal never started: the script reached the generators
after its `--start-at`. Only the fault run's histories were checked across generators. In the others, each generator
checked its own committees.
