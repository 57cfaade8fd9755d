# Rolls: the head of a segment no longer repeats the history

> Each segment began with lists that grow with age, so the bytes written grew with its square. At level 8 those lists live in a file that the head names. After a year that is 8 bytes a decision in place of 4,495.

## The problem

A segment and its twin begin with the whole catalog, so that a start replays one segment. The catalog has 157 bytes for each archive file. At 500 decisions a second a segment ends every 11.6 s, and after a year the head has 13 MB. The study saw only the archive files. Three more lists grow as well: the spans of a shard that is idle now and then, the segments that a refill copied, and the marks of a restored store.

## The options

| Option | Why not |
|---|---|
| Let a segment grow with its head | No new layout, but a start then replays ever more |
| End segments at 2^20 entries | It gives 27 times fewer heads, and the square stays. A start would replay 300,000 small batches, and each append beside a reader would copy megabytes of locations |
| A full head in every k-th segment | That segment and its twin would have to be spared by compaction, by a full disk and by a restore |
| Lists in immutable chunks | The last, partial chunk of 20 shards is about 400 KB in every head, and the scrubber would load every chunk for each segment |
| **A snapshot of the lists, and a head that says how it differs** | Chosen |

What made the last one simple is that only recovery needs the lists. The scrubber, the check of a seal and a salvage need a head's outline. So an old head may name a roll that is gone, and only three rolls are kept. A count of changes in the outline still shows a batch that touched only the lists.

A roll is due once the heads have carried one item for each 16 in the roll. Our first rule looked only at the items that the roll lacks. That suits archive files, which come once in 31 segments, but by calculation it cost 3.5% for spans, which can come several times in one.

## The attack, and what it changed

| Attack | Answer |
|---|---|
| A trim comes between the snapshot and its record | A head is cut from the catalog, so a dropped item is in no piece. A test does this |
| Recovery steps back over a rollover, and needs the roll that this let go | It was right. Our first cure forgot that roll on a step back, but a second start would have missed it. The roll now stays for one more batch. `roll-deleted-early` plants the bug, and the crash test catches it |
| Another life's roll has the same number | The record has a checksum of the content |
| A backup loses a roll in mid-copy | Rolls are in the catalog's files, and are held like the rest |
| 0.9.0 meets such a head | Stores learn the level only as the node records it. The head also begins with bytes that are no number, so 0.9.0 stops and deletes nothing |
| A full disk needs a roll to free itself | No roll is written without room, and heads then carry more |

One protection is narrower. The open segment alone used to be enough to fetch everything else from peers. Now it also takes one of the three copies of its roll. They lie in one folder, so they can share a bad region. With all three lost the store does not open, and the disk must be replaced. A sealed segment that loses its head and its twin is now rewritten from its seal, and not mended in place. The store's crash test of repairs keeps its old case, and has a second with rolls that spares one copy. Odd seeds of the store's random player write rolls, and the simulator draws them through small archive files. Its 329 fixed seeds do not catch `roll-deleted-early`, which needs a crash between a rollover and the next batch. Only the store's own crash test did. [Later seeds](../testing/seeds-with-traps.md) crash in that moment.

## The gain

These are from `measure/years.rs`, on a quiet machine, three runs each in turn.

| | Five weeks, 0.9.0 | Five weeks, now | A year, 0.9.0 | A year, now |
|---|---|---|---|---|
| Bytes a decision for heads, rolls and seals of empty segments | 427 | 2.1 | 4,495 | 8.2, 8.2, 6.0 |
| A rollover, ms | 3.3, 4.0, 3.6 | 0.35, 0.35, 0.32 | 75, 78, 75 | 1.8, 0.4, 2.0 |

Beside the 2,270 bytes of the decision itself, a year now costs 1.003 times five weeks, where it cost 2.5 times.

## A bug that it uncovered

The new schedule made a test of vetting fail. A node forgot which peers had vouched for a segment when the next segment passed, since its poll began afresh. If they had lost the entry by then, the last copy stayed withheld. The poll now keeps its answers. The test did not change.
