# Y431: The audit's flood was no overload on a quiet core

> Fixed, by replacing the test. If the nodes carry the flood, the audit repeats it at three times the rate.

**Found by** the model that ran [the audit on level 9](../the-audit-on-level-9.md).

**How it showed.** The cluster `overloads` failed its own guard, that some opens are not admitted (seed 534848). No node turned any away in that fault.

**Cause.** The flood of 6,000 decisions a second was said to be several times what five nodes take on one core. It was written on a machine with a load of about 100.
We first suspected that 0.11.0 lets the audit's few opens in beside a flood, as the manual now says. But the flood by itself is carried, also by the last release. This is one run each, beside other clusters of the audit.

| Release | Approved, of 90,577 | Cores that the nodes used | p99 of opens |
|---|---:|---:|---:|
| 0.11.0 | All | 0.80 | 50 ms |
| 0.10.0 | All, after 377 attempts were not admitted | 0.97 | 186 ms, but the generator was late |

**Fix.** The same flood runs first, with every check of its answers. Only if none of the audit's opens was turned away does it run again with `--scale 3`, and then some must be. No limit has changed.
This changes a fault's workload, so the model that led the work agreed to it beforehand, and is its second reader.

**Cost.** On a quiet machine that cluster takes about four minutes in place of two.

**Test.** `audit/run --shapes overloads`. It passed in all three runs since, and each of their six faults took as long as two floods.
