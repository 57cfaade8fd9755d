# A true signature behind a forged one

> A true signature behind a forged one.

Replicas [audit](../speed/rival-storms.md#audits) a proposal's votes only when they would decide it. A review showed what that cost if one node wrongly lets a signature through:

| Stored | Then comes | Got |
|---|---|---|
| A forged approval | The true one | It was acknowledged as a repeat, and later struck with the forgery |
| A forged rejection | The true approval | `already_voted` |
| A forged proposal | The true one | It was acknowledged, and ended `interrupted` |

We had known this, called it a price, and replaced two tests that forbade it. That was wrong: an acknowledged vote must survive. Both tests are back unchanged.

## Votes

| Option | Cost | Verdict |
|---|---|---|
| Check each vote as it is applied, as in 0.2.0 | About 125,000 checks a second on each replica in a storm, against 22,000 | Too dear |
| The leader checks each vote before it logs it | A fifth of that | A faulty leader still loses the true vote |
| The leader checks the stored vote, and logs a new command to strike it | One check for each clash, however often it is repeated | It misses two votes that are in flight together, and needs a new command |
| **To shut out another vote counts as an effect, so it brings on the audit** | Nothing until a key sends two different votes, and then one audit | Chosen |

An honest retry has the same signature, since Ed25519 is deterministic and P-256 votes are audited at once.

The leader logs a vote that meets an *unaudited* vote by its key. What a replica has audited is its own affair, so applying may not ask that:
it audits whenever the key has *any* other vote, which changes nothing where all are audited. After that the leader refuses repeats from memory.

## Proposals

Every replica checks a proposal's signature as it applies it again, with all of an entry's proposals in one call. The storm of rivals makes about 7,500 a second, so
this gives back part of what audits saved. It was not measured. Checking only on the leader would cost a fifth as much, but the restored test asks that *every* replica skip a forgery, and a faulty leader would not.

## Replay

Both rules start with a shard's first entry of format 4. Otherwise a replica that replays an old forgery would differ from one that loads a later checkpoint.
So the audit still checks the proposer of a proposal that 0.3.0 stored.

## What remains

A forged vote that no true one follows shows as counted until the audit, and keeps the proposal out of that key's inbox meanwhile.
Level 7 [ends that](bugs/m44-followers-took-their-leaders-word.md) by the first option, and pays its price.
