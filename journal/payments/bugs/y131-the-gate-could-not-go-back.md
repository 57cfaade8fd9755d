# Y131: The gate could not go back to 0.10.0

**Found by** a model, testing the cures of Z1 to Z17 on real processes. It was a regression, and was never released.

**How it showed.** With one approved transfer that awaited funds, the gate of 0.10.0 exited with "missing field `life`". The newer gate pays nothing through nodes of 0.10.0, so an operator who went back had no gate at all.

**Cause.** A promise no longer needed its generation, so the field was dropped. Only the way forward had a test.

Reading what the old gate does with each fact showed a second fault, which was worse. The old gate starts its count of time at the time of day. The new one counted on from the record, so its count lagged by all its downtime and by the idle time before the upgrade. After going back, a charge from a minute ago could look days old, and its limit would be free again. On real processes, 2 ETH left within a second under a limit of 1.5 ETH in 40 s. With the fix, the second payment waited 41 s.

| The new gate writes | The old gate |
|---|---|
| A promise | Reads it, and serves its wait again, since `life` names a generation that no shard is in |
| Charges, and the count | Finds no charge older than it is. At each start the new gate moves its count up to the time of day, and moves every charge and the record's birth with it. So its own downtime still frees no limit |
| Fates, pins, policies and the roster | Reads them, since their forms are unchanged |
| `member_keys`, `gate …` and `steady_birth_ms` | Ignores them |

| Option | Verdict |
|---|---|
| Write the true generation | The old gate would at once pay a promise whose wait rested on a key that has since been revoked |
| Keep new promises where the old gate does not look | It would reserve nothing for them, and never pay them |
| Store a charge's time of day beside its count | The old gate reads only the one column |

**What stays.** Going back brings back the bugs of 0.10.0. Its second wait for a transfer that is already approved gives time for a freeze, but a stop is no longer possible. That wait can pass the transfer's deadline, which ends it with a true `never`.

**Tests.** `release_0_10_0_reads_a_promise_and_waits_for_it_again` and `release_0_10_0_finds_a_charge_in_its_window_after_the_gate_was_down` in [`story.rs`](../../../crates/gate/tests/thief/story.rs) read the record as that release does. The seeded thief still holds the windows to the true time across restarts with wrong clocks.

**Cost.** Each start of the gate rewrites its table of charges twice, in one commit. A payment has two to four rows there if its policy has one label.
