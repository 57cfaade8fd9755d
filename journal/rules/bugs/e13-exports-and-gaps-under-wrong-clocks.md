# E13: under wrong clocks, an export omits an approval and a gap ends early

**Found by** a tester (a model), on the programs of 0.8.0. The manual admitted the first.

## `--until`

**How it showed.** Every clock was an hour fast for a few seconds, and a decision was approved meanwhile. After the correction, an export until a moment ago called itself complete without it.

**Cause.** `--until` filtered by the recorded date. The uptime proves only that something happened *at least* so long ago, so it had been used only for `--since`.

**Fix.** The table of dates does show a fast spell once it is over: the date less the uptime, which can only rise in true time, has fallen. The reader's own clock shows one that still lasts.
`Dating::latest_date_ms` takes such dates to have been ahead by the whole fall, and the export lists everything up to that date. It still calls itself complete only until the time asked. Nothing changes in the service.

We did not refuse such exports, as the report also suggested, since the period could then never be exported.

**What it cost.** A fall may also mean that the *later* clocks were slow. The export then lists decisions from after its period, by as much as the fall. Falls of under four seconds are the count's own noise, and are ignored.
A spell leaves no fall if the shard was then down for longer than its clocks had been ahead. Its twin is a shard that ran later under right clocks.

## The end of a restart's gap

**How it showed.** Every disk went back and started an hour slow. The restart's gap ended ten seconds before the lost approval had opened.

**Cause.** A loss ends at an uptime, but a restart kept the shard's date, which stood still under those clocks.

**Fix.** A read maps that date to the last uptime that can have had it, and so to a true time. This stores nothing, so it mends old gaps too. A reader whose clock is ahead of the shard's now moves that end as it moves the others.

**What it cost.** The end lies about three seconds after the restart, and moves later with each outage that follows, as a loss's does.
`--at` took a restart's gap with an epoch inside it for a time that was set back. It now also asks for a fall in the dates, but a client of 0.8.0 may refuse more times than it did.

**Tests.** `audits::clocks::an_export_until_a_time_has_what_opened_before_it_under_fast_clocks` runs on processes, and `clocks::the_gap_of_a_rollback_under_slow_clocks_ends_after_what_was_lost` in the simulator.
The seeds' judge of dates now holds a restart's gap against the true time too. Both of the tester's scripts exit with 0.
