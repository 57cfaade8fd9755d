# One command to recover

> `quorate fleet recover` turns the status into the next order or step. It chains the write-off, the rebuilds and the removal, but never gives up a machine on its own word.

## The problem

After a power cut with a dead machine, the runbook had an operator read the status, copy a write-off, wait, ask again, rebuild, wait, and remove the nodes. Each order needs the right nodes: a write-off that leaves out one missing node only waits.

## The options

| Option | Verdict |
|---|---|
| Only better advice in the status | It already prints each command. But it prints them at once, also while nodes are still starting, and it does not say which comes first |
| A command that gives every order under `--yes` | Rejected. In a script that runs at boot, it would write off whichever machine boots slowest. A write-off is final and must be true, and [no node can know that](../consensus/twins.md) |
| **The same, but `--yes` writes off only the nodes named in `--gone`** | Chosen. The operator states the one fact that the service lacks. Rebuilds and the removal follow from that order, so they need no further word |
| Have it revive nodes too | Not built. That needs new machines and their files, so the review only names the command |
| Have it mount disks or choose a timeline | Impossible from a client. It names the step, and exits with 6 |

The choice is one pure function of the status, `Health::remedy`, in which steps that lose nothing come first. A step that needs a person is named only after it has been due for 5 s.

## Figures

Nine processes were killed, and eight were started. The time is from that start until every shard served, with a test build on a busy machine.

| Way | Seconds |
|---|---|
| `recover --gone 8 --yes`, started with the nodes | 1.7, 1.6 and 1.6. The removal was accepted within 2.0 |
| `recover --out`, `sign` and `submit`, with no `--gone` | 6.9, 7.1 and 7.0, of which 5 are the wait |
| The node had died long before, and was [excused](excusing-the-dead.md) | 1.2, 1.2 and 1.3, with no command |

So the time is the operator's, and not the fleet's.
