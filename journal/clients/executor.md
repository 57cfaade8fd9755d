# An executor that is safe by default

> Each committee has its own queue, which can wait while the others go on.

## The problem

The executor of 0.2.0 was a pipe from the feed to a program. Tried as a custody operator would try it, it paid a committee that a stranger had founded, and
a payment that a revoked key had signed in a frozen committee. One failing payment stopped all others for ever. Each of these needs one committee to wait while
the rest go on, and one bookmark for a shard cannot say that.

## Where a waiting approval is kept

| Option | Why not |
|---|---|
| A process and a state for each committee | 40,000 long polls, each of which passes over its whole shard |
| A bookmark for each committee that lags | A crash leaves thousands lagging by one approval, and each then scans the feed. It also needs marks for those that are ahead |
| The ids of all that wait | Simple, but a stranger, or a busy committee that fails, grows the file without bound |
| A local database of certificates | The same growth, and a second store to repair |
| **A short queue of ids, then a bookmark** | Chosen. A frozen committee costs a few ids and no scan. A long backlog stays in the feed, and is read again up to where the reader is |

The two bookmarks are compared only within one generation. Otherwise a page from before a rollback could be joined to a reader from after it.

A stranger's approvals wait too, and are not dropped: a committee that was founded on another machine may approve something before it is pinned here.

## What counts as pinned

Every command pins what it looks at. So "pinned" alone would have had the operator who looks into a stranger's committee pay it. A pin now says whether it was chosen,
by a founding or by `--genesis`. A prefix names nobody either, since with the default token anyone can found under it; `--trust-prefix` says that this is known.
Pins of 0.2.0 count as chosen, because the other reading stops every upgraded executor. New pins have another file name, so that an old daemon in the same home still runs.

## What counts as an incident

A rotation does not say why it was made. A flag in the epoch would change signed bytes, and be forgotten in a hurry. What the executor saw while it ran would differ between one that
was up and one that was off. So the rule reads only the chain: a key is suspect if it left before or during a freeze. That holds an approval needlessly when a routine removal is
followed by an unrelated freeze, and misses a revocation with no freeze. The program is told of retired keys in both cases.

A release records the live epoch, so that it excuses no key that is removed later. Orders are in a file that only the operator's commands write: a socket would need a second path
for an executor that is stopped.

## Costs

Each turn reads the live epoch just before the program is given anything. A watch of epochs would be cheaper, but lags by an unknown time, and a freeze is no place for that.

These ran on a 32-core machine with a load average of 25 to 70, so only memory and CPU mean much. All are backlogs, with a long-lived program.

| | 0.2.0 | Now |
|---|---|---|
| 38,000 new committees, 120,000 approvals: memory | 600 to 650 MB | 290 to 380 MB |
| The same: time | Over 60 s | 36 to 59 s; 7 to 10 s once pinned |
| 200,000 approvals of the peak's 4,000 committees: CPU for each | 70 µs | 120 µs |
| The same: memory | 560 MB | 290 MB |
| 38,000 strangers | Paid | 2.4 s, 140 MB, and a state of 7 MB |

Such a state cannot be saved for each payment, so past 1,000 waiting committees it is saved only in the background.

## Wrong guesses

- That the memory was epochs. Most was the verifier's tables for keys, which may take 512 MB. With 64, building them again was most of the extra CPU, so [they now get 256](../speed/stream-cost.md#the-executor).
- That new committees were slow for their round trips. With chains and pins on its one thread, that thread was full at 1,700 a second. With both moved off, two workers are the limit, at 0.5 ms a chain.
  Eight threads for them took 80 MB more, and showed no gain on that machine.
- That a test with 300 waiting approvals covered the second reading. One page held the rest, so a planted bug that forgot the bookmark survived.
- That when a long-lived program dies, every line that it owed has failed. One bad payment then set back every committee. Only the oldest line is blamed now.
