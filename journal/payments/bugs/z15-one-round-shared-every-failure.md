# Z15: Large opens stopped a vault, a slow Ethereum node stretched waits, and a rate limit starved all vaults

**Found by** two testers, models that did not write the code.

**How it showed.** After 200 opens of 128 KiB, a vault paid nothing. While the Ethereum node hung, a transfer with a wait of 10 s expired after 60 s. With 300 vaults and a limit of twice their idle need, an outage left a storm of calls for 40 s or more, and a payment took from 17 s to over 60.

**Cause.** Each vault had one loop for everything. Batches were cut by count, a failed one was sent again unchanged, and each vault retried on its own every half second.

**Fix.** Each vault has one task for decisions and one for payments. The first waits 0.4 s for offers, and else takes them in a later round. It cuts requests at 1 MiB, sends every attempt to the back, and lets the gate's promises and each opener take turns. All calls to the Ethereum node share one queue with 32 places and one backoff, which obeys `Retry-After`. Vaults share the head and the prices, and idle ones look one at a time.

| Option | Verdict |
|---|---|
| Promises always go first | Thousands that are held would starve every open. They take one turn in each circle, and the first |
| A throttled call fails its round | A round needs several calls in a row, so under a tight limit none might end. The call keeps its place instead |
| Idle vaults wait for as long as payments are busy | After a start, a vault with unmined payments looks idle. So each gives way for a second at most |

**Cost.** Idle vaults look at 20 a second at most. So a relay that starts with 1,000 vaults takes 50 s to resend the last one's unmined payments, and past 600 vaults an idle one is looked at less often than every 30 s. A relay still begins only once the Ethereum node has told it the chain's id.

**Tests.** `a_flood_of_the_largest_opens_stops_no_payment` and `a_wait_is_served_while_the_ethereum_node_hangs` in [`faults.rs`](../../../crates/quorate/tests/vaults/faults.rs) fail on the earlier relay. `idle_vaults_leave_a_throttled_node_to_a_payment` in [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs) catches both of its planted bugs. The testers' three scripts now exit with 0. No test has several openers take turns.
