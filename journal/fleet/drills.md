# Drills under load

> `measure/drills.py` loses each zone, shrinks a fleet and cuts its power, while the bench checks every answer. No run broke a promise. The waits are not yet known for a quiet machine.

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

**Not explained for certain.** In the zone drills, every run with a wait of over ten seconds also had a few opens refused as `too_late`, and no more expiries than usual. So no shard stood still.
Our guess is promise R: an open whose copy was lost with a node, and whose opener has been removed since, stays `unsettled` until its ten seconds are over. No history was recorded to confirm that.
