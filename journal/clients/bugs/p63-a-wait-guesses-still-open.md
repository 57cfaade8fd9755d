# P63: `wait --at-most` said "it is still open" of an approved decision

**Found by** a tester, a model that did not write the code, while the decision's shard was down.

**Cause.** Every timeout had that text, though a waiting read and a silent shard look alike. The exit code, 6, was right. Python says so only after an answer.

**Fix.** The message says that no outcome came in time, and names both causes.

**Test.** The table of exit codes in [`commands.rs`](../../../crates/quorate/tests/users/commands.rs) checks the text.
