# A rejection's reason travels in its signature

> A key signs the reason together with its rejection, and the text goes in the signature's envelope. So votes, log entries and certificates have no new field, and nobody can drop or change a reason. A client of 0.9.0 cannot read it, and so gets its proofs without that rejection.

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

At first only the changelog warned of that. A test with the binary of 0.9.0 then showed that its members could not even vote on such a decision, since they read its certificate first.

## Proofs for a client that cannot read reasons

A client now says `quorate-understands: holds, reasons`. No outcome but `rejected` rests on a rejection, so for any other client the node where the request entered leaves out the rejections that have a reason. The difficulty is the receipt. With times it names every voter, and old clients ask for times in every certificate, in the libraries' feeds, and under the executor's `--certificate`.

| Option | Verdict |
|---|---|
| Leave the whole proof out | The executor takes a missing proof for the same gap |
| Leave out the rejection only if there are no times | It helps only the plain executor |
| A second receipt with times, over the other voters | A node would sign a false list of who voted |
| A flag in the request, or a spare receipt in the reply | Either changes what nodes send each other, for the sake of one release |
| **Read that certificate again without times, and use its receipt** | Chosen. That receipt says nothing of voters, and 0.9.0 accepts it. Only a proof that has a reason costs a second read |

If that read fails, the answer is `busy`, since a payer could take a refusal for a gap. On a gRPC stream, later answers wait for it.

[The test](../../crates/quorate/tests/last_release/clients.rs) runs the command line, both forms of the executor and the Python package of 0.9.0. They pay exactly the approvals of a plain committee, amid reasons, a deferred vote, a revocation, and a neighbour's stopped decision.

Three costs remain for a client of 0.9.0. We saw the first two by hand, and know the last from reading.

- Its `decision show` and its audit export lack such a rejection, and do not say so.
- The certificate of a decision that was rejected with a reason is unreadable. Its command line then says that it needs a newer release, also in an export, and Python's `wait` raises `Invalid`. Neither reports a gap.
- A saved certificate with no times cannot be cleared offline once a juror is revoked, and must be fetched again.

## What is left

- The console does not show reasons, since it reads no signatures. `decision show`, `decision trace`, the page and the libraries do.
