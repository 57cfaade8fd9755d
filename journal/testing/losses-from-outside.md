# Checking losses and safe defaults from outside

> Real fleets went through rollbacks, forks and restores beside wrong clocks, with every kind of reader. An export and both watches had a fault each.

The tester was a model that wrote none of the code for timelines, positions, the uptime or the safe defaults. It used a shared 32-core machine with a load of 40 to 500, so nothing here measures speed.

## The scripts that first showed each fault

All 22 exit with 0, unchanged. They cover L6, W7, A33, C13, C15, Y2 to Y5, Y7 to Y18 and Y28. Nineteen ran on a release build of `27c2301c`, and all 22 on an optimised test build of `17392be5`.

Y6 has no script, so its runbook was followed with a real 0.7.0. That release cannot read a rotation which a client of 0.8.0 proposed, so the runbook's last step is the usual case.

## Losses under load

A run starts 3, 5 or 7 nodes with two shards, in a network of its own. Writers open and approve about 30 decisions a second, leave some open for later, rotate, and start and veto time locks.
The run then goes through three or four faults. Before, during and after each, any set of clocks may jump by 20 s to 400 days either way, and the power may fail.

These read throughout, and some are stopped across the fault: the executor, Rust's and Python's feeds, bare pages with and without `may_lag`, server-sent events, and both watches. More start with `from_now` along the way.
After each fault the writers pause, and the record is judged against the whole history and the tester's own clock.

| Promise | What would break it |
|---|---|
| An abandoned disk never wins | A good node exits, any node lists an older epoch, or an approval of the chosen timeline is gone |
| A restore keeps its backup, and is on hold | An approval from before the backup is gone, an open is taken, or an export passes before proving is closed |
| A feed or a watch skips nothing | The shard holds an approval that a reader was neither given nor told of as withheld |
| A reader is told of a rollback | What it saw is gone, and it got no `loss`. Or it got `loss` when nothing had been lost |
| `from_now` holds | A reader is given an approval that was acknowledged before it began |
| Nothing repeats without cause | A feed repeats with no `loss`, or an executor that was not stopped pays twice |
| `--since` and `--at` go by true time | An export lacks what opened since a random true time and names no gap, or `--at` leaves out an epoch that was live then |
| `--after` leaves nothing out | A held approval is in no export of the series, or one passes over a rollback of what the last had |
| A lock waits, and a veto is final | It executes early by the tester's clock, or is open or executed after its veto |

| | Before the fixes below | After |
|---|---|---|
| Runs, and those that broke a rule | 25, of which 4 did | 18, of which none did |
| Power cuts, and long spells of wrong clocks, as the main fault | 11 | 11 |
| Rollbacks of the whole fleet | 5 | 6 |
| The same, and an abandoned disk joins the running fleet | 7 | 7 |
| The same after a power cut, keeping the live timeline or the abandoned one | 11 and 8 | 6 and 9 |
| Restores on hold | 19 | 18 |
| Shards wiped or rolled back, which in a fleet of 3 or 5 is a rollback of the fleet | 17 | 11 |
| Changes of clocks | 230 | 196 |
| Decisions | 104,824 | 100,720 |
| Approvals handed to readers | 887,749 | 873,286 |
| Reads of epochs | 145,500 | 143,231 |
| Exports | 783 | 702 |
| Questions by `--at`, and those answered | 624, 241 | 540, 205 |
| Time locks | 1,093 | 973 |

Seven more of the first 25 runs ended early on the tester's own mistakes. It started writing before one watch had begun, and it took a second approval after a rollback for a repeat.
Four further runs are not counted, because the tester replaced their programs while they ran. The last six runs had wide generation ids, and no reader on Rust's `Client::approvals`, which the earliest runs lacked too.

**Not tried:** a retention, a rebuild or `committee prove` under load, slow or wrong monotonic clocks, and wrong clocks on the clients.

### What it found

| Fault | Cause | Fix |
|---|---|---|
| `audit export --after --allow-gaps` left out a decision that the earlier export had as open, and that was approved since. No later export had it either. Four runs showed it | The command put the oldest open decision's date into its bookmark. If that bookmark's generation was lost, the shard went by an ancestor's end instead | The export starts at the earlier of the two dates |
| Python's watch raised `invalid`, once, when the disks went back while it was catching up. Rust's had the same code | It asked for an epoch that had just been rolled back. Only a reading that succeeded was checked for a change of generation | A refused reading is checked too, and begins again |

Each has a test that failed without its fix.

## Other cases of the unsafe defaults

| Kind | Tried | Result |
|---|---|---|
| A secret in the wrong place (Y15) | A key and a token in about 130 commands, settings and Python calls | `verify` and Python's `Client` quoted it as a missing file, and by reading so did `audit export --after`. Fixed. A token that is typed as a profile, an id or a new folder is still quoted, since it is a valid one |
| A missing state (Y12) | An empty file, a dangling link, another committee's state, and orders with a wrong path | All refused |
| Unsynced files (Y18) | Eight commands that write, under `strace` | Each syncs the file and its folder |
| A scope's neighbours (Y17) | Every route that reads, with seven queries each | No leak |
| A thaw by omission (Y11) | Reading the clients | Rust's `Config::new` is a plain value that says `frozen: false`, so a program that proposes one thaws. The service bars that only while a report stands |

## An upgrade, the demo and the bench

Release 0.7.0 stored approvals, an open decision, an open and a waiting proposal, a freeze with an unfinished revocation, a reference with a zero-width space, and a backup. It also left executors' states, a watch's state and bookmarks.
After the upgrade, 38 of 39 items and links read the same, and the waiting proposal was `interrupted`, as after any restart. The open items passed, every reader got exactly the seven new approvals, the thaw was refused, and the backup restored.

`quorate demo` runs. `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` found no violation in 5.5 million records at `27c2301c`, or in 7.7 million at `17392be5`.
Both runs left most requests unanswered and exited with 6, because the machine was overloaded. So did 0.7.0 on it. That command has yet to be run on a quiet machine.

## Tests that others changed

Every line that was removed from a test between 0.7.0 and `27c2301c` was read, and then the later changes in this table.

| Change | Verdict |
|---|---|
| Simulated clocks: "dated within 2 s" became "listed by its true time" | Weaker than needed in three tests, whose majority has no slow clock. **Restored.** In the others the design now lets dates be early |
| `--at` drops a removed key ten minutes after its last decision's life, not 1 ms | Weaker than needed. **It is now 3 s after the export** |
| The Python proxy's timeout went from 3 s to 30 s | As strict. Each call that must time out still has 3 s |
| The bench's test of time locks scripts a veto in every third round | As strict. The random vetoes and the assertions stay |
| Two tests of repair damage other bytes | As strict. The old versions were run, and fail in their set-up: there is one segment fewer, and the spoiled name no longer does the damage |
| A broken move looks for a seed, terms are raised by restarts and not by clocks, and some fleets have one zone | As strict. The first two now assert the state that they need |
| An event's id may have 5,000 characters, not 4,000. A loss of an older format ends at the upgrade. A watch exits at a rollback | Each follows a documented change of the product |
| The checker allows `on_hold` for a proposal | Sound. It still demands a loss of the fleet, and the refusal must stay without effect |
| The checker is not shown `interrupted` for a request of a wiped fleet | Sound. Only that answer to those ids is hidden, and the simulator now demands that none runs |
| Locks under slow syncs: "every read fails" became "no read comes within 2 s" | As strict. The spans are as long, and the final veto must still win |
| Old clients are tested against 0.7.0's requests, and must stop aloud at today's | A narrower promise, which wide ids force |
| Rebuilds name their survivors, proving closes after the old fleet stops, and an executor with no genesis exits with 2 | As strict, or stricter |
| The bench's full pool has a life of 60 s, not 5 s | The tester's own change. The pool holds 18,500 of 20,056 opens in both releases, so the test had demanded 3,700 opens a second |

**B20's read by id.** The twin holds for today's ids and reads. A lost item and one that is still on its way have the same kind of id, and leave the node in the same state.
But a design could tell them apart: a client that holds the signed request could send its generation's id with the read. So this is an open fault of requests that do sign an id, and not an impossibility.
