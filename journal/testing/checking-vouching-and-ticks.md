# A check of vouching, ticks and the changed tests, by a model that wrote none of them

> No wrong answer was found. Two judges had become too lenient, the independent check had two faults of its own, and its full run failed.

## The problem

Followers now [take their leader's word](../speed/cheap-governance.md) for signatures, and witnesses [only count](../storage/bugs/g10-witness-store-grows.md) a term's later marks. Only their authors had tested either,
and the [independent check](../../audit/README.md) had not run in full since `296a8c17`.

## Real nodes

All runs used the service of `a61b3f2b`, on 32 cores at a load of 10 to 140. So they judge answers, and their rates mean nothing.
The [promises](../../docs/promises.md) are P1 to P5, D, R, F, L, W, I, O, U, Z, S and T. The independent check has rules for all but Z, which it covers by wiping a zone under the other rules.

| The bench, on five nodes with `--faults all` | Seed | Faults | Records | Violations | Unanswered |
|---|---|---:|---:|---:|---:|
| `everything.toml` for 90 s, debug build | 8101 | 39 | 715,799 | 0 | 0 |
| `rivals.toml` at 0.05, with three storms of a tenth | 8103 | 20 | 3,400,732 | 0 | 0 |
| `peak.toml` at 0.1. Its one lane was starved, and finished a sixth of the rate | 8102 | 50 | 15,849,182 | 0 | 0 |
| The same with three lanes, which finished three quarters | 8102 | 45 | 23,606,656 | 0 | 0 |

**The full independent check failed.** It used seed 810877, three jobs and the debug build, and made 1,367,224 calls under 97 faults. Four rules broke, and the six on backups were not reached.

| Broken rules | Cause | Cure |
|---|---|---|
| A restart of most of a shard changes its generation (409 times) and is told in the feed (8) | The check's. One fault wipes two shards in turn, each with two more nodes. The nodes' logs show that two replicas of a third shard restarted, and another 6 s later. The check added those up to a majority | It notes each wipe's restarts apart |
| The executor catches up within 45 s (once), and runs every approval (112) | It was still at work, at 30 to 40 approvals a second with a process for each. The 112 are as many as its last life had released. That ended the cluster's plan before its backups | None. The check needs three free cores for each job, and the load was about 100. We did not time 0.7.0 beside it |

Parts ran again with the release build:

| Part | Load | Result |
|---|---|---|
| The two faults of backups alone | 130 | All six rules on backups held |
| The executor's plan | 130 | It missed the 45 s again, after 2,556 approvals |
| The wipes, with the cure, for two seeds | 130 | Generations and gaps held. One round of reads missed the 45 s |
| The executor's plan with its backups, and the first run's seed | 10 to 40 | Passed, with 96,999 calls. The fault that had timed out took 16 s in all |
| The wipes, with that seed | 10 to 40 | Passed, with 33,778 calls |

The first three also broke the rule that was tightened [below](#the-changed-tests), by the check's own fault. **A full run on a quiet machine is still owed.**

## Vouching

Reading found no way for honest replicas to diverge:

- A leader vouches only for entries that it has applied, which are committed. A follower that holds the voucher holds the same earlier entries, even if the voucher is later overwritten.
- The voucher is read anew from the end of the log before each stride, so none outlives its entry.
- Replicas differ in how many votes they have audited, but those are all true. So the same entry meets a forgery on each.
- A checkpoint makes a replica forget its own range.

**But the simulator had never put a forgery in a log,** since its fronts refuse them all. So no seed could have shown a fault here. A machine can now admit forgeries, and `forgeries::` sends them amid cuts,
overwritten tails, changes of leader, checkpoints and power cuts. 312 seeds passed.

## Ticks

A tick follows only a mark of its own term, a salvage begins with a new mark, and a shard that was rolled back elects under a partly random term. So a log that lacks an ending has a shorter ledger or another digest.
The existing scripts for a lost withdrawal made no earlier one. `a_rollback_by_one_tick_is_seen` goes back to within a run, past an expiry or either kind of withdrawal.
The witnesses keep running, restart, or are wiped in turn and then restart. All 18 cases read `interrupted`.

| Planted bug | Result |
|---|---|
| A leader vouches for a forgery | The first seed of `forgeries::` has a node diverge |
| A voucher covers one more entry | The first seed accepts a forged vote |
| A replica keeps its range across a checkpoint | **It survived 12 seeds.** `a_leader_vouches_for_nothing_that_it_skipped_by_a_checkpoint` is new, and sees the forged vote count |
| A ledger may lack one tick | The new rollback approves a decision that had expired |

## The changed tests

**Both judges excused too much.** A read that names no generation may now say `interrupted` of an item that never came. The checker and the independent check allowed that of every read, though most of theirs name one.
Each now allows it only to a read that names none, and has a doctored history for it.

The tighter rule at once broke 1,193 times in the kept records. Every one was a read of a certificate over gRPC.
The check's own client had recorded the `generation_id` and left it out of that message, so it had never tested the field there. It now sends it. The tighter checker passes 1,000 seeds from 181000000.

| Other change | Verdict |
|---|---|
| The judges of `bf28bcf9` | As strict or stricter. `on_hold` is excused for a founding only after a restore, and the operator gives up history only after the same check as before |
| `9f3fc61f` and `73b7b13d` | Right. A report can freeze a fleet that has no hold, so a true proof is demanded of slightly fewer committees. A fleet on hold is judged as before |
| A thaw's reads, and the revived node's receipt | As strict. The first has less margin, with 1.5 s in place of 3.5 |
| Python's slow look | **Slightly weaker.** It waits 2 s where it had joined the thread, so on a starved machine it can pass without seeing the look end |
| Python's missing decision | Right, but it no longer asks by a bare id. The shard's tests do |
| The order of governance under the meter | As strict for the new rule. With the old rule went a freeze's place ahead of earlier proposals on the same credential |
| The feed's proof of a reference | It follows the removal of an allowance for clients of 0.2.0 |
| Reads by id, sizing, the load meter, limb bounds, rare keys, ticks, the console's gap, closing a drill, and Python's batches, refusals, handles and positions | As strict, or stricter |

## A loss that was told twice

A second full run, with seed 810901 and a release build of `42eeb3e1`, made 1,064,962 calls under 99 faults. It broke one rule once: that a gap in the feed has a true cause.
After a rollback, a reader was told `loss` on a page that ended at the present, number 71. Its next page, from 72, said `loss` again. **The service was right, and the check was wrong.**

| Second | The record shows |
|---:|---|
| 1.6 | A decision opens |
| 8.3 | It is approved, and the feed's readers are given it |
| 11.2 | Our reader begins `from_now`, after outcome 93 |
| 13.2 | The disks have gone back to outcome 70, where that decision is open. The reader is told `loss`, also in `other_gap` |
| 14.1 | A vote approves the decision again, as outcome 75 |
| 14.9 | The reader's next page has 75 in `withheld`. Its `gap` is `loss`, and it has no `other_gap` |

Giving that approval would have paid something from before the reader's start. A page that withholds an approval [says `loss` on purpose](../clients/lineage.md), for readers that do not look at `withheld`.
The executor goes by `other_gap`, so it holds that one approval and does not stop again. The simulator's readers do the same. The check had learned of `withheld`, but had never read `other_gap`.

| Option | Verdict |
|---|---|
| Have the service say `loss` only once | A reader that ignores `withheld` would then pass over an approval that may be due |
| Excuse any `loss` on a page that withholds something | Weaker, since it would hide a loss that really was told twice |
| **Judge `other_gap` by the old rule, and the withholding by a new one** | Chosen |

The added `loss` is true only for a reader `from_now` that has met a loss, and only if every withheld approval is older than that loss's end. It no longer excuses an outcome that is repeated or skipped, or counts as telling of a restart.
`audit/tests/test_withheld.py` has these pages, with seven lies. Three of its four tests fail with the old rule. The run's 22 records, judged again, break no rule of the feed.
