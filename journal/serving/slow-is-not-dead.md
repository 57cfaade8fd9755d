# Slow is not dead

> Patience follows the time of a commit, a starved node leads nothing, and no log can stop the loop.

## Slow disks silenced a shard (Y22)

One node of three was stopped, and another's syncs took 400 ms. The shard kept its leader and committed, but every try of every request was answered `timed_out`, a freeze too.
A write is two syncs. A request waits for the write that is under way and for its own, and with a voter down an entry takes two rounds. That passed the fixed 2 s, and each retry needed a new commit.

| Option | Verdict |
|---|---|
| A longer fixed patience | Every real outage would be reported that much later, and some disk is always slower |
| Follow the sync times that peers report | A hung disk that no shard needs would make every request patient |
| Put each node's commit time in its frames | In a large fleet the node that forwards never hears the leader's frames |
| Count the commit that is under way | A hung disk would hold requests for the longest time allowed, and nobody would be told |
| **The leader gives each request four times its last commits, and tells the node that forwarded it** | Chosen. It costs one small message for each forwarded request, and only while commits take over 500 ms. That node then resends nothing |

The first tries after a disk slows down still time out, since no slow commit has been measured yet. The Python client gave each attempt 3 s, so it now doubles that after an attempt that ran out, and remembers how long the last answer took.

On real processes, a freeze with `--timeout 60s` failed seven times of seven with syncs of 500 ms. It now passes with 500 and with 1,000, in one run each. `slow::a_shard_whose_needed_disks_are_slow_answers_every_try_and_rotates` is the test.
Two tests of time locks had asserted the fault itself, that no read is answered. They now assert that none is answered within 2 s, for at least as long.

## A blocked log stopped the loop (Y23)

Nobody read one node's standard error, and its next line blocked the loop. Its fronts went on answering probes, so an executor that had only long polls there never left it, and paid nothing.

There are two fixes, since a log is not the only way for a loop to stop. A thread of its own writes the log (`tracing-appender`), and drops lines once 1,024 wait. And a front that sees no step of the loop in five looks, half a second apart, ends all sessions
and turns new requests away. We first meant to stop answering probes. That would have helped the Rust client alone, and not a long poll over HTTP or an inbox stream.

## A starved node could not see it

Stopped for 20 ms in every 25, a node reported 20% running and 10% waiting, because the scheduler's account leaves out stopped and stolen time. It went on leading, gathered 160,000 requests, and cost 4 to 8 s.
Now whatever the loop has neither run nor meant to sleep counts as waiting. A node that needs 80% of its time, and waits 30 points more than three times what its median peer does, is slow, as one with a slow disk is. It hands over all its shards at once.

These are the worst second's p99 at the peak, in ms, from a prototype on a crowded 32-core machine. Each row adds to the one above.

| Change | Runs |
|---|---|
| None | 4,178; 4,489; 8,258 |
| Measure lost time | 4,981 |
| Hand over all shards at once | 1,327 |
| Forward only 256 requests, and send further clients elsewhere | 1,016; 1,393 |
| Clients leave a node that says that it is starved (not taken) | 889; 1,376; 3,195 |

A first meter, built on Tokio's busy time, missed the starvation. Only one node at a time may call itself starved, or a shard that is too hot for any machine would drive out node after node.

## A code for what was never admitted

A front that shed a request said `busy`, and so did a leader that had queued it. So a client had to [doubt](../clients/refusals.md) both. If the retry of a shed open was then refused as `not_an_opener`, the client went on until the open's submit-by time,
which kept the p99 of opens at 10 s in a storm. `not_admitted` says that this copy had no effect. It stays an *unknown* with status 503, so older programs retry it as they did.
A client passes it on to its caller only if it is true of every copy, and otherwise says `busy`.

## One sick node at the peak

These are the p99s of the first two seconds after the node that leads most was struck, in ms, on a quiet 32-core machine without IFMA (`measure/troubles.py`). Calm was 25 to 34, and each is one run.

| Killed | Wiped | Paused | Cut off | Starved | Syncs of 300 ms |
|---|---|---|---|---|---|
| 47; 29 | 115; 35 | 226; 30 | 305; 38 | 1,540; 67 | 2,089; 1,180 |

The last two were slow to be noticed. A slow disk had to be the *best* of ten samples, and starvation had to fill a running mean, wait a tick, and then wait for the next. At the peak each 100 ms of that is a backlog which the sick node must still hand on.
So a busy node now leaves at the first sync that two ticks have seen under way, and that has taken 120 ms longer than its peers' make sound. Two readings in a row with half their time lost are believed at once.
One such reading is not, since that is what a short pause looks like.

That haste had a price. At first the bar was only 30 points over the median peer. On a machine with a load of 100, and with no fault, nodes then called themselves starved four times in a run, which made 14 elections where the slower rule had made none.
A node's own reading now jumps, while it hears its peers' smoothed. So the bar became three times theirs, and 30 points.

With those changes (`d6d3926b`), the first two seconds beside a starved node were 504 and 34 ms, and in another run 322 and 29. Later seconds of the first run reached 129. With slow syncs they were 647 and 74, in one run whose calm was 88.
The aim of 300 ms is still missed for both.

## Between ticks

Both verdicts still waited for ticks, 100 ms apart. Now each step adds to the time for which it has seen a sync under way, by at most 25 ms, so that a pause counts for little. Every frame tells how long the sync under way has taken, so when all disks hang, each node has heard so in time.
A busy loop reads its load every 35 ms, and believes three starved readings in a row. A reading ends only at a step, so one pause spoils only one.

That mended the slow disk, and not the starved node. Its shards left in time, but its fronts still had to check a backlog of signatures with a fifth of a core. And reads that chose it at random waited 90 ms for as long as it starved.
So a starved front now sends away, unchecked, whatever has waited 15 ms, and tells clients to avoid the node. The prototype above had shown no gain from the second.

These are single runs on the quiet machine, in ms. Calm was 19 to 28. A node that was killed, wiped or cut off came back after 3 s, and the others were sick for 5.

| Trouble | First second | Worst later second |
|---|---:|---:|
| Killed, and returns | 35 | 38 |
| Wiped, and refills | 89 | 35 |
| Cut off | 268 | 32 |
| Syncs of 300 ms | 225 | 34 |
| Starved, with the quicker readings alone | 553 | 103 |
| And clients avoid it | 346 | 31 |
| And it sends its backlog away | 221 | 29 |

Seeds 2 and 3 ran on `a61b3f2b`. Their first seconds were 54 and 80 for a wipe, 287 and 262 for a cut, 196 and 178 for slow syncs, and **573** and 270 for starvation. Seed 2 gave 28 for a kill and 260 for a pause.
No later second passed 39. So starvation missed its aim of 300 ms in one seed of three, and a wipe its aim of three times calm in two.

Ten minutes without a fault were run only on a machine with a load of about 130, at 250 decisions a second. They had 3 elections before these changes and 5 with them, side by side. Their causes were not traced.

**A slow link is still noticed late.** In seed 120022612 of `296a8c17`, a leader with a link of 400 ms took 2.7 s to find itself slow. By our reading, two round trips must be measured, then fill a window of ten ticks, and then add up to 1.5 s of excess.
It has no rule of haste, since a busy node's own backlog lengthens its round trips too.

## The elections without a fault were handovers

The bench counts every rise of a term. We repeated those ten minutes twice, at loads of 80 to 225, and each run counted one. We had the whole log of only the second.
While the bench founded its committees, three loops waited for a core for 93 to 98% of their time, and each handed a shard to a node with room. Two shards went home within a second. The third went home after four minutes, and that was the one counted.
A shard returns only once its preferred leader has room. No peer fell silent and no node called itself slow, so no leader was lost. That rule stays, since [it spares a starved node seconds](load-control.md#each-older-rule-switched-off).
The earlier runs kept no logs, so we only infer that theirs were the same.

## The release's code

Seed 1 on `f8557b0a` had a calm of 20 to 24 ms. Its first second, and its worst later one, were 27 and 32 for a kill, 48 and 39 for a wipe, 225 and 31 for a pause, and 253 and 36 for a cut.
Slow syncs gave 206 and **50**, and starvation **346** and **87**. The host withheld 16 s of CPU during the last three runs. [Later runs traced those misses](noticing-starvation.md).
