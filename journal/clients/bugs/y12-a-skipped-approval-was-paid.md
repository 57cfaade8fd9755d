# Y12: A skipped approval was paid, since its state had gone missing

**Found by** a tester, a model that did not write the code.

**How it showed.** In one case the state was mounted into a container as one file. The skip lay in SQLite's `-wal`, which went with the container. In the other the executor was started once from another folder, and made a new state without a word.

**Fix.**

- A state that is a mount of its own is refused. Its lock would not be shared either.
- An order is moved into the state's own file as it is given. So a copy that forgets the `-wal` repeats payments, which a program must bear, and loses no skip.
- The home lists each state that was used, and the committees that it followed. A missing state is refused if one of those covered any of the same.
  The way out is `--once` with `--from-start` or `--from-now`, which does not belong in a supervisor's unit.

| Option | Why not |
|---|---|
| A rollback journal in place of the `-wal` | It too would lie outside the mount, and each commit would take more syncs |
| A flag that every new state needs | It would stay in the unit for ever, and make the next missing state too |
| A separate `executor init`, and no state made by a run | It alone covers a machine that has lost both its home and its state. But every first run that follows an earlier manual would fail |
| Copy the skips into a new state | A new state also repeats every payment. And an executor that only notifies must not take a payer's skips |

**What it does not do.** A machine with neither home nor state looks new. It pays nothing unless its command has `--genesis` or `--trust-prefix`, and then it starts from the beginning.

**Tests**, in [`lost_states.rs`](../../../crates/quorate/tests/users/executor/lost_states.rs). Those for the missing state and for the `-wal` failed without the fix. Some older tests deleted a state or made a second, and now say so.

## The rest of it, in 0.9.0

A model tester confirmed that a fresh container with `--genesis` in its command repeats every payment.

**Fix.** A state that nobody asked for records when its home was made. The executor proves no approval that was opened before that, so that committee fails and the others go on. The bound is in the state, because a supervisor's second start finds a state that is no longer new. `--once --from-start` removes it.

| Option | Why not |
|---|---|
| Refuse only a command that has `--genesis` | An entry script that runs `committee show --genesis` first would pass |
| Read the feed before the state is made | One shard that is away would keep every first start waiting, and a committee that is pinned later would pass |
| Take the time at which the state was made | It would cover what is left. But every first run with `--once` by an earlier manual would fail, even on the machine that founded the committee |

**Cost.** A true first run on a new machine needs `--once --from-start` if any decision is older than its home. The state has format 8.

**A second case.** A later tester made the home a mount point, and left its volume unmounted. The folder was older than every approval, so all were paid again. The home is now dated by the folders that we make in it, and `nor_does_one_whose_home_is_a_bare_mount_point` shows that.

**Left.** A machine that has gone back to an image of itself has an old home that lists no state. So has one whose clock is slow by more than the age of the committee's oldest approval. We did not try a home that is part of a container's image.

**Test.** `a_machine_that_has_lost_its_home_and_its_state_repeats_nothing_unless_it_is_asked`.

## Images

A model tester built a container's image with the pin in it. Each fresh container paid everything again, since the folder of pins kept the image's date. The fix for the bare mount point had brought that in.

**Fix.** The bound is now no earlier than the start of process 1, since a container or a machine that goes back to an image starts anew. The folder of pins is also touched first, so that a container has its own copy.

**Cost.** A true first run needs `--once --from-start` if any approval is older than the last boot.

**Test.** `a_machine_that_has_started_from_an_image_of_before_its_first_run_repeats_no_payment`.

## A rollback with no restart

A snapshot with memory puts a machine back exactly as it was before its first run. No date on that machine can tell the two runs apart, so three fixes in a row had each left a case.

**Fix.** A state that nobody asked for pays nothing that opened before it first read that shard. The bound is the shard's own time, since a resumed machine's clock has gone back with it. The dating of the home and of process 1 is gone.

| Option, by reading only | Why not |
|---|---|
| The service marks each executor's first run | An executor has no key, and may have a credential that only reads |
| Hold each older approval, for `executor release` | Each hold is kept in memory, and a first run can meet a whole retention of them |

**Cost.** Every first run that has a backlog needs `--once --from-start`, even on the machine that founded the committee. So does one whose shard is away while the first decision opens.

**Left.** A state that goes back to a later copy of itself repeats what it has paid since, as after a crash. So does a command that gives `--from-start` each time. The service records no payments, so only the program's own record can refuse those.

**Tests.** `a_running_machine_that_has_gone_back_to_before_its_first_run_repeats_no_payment` and the next one in [`lost_states.rs`](../../../crates/quorate/tests/users/executor/lost_states.rs). The case was expected to fail. Other tests now ask for their first states.
