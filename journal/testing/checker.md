# Checking every answer at 700,000 requests a second

> Each answer under load is held between two bounds, with no search.

## The problem

The peak is about 1.4 million records a second (a vote is one record when sent and one when
answered), and the check has to run beside the load in bounded memory. A search for a linearization
was not tried. It needs the whole history, and it is not needed: every object here only grows.

## What was built

Each answer is held between two bounds. It shows at least what any answer had shown before its
request left, and at most what the requests sent so far can justify. That is one pass, with state for
each live decision and nothing for one that the generator has forgotten.

- **The last try or the first?** A read is bounded by the time at which it was last handed to the
  client. An open's capture is bounded by its first try, because any try may be the one that took effect.
- **Refusals count too.** "Too late" and "stale" hold for good, so the item must never be seen. "Not an
  opener" does not: an earlier copy can still land after the opener is seated again.
- **Machines are compared by summaries.** The first plan was a merge of all records by time, with the skew
  as slack. It was dropped before it was written. One machine changes each committee, so only P1 and the
  chain span machines, and for those the first report of each epoch and the last read that showed it are
  enough. Splitting by committee would have left nothing to compare, so one read of a live epoch in ten
  is made by a machine chosen regardless of the committee.

Twenty seconds of the full peak made 27.9 million records and a file of 571 MB. `quorate check` took
6.6 s for them, and 21 s of CPU.

## What may excuse an answer

An allowance is added in a minute when a seed fails, and hides a bug for good. So each was removed again, to see what would fail.

| Allowance | Without it | Now |
|---|---|---|
| One wrong clock and any lost frame excused a deadline accepted too far ahead | A leader that woke from a pause went by its own clock alone | Fixed. Left only where no more right clocks run than fast ones |
| The same excused a history's gap that missed its item | The gap was dated by a log whose time stood still | Fixed, and gone |
| The same excused `too_far_ahead` | A clock's reading can be as old as the frame that carried it | Any answer may rest on a reading ten seconds old |
| Wrong clocks excused an open item that was interrupted | Nothing failed | Gone |
| A loss on any shard excused every node with a flipped bit from repairing it | Nothing failed, once nodes could give up on an entry that nobody has | Gone. To give up is itself a failure, unless most of a shard was lost |
| Once a restored fleet brought back an overwritten open, nothing about that decision was judged | | Gone, with every other allowance for a cut-off leader's log, since [that is dropped](../consensus/tails.md) |

The first could be closed by accepting a deadline only if a quorum's clocks allow it. But one slow clock beside one dead node would then
stop every committee with a short longest life, rotations included. [Time](../rules/time-and-retention.md) has that choice. It was [mostly reversed in 0.9.0](../rules/bugs/m64-a-deadline-past-the-longest-life.md).

Two things are judged more loosely than they might be. After a rollback of the whole fleet, or a spell in which most clocks were wrong, the
simulator never tells the checker that it is over, because nothing outside a shard shows when it is.

## Does it find anything?

Each check has a doctored history in `crates/check/tests/doctored.rs`. But those show only that the
checker can object, not that the load and the faults would bring a bug to it. So five bugs were planted
in real nodes and `smoke.toml` was run on five of them.

| Planted bug | Run | Result |
| --- | --- | --- |
| A decision is judged by the live epoch | 5 s, no faults | 54 violations of P4 |
| Rivals stay open after a rotation | 5 s, no faults | 4 of P3 |
| No consent is needed | 5 s, no faults | 613, first "it lacks joint approval" |
| A restarted replica trusts its disk | 60 s of kills, partitions and rollbacks | **none** |
| A leader reads without confirming that it leads | 60 s of pauses and partitions | **none** |

I had assumed that overlapping random faults would find the fourth. It needs a minority that lags, and
that is then left alone with the disk that forgot. So that schedule became a fault of its own, the
ambush. As first written it caught the bug in one run of three; a later partition could replace the
ambush's own. With no other fault allowed to start during one, it caught it on three of three, with
1,966 to 15,363 violations in a minute.

The fifth is still not caught. My guess is that a deposed leader under load always has a write waiting
ahead of the read; I did not confirm it. A scripted simulator test covers that bug.

## What the runs found

No wrong answer from the real service, and two ways to stop answering.

- **The client collapsed after an outage.** With about a million requests pending it finished almost
  nothing for minutes, while the nodes were healthy and idle. A profile showed its thread moving the whole
  backlog from link to link. I first blamed a busy machine, then my own ten-second deadline; raising that
  did not cure it. The client now has a window on each shard.
- **A restarted node could not bind its port**, in 2 of the 39 runs that `docs/bench.md` totals.

Four fault runs at once on a machine that was busy compiling finished 300 to 1,100 of their 5,000
decisions a second. None had a violation; one gave up with 1,993 requests unanswered. They are not in
the totals.

## The generator's threads

One committee cannot be split between lanes, so `hot.toml` sets the bar: about 350,000 requests a second
through one lane. Figures are the share of a core used by the lane's own thread, on a shared machine
with a load average of 20 to 45, so only pairs are comparable.

| Change | Decisions a second | Before | After |
| --- | --- | --- | --- |
| The client gets its own thread (`a69dc70`) | | not measured on a quiet machine | |
| The checker gets its own thread | 6,000 | 0.77, 0.78 | 0.45, 0.50 |
| Items are touched in one short loop before they are used | 9,000 | 0.64, 0.65 | 0.52, 0.52, 0.54, 0.51 |

The last came from a profile in which four loads were a quarter of the lane's samples. One more run of
that build is left out of the table because it stalled for 4.4 s, and one of the four stalled for 1.1 s.
I did not find out why; others were using the machine.

## The first hour of faults failed on a port

At `265eee3`, 39 runs with 1,390 faults had no violation, but one left 380,567 requests unanswered and another stalled
for a minute. In both, a restarted node found its port taken. Those machines hand out ports from 16,384 up for outgoing
connections, and local clusters had assumed that this range starts above 32,000. They now read the kernel's range, and the
hour was run again with the ambush included.
