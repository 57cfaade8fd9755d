# M49: A signer throttled a slow policy that judges many lines at once

**Found by** a model tester who read the fix of [E39](e39-one-committee-starved-a-signer.md). It was a regression, and never released.

**How it showed.** A long-lived policy took 3 to 7 s for each line, and judged any number at once. One committee opened ten decisions a second, each with a life of 20 s. Of 600, 204 expired. With the signer of 0.8.0 none did.

**Cause.** Each answer earned its committee a place for 3 s. If a line takes a time L that is longer, the places settle at `jobs / (1 - 3 / L)`, which is 20 for 5 s. That rule took all of a policy's latency for a queue.

**Fix.** The signer times the lines that have fewer than `--jobs` before them, and a place lasts that much longer. So only the wait that a queue *adds* is held to about 3 s.

| Option, by reasoning only | Why not |
|---|---|
| Take an answer that overtakes another as proof of concurrency | A policy with one latency never overtakes, and one with two workers does |
| Go by the least recent latency | In a policy that takes its lines in turn, that grows with the queue, without end |
| Time each committee apart | Its lines wait behind those of the others, so each would raise the others' places |

**Cost.** The timed lines have up to seven before them. So a policy that takes its lines in turn can be given up to `--jobs` more of one committee.

**What it does not do.** An opener can earn places with lines that are judged quickly, and then fill them with slow ones.

**Test.** `a_slow_policy_that_judges_many_lines_at_once_is_given_many` in [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs) demands 50 at once, and got 23 without the fix. In the tester's case none of 600 now expires.
