# Passkeys, wallets and batches: an envelope inside the signature

> A signature is 64 bytes and then an optional envelope. `PublicKey::verify` judges all of it from the key and the message alone, so no request, layout or caller gained a field.

## The problem

Tried as a custody firm would, Quorate took no vote from a phone, a security key or a hardware wallet, and founding 200 vaults took 200 signatures from each person.
None of those signs our message. A passkey signs its authenticator's data and a hash of the browser's JSON, a wallet signs EIP-712 typed data, and a batch signs a Merkle root.
In each case the verifier needs more bytes to get from the message to what was signed.

## Where the envelope goes

| Option | What it costs | Verdict |
|---|---|---|
| A field `envelope` beside each signature, as first planned | Five structures, each in JSON, protobuf and a frozen stored layout that ledgers have digested, and a third argument wherever a signature is checked. gRPC clients of 0.7.0 drop unknown fields, and would call a true proof a forgery | Not built |
| Inside the signature's bytes | A signature already has its length wherever it is sent or stored, but for the log's evidence. `Signature` grows from 64 to 72 bytes and is no longer `Copy`, which touched about 60 lines, mostly of tests | Chosen |

The log keeps its 64-byte rows. An entry's head has two maps of the few longer signatures, which cost two bytes when empty. A sheaf takes only bare signatures.

## A passkey's name

The origin must be part of what a committee agrees to, since a passkey displays nothing and the page chooses what it signs.

| Option | `PublicKey` in memory | Why not |
|---|---:|---|
| The point and the origin's whole hash, as planned | 66 bytes | Every member of every epoch, and every vote, would grow by 32 bytes |
| The point alone, and the origin in the member | 34 | The node where a vote enters has no epoch, so the check would move to the shard and to each offline verifier |
| The point alone, trusting the authenticator's relying party | 34 | Another port of the same host would count |
| 20 bytes of the point's hash and 12 of the origin's | 34 | The envelope must carry the point, and comparing with a plain P-256 key takes a hash for each revoked key |
| The point and 8 bytes of the origin's hash | 42 | Chosen |

Eight bytes alone would be too few: someone with any subdomain could search 2^64 names. So the relying party must be the origin's very host. An authenticator signs for one relying party only, which leaves an attacker 65,535 ports.
The price is that a passkey made for a parent domain does not count.

One point can be spelt as a plain key and as a passkey at any origin. Making those spellings *equal* was the first idea, and is wrong: a seat would then be found for a signature that was checked under another origin.
So equality stays exact, and only the two rules that must not be dodged go by the point: distinct seats, and revocation. A report under another spelling bars a thaw, but does not add up with the others.

## What a wallet displays

The node must rebuild the displayed fields, or a page shows one payment and signs another's id. The shard does not have the payload in memory, so the vote carries the open.

| Option | Verdict |
|---|---|
| The envelope holds the displayed strings, and the protocol compares them | Not built. A caller that forgot the comparison would accept a lie |
| The envelope holds the open, up to 4 KiB | Not built. A wallet could not vote on a larger decision |
| The envelope holds the whole open, and the shard drops it before logging | Chosen. Otherwise 1,000 wallets' votes on 128 KiB would make a certificate of 128 MiB. A certificate lends its own open, and a vote without one fails |

So the crypto crate reads the protocol's signed bytes back (`act.rs`). That is a second description of their layout, which the vectors tie to the first.

Governance shows only an action and a hash. The whole next epoch in each signature would stay in every node's ledger for ever, and a batch shows only its root anyway.
The domain has no salt: an open does not name its network, though its genesis binds it. EIP-712 for a flat struct of strings is five lines, so we took `k256` and `sha3` and not `alloy-sol-types`, and compare with `eth-account` in the tests.

## What each kind costs

These come from `cargo run --release -p quorate-crypto --example kinds`, on a busy 32-core machine with IFMA. Each is the median of 21 calls of 64 signatures.

| Key | A vote on 200 bytes | Bytes sent, and kept | One of a batch of 4,000 | Bytes |
|---|---:|---:|---:|---:|
| Ed25519 | 1.2 µs | 64, 64 | 2.7 µs | 473 |
| P-256 | 64 µs | 64, 64 | 67 µs | 473 |
| Passkey | 63 µs | 258, 258 | 67 µs | 667 |
| Wallet | 70 µs | 421, 64 | 76 µs | 473 |

Two runs on a quiet 32-core machine without IFMA gave 3.7, 75, 76 and 92 µs for those votes, and 5.5, 78, 77 and 92 in a batch.
A wallet's vote on 128 KiB of binary took 975 µs there, and is priced and throttled by its size.

## What it costs those who use none

We ran one node of `6c2785ff` and one of its parent side by side on that machine, each with `peak.toml`'s mix at 1,500 decisions a second.
The node's CPU time rose by 3.5, 1.2, 3.0, -1.2 and -0.1% in five pairs. Four earlier pairs of five nodes were all worse with envelopes, but both sides were overloaded by other work and waited for seconds, so we drew nothing from them.

The profiles differed clearly in one function besides a lock: `check_vote` had 316 samples of 43,000, where it had had 43. A leader prefetched the first six cache lines of an epoch, and the wider key in `reported`, with the named rules, had pushed the epoch's hash past them.
Prefetching the whole epoch took it from 294 and 336 samples to 61 and 66 in two pairs, or 0.6% of the time outside the kernel. The whole of `peak.toml` was not compared on a quiet machine.

## A flood still slows its neighbours

`measure/floods.py` plays a tenant beside all three floods at once. On the quiet machine, two pairs of 8 s at 9,700 decisions a second kept that rate.
The tenant's median vote rose from 7.1 and 7.4 ms to 8.3 and 8.4, and its p99 from 13.1 and 13.6 to 21.2 and 21.5.

With five nodes, the generator and the flood on one busy machine, its votes were slower in every pair. No request went unanswered, and no answer was wrong.

| The machine's load | Decisions a second | Median vote alone | Beside the floods | p99 alone | Beside the floods |
|---:|---:|---:|---:|---:|---:|
| 23 | 5,000 | 7 ms | 17 ms | 15 ms | 42 ms |
| Rising to 60 | 5,000 | 6 | 918 | 15 | 3,899 |
| 120 | 5,000 | 43 | 549 | 200 | 1,065 |
| About 130, five pairs | 3,000 | 18 to 88 | 84 to 332 | 40 to 766 | 573 to 1,729 |

Part of that is the flood's own generator taking cores. But the throttle prices a request only after its signature is checked, and never holds a small vote on a decision.
So a credential that sent ECDSA votes got its fair turn at every front, and could keep them and their helpers busy, as P-256 votes always could. [A rate for slow signatures](slow-signatures.md) has since bounded that.

## What went wrong

- **Two of our tools named a key by its last bytes,** which all passkeys at one origin share. We saw it in the checker's translator by reading. The independent check showed it by proposing two members with one name.
- **The independent check sorted keys as text,** which had happened to be the order of their tags. `ethereum:` sorts before `p256:`, so it reported 732 epochs as altered. The service was right.
- **A shard charged 128 bytes for a proposal's vote and 256 for a report,** and an envelope can add 1,578. Envelopes are now charged as they arrive. Reserving the most for every seat would have shrunk everyone's room for proposals.

The target `envelope` fuzzed the new parsers for 15 minutes and 8 million inputs, and found nothing. We tested no physical device.
