# One watch for every client

Rust's watch moved into the client core, and Python's own was deleted. Comparing the two found three events that Rust's could lose.

## The problem

Resuming a watch was the last rule that was written twice, and TypeScript would have made it three times.
An earlier attempt had stopped because [neither copy contained the other](client-core.md#not-moved). Python's position was exact after each event, and its alarms passed a slow user's backlog. Rust's moved a page at a time.

## Options

| Option | Verdict |
|---|---|
| Port Python's design, whose memory takes one event at a time | Not built. A position saved during a recovery repeats the whole recovery, and the command line's saved states would have changed too |
| Keep Rust's, and save what was read but not yet taken in the position | **Chosen.** Exactness then costs one queue |

That queue also replaced Python's lookout. The watch reads ahead of its user, so the urgent alarms are already in it.
Once its oldest event has waited 5 s, alarms leave first: those of the key's seats before invitations, and committees by turns.
At 1,000 unread events it stops reading ahead, and only lists standing alarms every 5 s.

The prices:

- A position is larger while its user is behind, by about 300 bytes an event.
- The recovery of an inbox reads the history of every committee in the shard, as Rust's always did. Python's read only those that concerned the key.
- HTTP needed one new route, for one shard's proposals that concern a key.

Python's saved positions are converted as they are opened. They did not say how an item had ended, so a recovery may tell a very recent ending again.

## What Rust's copy lost

Python's was written to handle all three. Each has a test in `test_restarts.py`, which fails without its fix.

| Event | When | Fix |
|---|---|---|
| A report of a stolen key | It came during a recovery. The memory took it for a repeat of its epoch | A report is always news |
| A freeze by reports | An inbox was listed, and its cursor expired before the first look. New epochs were inferred from executed proposals, and such a freeze has none | A reported epoch is told, even if it may be old |
| An ending | The item ended between the first look's page and its list, and then the cursor expired | The page is read again after the list |

A fourth fault was new in this release. A read of an id that is not on record had become `unsettled` until its `submit_by_ms`, so a recovery that looked up a lost item would have started over for up to a day. The watch has seen that item open, so it now reports it as gone.
