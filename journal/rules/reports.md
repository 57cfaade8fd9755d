# Reports: the service stops a stolen key

> Members sign reports that add up to a freeze, the shard refuses a thaw that leaves one unsettled, and a proposal may bring all its approvals.

Release 0.9.0 changed two rules below: [only a key with a seat reports](bugs/e14-invented-reporters.md), and [a report outlasts its reporter's revocation](bugs/e20-reports-that-nobody-pardoned.md).

## The problem

[Stopping a thief](thaws.md) was the command line's job, so it failed wherever the command line was not.

- The Python client thawed over an unfinished revocation, and the thief was paid (Y8).
- Three members ran `key revoke --freeze` together over 200 committees. Each made a rival proposal, nothing froze, and all exited 0 (Y9).
- A freeze was a proposal, so it could be rejected or withdrawn (H27), and needed room that a thief could use up (H11, H21). The places that we kept for it lay outside the memory budget (H14).

All of these come from saying "this key is stolen" with a proposal, which has one author, names one epoch, and can end.

## The design

| Piece | Rule |
|---|---|
| A report | A member or guardian signs the genesis hash, the epoch and the [hash](bugs/c25-a-report-outlives-a-pardon.md) of the last pardon, and the stolen key. It has no nonce and no deadline |
| The stop | Once the reports of one key have the stop threshold, the shard derives the next epoch: the same one, frozen, with `reported`. The link `stop` holds the reports. A frozen committee gets no such epoch |
| A thaw | It must *settle* every report: revoke the key, pardon it, or revoke the reporter. Otherwise it is refused as `reported`. One that is open when such a report comes ends as `barred` |
| A pardon | The config's `pardon` names its epoch and the keys. Any rotation can give one, and must then settle every report too |
| An implied report | Whoever makes or approves a proposal that would revoke a key, or whose nonce accuses one, has reported that key, with no weight |
| An enactment | A proposal with all its approvals is applied in one step or refused |

| Call | Rust | HTTP | gRPC |
|---|---|---|---|
| Report | `Client::report(Report::sign(&live, stolen, &key))`, or `Report::new` over `Report::message_for` | `POST /v1/reports` | `report` |
| Read what stands | `Client::reports(name)`, and `Reports::unsettled_by(&next)` | `GET /v1/committees/NAME/reports` | `reports` |
| Thaw or pardon | `Epoch::settling(config, keys)` in place of `successor` | The config's `pardon` | The same |
| Enact | `Client::enact(Approved { proposal, approvals })` | `POST /v1/rotations` | `enact` |

## What a report names

| It signs | Fault |
|---|---|
| The live epoch's hash | Any rotation voids the reports that are in flight or in files. To verify a stop, a reader needs each epoch that a reporter named |
| The genesis alone | Anyone can send it again after a pardon, and so freeze the committee for ever |
| The genesis, and how often that key was pardoned | Each epoch must list every key that was ever pardoned |
| **The genesis, and the epoch of the last pardon** | A pardon voids the reports of other keys too. So it must settle all that stand, and one in flight is refused as `stale` |

All reports of one key are then signatures over one message, and a stop verifies from its parent alone. A revocation needs no such mark, since it is for ever.
So a committee that revokes and never pardons has nothing new in its live epoch afterwards.

A report names no generation. One that did would not outlast a power cut in a file, and reports from both sides of one would be over different messages. The price is that a report
signed in a drill on a restored copy is valid on the live fleet too. That can only freeze.

## The default stop threshold

A new committee must stop at the weight that could block every decision, and a stored one at its rotation threshold.

| Option | Fault |
|---|---|
| New clients write the default into the genesis | No older client, and no client written from the older docs, could read any new committee. One that such a client founds would not get the default |
| The absent field means the default everywhere | One key of a stored 2-of-2 could freeze it, which its members never agreed to |
| **The absent field means the default, but the service holds its *elders* to their rotation threshold** | An offline reader cannot tell an elder, and accepts its stop at the default |

That last gap needs a node that lies, together with keys that could block every decision anyway, and it can only freeze. An elder closes it by voting for any `stop_threshold`.
The ledger has one record, `EndOfElders`, before the first genesis of the new format, so a shard that is rebuilt from the witnesses still knows its elders.

## Where reports are kept

| Option | Fault |
|---|---|
| Each report makes an epoch | Each of a thief's reports makes the thaw stale, and under a time lock restarts its wait |
| In the shard's log alone | A second key is reported in a frozen committee, the shard is lost, and the thaw pays that key's thief. The command line used to refuse a thaw after any loss |
| **In the ledger, behind the gate** | A record on every node for each report, and a round to the witnesses before the reply |

A witness keeps only the position of each committee's last report in memory. Each points to the one before, and a salvage walks back to the last pardon.

## Bounds

Each reporter has its own limits: 64 reports, of which 16 may be of keys without a seat. A thief shares those with the owner of his copy, so a key's report of itself counts towards none.
Reports have a pool of memory of their own, shared by the rule that shares the others, and a member's first always fits. Implied reports are counted apart, or a thief could use up
an honest member's limit by padding a revocation that she must approve.

A leaver's reports stand, since she may have been honest. A quorum could then gather them without end by changing its members. So past 1,000 of those, it must settle them before it seats another key.

## A barred thaw ends at once

We first meant to judge a thaw only with its last vote, or at the end of its wait. But only a rotation can settle a report, and any rotation makes the thaw stale. So a thaw that is barred can never
pass, and members would wait out a time lock for nothing. It ends when the report comes, which also leaves no way to execute that could miss the check.

## No vote dismisses a revocation

The command line let a thaw pass if the revocation had been rejected, vetoed or withdrawn by keys that were not themselves in doubt. That took a fixed point over the history, and had several bugs.
Now only a pardon dismisses one. A client of 0.7.0 cannot give that, so a committee that has begun a revocation by mistake needs a newer client for its next thaw.

The command line also doubted a revoked proposer's word only when told to, since it marked honest keys that left during a freeze as revoked ([P46](../clients/bugs/p46-a-replaced-key-cancels-its-revocation.md)).
The service must ignore a revoked key's reports, or a thief could keep a committee frozen. So the first four approvers keep up the accusation too.
At first all did. The test of the largest requests then failed: a thousand approvers of a thousand revocations used up the pool, and the rest of their votes were refused.

## What 0.7.0 stored

Its accusations and unfinished revocations are in the chain and the archive, which no replica reads as it applies. Before an elder's first thaw, a leader reads both, a stretch at a time, and logs what they imply.
A nonce holds only eight bytes of a key's hash. If no seat matches, the report is of that *fingerprint*, and a pardon can name it. Otherwise a thief could get honest members to approve a freeze that accuses
a key which does not exist, and nothing could settle that. If the history is not whole, the thaw must [pardon the loss](lost-reports.md).

## Enactments and room

One that executes is archived at the next checkpoint, which the bytes of the log bring on, so it needs no room. One that has to wait stays in memory. Two of those for each committee, and two recoveries, are let in without room,
and every replica checks that count, so no change of leader adds to it.

## Through a full node

A node that is full takes further governance only from a connection that others have crowded out of its line. A test with a backend that answered nothing showed the gap: once a thief's requests have passed that line, and wait for a shard that is away,
nobody counts as crowded out, and a report was told `busy`. So each stream now has a small part of the reserve for reports and enactments. A thief with the same credential and thousands of streams or calls can still use that up,
and the others then get in as places come free.

## What checks it

A third of the simulator's runs report keys, pardon them and enact proposals. The checker has its own copy of the rules. It cannot compute the hash of a stop, so it lets an event name an unknown epoch only where the reports sent so far could have made one.
It does not judge the events of reports, and the simulator draws neither elders nor accusations in nonces: the tests of the rules cover those.
