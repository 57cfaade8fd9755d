# Y303: fast clocks of the shard ended an approval, with a false alarm of theft

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The shard's clocks were 30 days ahead for six seconds, and the gate's was right. An approval that awaited funds read `never`, since "the gate's key as a member may be stolen" (2 runs of 2).

**Cause.** The gate forgot a promise a week after its deadline by the shard's time alone. It then saw an approval with its own vote, and no promise.

**Fix.** It forgets one only when both clocks say so, as it gives one up. No other lasting step of the gate rests on one clock. Fast clocks of the shard still start a wait again, which costs only time.

**Cost.** None.

**Test.** The seeded thief's `speed_the_shards_clocks` fails under `gate-drops-a-promise-by-one-clock`.
