# A large fleet that boots on few cores

> A starved fleet slows down, since it no longer answers slowness with more work (Y20).

## The problem

Release 0.7.0 never served with 3,000 nodes on one 32-core machine. In three runs of three its nodes went silent, and in two they filled 111 to 128 GB. Release 0.3.0 had taken 30 GB.
Counters in a starved fleet of 1,000 showed three faults that fed each other. The first two came with the fix for B16, by which a start makes itself known to half of the fleet.

| Fault | What one node of 1,000 paid |
|---|---|
| Every start sent a `Meet` wave of its own to everyone | 1,003 delegations |
| Every frame repeated all the starts that its peer had not echoed, so the slowest peers got the largest frames | 283,000 entries, or 3.1 of its 4.3 MB |
| A slow neighbour was taken for dead. Its waves were handed out again over new connections, and no relay could tell a repeat | 10,509 delegations where 1,003 were needed, and 93 connections |

A wrong guess was that roll calls which ask again were to blame. They cost exactly one more round.

## The changes

The gains in this table were counted on prototypes, each switched on alone.

| Change | Commit | Gain for one node |
|---|---|---|
| `Meet`s that wait at a relay go on as one, if that has asked nobody yet | "Let relays merge repeated waves, and meetings that wait together" | 1,003 delegations became 82, among 1,000 simulated nodes |
| The origin names a wave, and a relay that is handed it again asks only those who have not answered | The same | Not counted alone |
| Over eight starts go once, in a chain of instalments. A frame that follows a gap waits | "Send the news of many starts once" | 14,974 entries became 3,803, among 200 simulated nodes at 100 ms a hop |
| A node's own wait for a core stretches its timeouts, up to 32 times | "Slow down when starved, and suspect nobody for it" | 10,509 delegations became 1,017, and 93 connections 23, among 1,000 real nodes |
| Readiness and the status scan the ledgers only when one has changed | "Look at every ledger only when one has changed" | Nothing measurable among 300 nodes |

**Making B16 cheaper was not enough.** With the first and third rows alone, 3,000 nodes still reached 65 GB in a minute. With the stretch alone they levelled off at 51 GB.

**The stretch alone was slower than nothing:** 59 s against 33, for 600 nodes on eight cores. The kernel runs a loop after every packet, with cold caches, and each turn sends tiny frames that wake others.
So on a machine with ten nodes or more to a core, a loop that has had to wait also rests between its turns (`node/src/rest.rs`).

A node cannot tell a slow peer from a dead one, so the factor comes only from its own waits. One that gets its turns fails over as quickly as ever. A disk counts only until the witness has caught up.
After that a slow disk is more likely the node's own fault, and the others must not wait for it.

B16's rules stand. Half of the fleet must answer, and no frame is used before all the news that its sender had. Four planted bugs guard the new ways in which that could break.

## 3,000 nodes on a 32-core machine

The goal is to serve within 60 s of the last start, in under 35 GB. **These builds, with 600 shards, missed it.** [Fewer shards](shards-by-load.md) meet it. Each row is one run of `measure/boot.py`, with nothing else on the machine. CPU, writes and syncs are one node's.
*Stolen* is the time for which the machine's CPUs waited for their host during the whole run.

| Build | Boot | Seconds | GB | CPU, ms | Writes | Witness's syncs | Their time, s | Stolen, s |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| The five changes above | Founding | 76 | 40.5 | 749 | 3,894 | 22 | 56 | 20 |
| The same run | After a kill of all | 87 | 47.8 | 854 | 4,612 | 45 | 72 | |
| Smaller tallies, a cheaper plan, and gossip stretched up to 16 times | Founding | 77 | 39.3 | 707 | 4,207 | 23 | 60 | 24 |
| Those tallies and that plan, with all waves down [one tree](storms.md) | Founding | 74 | 40.2 | 732 | 2,827 | 26 | 57 | 53 |
| That tree, that gossip, and rests a quarter as long | Founding | Over 90 | 40.3 | 860 | 3,635 | 25 | 81 | 87 |
| `d8c264a3`, which gives memory back while it starts | Founding | Over 110 | 41.5 | 978 | 4,001 | 20 | 92 | 511 |

The last run's host was crowded, so it does not show whether that build is slower. It shows no collapse: memory and connections stayed where they were. 1,000 nodes of the first row's build served after 11 s and 10 s, in 7.6 and 9.3 GB.

Four guesses were wrong.

- **That waves hold the memory.** A map of one finding took room for eleven, and boxing those saved about 1 GB at most. The nodes hold 36 GB after 8 s, before most waves exist.
- **That the rest is garbage from the start.** One node of such a fleet, alone, holds 7.5 MB and not 12. But giving pages back every 2 s of the boot saved nothing, so "Give no memory back while a node starts" takes that out. No heap profile was taken.
- **That packets are the cost.** A third fewer writes left the CPU as it was.
- **That gossip is the cost.** Stretching it four times more changed nothing that one run can show.

What is left looks like a chain of waits. A hop takes about 0.7 s and a witness's sync 2 to 4 s, and a boot needs two roll calls, a catch-up, a gate, an announcement and a survey in turn.
Whether the syncs wait for the one disk or for a core was not measured. Try that first, and then one roll call for all shards, or fewer shards.

## One budget

A node allowed 16 MiB for each link and 64 MiB of input, which with 90 links bounds nothing. All of them now share 64 MiB. A plain shared pool would let four peers that have stopped reading take all of it.
So a queue may grow only while it is shorter than what is left, as in a switch's shared buffer. Waves are not in it, since the witness cannot see the transport. They keep their bound of 16,384.

## The checks

| Count for one node | Without the cure | With it | Limit |
|---|---|---|---|
| Messages among 512 witnesses, and among 64 | 1,114; 206 | 191; 122 | 3 times |
| kB among 200 nodes at 100 ms a hop, and at 1 ms | 175; 96 | 73; 71 | 1.5 times |
| kB among 200 nodes that wait up to 1.5 s for each turn, and that do not | 241; 71 | 100; 71 | 2 times |
| Frames, likewise | 2,169; 140 | 636; 140 | 8 times |

The simulator's seeds also starve one node or all, amid their other faults.

The changed timing broke `a_move_of_which_no_survivor_has_a_log_is_a_loss`, which had passed by luck. The loss showed only if a frame from before the power cut made a wiped newcomer start an empty replica.
That failed in 3 seeds of 20, and the shard could then never be rebuilt. A survivor with no replica now counts as one with an empty log, and the test runs all 20.

## A limit that the stretch had missed

`a_starved_fleet_only_slows_down` failed during the work on 0.10.0, with 14 elections where it allows 8. We first suspected the new records in the ledger. A trace showed an older fault, which 0.9.0 has too.
A dozing follower gives up its leader when a frame comes 500 ms late, and that limit was not stretched. A starved follower reads its frames late itself, so it gave up a sound leader again and again.
The test had passed because most boots end before the shards have dozed for long. We did not find out which change made this seed's boot last longer.

The limit now grows by the follower's own stretch, like its election timeout. A follower that gets its turns is as quick as before.

| Seeds 1 to 12 of that boot | Elections | Simulated seconds |
|---|---|---|
| With the fixed limit | 6 to 14, and over 8 in three seeds | 66 to 187 |
| With the stretched limit | 6 to 8 | 65 to 83 |

Eight is one election for each of the four shards, and one handover to its preferred leader. `a_fleet_that_is_starved_in_a_doze_keeps_its_leader` starts from a doze and allows no election. It fails with the fixed limit.
