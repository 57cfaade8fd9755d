# S8: Under a full list, a revoked key could be seated again

**Found by** a tester, a model that did not write the code.

**How it showed.** A committee had listed 1,000 revoked keys, as a hostile majority may arrange. It revoked one more, and that key's approval was held. A proposal then added the key under a new name.
It ran with no warning, the approval turned `clear`, and `decision wait` exited with 0.

**Cause.** A full list [stands for](../revocation.md) every key that has no seat *now*. So nothing records that this key was revoked, and the rule against its return had nothing to compare.

**First fix.** Under a full list, the command line and Python read the chain and refuse a seat to any key that an earlier epoch held. A quorum that signed by other means could still pass it.

**Fix.** The leader reads the chain too, before it logs a proposal that adds a key under a full list, or an approval of one. It refuses a key that any epoch has held.
It reads a stretch at a time, in turn with other reads, and keeps its place for a retry. So a chain that a hostile majority has made long holds up no other committee, and cannot stop a recovery.
Nothing stored changes, nor what an entry does. The clients keep their check, for nodes of 0.5.0.

| Cure that was dropped | Fault |
|---|---|
| Refuse every new key under a full list | A hostile majority could stop a recovery for good |
| Hold every approval of an earlier epoch under a full list | Each routine rotation would void all payments in flight, and verifiers that are in use would disagree |
| Have the shard remember every key that has left | State without a bound, which a member can fill, and which a salvage from the witnesses must rebuild |
| Read the chain in one go | A request has two seconds, so a long chain would never pass, and it would tie up a reader |

**Tests.** `full_list::the_service_refuses_the_return_of_a_key_that_a_full_list_stands_for` and the four of `returners` in the shard's rules failed before.
On three real nodes with a chain of 1,500 epochs, keys that had left early and late were refused and a new one was seated, also after all had restarted.
The clients' tests no longer try to approve such a proposal, since the service takes none.

**Cost.** A proposal that adds a key under a full list waits for that read: 1.4 s for 1,500 epochs, in a debug build. One that only removes, revokes or freezes does not. A key that left such a committee routinely cannot come back.

A return that a leader of 0.5.0 has executed, or that waits out its time lock with all its approvals, stands: every replica must replay it alike. Removing the key again holds its approvals again.
