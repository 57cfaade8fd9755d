# Random seeds judge losses against the true time

> No wrong clock or loss excuses a history or a reader, and three quick schedules meet what the ordinary seeds are too thin for.

## The problem

The checker excuses whatever wrong clocks could explain, and stops judging lists after the loss of a fleet. Its executors were excused all that was signed before a loss.
So the ordinary seeds had found few of the twenty bugs that [timelines](../consensus/timelines.md), [the lineage](../clients/lineage.md) and [the uptime](../rules/uptime.md) replace, and could not have shown that those work.

## The design

| Part | What it demands or draws |
|---|---|
| `sim/src/dates.rs` | An export since the true time at which a decision was sent lists it, or names a gap. After a restore, a `restart` is not enough |
| `sim/src/run/readers.rs` | Readers begin with `from_now` at any moment and sleep through any faults. Each is given all that the shard holds in the end, nothing from before its start, and a loss for what is gone. `locate` of any of its bookmarks lists all that followed |
| The act `MisleadClocks` | In two of five plots that lose history, most clocks go wrong just before some of the backups and losses |
| The plot `Timelines` | It now also asks an old disk as soon as it runs, slows the witnesses of a new timeline, and sometimes gives up only a ledger |

The judges are the simulator's own and not the checker's, since only a simulation knows the true time.

## Which rules the seeds find

We took out 49 rules, one at a time. One build held them all, each behind a switch, since a build for each would have cost more than all the runs.

| Random schedule | Seeds for each rule | Processor time for a seed | Timelines, of 22 | Positions, of 16 | Uptime, of 11 |
|---|---|---|---|---|---|
| Ordinary seeds with the plot `Timelines` | 60 | 0.6 s | 10 | 6 | 2 |
| With those three draws added | 200 | 0.6 s | 12 | | |
| And `readers` and `true_time` as they were | 150 | 0.2 s | | 11 | 5 |
| With a rescope, a leap of all clocks, an idle power cut, a `locate`, and a restore that must not pass for a restart | 150 | 0.2 s | | 12 | 9 |
| And `timelines::random` | 100 | 0.2 s | 18 | | |

So **random seeds find 39 of the 49**. A patch names its random schedule if about one seed in fifteen finds it. These ten are found only by their scripted or exhaustive tests:

| Rule | Why no seed found it |
|---|---|
| A log or a leader that has forgotten its terms (two rules) | Not traced. Some seeds hold 70 elections, and 400 missed both |
| A sure witness that adopts a mere prefix | Only the test of every order of gossip has ever shown it |
| Two timelines of equal rank | Not traced. Three seeds in ten give both timelines the same steps, and 400 missed it |
| An overwritten tail, for numbers and for dates (two rules) | It takes a deposed leader's disk, copied at that moment |
| A trim that the log has lost | It takes most disks copied just before a trim. Its bug, C12, showed in a few of some tens of thousands of seeds |
| A crash loop, a start older than 1,024 generations, a table of over 128 dates (three rules) | No seed is that long. The first two cost only precision |

Wrong guesses:

- More ordinary seeds would do. Ten rules of timelines outlived 260 of them. A schedule with no load is three times as quick, and aims at the milliseconds after a start: it found six of those within 100 seeds.
- `true_time` found the rule that a loss ends at its uptime, as its patch said. It did not, because the restore's own restart covered the lost decisions.

What the fresh seeds found is in [open-seeds.md](open-seeds.md#the-seeds-of-080).

## Size

The aim was less code and fewer docs for time, gaps and resuming than in 0.7.0. **Both were missed.** These are the changes that the two commits made, without tests and blank lines.

| | Lines of code | Words of docs |
|---|---|---|
| The lineage | +414 | -59 |
| The uptime | +164 | +403 |

A search for public items of those files that no shipped code names found none about time. What remains of the dated gaps is needed to replay and rewrite the checkpoints of earlier formats.
The guesses did go, with some 350 lines, but `--after`, `locate`, the fence and the table of dates are new, and the docs must describe them.

## Clocks in the promises

The promises say that none but L rests on a clock. We read each use of the time of day in consensus, the witnesses, the store and the core, and each excuse that the checker makes for wrong clocks.
The first three never read it. The core uses it for its beat, for the numbers of starts, for the deadlines of orders, and to pass it on. The checker excuses only expiry, refusals for time, a new generation, and the bounds of a gap, which `dates.rs` now judges.
One claim was too wide. The retention counts time as a lock does, so it shares L's exception, and D and O hold "until the retention has passed". The docs said that no clock can drop anything early, and now name that exception.
