# A record of each try

> The executor took a free lock to mean that nothing of the last try ran. Now each try has a file, which only a process that has seen it end deletes. One that is left stops the next executor until the try is shown to be over, or an operator says so (C7).

## The problem

[A child escaped](when-a-keeper-is-killed.md#what-is-left) if its keeper and the executor were both killed, and it had left its session and closed its files. `pkill -9 -f` and a daemon that is started through Python's `subprocess` are enough. The next executor then ran the same payment beside it, and a skip returned.

Each earlier cure had followed the child by something that it could shed. The fact that matters, that all descendants have ended, is known only to the keeper, and was never stored.

## Options

We built the last, and judged the others by reading.

| Option | Verdict |
|---|---|
| A namespace of process ids for each try | It takes a user namespace, which Docker and hardened units forbid, and in which `sudo` and `kill $PPID` stop working. It would need a fallback |
| The keeper traces all its descendants, with `PTRACE_O_EXITKILL` | The kernel would end them with the keeper. But `sudo` and debuggers fail under it, and many units forbid it |
| A record, which only a reboot or an operator clears | Safe, but every killed container or unit would wait for a person. With `--long-lived` a try is always running |
| A row in the state | The keeper may make only system calls, so it cannot use SQLite. A file can be unlinked |
| **A record, which a look at `/proc` can also clear** | Chosen |

## The design

The executor writes `STATE.try-N` before a launch. The keeper unlinks it when `wait` says that it has no child. The executor does so when the payer succeeds, or when it has ended a killed keeper's orphans. The guard does so if no keeper ever began. So a crash of the executor alone leaves no record, and is judged by nothing else.

A record that is left holds the boot, the namespaces, the cgroup and the time. The next executor does not try to recognise the payer's processes. It rules processes out, by what no descendant can be:

- older than the try;
- in a session that has an older member, since a keeper founds a session and none can be joined;
- outside the executor's cgroup, which is what a service manager relies on too.

Whatever remains is a suspect, and is named but never killed. A wrong suspect costs time, and no money. Where `/proc` hides other users' processes, nothing is proved.

The record is written before the last look at the permit, so a slow disk cannot delay a launch past it. That is why the executor writes it, and not the keeper, as we first meant to.

Each payment that runs its own program costs four small reads of `/proc`, and a file that is made and unlinked with no sync, beside three forks and a synced commit. We did not measure that.

## The attack on paper

| Attack | Answer |
|---|---|
| A process forks and exits during the look | A look goes up the ids, so it meets the child unless they wrap round. It takes two looks that find nothing |
| `hidepid` hides a child under `sudo` | It was right. Such a `/proc` also hides process 1, and the record then stands |
| An empty or torn record should stop the executor | No. A launch follows only a whole write, so such a record had no launch, or has been through a power cut. To stop there would take an operator after ordinary power cuts |
| The executor should wait for the suspects, and not exit | It waits 3 s, as for the lock. An exit has its supervisor clear the cgroup and start it again, and is noticed |
| Tests that kill an executor would meet other tests' processes | They kill the executor alone. The one that kills a keeper too and then expects a start now has process ids of its own |

## Two bugs after it landed

A tester who had not written it showed two wrong payments on real processes.

- With cgroups of version 1, a thread that is ending shows the root as its cgroup. So a child whose first thread had ended was ruled out. Now only a thread that is not ending can show that a process is outside.
- Another boot cleared even a record that the guard had marked. But another boot may be another machine's. Such a record now takes an operator, also after a true restart, since containers have no id of their machine.

## What is left

A new container cannot see into the old one, and Linux offers it no proof that a namespace has gone. A killed container must go on by itself, so a record of another namespace counts as over. The guard narrows that: if it outlives the executor and finds suspects, it writes so in the record, which then stands everywhere.

So a wrong payment now takes all of these: the executor, the keeper and the guard are killed, their container lives on, the child has left its session and closed its files, and the next executor starts in another container or on another machine. That is [past the bounds](../../docs/promises.md#a-container-that-outlives-its-executor). To demand an operator after every killed container would end it, and we judged that the worse product.

The libraries' payers start no processes, and signers and watches pay nothing, so only the executor keeps records.

## Tests

[`keepers.rs`](../../crates/quorate/tests/users/executor/keepers.rs) has six more, and [`tries.rs`](../../crates/programs/src/tries.rs) tests the rules for boots, sessions and cgroups. No test kills a real systemd unit. `an-unfinished-try-is-ignored` brings the old behaviour back, and `the-guard-notes-no-survivor` takes out the guard's line. The test of a child that has closed its files was written first, but was first seen to fail under that bug, and not on the old binary.
