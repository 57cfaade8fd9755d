# Rotation rules: joint approval, and a snapshot at open

> A rotation needs the old members and the new, and a decision keeps the epoch in which it opened.

## The problem

A committee must be able to replace its members and threshold while decisions are in flight. Two
questions decide the design: who must agree to a rotation, and what judges a decision that was opened
before it. We knew that both go wrong in practice from a study of eight systems and 25 of their public
bug reports, made before any code. The facts about other systems below come from that study, which read
their source and specifications and ran none of them.

## Who must agree

| Option | Seen in | What goes wrong |
|---|---|---|
| The old quorum alone | Squads, Safe, Aptos, Turnkey | It can vote in a mistyped key and lock itself out (Vault 845), or a threshold that nobody can meet |
| Old quorum, and new keys prove possession | CCF, Vault's optional verification | The new set as a whole may still be unable to govern |
| Old quorum and new quorum both sign | TUF root rotation | Nothing, for a document. It does not force *every* added key to exist |
| A joint phase in which both sets sign decisions | Raft joint consensus | The joint phase is a third configuration, which is the halfway state we promise never to show |

We took TUF's rule and added the consent of every added key. Raft's joint phase is used where it
belongs, for moving replicas. For signers the joint rule applies only to the approval of the rotation,
and activation is one step.

The rotation threshold is separate from the signing threshold and is always more than half the weight.
With a single threshold, a 1-of-5 committee that signs routine payments could be taken over by any one
of its keys.

## What judges a decision in flight

| Option | Seen in | What goes wrong |
|---|---|---|
| Recount with the live members | Safe, Aptos, Cosmos x/group | Lowering a threshold revives or passes old items (Governor CVE-2022-31198); removing opponents flips a result (Cosmos 25915) |
| Kill everything in flight | Squads, for unapproved items | With 100,000 decisions open and 200 rotations a minute, each rotation would abort honest work |
| Snapshot at open | cw3, OpenZeppelin Governor | A removed member can still vote on what was already open |

We took the snapshot for decisions and Squads' staleness for proposals: a proposal is about a
particular epoch, so it dies with it. The snapshot's price is real when a key is stolen. It is bounded
by a compulsory deadline, the CLI lists the decisions that a removed key can still vote on, and the
opener can withdraw them.

## Choices made while building

**The reply to a request is the reply to its retry.** The first sketch had `apply` return a result for
each command, and a second path that answered retries from stored state. Those two must agree for ever,
so we deleted the first. `apply` returns nothing; after the entry commits, the leader asks the book how
things stand. It costs a second hash lookup for each vote. It gave us forwarding, failover and
"refusals are reads" for nothing, since any request can simply be started again.

**Two times in a request, not one.** With only a deadline, a shard must remember every ended decision
until its deadline to stop a replay. At 50,000 a second and a life of seven days, that is all of history
in memory. Looking the id up on disk while applying would put I/O in the state machine. So a request
also signs `submit_by_ms`, at most a day ahead and by default a minute.

**An id is 40 bytes.** The archive needs to find a decision without an index over all hashes. We
considered giving up 8 of the hash's 32 bytes for a timestamp, which leaves 96 bits against a collision
by a malicious opener. We kept the whole hash and appended the stamp. The generation is in there too, so
a shard that lost data can say "interrupted" of an id that it has never seen.

**The cap on proposals counts ended ones.** Counting only pending ones lets a member propose and withdraw
in a loop, and each withdrawn proposal must stay in memory until its `submit_by_ms`.

**Strangers never reach the log.** The log is kept for ever, and anyone can sign 128 KiB with a fresh key.
The leader logs only what its book would accept, and answers the rest after a ReadIndex round.

**A vote is counted once.** Each vote on a proposal used to recount every member against every vote, and activation verified
every signature again. Both tallies now move with each vote, and activation recounts without verifying. With 1,000 members, on a
loaded machine, the last vote is answered in 7 to 28 ms. [Audits](../speed/rival-storms.md#audits) now say when signatures are checked.

## What we did not solve

A refusal that depends on the moment (frozen, a limit reached, not yet a member) is not remembered. A copy
of the same signed request that arrives later, before its `submit_by_ms`, is judged afresh. Remembering
refusals would let strangers fill memory.

## How it is checked

`crates/rules/tests/rules/public_bugs.rs` has the public bugs as tests, and `model.rs` races the book
against a model that recounts everything at each step. The one failure on first run was a wrong test:
it duplicated one approval in a link that had a spare one, and the verifier rightly accepted the link.
