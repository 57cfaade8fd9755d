# Entries with no good copy

> Entries and outcomes with no good copy.

## The problem

A refilled replica keeps an entry that nobody has as a hole. Its segment has no batches, so any damage there was repaired by a rewrite, from the first entry to the last. That stopped
at the first hole. A second was never asked for, so it was never found to be lost. The feed waited for it and backups failed, while the count of damage, less the one lost entry, was zero.
An ordinary flipped bit behind the hole was never repaired either.

## Options

| Option | Verdict |
|---|---|
| Go past an entry once every peer lacks it | 2 s for each, in turn. And for a file with no seal it would discard bytes on others' word |
| Repair in place | A hole has no room, and nothing vouches for a place |
| Only an operator's command | Two lost signatures would cost a whole history |
| **Want each spoilt entry by itself, and rewrite only once one has come** | Chosen. The others go into the new file as they are, so nothing is given up |

A segment that is missing or has no seal still stops at such an entry, and now keeps its node unready. Replacing that disk ends the wait, since a refill copies holes.

## When an outcome itself has no copy

That takes an archived record that is damaged everywhere, and a lost entry, so that no replay can make it. Dropping just that record would make its id read `no_such_item`, and free
its reference. The one honest state that exists is a history whose beginning is lost. So `--give-up-history` goes there: readers get a gap, and the ids read `interrupted`.
It is coarse. It keeps the archive after the damaged file, but no certificate from before the checkpoint.
