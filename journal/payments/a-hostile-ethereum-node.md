# The Ethereum node is many nodes

> Two answers are joined only through a block's hash. What cannot be joined is `unknown`, or is asked again.

## The problem

The relay was written against one honest `anvil`. A provider is a balancer, and each call may reach a back end that lags, has pruned, or is on a fork that has died. A tester's scripts showed [wrong answers](bugs/z6-wrong-answers-about-a-payment.md), [unfunded transfers](bugs/z14-offers-that-the-vault-could-not-pay.md), [false alarms](bugs/z18-pruning-silenced-the-log-and-lag-raised-alarms.md) and [starvation](bugs/z15-one-round-shared-every-failure.md).

## When is a receipt final?

| Option | Verdict |
|---|---|
| Its block's number is at most the final one | The old rule. It takes the receipt of an undone block |
| And the chain has that block's hash at that height | The planned cure. One back end on a dead fork can give both answers, while another says what is final. As the planted bug `relay-takes-a-dead-fork`, it calls an unpaid transfer `paid` at seed 2 |
| Ask for both in one batch | Some balancers split batches. Not built |
| Follow the parents' hashes all the way to the final block | A proof, but a payment from last year would take millions of calls. Not built |
| Follow them for eight blocks, or to the final one | Chosen first. A wrong answer needs a dead fork of over eight blocks, and ten calls in a row that reach it |
| **Follow the final block's parents for up to 256 blocks, and use the eight only beyond that** | Chosen later. It is a proof for every payment that a running relay sees become final on Ethereum, where the final block moves by 32. All payments share the parents, so it costs one call a block |

The plan also kept the highest final block that had been seen. The relay instead remembers the blocks that it has shown to be final, so `paid` does not fall back to `mined`, and no high mark can be left on a dead fork. A lagging back end can still lack the receipt for one answer, which is then `signed` or `unknown` and not `final`.

## The seeded test

`offers`, `Sender` and `Ethereum::judge` know the gate only through the trait `Books`, and the chain only through `Node`. [`relayed.rs`](../../crates/gate/tests/thief/relayed.rs) runs them on a paused clock, with the shipped gate and simulated nodes. [`chain.rs`](../../crates/gate/tests/thief/chain.rs) decodes the real transactions, has geth's rules for its pool, and makes a transfer fail on one fork and succeed on another. It knows nothing of its callers, so the thief's story can use it too.

All 15 bugs of `mutants/bugs/relay.toml` fall, the last at seed 10. The test does not run the task that shows decisions, and it restarts no relay and undoes no final block. The tests on real processes do those.

## What is left

The relay has still met only `anvil` and this model, and no real provider.
