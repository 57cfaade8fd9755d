# How a lock's clock judges the fleet

> A moment counts if the shard answers within a second, and the fleet is heard within a second. How long a read or a gate takes no longer matters. Soundings have since replaced its reads, and raised its cap.

## The problem

The clock took any probe of over a second for an outage. Across regions, a read of a changing ledger takes that long with no fault, so [neighbours could stop a lock](bugs/z72-neighbours-rotations-stop-a-time-lock.md).
Yet the lock must stand still [in a cut](bugs/b15-lock-runs-while-cut-off.md), and a single slow read looks just like a short cut.

## Options

| Option | Verdict |
|---|---|
| A longer limit for the fleet's part, fixed or scaled by the quickest read | Every cut below the limit would count in full, which narrows the promise |
| A wave of the leader's own, which stores and announces nothing | It does not depend on neighbours. But every leader under a retention would send the whole fleet two waves a second, which is why reads are shared |
| A new kind of shared question, answered after one wave | It needs a new level, and leaves the gate's part as it is. In a deep fleet its route and its one wave also take a second |
| Take only the leader's own gates as proof while they run | The first read after a rotation is slow too, so a neighbour that rests for a second would still stop the lock |
| Count the last second of each slow slice | It is safe, but a lock would run at half speed beside busy neighbours |
| **Count each second that ends with news from the fleet** | Chosen. It states the promise exactly, and changes one file |

Only the last was built, in two forms.

| Form | A lock of 20 s on 12 nodes | A retention of 20 s |
|---|---:|---:|
| Before | 42.5 s | 61 to 63 s |
| One read in each slice | 26.2 s | 38 to 39 s |
| A read with each barrier | 25.8 s | 34 to 36 s |

The first form missed my bound of 26 s, and I blamed gaps between the news: once its one read has ended, only the gate gives any. So the second keeps reads under way. Those would hide a gate that is stuck, so the gate's silence is timed by itself.

**That was a wrong guess for the lock.** A trace showed that every slice counted in full. The time is lost when a step is applied, since a step counts for at most a sixteenth of the delay and 250 ms, and it can end only with a slice, which now takes about a second.
So a lock loses up to a slice in each step. I kept the second form, since it gains the retention a tenth, and real locks have steps of a minute. Its slices end later, which adds up to a second to a lock of 10 s.

| To end that loss too | Why not |
|---|---|
| Log a long step as several commands | A new wait discards only its first step, so it would count time from before its approval |
| Raise the cap | That changes a rule of applying, and so needs a level. It gains a lock about twenty seconds at most, or 2% |

**A third way ended most of it.** The test's lock of 20 s took between 25.2 and 26.3 s as other work changed the schedules, against its bound of 26. A lock's step now ends early if one more slice, as slow as the last, would take it past its cap.
That changes no rule of applying, and the lock takes 21.5 s. It costs up to one more entry in each step, and only while slices take over 750 ms. The same rule for the retention's clock, whose steps have no cap, made a retention of 20 s take 43 s, so it is for locks alone.
A lock of 10 s is as before, since one slow slice is already longer than its step.

## Two things that are easy to miss

- A slice can now last for seconds, and one barrier at its start says nothing of the rest. So the barrier is set again every half second.
- Without a limit on silence, each long cut would count for a second. Ten cuts with a moment between them would then open a lock of 10 s. So four seconds of silence still counted for nothing. **That was not enough:** [shorter cuts added up](bugs/y163-a-lock-beats-a-veto-under-flapping-cuts.md) in just that way, and the limit is now one second.
