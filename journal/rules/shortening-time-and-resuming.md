# The code for time, gaps and resuming is still longer than 0.7.0's

> Nineteen parts were switched off in turn, and none was covered by another.

## The problem

The lineage and the uptime were meant to leave less code than they replaced. [Their two commits added 578 lines](../testing/seeds-against-true-time.md#size).
Python's own watch has been deleted since, so we counted again. These are whole files without tests and blank lines, at `0984e731` and just after `b4c3016e`.

| Part | Files | 0.7.0 | Now |
|---|---|---:|---:|
| The node's time and gaps | `clocks`, `gaps`, `dates`, `trims`, `lost_trims`, `holds`, `retention`, `closing` | 770 | 695 |
| The node's resuming | `lineage`, `continuity`, `locate`, `feed` | 493 | 711 |
| The protocol | `bookmark`, `trail`, `dating` | 199 | 427 |
| Rust's readers, which now serve every language | `watch`, `feed.rs`, `feed/place`, and the surface's `positions` and `watches` | 1,175 | 1,897 |
| Python's watch and bookmarks | `bookmarks`, `position`, `recovery`, `streams`, `watch` | 783 | 87 |
| Exports and `--at` | `audit`, `coverage`, `dates`, `listing`, `section`, `timeline` | 615 | 996 |
| All | | 4,035 | 4,813 |

Some of those files also hold other work, such as exports of several committees. Even so, **the aim is missed.** Only the node's time and gaps are shorter.

## What we switched off

One build had a switch for each part. With each in turn we ran the shard's rules and the export's tests. If those passed, we ran the simulator's 60 scripts on readers, true time, feeds, the retention and clocks, some of which draw many schedules.
We ran neither fresh seeds nor real processes. The lines are estimates of what deleting the part would save.

| Part | Lines | What might have covered it | Result |
|---|---:|---|---|
| A bookmark's ancestors | 75 | Starting over | Tests fail. A rollback makes readers start from the oldest outcome |
| All rows of the table of dates but one | 25 | The least offset | A test fails |
| The refusal of a time that the shard had twice | 16 | The dating | A test fails |
| The loss that is told before a salvage's hole | 11 | The lineage's cause | A script fails |
| Asking the disk for an archive's first part | 11 | The store's cut | A script fails, after a refill from two lenders |
| The dates in which an id may be a lost generation's | 8 | The wide id | A test fails |
| The second kind of clock reading, after a leap | 6 | The current readings | A script fails |
| Setting the trims' dates back | 6 | The uptime | A test fails |
| A row's archived outcomes as surely shared | 4 | Its parent's end | A test fails |
| The generations in `Located` | 25 | `from_ms` | Nothing failed. But after a time set back, a watch would take old items for new. That has a test now |
| The date up to which a parent was settled | 12 | The generation's first date | Nothing failed. But a watch would list its whole generation again. That has a test now |
| A shard that is behind a reader in its own generation | 3 | Tags | Nothing failed. But a bookmark of 0.7.0 has no tag, and its reader would skip outcomes. That has a test now |
| A lost history's date | 4 | Its uptime | Nothing failed. By reading, every later recovery of a watch would report a loss |
| The date of a restore | 14 | The uptime | Nothing failed, but see below |
| The first date of a salvage's gap | 13 | A loss has no start now | Likewise |
| The open end of a restart under slow clocks | 9 | The uptime | Likewise |
| Widening a cohort's dates after a standstill | 4 | The uptime | Likewise |
| The trims of earlier formats | 9 | The trims by index | Nothing failed. By reading, nothing else tells of such a trim once its entry is lost |
| The keys that a restore may have put back, in `--at` | 12 | The dating | Nothing failed. By reading, an export of 0.7.0 has no dating, and its answer would omit keys |

Four of those parts set fields that checkpoints of formats 2 to 5 hold. A repair replays an old log and must write the same bytes, so they stay for as long as those formats open.

All nineteen come to about 270 lines, and the excess is 778. So no deleting of guards could have met the aim.
Most of the growth is what the new design needs: a wider bookmark, `locate`, `--after`, and the reading of every old form.

## Duplicates

| Duplicate | Lines | Result |
|---|---:|---|
| The export's own function for the time of day | 3 | Deleted |
| The date that came with each restore, which no caller read | 1 | Deleted |
| `Feed::withheld`, which repeats the page's field | 7 | Kept, since the manual of 0.7.0 names it |
| The retention's service clock, beside the uptime | Not counted | Not tried. The uptime also counts while the shard cannot read the fleet, and so cannot know that the retention was raised |
