# A payment starts only on a node's signature over the payer's nonce

> Nothing signed said that an epoch is live now, so a balancer could hide a freeze by repeating old replies (V1). The node where a request enters now signs its ordinary reads together with a nonce, and every payer demands that. One node's signature is enough, and nothing is replicated.

## The problem, and how we knew

A chain proves that an epoch was activated. That it is still the live one, and that no hold stands, came in an unsigned reply. The threat model gave the power to show an old epoch only to a lying node. A study of a custody firm's use showed that whoever ends TLS has it too: a stand-in for a balancer, with no key, repeated the replies that it had seen before a freeze, and Python's `Decision.wait` returned the approval. The same study's gate, which has no network, signed a thief's payment when it was handed a chain from before the freeze.

`verify --approved` had the same flaw by design (T22, and the offline part of M32 and M36). It exited with 0 on files alone.

## The options

| Option | Numbers | Verdict |
|---|---|---|
| Open a decision whose payload is the nonce, and verify its receipt | A median of 5 to 8 ms in the study's three runs | It works on 0.9.0, but it writes to the log for each payment, needs an opener's key, and sees a freeze but no other hold |
| Four of five nodes attest from their own ledgers | Not built. Five signatures for each check | Rejected on paper. With zones of 2, 2 and 1, the loss of a zone stops every payment, against promise Z. The ledger then lacked some holds. A lying leader still wins, since witnesses check no signature. The writer's and the payer's cluster files need not name the same five |
| Sign the time instead of a nonce | Not built | The payer's safety would rest on clocks, which no other part of S does |
| The shard's leader signs | Not built | It needs a new message between nodes, and so a level. The witnesses would need a second path. A list of committees would need one signature for each shard |
| **The node where the request enters makes the ordinary reads, and signs them** | Below | Chosen |

Both demonstrated attacks were replays, and the ordinary read already obeys P1 and S. The entering node could always alter what it passed on, so its signature trusts nobody new. Since it sends only ordinary reads, a node of 0.10.0 attests at level 7 beside nodes of 0.9.0, and a shard that is down is read from the witnesses as before.

## What is signed, and why

- **The restore's id, or else the network's.** The fleet that a backup came from, and a drill, share the network's id.
- **The generation and its id.** The payer compares them with its place in the feed, so unsigned ones could hide a loss.
- **The hold as a number.** With a name, a payer could not even rebuild the signed bytes of a cause that a later release adds. Any number but 0 holds.
- **The roster's version.** The study's form lacked it. A payer learned of a removal only when it met a key that it did not know, so a removed founder's key would have counted for as long as the cluster file listed it. Now the first true attestation after the removal makes the payer read the roster's history.
- **A list, from which a committee that could not be read is left out.** To fail the whole request would let one lost committee stop the others. If none can be read, the first failure is the answer, so a read of one committee fails as it always did.

The second's permit starts when the nonce is drawn. The unsigned read restarted its permit after a wait for a credential's rate. That would be wrong here, since a relay could fake the refusal and later give the answer to the first try.

It is a `GET` of at most 200 names. The hosts of Python and TypeScript retry a `GET` as a read, and need no change for it. Two hundred of the longest names take 13 KB of URL.

## The attack on paper

A model that did not write the design raised four points.

1. A list waits for its slowest shard, which could spend the permit of all. So the executor and the feeds ask for each shard apart. We did not cut a slow shard off after half a second, because its witnesses answer only later than that.
2. **The relay also carries the certificate, and a plain receipt does not say who voted.** Alice and a thief approve, Bob's vote comes too late, and the thief is revoked. A relay that kept Bob's vote puts it in the thief's place, and the approval is clear. This was real, and the design had missed it. The libraries asked for receipts that name the voters but took any, and the executor did not even ask. Now every payer refuses an approval whose receipt names none, and counts votes only up to the deciding one. The fallback for nodes of 0.7.0 is gone.
3. The attested epoch must not be older than the pin was when the nonce was drawn. It is compared with that.
4. A shared attestation is good only within its own permit. It is.

## What it costs

Three nodes on a busy machine (a load of 65 on 32 cores), a build with debug assertions, and one HTTP connection. Each cell is the median of 200 requests in ms, in three rounds.

| Request | ms |
|---|---|
| The unsigned read of one committee | 0.92; 0.62; 0.71 |
| An attestation of one | 0.95; 0.62; 0.85 |
| An attestation of 200, on two shards | 15.4; 15.9; 10.0 |

Our first measurement sent the three in turn, and gave 4.5 to 6.2 ms for an attestation of one, against 1.0 for the read. Sent apart they are equal. We guess that the burst of 200 made the node beat, so that later requests waited for a group commit. A vote's path is unchanged. We did not measure the executor at the peak, where it now also asks for the votes' times.

## The upgrade

We upgraded five real nodes of 0.9.0 one at a time, with three approvals after each step. An executor of 0.9.0 paid each approval at each step. A new executor paid nothing while all the nodes were old, had not caught up 6 s after the first was upgraded, and kept up from the second on. A new `decision wait` exited with 6 at first, and with 0 from the first new node on. So nodes go first, and then payers. That run also showed that the executor's log said nothing while it waited, since it left that to the feed's reader, and the feed was well. It now says why.

## Tests

- `users/attestations.rs` puts a relay before a real node, and tries `decision wait`, `verify --approved`, the executor and Rust's feed. The relay repeats old replies, takes a hold out, swaps a vote, signs with a removed node's key, or answers as an old node. Python and TypeScript each have the replay.
- The simulator's load asks for attestations of up to eight committees under every fault, and its judge checks their signatures and that each epoch is the newest. The shipped payer runs on simulated replicas behind a balancer that repeats. It passes 100 seeds, and the first catches a payer that ignores the nonce.
- The independent check rebuilds the bytes from the specification, and judges an attested epoch like any other read.

Several older tests had relied on the flaw. Two paid with `verify --approved` on a restored fleet that had not pardoned `lost`, and one on a chain from before a revocation. Five tests of Python and TypeScript stalled or lost the unsigned read, and now do that to the attestation.

## What is left

- A node of the roster that lies can still sign an old epoch. So can a removed node's key, for a payer that has seen neither a newer cluster file nor a true attestation since. That payer knows exactly what one knows whose fleet never changed.
- Files cannot show a later hold, so the libraries' offline verifiers prove only that a decision was approved. That is now listed under *Past the bounds*.
- The feed's pages are unsigned. A relay can withhold approvals, or hide the gap of a rollback that no restore made. It cannot hide a restore, which is a signed hold.
- The signer's read before a vote is still unsigned. A vote pays nothing, and the payer checks afterwards.
