# A rejection's reason travels in its signature

> A key signs the reason together with its rejection, and the text goes in the signature's envelope. So votes, log entries and certificates have no new field, and nobody can drop or change a reason. A client of 0.9.0 cannot read such a certificate.

## The problem

In a trial of a custody flow, nobody could tell why a withdrawal had been rejected. The reason was in a signer's log or in somebody's head, and an auditor saw neither.

## The options

| Option | Verdict |
|---|---|
| A field of the vote | Rejected. A vote has a fixed layout in sheaves, entries, records and the proto, and each would need a second form |
| The reason's hash in the signed message, with the text beside it | Rejected. A wallet could not show what it signs, and the text could be lost apart from the vote |
| A second signature, over the reason alone | Rejected. It costs a second touch, and any carrier can strip it. Its one gain is that a node could strip it for an old client |
| Only in epochs that opt in | Rejected. It would keep old clients safe, at the price of a setting and a rotation for every committee |
| **A part of the envelope, over a message with its own tag** | Chosen. Passkeys and wallets had already made every path carry envelopes |

A plain vote's bytes and path are unchanged. A reason has 1 to 280 bytes and no control character, and only a rejection of a decision can have one. It cannot be in a batch, since no vote on a decision can.

A reason may hold characters that cannot be seen, since which those are depends on the version of Unicode, and a verifier's verdict must not. Every review escapes them.

## What it costs

A client of 0.9.0 cannot read the new part of the envelope. We ran the executor of 0.9.0 against a new node. A decision that was rejected with a reason did it no harm. At one that was approved over a reasoned rejection, it stopped for the whole shard and reported a gap. It paid nothing wrongly, but one member can stop it so, and its advice to pass the gap would skip a payment.

We had planned to leave such a proof out of an old client's feed. That gains nothing, since the executor takes a missing proof for the same gap. A node could instead leave out only the rejection, but a receipt with times covers who voted, and the libraries' payers ask for times. So that would help only some old payers, and is not built. The changelog says to upgrade payers before `finish-upgrade`, and no reason is taken before then.

## What is left

- The console does not show reasons, since it reads no signatures. `decision show`, `decision trace`, the page and the libraries do.
