# G10: the witness's store grew with every withdrawal

**Found by** a tester, a model that did not write the code.

**How it showed.** Under a retention of 5 s, one member opened and withdrew 7,122 decisions. Long after, a node with a new disk and no replica of that shard held 196 KiB of them in `witness/`.

**Cause.** An outcome that must survive the loss of its shard's disks adds a mark to the shard's ledger. A ledger is a hash chain that every node keeps from its first record.
No mark could simply be deleted. A new disk checks a link only through all earlier marks, and a witness proves that it holds a prefix by the digest stored at that position.

| Option | Why not |
|---|---|
| Leave out the mark under a retention | The mark is what shows that a withdrawal was lost. Until the retention has passed, a rollback could approve a withdrawn decision |
| Let a later mark overwrite the last | A witnessed prefix would change, and a witness reads that as a contradiction and stops |
| A record that stands for a run of marks, and carries its last digest | A prefix that ends inside the run could be neither proved nor refuted, so a shard that comes back from that time would count as lost |
| Store a run as one entry, and compute its digests | A new disk would still hash every mark |
| Rarer marks | They only slow the growth, and delay each withdrawal |

**Fix.** Within a term there is one log, and the term's first mark names that term. So a later mark need not name its entry. It is a *tick*, which adds one to the digest as a number.
Any head inside a run of ticks then follows from the run's start in one step, so every prefix can still be proved or refuted. An offer carries a run as a count.

- A tick takes no entry in the store. Each entry says how many ticks came before it, and the saved state holds the last run (`witness/src/ledger/prefix.rs`).
- The directory and the pointers between links count entries, and not positions. So reading a chain costs what it did, and a store with no ticks is byte for byte what it was.
- An old position is found by bisecting the entries. My first plan did that whenever a prefix passed the gate. But a damaged entry could then have left a fallback read with an older head, so the runs that are not yet witnessed are kept in memory.
- Each accepted tick still writes the state. A segment with no entry was already deleted. One that is mostly old states is now rewritten, by the compaction that trimmed logs use.

**Why it is safe.** `rollback_model` has always given a mark nothing but its term, so its results are those of this design. Two different ledgers have the same head only if two hashes agree in 24 bytes, and differ by the difference of two runs in the other eight.
No client checks these digests, and each timeline begins with a term that is partly random.

A tick does tell less than a mark in one case. If a leader and all who had heard it are restored with their memory, it can write other entries in the same term. A mark's index would often have shown that, and a tick cannot.
Such a leader could as well approve the withdrawn decision with no mark at all, so no promise rested on it.

I first missed one place where a shard tells marks from other records, so an inbox waited for a neighbour's withdrawal. `a_lock_stands_still_while_answers_wait_for_the_fleet` caught that. 5,200 seeds then passed.

**What stays.** Marks that earlier releases wrote, the first mark of each term, and two small files for each 16 MiB segment that holds a link.

**Tests.** `a_witness_keeps_nothing_of_decisions_that_are_past_the_retention` measures a new disk, and `nor_does_a_witness_that_keeps_its_disk` an old one. The witness's random fleets draw ticks, and
`ledgers_may_part_anywhere_in_a_run_of_ticks_that_is_partly_witnessed` covers an orphan that begins inside a run.

**On real processes.** For 0.9.0, three nodes ran 2,038 epochs of 251 members amid withdrawals, which took each witness to its third segment. One node or all were killed 26 times, with a backup after each.
Then each node had a different segment damaged, and one lost a segment with its twin. The fleet healed, and a restore of its backup had every chain. That was one run, and it dropped no unsynced writes.
