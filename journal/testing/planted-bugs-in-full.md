# All planted bugs of 0.8.0, from one build

## The problem

CI checks only that each patch in `mutants/` still applies. Nobody had run them all since 0.7.0, and 216 of the 519 were new or changed.
There were 80 minutes, on about a quarter of a crowded 32-core machine.

## Options

| Option | Result |
|---|---|
| `mutants/run` in six clones, sorted by test binary, with no debug information | Five verdicts after nine minutes. The lane of small crates later did about three a minute, and the simulator's lane seven patches in about 15 minutes |
| The same with our crates at `opt-level = 0` | A wrong guess for the simulator: single scripts ran for over a minute |
| One scratch tree that holds every bug, each behind a number in the environment | A build of 5 min 38 s, and then 559 verdicts in about 21 minutes on ten threads |

For the last, a script parsed each file with tree-sitter before and after its patch, and found the smallest blocks that differ. It replaced each with `if planted(N) { patched } else { original }`.
That compiled at the first try. Each test ran with no bug chosen and had to pass, and then ran with its bug and had to fail.
Eleven patches change a constant, a struct or a macro's body, and went through `mutants/run`.

Five bugs survived falsely at first, because the command line's tests clear the environment of the programs that they start. The scratch tree had to pass the number on.
As a check of the method, 43 of the woven patches also went through `mutants/run`, and all verdicts agreed. All of those were `caught`; no survivor was confirmed that way before it was mended.
The script was not kept, since `mutants/run` is the plain judge and an idle machine can afford it.

## What was not caught

No existing test failed without its bug, and no test's name was stale. Thirteen bugs survived, and one hung its test. No patch was deleted.
Where a cause says "likely", it was read from the code and not traced.

| Planted bug | Why it got through | What catches it now |
|---|---|---|
| `witness-no-fence`, `order-outruns-its-fence` | Every sure witness soon raises the fence anyway | A new script cuts the power as the order is confirmed. Restarted witnesses raise none |
| `witness-fence-misses-a-second-write-off` | Likely, a taker had heard of the other order in all eight seeds | The existing script in which the taker dies |
| `node-forgets-the-fleet-epoch` | A wiped node is blank, and so does not count for the order | The same test with an old copy of the disk |
| `ready-before-witness-syncs` | Readiness had moved to a cached copy of the rule | The patch is on that copy. `restored-before-witness-syncs` is the old patch, with a new test |
| `replica-sweep-ignores-removed-voters` | The outcome is kept even through a needless loss | The test also refuses a gap of loss |
| `voter-waits-for-gossip` | Gossip was lucky in the one seed: 394 ms against a limit of 500 | Six seeds. The longest wait is 294 ms with the guard, and 1,734 ms without |
| `witness-no-write-back` | Likely, the read's own route left the record on a majority | All twelve pairs of holder and absent node |
| `witness-ceiling-without-the-best` | Likely, other checks refuse the rebuild | A test of the ceiling itself |
| `witness-outsider-has-one-entrance` | Likely, a sweep also hears everyone through the newest roster | A test of the wave itself |
| `fetch-keeps-a-failed-holder` | Its script did not depend on it any more | A test of the fetch itself |
| `executor-silent-shard-takes-places` | None of 300 seeds noticed | A test with about 50 committees on a silent shard |
| `shard-lock-keeps-the-slice-before-an-outage` | The patch left half of the guard, which puts off the step for as long as outages recur | The patch removes both halves |
| `unread-log-blocks-the-loop` | The test's HTTP read had no timeout, so it hung | The read gives up after 90 s |

A test of a whole story stops guarding a mechanism once a second mechanism covers that story, and it goes on passing. Only running the planted bugs shows that.

## Two tests that had been weakened

- Python's slow look joins the look's thread again. It fails if the watch does not end its lookout.
- The test of a removed node again needs a removed leader to answer 200. It drains the other replicas, so that the removed node keeps the lead.
  A first version used shards of one replica. It passed 12 times in 12, but failed with a pause of 40 s put in: a stand-in took the shard within a second, and the test had only been winning a race. The present one passes with a pause of 25 s.
  The client's rule to pass over a removed node has its planted bug back, with a test of its own.

## The last run

After those mendings, all 523 planted bugs were caught. Seventeen more were then added, and the command line's guards moved to `session` and `daemons`.
So all 540 were judged again on `db03f51b`, which has the last change to the product. That took six cores of a busy 32-core machine for about 25 minutes.
538 were caught at once, and the other two after the mendings below.

| How | Patches | Tests that caught their bug at once |
|---|---|---|
| The one build | 529 | 583 of 584 |
| `mutants/run`, for the patches that cannot be woven by block | 11 | 11 of 12 |

Nine of the eleven were also put into the one build by plain substitution, and their ten verdicts agreed.
Under a bug, the scratch tree ran the 300 seeds one at a time and stopped at the first that failed. It began at the seed that had failed in a rehearsal. Without a bug, all 300 ran as usual.

| Planted bug | What happened | The mending |
|---|---|---|
| `witness-reads-by-rank` | It survived, although the same script had caught it on `65207ac9`, half an hour earlier. The script depends on lucky timing: in 192 runs of variants of it, the bug showed in 8 | A test of the read itself, with a copy that outranks the answer and does not hold it. It was judged in the one build. The script stays |
| `ledger-is-cut-when-nobody-lends` | It still applied but did not build, since an enum's variant had gained a field. `mutants/run --check` builds nothing, and so cannot see that | The patch names the field, and its old test catches it through `mutants/run` |

One run of `mutants/run` gave `BAD TEST` for `quorate-stored-fields-reordered`, because the unpatched build did not link. An earlier build in that scratch folder had been killed halfway.
With that crate's incremental cache deleted, it linked, and the bug was caught. The table counts that second run.

The simulator's check of vetting changed after `db03f51b`. So the one build was made once more, from the code of `daec396e`, which also has both mendings. All 594 tests of its 538 patches caught their bug.
