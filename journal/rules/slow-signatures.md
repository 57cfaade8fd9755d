# A rate for slow signatures, taken before they are checked

> Among several credentials, each front checks about 3,000 slow signatures a second for each. That cut a bystander's p99 beside floods of votes on decisions by 27 to 54%. Floods of foundings needed more.

## The problem

Floods of votes by passkeys, by wallets and in batches [slowed another tenant](envelopes.md#a-flood-still-slows-its-neighbours). They had been measured only together.
One at a time, in one run each, the tenant's p99 was 42 ms alone, 60 beside passkeys, 68 beside wallets and 363 beside batches. These are two problems.

Nothing bounded a small vote on a decision. Turns are fair, but they give a flood all the time that others leave, on the front and on its two helpers. One client had 98,000 passkey votes judged in a run of 5 s and its warm-up.

All figures here come from `measure/floods.py`, with development builds, on a shared 32-core machine whose load was 60 to 190. None was repeated on a quiet machine.

## The options

| Option | Verdict |
|---|---|
| A price in the throttle | Not built. The throttle sees a request only once its signature is checked |
| Refuse what is over the rate | Not built. An honest vote with the same credential would be refused as often as the flood's |
| One rate for a credential on the whole node | Not built. The front that wakes first could take all of it, and starve a removal on another |
| Check them in the helper's lane for wasteful credentials | Not built. That lane alternates with the largest requests, so a thief could put a removal behind those |
| A line ahead of each front's lanes, with turns by connection | Chosen, in `server/src/intake/slow.rs` |

A request within the rate takes its old path. Reports and votes on proposals also take turns by the signer that they name, and this line never sheds them.
That name is not yet checked, so a forger on the same connection can take a member's turn there, as one who replays her votes already could. He cannot on another connection.

The rate has a price. An honest tenant with neighbours gets 3,000 P-256 votes a second from each front, where a core could check 13,000. A lone tenant is not held. We chose a quarter of a front's time by reasoning, and tried no other rate.

## What it gained

Three clusters of five nodes ran side by side for 8 s, so that they met the same load. The tenant offered 1,000 decisions a second, beside `passkey_votes,wallet_votes`. Times are the median vote and its p99, in ms.

| Load | No flood | Before | After | CPU seconds of each whole run |
|---:|---:|---:|---:|---|
| 86 | 84, 189 | 110, 442 | 101, 295 | 17.6, 28.8, 22.4 |
| 124 | 92, 212 | 148, 655 | 114, 479 | 14.5, 25.8, 20.7 |
| 145 | 101, 295 | 192, 643 | 151, 387 | 15.5, 21.6, 19.4 |
| 149 | 194, 514 | 291, 1,081 | 230, 496 | 14.7, 22.0, 17.9 |

Every pair improved, but the tenant is still slower than with no flood. A front still reads and decodes a wallet's 128 KiB before it holds the vote, which may explain some of that. No request went unanswered, and no answer was wrong.

## Batches are another problem

With `batch_votes`, the rate changed nothing that we could tell from noise. With all three floods, the p99 went from 2.4, 4.4 and 6.7 s to 2.8, 3.7 and 5.4 s.

That flood first founds 4,000 committees, and in most short runs on the busy machine not one of its proposals or votes had been answered by the end. So those runs measured foundings.
In two profiles, curve arithmetic for ECDSA was 37 of the loops' 2,147 samples, and 30 of 929. It was 30% of the fronts' samples in the first.
Floods of `small_foundings,small_rotations`, whose keys are all Ed25519, also raised the p99, from 465 and 387 ms to 938 and 1,131. Beside batches it was 3,981 and 2,916.

We guessed that holding foundings, proposals and enactments in the same line would help. That is three more arms in `slow_signer`. It gave no clear gain, and would make a tenant's mass founding shed its own opens, so it was not kept.

| The p99 beside batches, in four runs | Seconds |
|---|---|
| No flood | 1.0, 0.8, 0.6, 0.5 |
| No rate | 4.7, 2.9, 3.0, 2.8 |
| The rate as chosen, which holds no founding | 5.8, 6.2, 6.6, 1.9 |
| Foundings and proposals held too | 3.3, 4.7, 2.5, 2.2 |

We suspected the loops, and their prices in the throttle. That was wrong: [the cause was at the fronts](../serving/floods-of-foundings.md).
