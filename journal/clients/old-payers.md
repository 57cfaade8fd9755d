# A client says that it understands holds

> While a hold stands that no epoch shows, a node gives an approval's proof only to a client that sends `quorate-understands: holds`. It refuses nothing else (M32, M36).

## The problem

The payers of 0.8.0 judge an approval by the live epoch, and ignore the `revocation` beside it. So they paid while a revocation waited, and after a restore. A node cannot tell them by their version: Python's user agent has no number, and TypeScript sets none.

## Options

| Option | Verdict |
|---|---|
| Refuse every read of a held committee to a client that does not say so | It stops even a payer that already has its proof. But a thief with the guardians' keys begins a hold by proposing a takeover that revokes the members. Their watches and vetoes, of 0.8.0 and of 0.9.0, would then be refused just when they are needed, against promise L |
| Give such a client a false generation, which makes its payer wait | A lie, and its vetoes and pardons would be signed for it |
| A field in each message | Old nodes refuse unknown query parameters during a rolling upgrade, and the peers' wire would change. A header needs neither |
| Leave the proof out of the feed for everyone, in the shard | After a restore, every new payer would fetch each certificate singly |
| **Refuse the certificate, and leave the proof out of the feed, for such a client alone** | Chosen |

Every shipped payer since 0.4.0 asks for the certificate when the feed lacks a proof, and pays on nothing else. The shard marks a certificate's reply while the hold stands, and the node where the request entered unwraps or refuses it. That mark is a new message between nodes, so the refusal begins at level 8.

The mark was first a reply that wrapped another. That made the type recursive, and the compiler then failed in incremental builds, so it is a flat variant.

## What the clients of 0.9.0 get

They understand holds, and do not say so. The Rust client, and so the command line and the executor, names its release in its user agent, and a node takes that for the word. Python and TypeScript of 0.9.0 cannot be told from 0.8.0's. During such a hold they get `on_hold`, with the advice to upgrade, where they would have raised `Held`. A feed of theirs that meets such an approval fails until the hold ends, also for its other committees. Nothing is skipped or paid. The changelog says to upgrade them before `finish-upgrade`.

## What has no fix

A payer of 0.8.0 that fetched its proof before the hold began makes one more request before it pays: it reads the committee. A member with the same client makes the same request before a veto. S wants the first refused, and L wants the second answered. We answer, since a payer can be upgraded beforehand and a takeover cannot be undone.

## What went wrong

We first left the proofs in pages that may lag and in the stream of events, and wrote that no shipped payer reads those. We had checked only today's payers. A model tester read 0.8.0's executor, which asks for pages that may lag after its first, and showed on running nodes that those had the proofs during a hold. Such a page gives no clearance, so an unaware client now gets no proof of any approval in it, and fetches each certificate. The payers of 0.9.0 in Python and TypeScript ask for no such page, and lose nothing while nothing is held. No binary of 0.8.0 was run against this.
