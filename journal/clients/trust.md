# Whose receipts count

> Which nodes' receipts count, as the roster changes.

A proof carries a node's receipt, and version 0.1.0 accepted one only from a key in `cluster.toml`. A review ran
`fleet rekey`, and a chain saved a moment before stopped verifying, because the command had swapped the key in the file. It grew a
fleet under a running signer, which stayed alive and voted only where a founder led. Nothing here was timed; the choices were
made by asking what each one lets a thief do.

## What vouches for a key

| Option | Why not |
|---|---|
| Trust `/v1/network`, as `fleet trust` and the bench did | One node's unsigned word, and of no use offline |
| Keep replaced keys in the file | Mends old proofs only. Kept, as `retired_keys`, because it needs no evidence at all |
| The charter and the signed orders, and nothing else | Weaker than before: see below |
| Those, with a live receipt from a node that the reader trusts | Fails once every founder has gone. Kept for orders that 0.1.0 stored |
| Those, with a receipt kept for each order | Chosen |

Signed orders alone were my first plan. But the first fleet committee of a local cluster is one key in a file, and it stays able
to sign for epoch 1 for ever. It could sign a rival to any past order, naming a key of its own, and a reader who holds only the
founding file cannot tell which of the two ran. The same goes for an order that was signed and lost a race. That is the very reason why
chains and certificates have receipts, so orders got them too, from a node that is trusted without that order. A thief then needs a
node's key, and with one he could already sign receipts. The history gives him nothing new.

The receipt has to be stored, since its signer may be gone when it is wanted. I considered three places:

- *A field of the signed order.* It changes the bytes of a ledger record, and so every stored digest.
- *One more entry in the order's `approvals`.* It needs no new format, but calls a node an approver.
- *A record of its own,* which was chosen. A leader could add it once the order has run, but if that leader died first, the next
  might be the very node that the order rekeyed. So it shares the order's log entry, and is kept only if the order made the roster
  that it names. A receipt for the loser of a race thus lies in the shard's log, where no request reads it.

A receipt covers every order before its own, so a history from 0.1.0 is mended by the next order that a founder takes.
If 0.1.0 had already replaced every founder, none can vouch, and readers keep the newer file that they needed anyway.

## Where the evidence travels

A charter of 3,000 nodes is some hundreds of kilobytes, so it cannot ride on each certificate, and the published format says that an
unknown field is an error. The API's proofs are therefore unchanged. A client fetches the history when it meets an unknown key,
and a saved proof carries it only if its receipt is not a founder's.

The first reader of such a file took the `roster` member out through a map. That merges duplicate members, so a file with two
outcomes, which the strict reader refuses, would have verified. It now parses the proof in place, and a test doubles a member.

## What stays possible

Proofs outlive a rekey, so a stolen retired key outlives it too. Bounding a key by time does not help: the time in a certificate
is whatever its receipt's signer says. Refusing replaced keys only online was also dropped, since whoever can pose as the service can
withhold the newer history. What is left is for the reader to say so, in `distrusted_keys`.

## Finding the nodes

An idle client used to send nothing, so all its nodes could go while it slept. It now reads the map at 200 ms for each node, from 1 to
20 s: a small fleet's map is small, and only a small fleet can be replaced within seconds. The command line keeps the history among its
pins, and tries those addresses after the file's own, which may be tunnels.

A local cluster can be replaced faster still. `cluster grow` and `cluster remove` took 0.9 s together on two idle cores, so a running signer never
read a map that named the new node, and its test waited for ever. On a busier machine the same test passed. `cluster remove` now keeps removed nodes up for two seconds.
