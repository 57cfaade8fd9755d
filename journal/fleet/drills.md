# Drills under load

> `measure/drills.py` loses each zone, shrinks a fleet, cuts its power and upgrades it, while the bench checks every answer. No run broke a promise. On a quiet machine, only the power cut made a request wait a second.

## On a quiet 32-core machine

These are single runs of a release build of commit 42eeb3e1. Three drills ran at a time, each on ten or twelve cores of its own, and they shared the disk.
No run was void, had a violation, left a request unanswered or refused a decision.

| Drill | Decisions/s | Took | Longest wait, and the same with no fault |
|---|---|---|---|
| Grow 9 nodes by 7, remove 2, lose 1 | 1,000 | 7.9 s | 815 ms; 86 ms |
| Then destroy each of three zones, and revive it 10 s later | 1,000 | 13 to 16 s | 88, 98 and 64 ms |
| From 15 nodes to 5, after 599,008 decisions | 4,000 | 18.8 s | 241 ms; 412 ms |
| Cut the power of 60 nodes, and revive two | 1,000 | 4.1 s | 4.4 s; 93 ms |
| Roll five nodes forward, back and forward, and finish the upgrade | 1,000 | 6.4 s | 81 ms; 43 ms |

The shrinking's history took 150 s to make, and has as many decisions as ten minutes at 1,000 a second. A zone's processes are killed, so their peers see the connections close at once.
After the power cut, 3,152 submissions were refused as `interrupted`, three decisions ended so, and the exports of 200 committees were complete. The wait of 815 ms was not traced.

## Earlier, on a busy machine

These are single runs of an unoptimised build, on a 32-core machine with a load of 100 to 220 from other work. The bench called almost all of them void, since its own lanes lagged.
So the checks hold, and the waits are only upper bounds. No run had a violation or left a request unanswered.

| Drill | Decisions/s | Longest wait, and the same with no fault | Decisions refused |
|---|---|---|---|
| Grow 9 nodes by 7, remove 2, lose 1 | 500 | 1.6 s; 0.6 s | 0 |
| Then destroy each of three zones, and revive it 10 s later | 500 | 1.4, 0.7 and 0.5 s | 0 |
| The first again, at a load near 200 | 1,000 | 11.7 s; 1.2 s | 14 of 59,830 |
| The second again | 1,000 | 13.5, 13.4 and 14.2 s | 16, 23 and 4 of 44,849 |
| From 15 nodes to 5, after 25 s of history | 1,000 | 0.39 s; 0.31 s | 0 |
| The same after ten minutes, which took 46 s | 1,000 | 3.8 s; 15.4 s | 0 |
| Cut the power of 60 nodes, and revive two: 7.7 s in all | 300 | 9.0 s | 0 |
| The same: 10.3 s | 1,000 | 11.5 s | 3 |

After both power cuts, the audit exports of 200 committees were complete.
Before removed nodes went on serving, the shrinking had waits of 1.1 s and 11.2 s in two runs, and of 40 s in a third under `nice`.

The waits of over ten seconds were [two bugs](bugs/needless-doubt.md) and a price of promise R. With 1,500 rotations a minute on the busy machine, the first fix alone took the opens that ended as `too_late` from 96 to 46, in single runs under a changing load.
