# One way to replace a file

> Every program replaces a file through one crate, which syncs its name, keeps its owner, and lets a rewriter lock it.

## The problem

A tester, a model that did not write the code, found three faults with one cause (Y18 and Y28). The command line, the node and the executor each had code to write a file and rename it, and each left out something else.

- Two people signed one request file, and one signature was lost. So was a profile that was added beside another.
- `audit export`, `committee history --out` and `sign` said "wrote" before the file's name was synced.
- A new file took the old mode, but not the owner or the group. Root's `committee show` in a service's home stopped that service's executor.

## The design

[`quorate-files`](../../crates/files/src/lib.rs) replaces all three. A command that rewrites a file takes its lock, reads it again, and then writes.

| Command | If the file has changed since it was shown |
|---|---|
| `sign` | It keeps the other signatures. If they cannot be joined, as with two authors of one open, it fails and saves nothing |
| `fleet trust` | It fails, since the user agreed to another change |
| `profile`, and commands that add or remove nodes | They hold the lock from the read to the write |

| Option | Why not |
|---|---|
| Hold the lock through the review | One signer at lunch would block the others |
| A lock file beside each file | It is left in users' folders, and has an owner of its own to get wrong. The file itself is locked, and locked again if it was replaced meanwhile |
| Write in place, which keeps the owner | A crash would leave half a file |
| Give every file that root makes to the folder's owner | `cluster found` would hand over an authority's key. Only files under `QUORATE_HOME` are given, since a new pin locks a service out just as a rewritten one does |

Only root can give a file away. So a file that signers share through a group passes to its last signer, and keeps its group, mode and access list.

**Tests.** [`rewrites.rs`](../../crates/quorate/tests/users/rewrites.rs), and the last of [`pins.rs`](../../crates/quorate/tests/users/pins.rs). Each failed without the fix.
