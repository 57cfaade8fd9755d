# A check of five redesigns by a model that wrote none of them

> Real nodes and fresh seeds showed no wrong answer and no loss. They found one bad command, one slow answer, and two weakened tests.

## The problem

Sheaves, metered governance, dozing shards, zones with revivals and drains, and Python on the Rust client core landed within half an hour. Only their authors had tested them.
The [independent check](../../audit/README.md) never let a shard idle, and knew no revival, drain or zone. So it gained those faults.

## Method

All runs used the development build, with its assertions, on a shared 32-core machine under a load of 100 to 160. No time here says anything about speed.
`audit/run --jobs 3` got about two cores and took up to 109 s for one fault, so it was stopped unjudged. Each shape of cluster then ran and was judged by itself.

| Check | Commit | Size | Result |
|---|---|---|---|
| The audit's 17 older shapes, and the new dozes, revivals and drains; seeds 8201 and 8301 to 8307 | `6d95086a` | 1,484,275 calls under 93 faults | Every rule that was checked held, after the corrections below |
| Zones, dozes, revivals, drains, strays and three nodes; seeds 8501 and 8601 | `84262c36` | 186,221 calls under 20 faults | The same |
| `bench workloads/peak.toml --nodes 5 --scale 0.02 --faults all --signers 20` | `6d95086a` | 5,075,187 records, 50 faults | No violation, nothing unanswered |
| The same on 7 nodes with 3 replicas, adding `rot,clock,shard-rollback` | `6d95086a` | 4,573,854 records, 62 faults | The same |
| The first, with `storm.toml` | `84262c36` | 1,168,360 records, 19 faults | The same |
| The first, with other faults | `92129607` | 4,801,714 records, 54 faults | The same |
| Seeds 97310000 to 97314249, and 200 of `Growth` from 97400000 | `6d95086a` | 4,450 | One slow answer |
| Seeds 97314250 to 97317749 | `84262c36` | 3,500 | Three faults of the simulator |

A doze is not assumed: the audit holds back its load until every node's metrics say `quorate_dozing 1`, which takes over 10 s.

| Promises | Judged on real nodes by |
|---|---|
| P1 to P5, which are the five that the service was first asked for; D, R, F, L, W, I, O, U, S and T | The audit |
| Z | The audit's loss of a zone, twice. Only the simulator and the Rust tests judge the refusal of a fatal change |
| 50,000 decisions a second, and 3,000 replicas | Nothing here |

The bench ran at a fiftieth of the peak, so load control was hardly pressed. It missed about 50,000 notices in each of the first two runs, which outages may cause, and none in the last. [They were late, and not lost](../serving/missed-notices.md).
The Python client ran only in the audit's errands and as its payer.

## Finds

| Find | Class | State |
|---|---|---|
| `fleet drain --for 0s` was refused as no duration, though its help and the manual end a drain so | Product | Mended in `92129607`, with `zones::a_drain_for_no_time_ends_the_last`. The drains before seed 8601 ended with `1ms` |
| 97312149: a leader's link slowed to 700 ms. It noticed after 2.1 s, and an open had waited 1.9 s when the judge stopped it | Product, a slow answer | **Open**, traced in part, and with no test. It resembles 61000807 in [the open seeds](open-seeds.md) |
| 97315090 and 97316565: a revived machine restarted once as "rewound", because the dead one had started under a fast clock | Judge | A wiped machine was already allowed that start, and now a revived one is. Both seeds fail without the change and pass with it |
| 97315226: a node stopped as written off. It had been destroyed, a plot had started it again, and a write-off was accepted while it was next down | Simulator, probably | The trace does not show when the order was signed; we take it for a late copy. `past_seeds::a_write_off_that_comes_after_its_node_was_back…` shows that such a copy stops that node, and loses nothing |
| Audit seed 8303 broke O twice: after a rollback, a reader `from_now` was given two outcomes in `withheld`, with the gap `loss` | Judge | That is documented. The audit now accepts it only for such a reader, after a loss, of an older decision. The same record then passes, and a new lie shows that withholding with no loss fails |
| The audit crashed in its faults of reports, which still signed a bare generation | The audit | Mended. CI runs none of the audit's faults, so T had no working outside check |
| Our first loss of a zone stalled | Our mistake | The cluster had one zone, so the fault wiped every node |

## The changed tests

| Change | Verdict |
|---|---|
| The seeds give leave for a fatal zone when they are refused | **Weaker in two ways, and restored.** Any such refusal was overridden, even a false one, and a growth could crowd a further shard of a crowded fleet. Both are asserted again, and none of 6,200 seeds broke either |
| `feed::a_reader_who_is_behind…` waits a second before it asks followers | **Weaker, and restored as far as it was ever true.** Asked at once, both followers give the kept approval with no gap. A page that may lag is allowed to. The test now asks every node at once, and requires that such a page clears nothing, stays in the old generation, and is followed by `loss` |
| A move need not end if the living zones have no room | Sound for the three and five replicas that seeds draw |
| A wiped fleet's open may be answered with its reference's holder | Sound. Its own id still fails, and the checker still judges the answer |
| A given-up log counts as a lost disk if no lender can prove its copy | Stricter for terms, and **a little wider than the docs**: it also excuses any log with no sound entry before the hole, although a checkpoint may name that term. Left so |
| The locks' tests require late reads in place of failed ones | Sound. They last as long, and the veto is the same |
| `a_lost_history_is_not_taken_for_a_trim` has 100 decisions in place of 600, and drops the refill's pieces | Its assertions are the same. We did not run it against the old bug |
| The console's test of Back and Reload waits for the page to settle | Sound, by reading. The console keeps its offset from the top of `main`, so `scrollY` compares only once the banner is there. The assertion is still exact |
| The Rust payer's order of notices, Python's messages, and the zones of the cluster tests | Sound. The payments and the assertions are the same |
| `zones::a_removed_node_turns_no_client_away…` also accepts `no_leader` (`f3ef2fde`) | **Weaker, and open.** It shows that the node no longer says "removed", but passes if the node serves nothing. This test no longer shows that a removed leader serves. `17a2591b` also deleted the planted bug of the client's rule to pass over removed nodes, which stays |
| The checker allows `reported` for a thaw after a fleet's loss | **A little wide, and left so.** It lasts for the whole run, and covers a thaw that pardons `lost`. The rules' tests assert both of those cases |
| Thaws after a restore pass `--pardon lost`, and one test of alarms passes over reports | Sound, by reading. New tests require the refusal and the reports |
| The guide's webhook no longer answers 308 | It follows the new receiver, and a redirect of that kind is no longer tested there |
| A fleet that is starved all over now has one node that fares worse than the rest | A harder case, with the same assertion |
