# Level 8 on many machines, in turn with 0.9.0

> With 3,000 nodes, level 8 first took a fifth more CPU than 0.9.0 and was no better in a storm. No answer was wrong, every goal for waits is missed, and the hosts' noise explains much of the tail.

## The questions

[The last run](many-machines.md) had one build, so it could not tell the hosts' part of its waits from ours. Level 8 has not run on separate machines at all.

1. On five separate machines, whose round trip is about 2 ms, does level 8 keep the gain over 0.9.0 that it has on one machine, at the peak and with signers?
2. With 3,000 nodes, where does the time of a boot and of a request go, and how far is each from what the hardware allows?
3. On the same machines as 0.9.0, is the p99 of `peak.toml` under 50 ms on at most 60 cores, and no second of writes in `storm.toml` over 100 ms?
4. How much of the tail comes from 30 nodes on one disk? A fleet of 300 on the same machines should tell.
5. Does any request wait a second when 5% of the machines lose power, or a zone is cut off? What takes 10 s after a power cut of all?
6. What gives way first above the peak, and under traffic that the design handles badly?

## The clusters

The first question takes five servers and three generators, of eight cores each.

The others take the last run's 100 servers of eight cores, and ten generators. The storm kept those servers up to 75% busy or stolen, so fewer would measure only their crowding.
The generators get eight cores in place of four, since they were late under faults and must now play several times the peak. Their histories are checked together after the servers have been given back.


## The first run

Both builds were plain release builds with default settings: `6d96dea4`, and `2bce665f` for 0.9.0. The processors were AMD EPYC with IFMA. Their hosts had other tenants, and **took 8 to 13% of all the cores' time,** which is about a third of what the machines wanted. The worst machine of a run lost 43 to 59%.
Traffic went through tunnels on the machines' own cores. [Where the time goes](../speed/where-the-time-goes.md) has the stages.

Each round booted a fresh fleet, founded 8,000 committees, and played `peak.toml` for 40 s and `storm.toml` for 22. The order was new, old, new, old, old, new, and each pair had a new seed. Waits are in ms, and *writes* is the worst of opens, votes and outcomes.

| | 0.9.0 | `6d96dea4` | The same with 300 nodes |
|---|---|---|---|
| Boot, s | 8.5; 8.8; 8.3 | 8.8; 8.2; 8.8 | 1.8 |
| The peak: the nodes' cores | 87; 88; 93 | 105; 116; 107 | 39 |
| Writes' median | 44; 40; 44 | 34; 37; 35 | 24 |
| Their p99 | 146; 134; 131 | 175; 222; 136 | 60 |
| Their worst second | 250; 287; 203 | 360; 1,417; 191 | 92 |
| Reads' median | 34; 29; 34 | 36; 39; 37 | 24 |
| Rotations' median | 91; 83; 107 | 170; 202; 181 | 78 |
| Their p99 | 142; 208; 246 | 297; 487; 502 | 164 |
| Elections | 1; 3; 1 | 9; 11; 4 | 0 |
| The storm: writes' worst second | 3,670; 3,293; 3,899 | 410; 5,276; 2,998 | 218 |
| Rotations' p99 | 2,753; 2,392; 3,260 | 905; 4,489; 2,753 | 442 |
| Opens refused | 252; 449; 184 | 4; 896; 449 | 1 |
| Elections | 33; 41; 46 | 10; 58; 49 | 1 |

No run here was void, and no open was refused at the peak. The ten histories of each of this cluster's 23 runs were checked together. None had a violation, and no node crashed.

**I reported after the first pair that storms were nine times better.** That was the one smooth storm of the day.

Level 8's second and third waves double a calm rotation's wait. Both builds take far more than the 59 to 73 cores of [the last run](many-machines.md), because of [the ticks of expiries](slow-turns.md).

### The tail is part the hosts', and part that of 30 nodes on a machine

A machine's mean write of the log follows the time stolen from it, with a correlation of 0.90 to 0.95 in every calm run. But our own bursts raise the theft too: it was 4% with 300 nodes, 5.5% with 3,000 and no waves, and 10% with the waves.
The writes' p99 was 60, 84 and 138. A bystander's round trip had a p99 of 12 ms even with 300 nodes, so these machines may not allow 50.

### Faults

These are one run each of `6d96dea4`, at the peak.

| Fault | The longest waits | Goal |
|---|---|---|
| Five machines are cut off at second 13, lose power, and start at 29 | 893 | 1,000 |
| A zone is cut off from 43 to 55 | **An open 3,752, a vote 1,458 and a read 1,303** | 1,000 |
| All lose power at 9 to 11, and start at 17 | Answers came again about 13 s after the start. Nothing acknowledged was lost, and 103,171 decisions were `interrupted` | No loss |

The zone's cut took 1.4 s to reach every machine. Only opens waited over 1.5 s, and only in its first four seconds, so they probably waited for a new leader's first gate. I followed none.
While either fault lasted, the reads' p99 stayed at about 340 or 670 ms, and that of votes fell back. That again fits a forwarded read that is sent anew after 700 ms, and again I traced none.

**The 10 s after a power cut are the witnesses', and not the elections'.** Half of the shards had a leader 3.4 s after the start. But no witness was sure before 10.9 s, and 90% were by 11.6, while 44% of the cores' time was idle.
A fresh boot has the same shape, with nobody before 7.6 s and 90% by 8.1, and 300 nodes take 1.8 s. So all wait for one timer that grows with the fleet. I think that it is a wave's patience, which is 300 ms and one for each node, and doubles: a roll call that misses one late starter is not repeated for over 3 s. I have not shown that.

### Above the peak

These are one run each, on the fleet that had come through those faults. The generators were late in the first three, so they are void, and their waits include that lag.

| Load | Decisions/s | Nodes' cores | Writes' median; p99 | Opens refused | Generators' lag, p99 | What gave way |
|---|---:|---:|---|---:|---:|---|
| Twice the peak | 99,757 | 127 | 34; 127 | 0 | 12 | Nothing |
| Four times | 202,406 | 180 | 44; 1,270 | 14,692 | 29 | Load control turned 6,000 requests a second away, and 0.4% of the opens ran out of time. No loop of the five busiest nodes ran for over 35% of the time |
| Eight times | 313,399 | 202 | 250; 38,011 | 229,242 | 3,129 | The generators fell seconds behind, and there were 48 elections. 172,703 were unanswered when they gave up after 25 s. The servers were 43% busy |
| `rivals.toml` | 23,221 | 216 | 78; 7,537 | 810 | 7 | The witnessing. 1,500 rotations a second had the nodes send 6.7 GB a second on average, and took 5 s at the median. 290 of 7,500 rounds expired |

So more decisions cost little CPU, and these runs do not tell the fleet's limit from the generators'. More rotations are what it handles badly, since every node is sent each whole epoch.

## A second cluster

The first found two causes, and each got a change. The question was what each gains by itself on such machines.

These hosts took 19% of the time in one round and 29% in the next. The counts showed that [neither change worked](slow-turns.md#two-wrong-guesses), so I stopped after one pair of the three.

| | With the changes | Without |
|---|---|---|
| The peak: cores, and writes' median and p99 | 124; 50; 778, void | 135; 82; 12,059 |
| Opens refused | 2,658 | 19,408 |
| The storm: writes' worst second, and rotations' p99 | 10,420; 5,341 | 10,879; 7,504, void |
| Opens refused | 2,142 | 4,800 |

No answer was wrong there either. But **hosts that take over a quarter of the time make this fleet refuse opens at the peak.**

## A third

The question was whether the mended build saves the syncs at the peak, and ends the avalanche in a storm. [It does the first, and not the second.](slow-turns.md#on-100-machines)

None of its eight runs was void. The histories of each were checked together, as were those of the second cluster's four, and none had a violation.

## Five machines: the first tries

These left the first question open. I tried on the second cluster's generators, whose hosts took up to 40% of a machine's time, and stopped when every run was void.

| The peak, on five servers | Generators | µs for a decision | Vote's median | Writes' p99 | Generators' lag, p99 |
|---|---:|---:|---:|---:|---:|
| 0.9.0 | 3 | 159 | 178 | 2,458 | 885 |
| 0.9.0 | 5 | 147 | 115 | 320 | 87 |
| Level 8 | 5 | 148 | 94 | 277 | 62 |

That one pair shows no gain in CPU, and no wrong answer. No run had signers.

Two more tries were lost to my own mistakes, since I had rehearsed neither command, and looked at neither until it should have ended. One put the runs after `--generators`, which swallowed them.
The other began while `fleet.py check` still held the port that both scripts use. The budget was then spent.

The three clusters took 795 core-hours. The second would have been saved by testing slow turns at their longest gap first.

## Five machines

**The gain of one machine did not show at the peak or with signers, and these hosts were too noisy to say whether it holds.** Pair by pair, 0.10.0 gave 1.12, 0.99 and 1.04 times the decisions per core of 0.9.0 at the peak.
At half of the peak it gave 1.13, 1.07 and 1.18. With signers at 0.4 of the peak it gave 0.96, 1.05 and 0.98. The goal was 1.4, and no pair is near it.

The builds were plain release builds with default settings: `c86d8647`, and `2bce665f` for 0.9.0. Five servers ran one node each, with 20 shards, and five more machines ran each build's own generator. Every machine had eight virtual cores of an AMD EPYC (family 25, model 17) with IFMA, and traffic went through tunnels on those cores.
This time I rehearsed the command on one machine first, and read the first results as they came. The cluster took 23 core-hours.

```sh
python measure/machines.py --net 'nets/{build}' --data DIR --servers a b c d e --generators f g h i j \
    --host THIS  OLD NEW 'OLD --signers 200 --scale 0.4' 'NEW --signers 200 --scale 0.4' 'OLD --scale 0.5' ...
```

Each run played `peak.toml` for 22 s on empty disks, of which the last 12 were measured. The two runs of a pair had the same seed and followed each other, in the order shown. Waits are the worst generator's.
Beside the runs, each server sent the next one ten UDP echoes a second, and read from `/proc/stat` how much time its host had taken.

**The round trip was longer than the 2 ms that the question assumed.** Its median was 2.6 to 4.4 ms on the idle servers, whose hosts then took at most 1.2% of the time. Under load the hosts took 10 to 30% of the servers' time, and up to 55% of one server's.
They took up to 62% of a generator's, so five generators were still late in eight of the 18 runs that finished. A run whose generator lags by over 10 ms at p99 is void, and its waits include that lag.

| Load | Build | Decisions/s | µs for a decision | Vote's median | Writes' p99 | Rotations' p99 | Generators' lag, p99 | Taken from the servers, %: mean; worst | Round trip: median; p99 |
|---|---|---:|---:|---:|---:|---:|---|---|---|
| The peak | 0.9.0 | 51,030 | 150.4 | 72 | 311 | 133 | 15, void | 15; 39 | 4.6; 28 |
| | 0.10.0 | 49,915 | 133.9 | 51 | 124 | 171 | 4 | 16; 42 | 4.3; 27 |
| | 0.10.0 | 49,433 | 146.2 | 143 | 494 | 774 | 6 | 30; 45 | 9.4; 49 |
| | 0.9.0 | 50,060 | 145.2 | 68 | 272 | 201 | 10.4, void | 18; 43 | 6.0; 34 |
| | 0.9.0 | 49,155 | 155.6 | 96 | 2,474 | 270 | 16, void | 22; 38 | 6.9; 38 |
| | 0.10.0 | 50,120 | 149.7 | 84 | 199 | 236 | 36, void | 12; 29 | 4.4; 31 |
| Half of it | 0.9.0 | 24,911 | 240.2 | 46 | 128 | 57 | 14, void | 10; 26 | 3.1; 20 |
| | 0.10.0 | 24,840 | 212.4 | 45 | 153 | 272 | 9.5 | 12; 21 | 3.2; 24 |
| | 0.10.0 | 25,203 | 185.5 | 85 | 301 | 317 | 6 | 28; 50 | 7.8; 36 |
| | 0.9.0 | 25,154 | 197.8 | 69 | 239 | 182 | 5 | 25; 42 | 7.1; 37 |
| | 0.9.0 | 25,115 | 234.5 | 57 | 155 | 204 | 17, void | 16; 28 | 3.9; 24 |
| | 0.10.0 | 25,107 | 197.9 | 58 | 115 | 154 | 15, void | 14; 22 | 3.8; 18 |
| The peak, 200 signers | 0.9.0 | Did not finish | | | | | | 30; 51 | 12.7; 58 |
| | 0.10.0 | Did not finish | | | | | | 26; 48 | 12.6; 159 |
| 0.4 of it, 200 signers | 0.9.0 | 19,910 | 372.0 | 72 | 336 | 399 | 3 | 26; 55 | 8.5; 56 |
| | 0.10.0 | 19,927 | 388.0 | 67 | 157 | 246 | 2 | 21; 47 | 6.8; 32 |
| | 0.10.0 | 20,385 | 340.5 | 80 | 283 | 404 | 12, void | 25; 50 | 7.3; 57 |
| | 0.9.0 | 19,908 | 359.2 | 106 | 408 | 436 | 9 | 30; 46 | 10.3; 78 |
| | 0.9.0 | 20,061 | 387.5 | 61 | 257 | 130 | 8 | 20; 37 | 7.6; 36 |
| | 0.10.0 | 19,955 | 396.8 | 50 | 139 | 209 | 2 | 14; 24 | 4.4; 28 |

None of the 18 runs had a violation or an unanswered request. 0.9.0 refused 5,503 opens in its first run at the peak. In its last run with signers, 1,742 notices or certificates counted as missed, which a notice does when it is half a second late. 0.10.0 refused and missed nothing.

**With signers at the full peak, neither build finished.** Every generator was still running 15 s after the load should have ended, where the script stops it. So those two runs have no figures, and their answers were not checked to the end.
I take that for overload, since both builds finished at 0.4 of the rate, but I did not trace it. I dropped the other two such pairs for the lighter loads.

- With signers, the notices' p99 was 356, 457 and 1,409 in 0.9.0, and 173, 338 and 154 in 0.10.0. That of deliveries was 399, 528 and 342, against 186, 442 and 145. But the hosts took less from 0.10.0 in each of those pairs.
- In eight pairs of the nine, the run that lost less time to the hosts had the lower p99 of writes. So these runs do not rank the builds' waits.
- The same build's CPU differs by up to 21% between runs of one load, which is more than the gain. At the lighter loads the noisiest pair was the cheapest, perhaps because a delayed node gathers larger batches.
- With signers, the threads `disk-lookup` took 39 to 51 µs of a decision in both builds. I did not find out what they read.

An answer needs machines whose hosts leave them their cores. Every pair at the peak has a void run, so only one pair at half of the peak and two with signers are sound by the generator's own rule.
