# Checking S and standing alarms from outside

> How a clearance is bounded from outside, and a late watch that had never begun.

## The problem

The independent check judged S only by what the executor paid, and read no clearance. Its load revoked keys only with a freeze, which is one rotation in twenty.
No watch ever began after an alarm.

## How a clearance is judged

A reply does not name the epoch that gave its clearance, so the check bounds it.

| Lower bound | Verdict |
|---|---|
| The newest epoch shown before the request | What the API page says. It lets a wait or a stream answer `clear` from before a revocation that preceded the approval itself |
| The newest shown before the reply arrived | Wrong: a true reply can be overtaken on its way |
| **The newest shown before the request, or before the last approval was sent, whichever is later** | Chosen. The clearance cannot have been read before the approval existed |

The upper bound is the newest epoch for which a vote was sent. Most clearances are `clear` under every epoch, and prove little. So three rules count only the answers
for which no possible epoch gives `clear`: at `f028d34`, 12,168 reads and replies, 326 waits and 10,564 endings of the feed, of 205,094 judged.

Revocations without a freeze have faults of their own. In the common load they would keep `executor --once` from ever ending with nothing held.

## What failed

**Two of 14 late watches gave no alarm in the first run, and the check was wrong.** It killed a watch as soon as its state file existed, and took that for a saved position.
The file first holds `now`, and gets a cursor 12 to 24 ms later. A watch that is killed between the two returns as a new one, which tells only of open proposals.
The run's state files were gone, so this cause is inferred from a separate trial, and from both watches having told nothing at all. The check now saves the position with `watch --count 0`.

Four samples predated clearances, so they were recorded anew. Four lies then failed, since they had relied on which reader was busiest and on what the last page held. They now search for what they need.
