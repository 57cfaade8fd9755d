# Upgrading a real fleet from 0.7.0

> Both the documented upgrade and a wrong one lost nothing, but the next scheduled backup destroyed the way back.

**The question.** Do the manual's steps work on a fleet that 0.7.0 has really run, and what happens to an operator who goes node by node instead?

Five nodes of `0984e731` ran on a machine with a load of about 100, so the times are rough. Beside the bench's `peak.toml`, 0.7.0's command line approved payments, and its executor and watch ran.
One decision and one proposal were open. Each row is a single run.

| Way | Load | Outage | Result |
|---|---|---|---|
| The manual's: stop the clients and all nodes, and then start the new ones | 2,000 decisions a second before, and 1,000 after | About 3 s | 133 of 133 payments were paid once. No violation in 1.6 million records |
| Node by node, against `can-stop` from the third on | 1,000 a second throughout, from 0.7.0's bench | 12 s for the slowest request | 745 of 745 were paid once. No violation in 2.3 million records. 10 decisions and 27 proposals were interrupted |

In both, the open decision and proposal were finished afterwards, an old reference found its decision, and the executor asked for the genesis as the changelog says.
In the mixed fleet, `can-stop` refused the third node, and the logs said which release to upgrade.

## The backup

The manual says to keep the old release's backup, and to take the new one into another directory. A scheduled job reads no manual. Run on the old directory, `fleet backup` exited with 0,
and 0.7.0 then said of it: `witness is intact but cannot be read: Serde Deserialization Error`. That backup is the only way back.

| Option | Verdict |
|---|---|
| A stronger warning in the changelog | Not taken. The job runs before anyone thinks of it |
| Move the old backup aside | Not taken. It doubles the disk's use with no word, and nothing would ever delete it |
| Tell an old backup by a field that its map lacks | Not taken. It needs no new version, but rests on an accident |
| **Give the manifest version 4, and refuse to replace an earlier one** | Kept. The command already refuses like this after a restore. 0.7.0 now names the version, and the code that brought version 1 up to date is gone |

**Cost.** The job fails until it is given another directory. Only its exit code shows that, since `QuorateBackupOld` is silent until 0.8.0 has taken one backup.

**Tests.** `floor::no_backup_of_the_upgraded_fleet_replaces_its_backup`, and the way back in `.ci/old_clients.py`, with the real 0.7.0.

## The package

`cargo install --locked --git` from a local URL, and the Debian package of that binary, each ran the demo. The package held `docs/` alone, though the steps for going back had moved to a crate's README. It now has those too.
