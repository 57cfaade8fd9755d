# Readers resume by lineage, and not by dates

> A bookmark names its generation by id, with its ancestors' ends and its reader's start, and one function on the node locates it.

## The problem

After a rollback or a restore, a reader must learn where its history and the shard's part. Release 0.7.0 worked that out from dates, in six places: the node, the executor, and the feed and the watch of each library.
A date is whatever the clocks said, so each place had a schedule that fooled it.

| Bug | What a wrong clock did |
|---|---|
| Y2 | The node took the first recovery after the bookmark's date for the fork. With a clock 45 s fast, a restore and a plain restart, the executor never paid two approvals that the fleet held |
| [C20](bugs/c20-a-watch-dated-by-fast-clocks.md) | A watch took the gap of a restore for an old one, and missed what followed |
| [P28](bugs/p28-a-restore-goes-behind-from-now.md), [P32](bugs/p32-a-librarys-from-now.md) | An approval from before `from_now` had a later date and a higher number, and was paid. A bare reader had no guard at all |

Guards for single cases had already bred [P66](bugs/p66-a-rescope-holds-a-backlog.md) and [P72](bugs/p72-a-start-outlives-its-numbers.md).

## The design

The shard keeps a row for each of its last 1,024 generations: its id, whether a loss caused it, its least date, and how far the log followed it. A bookmark holds its generation's *tag*, which is six bytes of the id, and the ends of eight ancestors.
The first tag that the shard knows is the fork. From that row the node gives the number to resume after, the date to list from, and the gap. If it knows none, the reader starts over and is told of a loss.
Dates are still compared, but only within one generation, where they never fall.

The bookmark also holds the reader's start. While the shard has that place, the reader is never sent behind it. Otherwise the node replaces it by a *fence*, the present generation, and withholds whatever opened earlier.
A rescope is a new start, and keeps the fence.

## Options

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| Where to fence | At the fork. It withholds less | At the present generation. The shard may have returned to a branch that is older than the start. Seed 26 of the readers' simulation pays such an approval with the fence at the fork |
| How to store rows | Convert the old record at the upgrade | Keep the old record, and add only the id and the cause. A replay must write old checkpoints byte for byte, so a conversion would have had to run both ways |
| Generations from before ids | Give only the last one an id | Tag each by its number and first date. A rollback to long before the upgrade then finds its fork |
| How many ancestors | The nearest 15 | Eight, passing over generations in which nothing ended. Such a one tells no more than its parent, and a crash loop would crowd out any fixed number |
| A stream of 128 shards | Whole bookmarks in its id: over 30 KB by arithmetic. Or a limit of 64 shards | Drop ancestors as the shards grow in number, and keep no term in a start. The worst case is under 7.5 KB, which nginx passes. Above 64 shards there is no ancestor, so a lost generation means starting over |
| A type for watches | A second kind of position | The same bookmark, in each page of events, and a request `locate` |
| Who takes over an old bookmark's `from_now` | The node, whenever a request has both | The library. A Rust client of 0.7.0 always sends both and cannot read `withheld`, so it would have passed over due approvals |
| How a reader that ignores `withheld` learns of it | A flag in the request | The page has the gap `loss`, and `other_gap` holds what the gap would be otherwise. The default is then safe |
| A watch that meets a rollback which the shard did not notice | Say `restart`, as before | Say `loss`. The bookmark proves the rollback, so "nothing is missing unless" would be untrue. The cost is that the command exits with 6 there, once for each shard, as after a restore |

Rust clients of 0.7.0 parse a bookmark strictly, so gRPC gives them the old form in the field that they prefer. Python's of 0.7.0 rewrites only the first number and the checksum, so it carries the new form, and the node withholds for it.

## What the simulator found

`sim/tests/scripts/readers.rs` has 18 readers and a lister cross restarts, salvages, rollbacks, restores and returns to abandoned branches, with all clocks up to 40 s off. The judges know the true time and every branch.

Its second seed broke the first version. The design had been modelled without salvages. A salvage drops what is not archived, from generations that the reader's bookmark still named as whole.
When a restore then brought those decisions back, the lister left one out. An ancestor now ends where the next salvage's hole begins, and has no date.

The first 40 seeds caught ten of eleven planted bugs. In the other, a reader that is far behind skipped to its ancestor's end. That one, and two of the three that only one seed caught, have tests of their own in `shard/tests/rules/lineage.rs`,
with the schedules that the simulation does not draw, such as a deposed leader's tail.

## Size

The aim was less code, and that was missed. These are lines without tests.

| Part | 0.7.0 | Now |
|---|---|---|
| The node: lineage, locating and pages | 536 | 781 |
| The protocol: bookmarks, trails and pages | 422 | 639 |
| Rust's feed and watch | 1,021 | 980 |
| The executor's records, machine and orders | 2,011 | 2,007 |
| Python's feed and watch | 1,350 | 1,309 |
| All | 5,340 | 5,716 |
| `docs/streams.md` | 156, or 2,428 words | 154, or 2,411 words |

The readers' rules were short, because they were wrong. What replaces them needs a wider bookmark with two encodings, a reader for the old starts, and a new request. The rule for resuming now exists once and not six times, and no reader compares dates across generations.

## What stays

- A decision is approved, rolled back without trace before `from_now`, and approved again. Nothing tells it from one that was open through a power cut, so it is given.
- A bookmark of 0.7.0 has only its generation's 16-bit number and a date. If the shard lacks that generation, the reader starts over.
- A recovery drops opens that the witnesses never heard of. If a later return to the abandoned branch brings one back, a watch is told of the loss, but may not list it. This is reasoned, and not shown. The feed goes by numbers, and gives it.
- The executor warns that an approval may already be paid if its shard has ever had a loss and it opened in an earlier generation. That is wider than the date that it used before.
