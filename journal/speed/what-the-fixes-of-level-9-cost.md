# What the first fixes of level 9 cost

> The gate is as fast as in 0.10.0, within the noise. The main job approves 99.9% under faults. After the later fixes, the peak needs the same CPU as in 0.10.0, within 1.1%.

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

## The peak, after the later fixes

Plain release builds of `6d96dea4`, which is 0.10.0, and of `8ff31430` ran in turn, the older first, with the seeds 7301 to 7303. The machine had 32 virtual AMD cores without IFMA, and did nothing else.

```sh
python3 measure/loads.py target/release/quorate --loads "peak --duration 15 --seed S" --keep FOLDER
```

Waits are in ms, and semicolons separate the runs. *Writes* is the worst p99 of opens, votes and outcomes.

| | 0.10.0 | `8ff31430` |
|---|---|---|
| Decisions a second per core | 6,732; 6,752; 6,937 | 6,659; 6,713; 7,004 |
| The nodes' cores | 7.45; 7.37; 7.20 | 7.52; 7.42; 7.14 |
| Vote p50 | 16.8; 17.4; 16.3 | 17.0; 17.0; 16.6 |
| Vote p99 | 28.2; 29.1; 27.0 | 28.0; 28.5; 27.6 |
| Writes | 28.7; 29.4; 27.5 | 28.7; 28.9; 28.0 |
| Rotation p50 | 30.1; 31.9; 30.6 | 25.2; 27.1; 24.1 |
| Rotation p99 | 40.7; 46.1; 37.6 | 42.2; 35.3; 54.8 |

No run is left out. Each carried the 50,000 decisions a second and approved 99.96%, with no violation, no unanswered request and no late generator.

The pairs give 0.99, 0.99 and 1.01 times the decisions per core, and either build's own runs differ by more. The median rotation is 5 to 7 ms quicker in every pair, and we did not look for the cause. The worst rotation p99 is the new build's 54.8. At 200 a minute a run has at most about 50 rotations, so that is about its slowest one.

The gate's rate could not be measured there, since we had not installed SoftHSM. On another machine of 32 cores, which had just become quiet, three runs of `measure/gate.py` at `8ff31430` gave 891, 949 and 961 transfers a second. They had no control, so they show only that the goal of 200 is met.

`quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` ran twice on that machine and build, with 51 faults each. Neither run had a violation or an unanswered request.

| The machine | Approved | Expired | Interrupted | Refused | Records |
|---|---:|---:|---:|---:|---:|
| Beside builds and other tests, so that the bench called the run void | 588,364, or 90.6% | 3,577 | 2,054 | 55,257 | 21,841,377 |
| Quiet | 648,950, or 99.95% | 207 | 31 | 79 | 21,965,042 |
