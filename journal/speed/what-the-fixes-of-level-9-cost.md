# What the first fixes of level 9 cost

> The gate is as fast as in 0.10.0, within the noise. The main job approves 99.9% under faults. The nodes' CPU is not compared yet.

Release builds of `6d96dea4` and `b2076511` ran in turn on a machine with 32 cores that did nothing else. That commit has cures 1 to 10 of the vault, and the fixes of the shelf, restores and tenants. It lacks what was mended after their testers' finds.

| | 0.10.0 | `b2076511` |
|---|---|---|
| `measure/gate.py`, in transfers a second | 697, 656, 530 | 678, 470, 590 |

Each run of the new build came straight after one of the main job, and the host withheld more CPU from the later runs. The medians differ by a tenth, which is less than the runs of either build do.

`quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` ran on the new build alone.

| Faults | Approved | Expired | Interrupted | Refused | Violations |
|---:|---:|---:|---:|---:|---:|
| 52 | 649,008 | 194 | 63 | 6 | 0 |
| 50 | 649,003 | 208 | 42 | 17 | 0 |
| 50 | 648,531 | 474 | 53 | 208 | 0 |

Each bug's file has its own cost. Those for large fleets and for regions are calculated, and not measured. The largest is [the shelf's second reading of each pack](../storage/bugs/z31-nodes-dropped-what-both-stores-had-lost.md).
