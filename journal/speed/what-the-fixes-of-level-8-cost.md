# What the fixes of level 8 cost

> Level 8 has no measurable cost at the peak, with or without signers. It did worse than 0.9.0 in a storm of rival proposals, and under faults two of its three runs approved less than 99% of their decisions. No run broke a promise. Later runs showed that neither difference was a regression.

## Method

We compared 0.9.0 (`2bce665f`) with `51b80746`, which is level 8 before its last changes to the store, to dozing and to held proofs. Each was built with `cargo build --release --locked -p quorate`. Neither binary contains the string `PLANTED_BUG`.

The machine had 32 AMD EPYC cores without AVX-512 IFMA and ran nothing else, but it shared its host. The commits took turns, 0.9.0 first, for three rounds with no warm-up round. Each turn ran these commands, with `--nodes 5 --json`:

```sh
quorate bench workloads/peak.toml --duration 25
quorate bench workloads/peak.toml --duration 25 --signers 200
quorate bench workloads/rivals.toml --duration 30    # the storm is from second 20 to 25
quorate bench workloads/peak.toml --scale 0.1 --faults all --duration 50
```

Each commit used its own load generator, and the generator changed a little between them. All 24 runs exited 0 and had no violation. A run is void if the generator lagged by over 10 ms at p99: its rates and waits are then not the cluster's, though the check of promises holds. The host was busiest in level 8's second round, when the cores waited 73 s for it in all, against 4 to 24 s in the other turns.

Waits are in milliseconds unless a table says otherwise.

## The peak

No run was void.

| Version, round | Decisions per core-second | Vote p50 | Vote p99 | Open p99 | Rotation p99 | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | 5,561 | 16.1 | 24.7 | 25.2 | 31.9 | 447 |
| 0.9.0, 2 | 5,787 | 15.6 | 23.2 | 23.6 | 35.8 | 417 |
| 0.9.0, 3 | 5,354 | 17.2 | 28.9 | 29.2 | 33.0 | 426 |
| Level 8, 1 | 5,677 | 15.7 | 22.9 | 23.3 | 23.6 | 401 |
| Level 8, 2 | 5,470 | 16.6 | 26.5 | 26.6 | 24.6 | 395 |
| Level 8, 3 | 5,679 | 15.9 | 23.6 | 23.9 | 23.2 | 398 |

The cost of a decision and the waits of votes and opens are within the noise. The runs of 0.9.0 span 8%, so a cost of a few percent could hide here. Memory and the rotation p99 are lower in every run of level 8, but that p99 rests on only about 50 rotations.

## With 200 streams of signers

No notice or approval was missed.

| Version, round | Void | Decisions per core-second | Vote p50 | Vote p99 | Open p99 | Rotation p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | yes | 3,840 | 36.1 | 108 | 105 | 131 |
| 0.9.0, 2 | yes | 3,722 | 32.3 | 67 | 66 | 96 |
| 0.9.0, 3 | yes | 3,719 | 38.7 | 84 | 83 | 82 |
| Level 8, 1 | no | 3,769 | 31.9 | 75 | 75 | 72 |
| Level 8, 2 | yes | 3,808 | 119.3 | 465 | 410 | 459 |
| Level 8, 3 | no | 3,818 | 25.7 | 54 | 54 | 69 |

The cost of a decision is within the noise. The waits cannot be compared, because every run of 0.9.0 was void.

## A storm of rival proposals

No run was void. The workload expects 7,500 proposals to execute. Neither version keeps up with it on this machine.

| Version, round | Decisions per core-second | Vote p50 | Vote p99 | Open p99 | Rotation p99 | Executed | Expired |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | 2,988 | 50.9 | 4,030 | 215 | 5,046 | 7,318 | 910 |
| 0.9.0, 2 | 3,047 | 52.7 | 4,080 | 158 | 6,488 | 7,435 | 325 |
| 0.9.0, 3 | 2,892 | 53.5 | 4,424 | 168 | 5,964 | 7,214 | 1,430 |
| Level 8, 1 | 3,007 | 46.8 | 4,014 | 10,945 | 7,635 | 6,666 | 4,170 |
| Level 8, 2 | 2,952 | 57.1 | 4,424 | 168 | 6,062 | 6,666 | 4,170 |
| Level 8, 3 | 3,056 | 53.0 | 4,588 | 251 | 6,455 | 7,157 | 1,715 |

These are the p99 waits during the storm itself (`storm_p99_ms`):

| Version, round | Open | Vote | Outcome | Read | Propose | Rotation |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | 236 | 4,522 | 238 | 220 | 5,964 | 5,112 |
| 0.9.0, 2 | 164 | 4,489 | 160 | 142 | 6,652 | 6,554 |
| 0.9.0, 3 | 161 | 5,374 | 155 | 132 | 6,783 | 5,997 |
| Level 8, 1 | 11,731 | 5,669 | 367 | 266 | 8,651 | 7,799 |
| Level 8, 2 | 172 | 6,193 | 170 | 144 | 8,323 | 6,455 |
| Level 8, 3 | 237 | 5,767 | 234 | 178 | 7,897 | 6,685 |

The cost of a decision is within the noise. Three figures are beyond it, since every run of level 8 is worse than every run of 0.9.0: the proposals that executed, and the storm's p99 for proposals (25% higher at the median) and for votes (28% higher). They may all have one cause. Exactly 6,666 executed twice, which suggests a fixed limit in the service or the generator, but we did not look for one. The 11-second wait for opens came once.

## Under faults

Every run had 21 faults, no unanswered request, and no node that exited by itself. The share approved is of all decisions, including refused ones.

| Version, round | Void | Approved | Rejected | Expired | Interrupted | Refused | Share approved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | no | 248,518 | 11 | 49 | 67 | 1 | 99.95% |
| 0.9.0, 2 | yes | 248,500 | 10 | 53 | 82 | 0 | 99.94% |
| 0.9.0, 3 | yes | 248,522 | 14 | 52 | 57 | 0 | 99.95% |
| Level 8, 1 | no | 245,714 | 14 | 2,898 | 18 | 12 | **98.82%** |
| Level 8, 2 | yes | 245,329 | 7 | 67 | 3,235 | 0 | **98.67%** |
| Level 8, 3 | yes | 248,363 | 11 | 51 | 214 | 7 | 99.89% |

| Version, round | Decisions per core-second | Vote p50 | Vote p99 | Open p99 | Rotation p99 | Generator's lag p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0, 1 | 1,622 | 15.8 | 4,096 | 4,358 | 3,506 | 9.3 |
| 0.9.0, 2 | 1,715 | 16.9 | 4,260 | 4,555 | 4,882 | 11.1 |
| 0.9.0, 3 | 1,457 | 17.7 | 4,194 | 4,489 | 4,358 | 16.5 |
| Level 8, 1 | 1,684 | 17.5 | 6,914 | 7,700 | 3,998 | 6.8 |
| Level 8, 2 | 1,432 | 18.0 | 8,651 | 8,258 | 3,441 | 98.8 |
| Level 8, 3 | 1,412 | 23.6 | 4,620 | 4,948 | 4,391 | 24.2 |

The goal for level 8 is no violation and over 99% approved in this run. The first half holds, and **the second was missed in two runs of three**. The busy host may explain the second round, but not the first, which was not void. Every run of level 8 approved less than every run of 0.9.0, and had a longer p99 for votes and opens.

## What is still open

Three runs a side is little: if the versions were equal, a given figure would still be worse in all three runs one time in twenty, and we looked at many figures. We kept no histories or logs. The next step is to repeat the run under faults with `--history` and `--keep-logs`, and see after which fault the decisions expire or are interrupted. The storm needs a bisection on the number of proposals that execute.

[More runs](recovery-between-faults.md) have since shown that 0.9.0 has bad runs of both kinds too.

## With policies, stoppers, the shelf and the second wave

`42f198d8` and 0.9.0 ran in turn on a quiet machine of 32 cores, three times each, with `measure/loads.py` and plain release builds. No committee had a policy, and the fleet had no shelf. No run had a violation.

| Load | Figure | 0.9.0 | `42f198d8` |
|---|---|---|---|
| The peak | Decisions per core-second | 6,115; 6,066; 6,179 | 6,172; 6,075; 5,975 |
| | Votes' median, ms | 14.8; 15.2; 15.0 | 14.6; 14.8; 15.4 |
| | Votes' p99, ms | 23; 22; 22 | 21; 22; 22 |
| | Rotations' p99, ms | 27; 22; 24 | 26; 28; 27 |
| With signers | Decisions per core-second | 3,874; 3,850; 3,866 | 3,906; 3,862; 3,810 (void) |
| | Votes' p99, ms | 68; 48; 39 | 37; 40; 62 (void) |
| `rivals.toml` | Proposals executed | 7,500; 7,500; 7,500 | 7,496; 7,500; 7,500 |
| | Rotations' p99, ms | 4,489; 4,948; 5,046 | 5,931; 5,145; 5,145 |
| | Bystanders' worst second, ms | 1,712; 172; 1,294 | 338; 885; 1,139 |

The peak costs the same within the noise. Rotations in a storm are slower in all three runs, which may be the [second wave](../consensus/storing-the-passage.md). The void run had a late generator.
