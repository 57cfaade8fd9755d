# A watch that outlives its cursor

> A watch outlives its cursor by remembering the open ids and a time.

## The problem

A shard keeps its latest 65,536 events in memory, so a restart of most of its replicas expires every cursor. The advice was to list
what is pending and watch from there. A script showed what that costs: approve a payment while the watcher is off, restart the cluster,
and the approval is in neither the list nor the events. `watch --state` also kept its dead cursor, and failed at every later start.

## Options

| Option | Why not |
|---|---|
| Keep events on disk | The right end state, and a change of stored format. It would still need a fallback after a rebuild |
| Read the whole history, and drop what was told | The state or the repeats grow with the history |
| Remember the open ids only | Misses what both opened and ended while the watcher was off, which is the very case above |
| **Remember the open ids and a time** | Chosen |

Whatever ended unseen either was open at the cursor, or opened after it. The first kind is in the state. For the second, the history is in
order of `submit_by_ms`, which is never before the opening, so reading can start at the cursor's time.

## Whose time

The first thought was the watcher's clock, less a margin. A clock that is ahead by more than the margin then misses outcomes silently,
and any margin repeats outcomes. An id gives only a bound a day wide. So a page of events now carries the shard's time, and the
watcher's clock is used only for a shard that it has never reached.

A shard can set its time back. What opens afterwards would sort before the saved time. Taking the lesser of the two clocks fails if
both were wrong together. Looking back a day at every change of generation repeats a day at every restart. The shard records the
correction as a gap, the state remembers which gaps it has seen, and a new one moves the start back to its earlier end.

## What was harder than it looked

- **An inbox lists only what the key can still vote on,** while its events cover everything in the key's committees. A decision that
  the key had approved before the watch began would have been in no memory. The first look therefore lists those committees too.
- **A key can join and leave a committee while its watch is off,** or be named in a proposal that fails. No list by key finds that
  afterwards, so an inbox recovers by reading every committee of the shard: one history page each, once for each expiry. That is
  the price of having no index by key, and a reason to build a durable feed.
- **The history is read after the new cursor is taken,** so the two overlap. Sent and recovered events pass through one filter.
- **A proposal shows no opening time,** so an ended one is remembered until its `submit_by_ms`.

A state file from 0.1.0 has no memory, and an upgrade expires its cursor. Its modification time would be a guess that a copy
falsifies. It repeats the history instead, since a consumer already had to bear repeats and cannot detect a miss.

## Checked

Two writers opened and rotated in 200 committees on 8 shards while the whole cluster was restarted four times. A running inbox watch
printed 2,001 events, 99 of them recovered, and a watch that was off throughout printed the same 2,001. Both matched the history exactly, with no
repeat. A watch saved while the nodes' clocks were a day ahead reported a decision that opened after they were corrected.

The filter at first dropped any event that looked like a repeat, and hung a test whose mock sends one epoch three times. A shard's
own stream needs no second opinion, so events are now dropped only up to the cursor at which the last recovery ended.
