# Model-checking rollbacks

> The rollback protocol has a model that was written apart from the code.

**Decision:** the protocol of [rollbacks.md](../consensus/rollbacks.md) has a model of its own, `crates/witness/tests/rollback_model/`. It was
written from a page of rules, apart from the code, and compared with the code afterwards.

## What is modelled

A shard is one log and the fleet is one ledger, since consensus and witnessing have their own models. Up to three items open, are
voted on, expire, are archived, and meet a rotation. Leaders fail over, and a cut-off leader may write a tail that the next term
overwrites. A backup can be taken of any log at any moment, and restored any number of times. A sweep may find any ledger that was
ever published and holds what was witnessed. Any entry may carry any later time, and terms are reused after a rollback.

A reader sees each answer as soon as its gate allows. It objects to two outcomes, two captured epochs, `no_such_item` for an id
that it has seen, and any news of an id after `interrupted` or `too_late`. The model also checks that a plain power cut keeps what
was shown, and that a failover hides nothing.

Not modelled: moves, rebuilds, retention, vote counts, a deposed leader that still answers, and the founding.

## Results while the witnesses last

A size is items, failovers, backups, restarts of all replicas, and times that the clock is set back. `d` is a decision, `w` a
proposal that wins and `l` one that loses. No breach was found at any of these:

| Size | States |
|---|---|
| `d,1,1,1,0` | 134,044 |
| `w,1,1,1,0` | 48,793 |
| `l,1,1,1,0` | 83,816 |
| `d,0,1,2,0` | 33,071 |
| `d,0,1,1,1` | 24,534 |
| `d,2,1,1,0` | 1,326,801 |
| `d,1,1,1,1` | 851,291 |
| `d,1,1,2,0` | 963,110 |
| `dd,0,1,1,0` | 574,927 |
| `dw,0,1,1,0` | 227,745 |
| `d,0,2,2,0` | 309,147 |

The first five rows run with the tests. Removing any one of 21 guards gives a counterexample, and so does a member who signs both ways.

The simple rule fails as predicted. If every restart interrupts all that is open, and nothing is witnessed, then without tails it
loses only D. With them, a cut-off leader expires a decision, its successor approves it, and the backup brings the expiry back.

## What the model found

**A guard that the rules did not state.** No witness may report a recovery's ledger without that recovery's generation:

1. A cut-off leader logs a rotation and then opens d, under epoch 2. Its disk is backed up.
2. The next term opens d under epoch 1, and says so.
3. The backup is restored. The sweep lacks the link, so d is dropped. The shard publishes the link and a new generation.
4. The witnesses take only the link.
5. The backup is restored again. Now the sweep has the link, and nothing that the log lacks. So d stays, under epoch 2.

The code is safe because it publishes nothing before the adoption, and a witness accepts an offer only once it holds all of it. One
crack remains, by reading and not by test: a witness that is halfway through a higher offer cuts its accepted ledger back to the
common prefix. To matter, the same backup must be restored three times, and a 128 KiB piece of an offer must end between a mark and
the generation after it.

**Two rules that are not needed.** An owed mark need not precede the next record, and a mark need not name its index.

**What a rollback of the whole fleet can change.** The first claim was: only a withdrawal, or an expiry under wrong clocks. The tests
hold the exact lists for the small sizes. "Restore" means the shard and its witnesses.

| Shown, and then | Schedule | Needs |
|---|---|---|
| Withdrawn, approved | Open, back up, withdraw, restore, approve | |
| Executed, stale | Propose, back up, execute, restore, a rival executes | |
| Stale, executed | The same, with the rivals swapped | |
| Interrupted, open | Open, back up, withdraw, restart before that is witnessed, restore | |
| Expired, approved | Open, back up, expire, restore with the clocks back, approve | Wrong clocks |
| Approved, withdrawn or expired | Either of the first ways to an approval, with a second backup from after the first ending, which is then restored | Wrong clocks, for an expiry |
| Expired, approved | A tail approves, back up, the next term expires, restore | A tail |
| Too late, approved | A tail opens and approves, back up, the next term refuses, restore | A tail |
| Epoch 2, epoch 1 | A tail opens, back up, the next term rotates and opens, restore | A tail |
| Approved, expired | A tail expires under a lease, back up, the next term approves, restore | Both |

In the first six the restored disks are those of a power cut at the backup, after which an open item must go on. The other four are
closed, since consensus now [drops such a tail](../consensus/tails.md). Without tails, a failover adds nothing to the list.

## Keeping it small

The smallest size had 2,042,656 states at first.

| Change | States |
|---|---|
| Forget records that nothing can lose, and the contents of a backup that can only be salvaged. Open every gate after the last restart | 850,579 |
| Let a tail end only by being overwritten, since one that survives might as well have been committed | 123,042 |
| Later changes to the rules, described here | 134,044 |

## Wrong guesses

- That clients might sign for a generation that nobody had been shown. The model then "found" that an id read `interrupted` and
  later opened, which no client can bring about except by guessing the number.
- That the model could let a checkpoint archive before the generation is witnessed. With two backups and three restarts, an
  approval that nobody had seen read `interrupted` and then `approved`. The code already waited, and the model now does.
- That two items would fit wherever one does. Two proposals with one failover passed 12 GB, and the run was stopped.
