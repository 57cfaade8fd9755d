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

That made 39 of the 49. For each of the other ten we then traced what hid it, and added a draw that is aimed at it. So **each of the 49 has been found by a random schedule**.
The earlier draws are unchanged, since the new ones follow them or are schedules of their own, and we did not take the 39 out again. These draws fix the order of the faults and leave the counts, moments and nodes to chance. The ordinary seeds still find only some twenty.

| Rule | What hid it | The draw | Seeds that find it |
|---|---|---|---|
| A log that has forgotten its terms | Over 64 elections must come on one side only, and the log must outlive its ledger | `timelines::random::play_quietly` makes one timeline long | 5 of 20 |
| A leader that has forgotten its terms | The same | The same | 6 of 20 |
| Two timelines of equal rank | Probably the reads with which every meeting began, which give the disk away | The same, since it sends no request | 10 of 20 |
| A sure witness that adopts a mere prefix | A sweep after a restart adds a generation, so its ledger is no prefix. 200 disks from the middle of a recovery missed it | `play_briefly` has a serving leader outbid, whose sweep adds no record | 6 of 80 |
| An overwritten tail, for numbers and for dates (two rules) | We had thought that a deposed leader's disk would do. But a winner that has restarted drops such a tail | `readers::epilogues` brings the whole fleet back with its memory | 7 and 5 of 12 |
| A crash loop | It costs only precision, which no judge asked for | The same file: up to 33 restarts and a rollback, after which no reader may start over | 4 of 12 |
| A start older than 1,024 generations | No seed was that long. A first draw still missed it, since each rescope renewed the start | The same file: 1,030 restarts of a lone node, with two reads. That takes 23 s, and seven nodes took minutes | 2 of 40, which are all that drew it |
| A trim that the log has lost | Any gap of a restart excused it. A slow log does not bring it about, since a trim is staged in that log | `true_time` fills one follower's disk, and no restart excuses what every disk has long had | 4 of 60 |
| A table of over 128 dates | No seed was that long. Clocks that run slow did not show it, probably because they slow the uptime too | `true_time` has clocks that are behind catch up in 150 leaps | 5 of 60 |

The draw of an overwritten tail at first failed 6 of 261 fresh seeds with every rule in place: the feed skipped an outcome, or told no loss. A whole fleet that comes back with its memory is past the promises, and these seeds show where the lineage stops helping.
In four, which pass once no checkpoint is due, the rewound leader had time to archive its tail, which then counts as sure. In two, both histories had the same term, evidently from a handover that was under way at the snapshot.
We narrowed the draw to leave out both cases, and did not change the product.
Then 900 seeds of the readers passed, as did 1,000 fresh ones of each of the three other schedules.

A patch names its random schedule if the usual seeds are all but sure to find it.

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
A [later attempt](../rules/shortening-time-and-resuming.md) switched off nineteen parts in turn, and could delete none.

## Clocks in the promises

The promises say that none but L rests on a clock. We read each use of the time of day in consensus, the witnesses, the store and the core, and each excuse that the checker makes for wrong clocks.
The first three never read it. The core uses it for its beat, for the numbers of starts, for the deadlines of orders, and to pass it on. The checker excuses only expiry, refusals for time, a new generation, and the bounds of a gap, which `dates.rs` now judges.
One claim was too wide. The retention counts time as a lock does, so it shares L's exception, and D and O hold "until the retention has passed". The docs said that no clock can drop anything early, and now name that exception.
