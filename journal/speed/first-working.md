# The first working version

> The version against which later ones are measured.

It is commit `20e65f5`. Later versions are measured against it.

It ran the demo, and `smoke.toml`, `pileup.toml`, `storm.toml` and `peak.toml` were clean on five nodes a few commits
before it (the last two at a tenth of their rate). It already had the restart protocol and the witnesses, because founding a
shard is an election by every replica followed by a sweep, and a simpler founding would have been thrown away.

| `peak.toml` on five nodes | Decisions/s | Per server core | Vote p99 |
|---|---|---|---|
| One 32-core machine with AVX-512 IFMA, three runs | 45,400 to 48,900 | 4,300 to 4,630 | 1.7 to 9.4 s |
| One 32-core machine without it, three runs | 28,800 to 31,600 | 1,270 to 1,380 | 0.8 to 4.7 s |
| One 8-core machine at 0.3 of the rate, three runs | 15,000 offered | 3,500 to 3,700 | 44 to 236 ms |

It is a baseline and not a release. It has two bugs that give wrong answers after a shard loses most of its disks; see
`simulator.md`.
