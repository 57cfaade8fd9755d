# The archive is read by parts

> The archive reads the same after a repair or a copy.

## The problem

A checkpoint writes one run, and the feed found outcome 500 by looking for "the run that holds it", and took the oldest run's first number for
the start of what was kept. Both hold only in a file as it was first written. A repair gave every run the file's last index, and put the lost
records at the end, with any of the neighbours' that matched their stamps. A copy hid every run past its base, which after such a repair was all of them.

A review saw the feed skip 190 of 300 outcomes with no gap, and stay `busy`. The index of references had met the same layouts earlier, and had
got a reader of its own that coped. So one reader knew, and the other did not. A store that 0.3.0 repaired shows how far it goes. Its first
file should hold checkpoint 1 alone, and holds 1, 3, 5, 1, 3, 1.

## Options

None was raced. Files that 0.3.0 repaired must read whole, and nothing marks them, which decides most of it.

| Option | Verdict |
|---|---|
| Make repairs exact, and leave the readers | Old files stay wrong |
| Have the state record the last dropped outcome | The cleanest rule: the log says what is gone, and not the files. But history from before the upgrade has no such number, so the search is needed as well for a whole retention |
| Read the number from the kept checkpoint | A refill may not have that checkpoint, and a damaged one may be given up |
| Rewrite old files at the upgrade | Their records no longer say which checkpoint archived them |
| Promise only whole files | A bisection would read 256 MiB at each step |
| **Readers get parts, and repairs keep them** | Chosen |

A *part* is all the runs with one index. It promises only to hold every record of its checkpoints. Runs are private to the store's `archive`
module, so no reader can assume more. A repair finishes one part before it begins the next, and a lender searches only the parts asked for. So the repair of a block
changes nothing that a reader sees. A lost header or file still merges parts, and so does format 1.

## Concluding that an outcome is gone

Bisection is now only a guess. To skip, the feed walks from the oldest part to the *last* one that holds a copy of its least candidate.

I first meant to stop at the oldest part with an outcome. But a part that archived only proposals may hold a stray copy of outcome 150 while the
next begins at 100. No count of further parts is safe either, since each may be like that. Whatever is less than 150 was archived no later than 150's last copy, and a lookup by key finds that.

If the outcome is missing and nothing was ever dropped, the answer is `busy`. Reads that fail for 5 s count as damage, whatever the scrubber says.

## What the tests took

- My first test from end to end passed on the old code. It damaged any node, and let the repair finish before a refill. The fault needs the *lender* to repair between the refill's checkpoint and its copy.
- Under a retention it passed again, because the skipped outcomes were about to expire anyway. The test now lengthens the retention once something has been dropped.
- Random seeds never rewrote an archive file: one flipped bit is corrected in place. With two, 700 seeds still caught neither half of the fault. So a plot now damages the lenders during a refill.

## What is left

- A merged part of 256 MiB is read once for each 65,536 outcomes. Not measured.
- A stray copy of a dropped outcome, in a file that 0.3.0 repaired, may be given to a new reader and be followed by a gap. That ends when the file expires.
- Under a retention, an outcome that is missing for an unknown reason is reported as the retention's gap if it is [among the oldest](end-of-a-term.md#two-more-suspects). From level 7 on, [the state's own number](bugs/b6-feed-after-repair.md#the-oldest-outcome-that-is-kept) tells them apart.
