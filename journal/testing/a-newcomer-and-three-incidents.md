# A newcomer does the tutorial and three incidents

> The tutorial and all three incidents succeeded from the manual alone. The stumbles were things that the manual did not say, and the runbook was rewritten by symptom.

The newcomer was a model that had written none of the project. It read the README, the tutorial, the guide, the runbook, the pages on backups and the command line, and `--help`, and no source until the trials had run. It used a build of 0.10.0 in progress, and a fresh local cluster for each trial, on a busy machine.
It ran each trial as a script that it wrote from those pages, so the trials show what the pages leave out, and not how long a person would search. The same model then rewrote the pages, and no second newcomer has tried the new text.

| Trial | What was done | Result |
|---|---|---|
| The tutorial | Every command, as printed | The first transfer was paid, the second was stopped, and the export verified |
| A stolen key | In a committee of three, two members ran `key revoke --freeze --reject-opened` in turn, and then thawed | The committee froze at the second report, the thief's decision was rejected, and the key was revoked |
| A power cut, with one machine dead for good | All nodes were stopped and one was left off. Five nodes were mended by a revival, five by a write-off, and seven by a write-off | Each fleet approved a new decision. `fleet recover` did all the work for seven nodes. Five needed a new node before they were healthy |
| A node with an old or an empty disk | A copy from before a rotation was put back on one node, and another was wiped. Then three of five started without their disks, and were given them back | One node needed nothing but a start. With three, the shards waited, and then served the latest epoch |

The power cut was `cluster down`, which is a clean stop. The runbook's own tests kill the nodes.

## The stumbles

| Where | Stumble | Mend |
|---|---|---|
| Tutorial | The founding prints three warnings five times over, and the page mentioned none | It explains each |
| Tutorial | A token's PIN and a committee's pin appear in one step, and "token" was not explained | It tells them apart |
| Tutorial | A stopped decision is shown as `withdrawn`, and the step ends with `error:` | It says that both are expected |
| Tutorial | It did not say that `anvil` is not put on the path, that one shell is needed, or which ports it takes | It does |
| Guide | "A stolen key" opened with the thief's commands, so a reader in a hurry had to find the steps inside a story | Five steps come first |
| Guide | When members run `key revoke --freeze` in turn, the last exits with 0 while the removal still lacks the first one's approval | It says to run the command again, or to revoke with the thaw |
| Runbook | It began with a bare `fleet recover`, which exits with 2 and `no key is chosen` once an order is needed | The first steps give `--key` and `--out` |
| Runbook | Just after a start, the status says `running, but not answering` of sound nodes, and suggests stopping one for good. Five seconds later that was gone | It says to wait and ask again |
| Runbook | `fleet status` exits with 0 when no shard serves | It says so, and gives `--healthy` as the last step |
| Runbook | The user's error, `waits for more of the fleet to witness it`, was not on the page | It heads the table of shards that do not serve |
| Runbook | After a write-off among five nodes, `fleet recover` ends with `the fleet has not recovered yet` although every shard serves. The status `4 nodes left for 5 replicas` was not in the table | Both are explained, with the command that adds a local node |
| Runbook | No heading fitted one node with an old disk. The answer, which is to wait, was the last sentence of a paragraph under "When half the disks are empty" | A table of symptoms leads to it, and it opens its section |
| Runbook | The status table had 22 rows in no order, and "that command" pointed at another row. Revive, write off, shard and timeline were not in the glossary | There are three tables, each row stands by itself, and the words are defined |

## The commands

Three stumbles were in the commands, and were mended later, each with a test.

- The status advised stopping a node for good in the first seconds after a start, when waiting is enough. One look cannot tell a starting node from a sick one, and a report has no age. So the status now says to ask again, and only `fleet recover` advises a stop, once it has watched the node for five seconds.
- `fleet recover` said `no key is chosen` without showing the order that it needs a key for, or naming `--out`. It now does both, as do the other commands that review and sign through the same function.
- On a local cluster its `NEXT` line named `cluster prepare` and `fleet add`, where `cluster grow` is the one command needed. It now names both ways, since a cluster file does not say whether its nodes are local.
