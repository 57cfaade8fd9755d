# V10: A veto from a new home waited for a chain

**Found by** a tester, a model that did not write the code. Its script was not kept, so we wrote another.

**How it showed.** On three nodes a preloaded library delayed every `pread` by 150 ms, and 40 threads read another committee's certificate, or its chain of 21 epochs. With 0.9.0, a veto from a new home failed as `busy` after 31 s under either flood. The lock was 12 s. All figures are from a busy machine.

**Cause.** A new home verifies the chain before anything else, and a chain is read from the disk. The time lock's clock probes the log, the followers and the fleet, but no such read, so it runs on. On a slow disk a leader has one read out at a time. If that takes longer than a request's patience of 2 s, the chain expires behind it. Otherwise the leader drops the chain because the *last* read, another committee's, took longer than the chain's caller can still wait.

**Fix.** `rotation veto` reads no chain. A veto signs the hashes of the proposal and of its parent, so under a false epoch it counts nowhere. The command checks the live epoch against its pin, if it has one, and pins nothing. All that it reads is in the leader's memory, as the lock's probe assumes. Reports [already work so](../stopping-a-key.md).

| Flood | The veto after the fix |
|---|---|
| Certificates | It took 5 s in one run and 13 s in another. The second run also read the outcome, which was `vetoed` |
| Chains | In one run it had only partly been answered after 43 s, and we did not read the outcome. In another it took 23 s, and the outcome was `vetoed`, since the lock stood still while the shard did |

| Other option | Verdict |
|---|---|
| Stop the lock while chains cannot be read | Any reader could then hold up every lock on its shard |
| Let chains wait in a line of their own, in the commit "Let chains wait apart from other reads" | It served 10 of 10 chains behind reads of 1.8 s in the simulator. But on a disk that serves one read at a time it lost 5 of 20, which an older test forbids, and we did not trace why. On real processes a new home's read still took 3 to 21 s. It was reverted |

**Test.** `a_veto_from_a_new_home_waits_for_no_chain` in [`slow_reads.rs`](../../../crates/quorate/tests/users/slow_reads.rs), behind a relay that answers no chain.

**The page and the libraries** verified a committee before they showed any of its proposals, so their vetoes still needed the chain. The client core now has a `Vetoable`. That is a proposal whose id was recomputed, and which names the pinned network, name and genesis. It can sign only a veto. Each library lists them with `vetoable`, and `rotation veto --all` uses the same check.

The page looks without the chain once its list or an item has taken 2 s. To show what would change it needs the parent epoch. It rebuilds that from the read of the live epoch, and the proposal's hash of its parent vouches for it. It says that the history is not verified yet, and goes on verifying. It does this only for a proposal whose wait has begun. Such a proposal takes nothing but a veto, so no Approve button can appear under a finger when the chain arrives.

| Other option | Verdict |
|---|---|
| A committee object that verifies its chain lazily | Every other read would have to remember that it is unverified |
| Save the last verified epoch in the browser | It fails on a new phone, and after each rotation |
| Have the page always read both ways | Every open page would spend more of its token's rate, for a rare fault |

Each client has a test in which no chain is answered. We did not repeat the floods on slow disks for them.

**Left.** Everything else that a new client does still waits for the chain, and `a_chain_waits_for_no_certificate_of_another_committee` is expected to fail.

Under the flood of chains the whole shard stalled, with "no sure majority". By reading, a node answers a chain from its witness's store on the core's own thread once the shard is silent, so slow reads keep it silent. That also probably explains why the vetoes above were slow.
