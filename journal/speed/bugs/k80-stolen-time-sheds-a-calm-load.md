# K80: stolen time sheds a calm load

> A surge that the node could carry met the ceiling on opens, if its host stole time meanwhile. And one stall shed whatever came next.

**Found by** the project's own runs on a busy machine, where a calm peak lost 12% of its opens, and then by a tester, a model, on 3,000 nodes, where 30,837 were shed. [An earlier change](../../serving/a-stall-is-no-overload.md) had cured it for steady loads.

**Cause.** The peak's hot committee moves every ten seconds, so some node always sees a surge. A surge beside a standing backlog is just how an overload begins, and theft makes backlogs stand. Its first refusals made the node wary, and a wary node refuses at shorter waits. In the fluid model, such nodes lost up to a fifth of a load that it could carry. The full-size run kept no record of which wait refused, so it is an inference that the same happened there. A node now logs that.

The second cause was found by reading. Opens were shed once the oldest signature had waited 150 ms, and votes at 400, by one sample. After a stall, every connection's first batch finds the queue that old.

**Fix.** The meter tells apart the time that the scheduler does not account for, which no work of the node's can have caused. What was stolen of the last second is taken off each wait, or of 0.3 s in an overload. The two fixed limits apply only to a backlog that has stood.

These are the fluid model's cases, of 81, that refuse anything of a tenfold surge, and its mean waits at three times the capacity. A host steals 30% of the time. All rows have the second fix.

| What is taken off | Calm cases that refuse | Overload: capacity used, % | Worst wait, ms | Settled wait, ms |
|---|---:|---:|---:|---:|
| Nothing | 37 | 83 | 294 | 132 |
| The theft of 0.5 s | 12 | 91 | 513 | 224 |
| The same, remembered for 2 s | 10 | 94 | 611 | 275 |
| The theft of 1 s | 4 | 95 | 812 | 386 |
| The same, remembered for 3 s | 3 | 97 | 1,013 | 524 |
| That, and 0.3 s in an overload | 3 | 93 | 985 | 225 |
| That, and nothing in an overload | 3 | 82 | 985 | 105 |
| The theft of 2 s, remembered for 3 s, and 0.4 s in an overload | 0 | 95 | 1,615 | 267 |

A memory gained little, so the chosen rule has none. It is the fourth row with the sixth's second number.

**Tests.** `stolen_time_refuses_nothing_of_a_surge_that_the_node_can_carry` and `nor_does_it_hide_an_overload` in [`overload.rs`](../../../crates/flow/tests/overload.rs), and `nothing_is_shed_for_one_long_wait` in [`threads.rs`](../../../crates/server/tests/front/threads.rs). `opens_are_shed_for_the_votes_that_wait_on_another_front` had asserted that one sample sheds. It now lets the other front see the backlog six times, and a second model checked that change.

**Cost.** A true overload on a machine that loses 30% begins with waits of 0.8 s in the model, and not 0.3. Where nothing is stolen, the fixed limits apply up to 0.3 s later.

**What is left.** Waiting for a core behind other programs is not excused, since an overload on shared cores looks the same. One run of nine on a machine with a load of 140 shed 58 requests for that, and one whose generator lagged by 5 s shed 2,676. Where the backlog lies in the sockets, a surge to 60% of the capacity or more is still sometimes refused in the model.
