# A stall is no overload

> The ceiling on opens took a stall or a crowded machine for an overload, and on such a machine an overload never ended. A node now learns how long it waits when calm, and is as patient as that calls for.

## The problem

[The ceiling](a-ceiling-on-opens.md) once refused 12% of a calm peak on a busy machine. In [one quiet run](../speed/the-figures-of-0100.md#the-rest-from-the-second-series), waits were high 20 s after an overload, and a bystander's open waited 10.8 s.
Its fluid model had only stalls of 30 ms, in which the node went on reading. We gave the model longer stalls, a host that freezes the whole node, jitter, and waits that no load explains. All of it then showed.

| In `flow/tests/overload.rs` | Before | After |
|---|---:|---:|
| One stall of 100 to 800 ms under a calm load: cases of 108 that refuse | 75 | 0 |
| A calm load on a machine that stalls for a quarter of the time: cases of 81 that refuse | 63 | 0 |
| An overload on that machine: the share of the capacity that is used, of a possible 75% | 26% | 68% |
| The same: the share of the time in which it still refuses, from 7 s afterwards | 46% | 0.1% |
| An overload on a quiet machine: the worst wait, as a mean over 27 layouts and at most | 189 and 273 ms | 181 and 284 ms |
| A node loses half its speed under a steady load: the worst wait | 335 ms | About 800 ms |

The last row is the price. A node cannot tell that from a stall until some time has passed.

## The causes, and what each cure gives

The last column has the model's failures with only that cure taken out of the first form.

| Cause | Cure | Without it |
|---|---|---|
| A calm node's ceiling fell from the first long wait, so it met a steady load in 0.6 s. Working off a stall of 300 ms at 80% takes twice that | It falls only after 1.5 s of waits over 60 ms | 72 stalls refuse |
| The debt faded during a freeze, so the ceiling was set low just before the freeze's opens came in one burst | The ceiling is set from a debt that does not fade in a silence | 18 stalls refuse |
| The thresholds were fixed. A machine that always waits 25 ms was calm at 30, but after one refusal it was full at 18, and fell to the least ceiling for good | Both grow with the mean of the calm waits, up to threefold. A node also learns that mean while it is at the least ceiling | 27 calm loads refuse, and 27 overloads go on |
| In an overload every stall lowered the ceiling, and its refusals renewed the overload | On a crowded machine, a backlog counts only after 100 ms | 35 overloads go on |
| One sample could refuse a rising load, and any refusal made the node wary | A backlog must stand for 50 to 300 ms first, and only its refusals make the node wary | Nothing in the model. We keep it because real clients move shards, so a node's load often rises |
| A small client had the same odds as the flood on its credential. After four seconds of refusals its open was too brief, and it waited until it was late, at 10 s | A connection that has had under about 50 opens a second meet the ceiling passes it. All such opens together get 150 a second | Its own test fails |

We do not know that the quiet run's high waits had any of these causes, since its seconds were not kept. The bystander's 10.8 s was the worst of the whole run, so it probably fell in the overload and not after it.

## On real processes

**A calm peak on a very busy machine.** Three clusters ran side by side on the same four cores, beside a load of 110 to 120 on 32. Each was offered about 44,000 opens, by `measure/overload.py BINARY peak --cores 4 --rate 2500`. The mended build had an early form of the rules.

| Build | Refused, in five runs |
|---|---|
| 0.9.0 | 306; 243; 254; 735; 855 |
| The ceiling as it was | 1,246; 2,807; 161; 9,281; 15,344 |
| Mended | 300; 615; 143; 71; 175 |

A trace showed that the mended build's fronts refused no open at all. We infer that the rest came from starved nodes, which forward only 256 requests at once, as in 0.9.0.
We then replayed those traces of waits through each later form. The old rules refuse 2,000 to 21,000 opens of each. The final ones refuse 456 of the first, and none of the others. A replay counts all connections as one, and its refusals do not shorten its waits.

Two more runs had nearly the final rules, but in a test build, which is slower than the other two, and beside a load of 160. It refused 1,149 and 115, where 0.9.0 refused 80 and 857, and the old ceiling 890 and 6,562. They had no trace, so we cannot say what refused the 1,149.

Two overloads on that machine were void, since the generators lagged by 3 to 14 s.

**The first form made an overload's onset worse.** It was equally patient on every machine, with a headroom of 1.25, and dropped its ceiling at each short wait. On the quiet machine, with `--cores 5 --rate 30000`, votes waited 2,146 and 2,392 ms in two runs, where the one earlier run had 623.
Under 0.06% expired, waits were normal after 5 s, the bystander waited at most 1.3 and 1.9 s, and the calm peak and the bursts lost nothing. The model had warned of it, with a worst wait of 353 ms against 189.
Two more quiet pairs ran in turn. The old rules gave votes 483 and 2,228 ms, so their 623 was partly luck. The first form gave 2,736 and 2,769, let 0.098 and 0.217% expire against 0.080 and 0.071, and passed a second again in the middle of the overload. Its bystander waited 1.7 and 1.5 s, against 2.2 and 3.4.
We guess that a ceiling which ignored brief backlogs climbed ever faster past the capacity, so any long wait now slows the climb again. To stop the climb as well cost the crowded model a few points of its capacity.
The patience and the headroom also depend on the calm waits, and a quiet node keeps its ceiling through half a second of short waits. A headroom of 1.15 had once failed the test of a hiccup, but only because the ceiling then fell.

## What lost

- A door that shuts only to 70% of the ceiling. It helped the crowded model, but a node whose capacity collapsed far below its ceiling would have had no defence for 15 s. That is from reading.
- A door that shuts only after 250 ms. Settled waits reached 84 ms, over the model's limit of 80.

One test changed. `a_hiccup_refuses_nothing_of_a_steady_load_but_stops_a_surge` asked for the same two thirds of a surge to be refused, but over 400 ms and not 200, since the hiccup before it no longer lowers the ceiling. [Its second reader](../testing/what-gave-way-in-0100.md#the-test-of-a-surge) found that weaker, and put the old limit back, which the final rules meet.

## What is left

- A long stall while a load is still rising looks just like the start of an overload, and some opens are refused. `nor_does_a_long_stall_as_the_load_begins` is expected to fail. A cure would have to see that the backlog is shrinking, which unread input does not show.
- A machine that becomes crowded only during an overload learns that at the least ceiling, so it may take ten seconds or more to recover. That is from reading.
- Small clients that are many, or that share a proxy's connection with a flood, have the flood's odds.

The quiet runs of each version of these rules are with [the release's figures](../speed/the-figures-of-0100.md#untuned-loads-faults-the-shelf-and-overloads).
