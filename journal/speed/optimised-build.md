# The optimised build

> The build that a profile guides, and the settings that gained nothing.

## The problem

A prototype suggested that profile-guided optimisation (PGO) gives 18%. That figure was inferred from two sets of runs with IFMA, and the build was trained on the workload that was measured.

## The design

`deploy/optimised/build` compiles with counters, plays two workloads of its own on five local nodes, and compiles again. Neither workload is in `workloads/`, and no figure is measured on them.
It trains every engine that the processor can run, since a function that never ran is compiled for size, and the package runs on other processors too.

A profile in the repository would have spared one compilation. But it goes stale with each change and each compiler, and nobody can review it.

## What it gains

The peak for 18 s with `--ttl 4`, on a quiet 32-core Zen 3 machine with no IFMA, in turn. All have [huge pages](huge-pages.md), and are otherwise `51deb3d8`. The builds shared the machine.

| Build | µs a decision | Against the first row | Time to build |
|---|---|---|---|
| `cargo build --release`, which has thin LTO | 176; 164; 181 | | |
| Fat LTO and one codegen unit. Not kept | 191; 156; 195 | +9%; −5%; +8% | 11.5 minutes |
| **PGO** | 173; 158; 175 | −2%; −3%; −4% | 7.7 minutes |

**PGO gave 3% here, not 18%.** It won all three pairs, but like runs differ by more than that. Without IFMA, about three fifths of a node's time is the verifier and the kernel, and a profile can do little for assembly and nothing for the kernel.
Huge pages may also have taken part of the same gain. We confirmed neither.

## Measured again

Another such machine ran `ef9c0a14`, which adds sheaves and other work, with the same command. All 24 training processes left a profile.

| Build | µs a decision | Against the row above |
|---|---|---|
| 0.7.0 | 209; 188; 182 | |
| `cargo build --release` | 193; 186; 175 | −7%; −1%; −4% |
| **PGO** | 171; 164; 154 | −12%; −12%; −12% |

So this time PGO gave 12%. But the plain build gained less over 0.7.0 than huge pages alone had on the first machine, where it was 7 to 14%. Either something that landed in between costs what sheaves gain, or
one plain binary can be several percent slower than another by its layout, or the machines differ. We did not tell these apart. The next step is `9831010b` against `ef9c0a14` on one machine.

The aims were 1.5 times 0.7.0's decisions per core for the plain build, and twice for this one. They reached 1.04 and 1.19, as medians of the pairs. Without IFMA, twice would be the model itself, which took 91 µs there, 63 of them for signatures.
No run had IFMA, and no other workload was measured.
