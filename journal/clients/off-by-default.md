# Switches that are off by default

> Which switches explain themselves in the code, and the reasons for those that no other entry covers.

**The problem.** A search of the command line's boolean options found 54, of which 6 said what they gain, why they are off and when to turn them on. Help texts say what an option does, and seldom what it risks.

| Option | Verdict |
|---|---|
| Comment on every boolean | Not taken. `--json`, `--all`, `--once`, `--approve` and `--unfreeze` say what the user asks for, and have no trade-off to explain |
| Put the reasons in `--help` | Not taken. It would send users to the journal |
| **A plain comment beside each switch that gives up a guard, or trades one cost for another** | Kept, for options, fields of files, Cargo features and variables. Optional paths and numbers only name their defaults |

These switches had no entry. None was chosen by a measurement, and these reasons were written afterwards, from the code.

| Switch | Why it is off |
|---|---|
| `audit export --allow-gaps` | A script looks only at the exit code, so 0 must mean that the period is whole |
| `committee history --times` | Members' signatures prove a chain. Its dates are a node's word, and only a restore and `verify --at` need them |
| `executor --certificate` | The executor has already verified it, and it holds the whole epoch |
| `key generate --encrypt` | A daemon's passphrase would lie in a file beside its key |
| `--yes` | The review is the only place where a person sees what they sign |
| `--no-certificates` | Without it, the directories that the command writes start as they are |
| `node --wait-for` | It only helps if one process starts many nodes, and holds the lock meanwhile |
| `bench --expect-rebuilds` | A checker that always excused lost votes would pass a cluster that loses them |
| The Rust client's `linger` | A lone request would pay for it, and gain nothing |
| The feature `outside-tools` | Its tests fail if a tool is missing, where a test that skipped itself would hide that |
