# The tags and layouts of level 8

> One table of every number that level 8 takes or reserves. Several features change formats in one release, and a tag that is hashed or stored can never be given again.

## The problem

Holds, timelines and the shelf were each designed with ledger tag 13. Postcard numbers an enum's variants by position, and a ledger's digests are permanent, so two features that land in a different order than planned would each read the other's records. So one table has them all.

## The options

| Option | Verdict |
|---|---|
| A level for each feature | Rejected. A release speaks two levels, so each would need a release and an order of its own |
| Land placeholder variants for all that is planned | Rejected. They are dead code, and a plan that changes leaves a hole for ever |
| **One open level, and reservations on paper** | Chosen. Until the release no data of level 8 is kept, so features land in any order with no migration between them |

So a *positional* tag is taken by landing, and this page follows the code. We had planned `Outcomes` as 13 and `Hold` as 14, and they landed the other way round, which cost nothing. A number that is *written out*, such as a flag in signed bytes or an order's tag, is reserved here, since vectors and three clients repeat it.

## Rules

- A gate compares with a constant in `fleet::since` that is named after its feature. A shard's own rules ask whether its log has an entry of level 8.
- A new variant goes last. New state is a field of `Saved`, listed in `legacy/layouts/checkpoints.rs`. A rule gets a name in `legacy/rules.rs`, and its one-time step goes in `enter_format`.
- Postcard has no optional fields. A new field between nodes is a new variant that is sent only at level 8, or a value that trails its message.
- When 0.10.0 is released, this level is closed and gets its fixtures. What is still reserved then takes level 9.

## Taken

| Where | Number | What | Gate |
|---|---|---|---|
| A frame, an entry, a checkpoint, `owner` | 8 | The level. An entry keeps the layout of version 6, and a checkpoint is `v8::Added` before that of version 7 | |
| The peers' handshake | 10 | The version of level 8 | |
| A backup | 6 | The version of a backup at level 8 | |
| Ledger record | 13 | `Hold` | `RECORDED_HOLDS` |
| Ledger record | 14 | `HoldsRecorded` | `RECORDED_HOLDS` |
| Ledger record | 15 | `Outcomes` | The log's first entry of level 8 |
| Ledger record | 16 | `Salvaged` | The log's first entry of level 8 |
| Ledger record | 17 | `Excused` | `EXCUSED_WITNESSES` |
| A message between witnesses | The last | `Overruling`, `Return` | An `Excused` record |
| `FleetView` in the proto | 13 | `excused` | |
| A shard's command | The last | `RecordHolds`, `RecordOutcomes`, `Searched`, `Shelved`, `Excuse` | As their records |
| Ledger record | 18 | `Sealing` | The log's first entry of level 8 |
| A shard's command, and `v8::Added` | The next free | `MaySeal` and `Activate`, and `seals` | The same |
| A wave's question, and a witness's message | The next free | `Mark`, and `MarkedAnswer` | The same |
| `Reply`, between nodes | The last | `InHold` | The log's first entry of level 8 |
| A notice in a page between nodes | 2, in place of the tag of an option | `Carried::Encoded` | `ENCODED_NOTICES` |
| A piece of a salvage | The last | `Witnessed::Hold`, `Witnessed::EveryHold` | `RECORDED_HOLDS` |
| `v8::Added` | In this order | `holds`, `recording`, `event_hashes`, `deferred`, `unsearched`, `shelving`, `opens`, `is_given_up` | |
| A leader's first entry | The last kind of election | `AfterGiveUp` | `LAST_RESORTS` |
| A message of consensus, and an append's `attempt` | The last, and bit 61 | `Accepted`, and the leader's request for it | `SHARED_ACCEPTANCES` |
| A wave's question | The next free | `PromiseToWeak` | `LAST_RESORTS` |
| A witness's state of a shard | A byte that trails it | Its timeline was given up | None, since 0.9.0 ignores it |
| The hint that begins an entry | `(2, 0)` | It has signatures that every replica checks | An entry of level 8 |
| A vote's effect | The weight 0 | A revoked key's approval that waits for the deadline. `v8::Added` lists those in `deferred` | The log's first entry of level 8 |
| A witness's directory | A tail, written only if it is not empty | The newest hold of each committee, and the newest record of outcomes | |
| Order | 13 in signed bytes | `Intent`, which no client can send (E33) | `AGREED_GIVE_UPS` |
| The number that holds `frozen` in a config's signed bytes | Adds 256, and 512 | A policy's hash, and stoppers. We had reserved 128, which a pardon's nonce already had | `GOVERNED_PAYMENTS` |
| An epoch in a ledger record, in place of `frozen` | 6 | The same as 5, then an optional hash and a list of names | `GOVERNED_PAYMENTS` |
| A signature's envelope, and a signing tag | Part `04`, and `quorate/1/reasoned-vote` | A rejection's reason | `GOVERNED_PAYMENTS` |
| `Config` in the proto | 12, 13 | `policy`, `stoppers`. A stop needs no bit in a record, since the record names who withdrew it | `GOVERNED_PAYMENTS` |
| Order | 15 in signed bytes and in the proto | `SetShelf`. It makes a version of the roster | `SHELF` |
| A stored roster | 2, in place of the tag of its optional limits | The limits, and then the shelf | That order |
| Order | 14 in signed bytes and in the proto | `SetLeadingZones`. It makes a version of the roster | `LEADING_ZONES` |
| A stored roster | 3, in the same place | The limits, an optional shelf, and the leading zones | That order, or a charter that has them |
| A charter's hash | A list after the retention, which is then 0 if there is none | The leading zones | A founding by 0.10.0 |
| A node's status | A value that trails its stored orders | The round trip to each zone | None, since 0.9.0 ignores it |
| A message between nodes | The last | `Shelf` | That order |
| A store | The last change, the last step of a refill, and a tail of each head | Which groups are shelved | That order |
| An archive record | 7 | A decision, after the hash of earlier outcomes and the date of later opens | The log's first entry of level 8 |
| A bookmark | Four trailing bytes | A hash of the shard's opens | The log's first entry of level 8 |
| A watch's cursor | | A hash of the events up to it | `HASHED_CURSORS` |
| A store | | Rolls for its long lists, and each archive file's list of committees | `STORE_SUMMARIES` |
| The first entry of level 8 | | A full table of dates from level 6 gets a peak (M91) | |

These need no level, since they never pass between nodes or change a stored layout:

| Where | Number | What |
|---|---|---|
| `Request` and `Reply` in the proto | 70 | `founding` |
| The same | 80, 81 | `attest` and `attestation`, `listing` |
| `Outcomes` in the proto | 6 | Reserved. It was `named_bookmark` |
| Signing tags | | `quorate/1/attestation`, `quorate/1/listing` |
| A founding's generation | | One entry of `revoked` that begins with `quorate/founded:`. A founding without it is refused from level 8 |
| A disk's token | | The name of the file `id-…`, and `own_directory` in `node.peers.json`, where 0.9.0 kept its id |

## Reserved

| For | Where | Number |
|---|---|---|
| Requests of the gate | `Request` and `Reply` in the proto | 90 to 99 |
