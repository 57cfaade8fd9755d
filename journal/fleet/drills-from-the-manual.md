# The drills, done from the manual alone

> A model that wrote none of the code did each drill from the README and `docs/`. No answer was wrong and nothing was lost. Three messages misled it and the manual had three gaps, all now mended.

The judgements here are model-labelled. Each drill ran once, on the tests' build of `78c85762`, while other work kept a 32-core machine at a load of 20 to 130.
`quorate bench --cluster` checked 40 decisions and 20 reads a second, and 30 rotations a minute, on 60 committees. Its lanes lagged in most runs, so the waits are upper bounds, and they say nothing of a [heavier load](drills.md).

## The drills

No run had a violation, or left a request unanswered. Only the power cut interrupted anything.

| Drill | Result | Longest wait |
|---|---|---|
| Grow 9 nodes in three zones to 15, remove 3, and destroy each zone in turn | Two zones were revived, and one was written off, removed and added anew. The fleet was healthy 1 to 5 s after the first command | 1.2 s |
| Destroy a zone again, for longer than `heal_after` | No replica moved, and the revival took 2 s | 0.93 s |
| Shrink from 15 nodes to 5, after ten minutes | The fleet was healthy in about a second | 0.88 s |
| Kill 60 nodes at once, and delete two nodes' data | After the revival, all 1,357 certificates of decisions that had ended at an earlier export were unchanged | 182 s, by the mistake below |
| Drain a node, and stop it for over three minutes | Its replicas stayed, and it led nothing when it came back | 0.73 s |
| Roll six nodes forward, back, and forward by zones, and raise the level | The order was refused while one node was old. Afterwards the old release refused its data | 0.81 s |
| Back up and restore beside the live fleet, during the drain | Reads and exports worked. Closing was refused by order, by file and by `restore --close-proving` | |

The power cut was SIGKILL, which drops no unsynced write. Draining every node at once was accepted, and the fleet went on serving, after a restart too.

## What misled

The tests are in `crates/quorate/tests/users/operators.rs`, and each failed on the earlier build.

| What was seen | Fix |
|---|---|
| `cluster revive` was given one of the two dead nodes, against the manual's word. It started a new node, waited 125 s, and said only that a shard waited for witnesses. The command that the status advised was then refused, since that node ran. Once it was stopped, the revival took 5 s | The command gives the other nodes 10 s to report, and then names them and writes nothing. `fleet write-off` and `fleet revive` warn of them before anyone signs |
| A restored fleet refused everything new, while its status said only `healthy` | The status has a line `on hold`, and the API a field `on_hold`. The fleet stays healthy, since a drill waits for that |
| The order that ends a drain read "drain node 2 until (0s ago). Until then they lead nothing" | It reads "end the drain" |

The two orders only warn, because a file may be signed while the other nodes are still being started. The console does not show the hold.

The manual had no section on a lost zone. It did not say that a client is shut out once every node that it knows has gone, as one with the founding's `cluster.toml` was after the third zone.
Nor did it name `--trial-level`, which had to be looked up in [this journal](rolling-upgrades.md#the-trial-level).

## The scripts that showed the faults of 0.7.0

| Fault | Exit code | Note |
|---|---|---|
| Y21, Y26, Y28, Y30, both of Y29, and the stand-in that crowds a zone | 0 | |
| Y24 | 0 | The Python client was not tried |
| Y25, timeouts | 0 | |
| Y25, the dead payer | 2, and 0 once adapted | It makes a second executor's state, which now needs `--once --from-now` first |
| Y27 | 2, and 0 once adapted | The growth is refused, in a line that begins with `FAILED`, which the script did not expect |

The other four have no script.

- **Y34.** Closing was refused as above. An executor with no genesis exited at once, with code 2 under `--once`.
- **A31.** Its steps were repeated, and the fleet became healthy without the removed node.
- **G10.** After 11,937 withdrawals under a retention of 5 s, a new disk's `witness/` held 52 KiB. An old disk's had grown steadily to 1.2 MiB, and the run was too short to see a segment of 16 MiB rewritten.
- **A30** was not drilled. Its test on real processes passes.
