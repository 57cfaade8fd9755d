# Dates are labels, and the uptime tells the true time

> Gaps, `--since` and `--at` go by a count of time that has surely passed, so no clock of the past can make them omit anything.

## The problem

Release 0.7.0 told a loss by two dates, and listed an export from a date. Testers then set the clocks wrong beside each kind of loss, and eight known issues came of it.

| Clocks | What went wrong | Issue |
|---|---|---|
| Slow at a recovery | The gap ended early, and an export said "complete" over a lost approval | [A33](bugs/a33-slow-clocks-end-a-loss-early.md) |
| Fast at a backup | The gap began late, with the same result | [C15](bugs/c15-a-loss-into-a-fast-spell.md) |
| Fast at a recovery or at a dropped item | Exports were refused until the false date | [C13](bugs/c13-a-loss-dated-by-fast-clocks.md), [C10](bugs/c10-a-horizon-in-the-future.md) |
| Set back at a rollback | A trim had no gap | [C12](../storage/bugs/c12-a-trim-outlives-its-entry.md) |
| One slow, in a bare majority | Items were dated early, so exports and `--at` omitted them | [C11](bugs/c11-a-slow-clock-backdates.md) |
| One fast, after the cure of C11 | That cure, the *reckoning*, carried a false time on and ended items early | [C21](bugs/c21-one-fast-clock-carries-a-false-time-on.md), [C24](bugs/c24-a-slow-link-passes-for-a-slow-clock.md) |

Each had been narrowed by a guess at which dates were false. Every guess had a twin in which they were true, and several bred new bugs.

## The options

| Option | Why not, or why |
|---|---|
| More guesses | A date alone never says whether it was true |
| Refuse to log while the clocks disagree | Tried for C11. One wrong clock beside a bare majority then stops freezes and vetoes |
| Positions alone, as feeds and watches now have | They cannot answer "since 1 January". Every such export after a loss would be refused for ever |
| **A count that never outruns the true time** | Chosen. It needs only the present to be dated rightly, and the reader's clock can vouch for that |

## The design

1. **The date is what a quorum's clocks have reached.** The reckoning is deleted, and with it C21 and C24.
2. **Each entry carries the uptime** (`shard/src/clocks/uptime.rs`). It rises by no more than the node has run, leaving out any wait of over a second between two steps, and by no more than each of a quorum's clocks has advanced. So an entry was made no later than `now - (uptime now - its uptime) + 2 s`.
3. **A loss ends at an uptime, and has no start** (`state/gaps.rs`). So only the last one matters, and one number replaces the list. The end of a hold moves it, and so does a proof, since the chain was wrong until then.
4. **A table ties dates to uptimes** (`state/dates.rs`). It gains a row when their difference moves by a second. At 128 rows the closest two merge to the lower difference. It gives the least date of anything since a true time.
5. **A trim is seen by index** (`state/trims.rs`). A cohort is a gap once the store's archive begins after its first checkpoint that archived anything.
6. **`audit export --after`** goes by the earlier export's bookmark, and so pays for no outage and no older loss.

Choices within that:

- *The count is lazy.* A prototype counted in every replica's every tick. Now the node keeps one number for the time that it has run, and a replica compares clocks once a second and for each entry. An idle shard logs one entry a minute. If it counted less often, it would lose precision and never safety.
- *A lagging span ends.* The prototype ended spans every 10 s. Within one, a leader whose time of day had stood still could race with both clocks and gain all that it had lost. A span now ends once the count is a second behind any clock, which is where the 2 s of slack come from. Spans can then last a minute, and lose less to jitter.
- *Restarts keep their dates.* I first meant to end them at an uptime too. But each later outage would then move every "restarted from 10:00 to 10:05", and watches of 0.7.0 know a restart by its dates. A restart's date is one that the table covers, so an export names it if it is no earlier than the least date of the period.
- *The wire keeps `Gap`.* The node gives each end as a true time, so clients of 0.7.0 get the right gaps too. They still list by date, so C11 is theirs until they upgrade.
- *The reader's clock counts only if it is over a second ahead.* Otherwise each page's journey would move the gap's end, and the `--since` that a refusal suggests could be refused again.
- *Earlier losses end at the upgrade, and earlier trims keep their dates.* To trust an old loss's dates would have needed all the guesses. To distrust an old trim's would have refused every export of the last retention period on every fleet.

## What failed

- `--after` first carried on every gap of the earlier export that reached past its `complete_until_ms`. A rollback that only the bookmark shows has no end but the present, so it was named again by every later export. Only a hold that was still open is carried on now.
- With dropped history told by uptime, `--after` and watches still compared its date with their place, so C10 was back for them. Setting the time back now lowers those dates. A reader from before that has a lower place too.

## What it costs

- An export holds what may have opened up to three seconds before `--since`, plus all outages since. `--at` names the earlier epoch for as long after a rotation.
- A gap's end moves later by each outage, and by the minute that an idle shard may not have logged.
- After a loss, every earlier period needs `--allow-gaps`, even one long before the backup. C15 is the twin.
- One slow clock in a bare majority stops expiry and locks again, as in 0.6.0. The alert `QuorateClockBehind` names it.

## What no design can tell

These are in [the promises](../../docs/promises.md#what-goes-by-dates).

**A decision is dated late.** Schedule A: a shard is switched off at 10:00 and on at 10:01, with all clocks an hour fast. A decision opens at once, dated 11:01. The shard is switched off, and starts at 12:00 with right clocks. Schedule B: it is switched on at 11:01 with right clocks, and the rest is the same. The disks are equal byte for byte. `--until 11:00` should list the decision in A and not in B, and `--at 10:30` likewise for an epoch. Listing it in both would mean that `--until` bounds nothing before an outage: the uptime bounds how long ago a thing happened only from below.

**The present is slow for the shard and for the reader.** Then every clock that anyone can read agrees, as it would had less time passed.
