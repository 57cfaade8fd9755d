# T13: A skip by root, or a power cut, stopped an executor

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After `skip` as root, a service user's executor exited and could not restart. After a power cut 6 s after a founding, the pin was empty and nothing was paid.

**Cause.** The file of orders became root's. The pin was not synced.

**Fix.** Orders are rows of the state's database, whose side files go to its owner: [executor-machine](../executor-machine.md#the-database). Pins are synced.

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script for the pin passes unchanged. The other looked into the old JSON state; a copy that reads the log, and gives `--genesis`, passes.

- [`an_order_of_root_leaves_the_state_to_the_user_of_the_service`](../../../crates/quorate/tests/users/executor/state.rs)

`pins::a_pin_and_a_watchs_state_are_synced_before_they_are_relied_on` preloads a library that logs each sync. Before the command reports, the pin's bytes must be synced, then its name, and the names of its new folders.
It failed with each of those three syncs taken out. A real power cut takes a loop device and root, so only the tester's script makes one.
