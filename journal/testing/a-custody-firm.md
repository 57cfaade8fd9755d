# A custody firm's jobs, from the manual alone

> A newcomer to the project explained the promises back, did a firm's four jobs, and tried to get wrong results from rules, passkeys, wallets and plans. The service gave none. The command line gave two, and both are mended.

The reader was a model that wrote none of the product, so every judgement here is model-labelled.
It wrote the explanations, followed the guide and did the first two jobs before it opened any source.
It did the other two after reading some source and tests, to trace the faults below. It took the browser's set-up and the names of the page's buttons from those, so that part is weaker evidence for the manual.

## The promises, explained back

None holds if a node lies. Known issues B20 and C19 are exceptions for requests that sign no `generation_id`. The model that rewrote the page has checked all 16 explanations, and found each right.

| | In the reader's words | It fails when |
|---|---|---|
| P1 | Once anyone has been told of an epoch, nobody is later told that an older one is live. A node may answer "unknown" instead | Half or more of the whole fleet's disks are lost or put back, or an operator writes off nodes that still run |
| P2 | An answer never has one epoch's members with another's threshold | Only if a node lies |
| P3 | A rotation applies to the exact epoch that its signers saw, or not at all. History never forks, and sending the winner again is harmless | As P1. A rival can then win the same number |
| P4 | The signers and the rule of a payment are fixed when it opens. A leaver still counts and a newcomer does not. An ended payment stays ended | The judging never fails. After a rollback an ended one can read `open` again, but cannot end the opposite way |
| P5 | If I have seen a removal, a payment that I open afterwards gives the removed person no vote | As P1 |
| D | What got a 200 is on disk until the retention ends, and the same bytes sent again get the same answer | Three of that shard's five disks are lost, or every copy of a record is damaged |
| R | "No" is final for that attempt: no late copy will turn it into "yes" | As D, or if my own client takes a refusal that can clear for the answer after a timeout |
| F | Even when a shard forgets, it does not contradict itself. It says `interrupted`, which means "ask your payer" | A member signs both approve and reject across the rollback, or most of the fleet goes back in time. With five nodes that is three disks |
| L | A locked rotation really waits its whole delay, a completed veto kills it, and a running watch tells me | Only the delay can fail, if most wall clocks and the leader's monotonic clock all run fast. Nothing says that I hear in time |
| W | A stream has no silent holes or swaps. The raw one says when it cannot go on, and the shipped ones refill, perhaps with repeats | As P1 |
| I | One tenant or member who floods cannot starve another, and cannot keep out their own removal | Clients that share one credential. It is not about votes: a member whose vote is needed can still refuse it, and one report can freeze a 2-of-2 |
| O | Within a shard, all readers get the outcomes in one order, and are told when some may be missing | It does not fail silently, but a `restart` gap may hide a rollback, and after a `loss` outcomes can repeat |
| U | One withdrawal number is approved at most once in a committee | As D, and also past the retention and after a restore. So the payer still keeps its own record |
| Z | With three zones, one can burn down with no loss and no outage, and a change of nodes cannot take that away by accident | A second fault at the same time, a fleet that was not healthy, or an order that waives it |
| S | After a freeze or a revocation has been shown to anyone, the shipped payers begin no payment that it holds | As P1. A payment, or a batch, that had begun goes on. A payer of my own that reads only `approved` is not covered |
| T | A report of theft cannot be lost or forgotten: a thaw must revoke or pardon. Enough reports and the freeze appear together | As P1. A restore loses reports, and asks for `--pardon lost` |

## Sentences that the reader could not follow

| Page | Sentence | The trouble | Now |
|---|---|---|---|
| Promises | "No key ... can stop another, and a member's removal always gets through" | It reads as if a removal needed no votes | Rewritten |
| Promises | "Once a freeze or a revocation is reported" | "Report" has another meaning in the next row | The page says so |
| Promises | "Anything, but finality as F" | It has no verb | Rewritten |
| Promises | U holds "As D" | A reference is free again past the retention | The row says so |
| Promises | "A rollback that neither the reader nor a witness can see" | The page never says what a witness is, or that the order is one shard's | Rewritten |
| Promises | "They hold whatever the clocks once showed, with L's exception, unless ..." | It nests three conditions | Rewritten |
| Promises | "As many fast clocks as right ones ... can let in a deadline past the longest life" | No promise names the longest life | Left |
| Promises | "Half the disks are empty, or two timelines meet" | A timeline is defined on another page | Left |
| Guide | "It holds any that may be from before `--from-now` or a rescope" | The guide has used neither | Rewritten |
| Guide | "The auditor needs that file" | It pointed at the CSV, which cannot be verified | Rewritten |
| Committees | The default stop threshold "is the weight that could block every decision" | With a rule that robots meet alone, three people of six could not freeze a vault | The section on rules says what it takes |
| Page | `npx quorate-page` | Without the client installed, this would ask the public registry for a package of that name | It has `--no-install` |
| Page | `pins.json` is written by hand | `committee pin --json` already prints it for 200 vaults | The page says so |
| Streams | "To cover committees without a vote there, seat a key with weight 0" | Such a key can open payments, which robots then approve. A watch needs only a member's public key | Rewritten |

## The jobs

All ran on five local nodes of a debug build. The guide's 78 commands ran in order, and the only three that failed are those that it says will fail.

| Job | Result |
|---|---|
| Onboard 200 vaults, with nine keys and two rules | 12 commands: a plan, nine signatures, a submit and a pin |
| Replace a leaver in all of them | 7 commands, and none by the leaver. A second `submit` changed nothing |
| Withdrawals | Two robots approved a small one, and one rejected a large one that was opened as `small`. A large one passed with a virtual passkey in Chromium and a `viem` wallet, and not with two people from compliance. The executor paid both once, and the `standardwebhooks` library accepted the deliveries |
| A stolen key, and the auditor | Three reports froze nothing, as above. One plan revoked the key in 199 vaults. The other had been rekeyed by hand, so the review showed it as an exception, and the CSV said that it had not revoked the key. The thief's approval was held |

The list, a public key, a private key, a signed plan, the pins, the webhook's secret and an export all worked with a byte order mark and CRLF. A list in UTF-16 was refused with the cause.

## What was wrong

Each has a test that failed before the mend.

1. **`key revoke` exited with 0 while the stolen key still had a seat.** One P-256 key sat as `p256:` in one committee, and as `passkey:` in another. The service treats both as one key within an epoch, but lists a key's committees by its exact form.
   The command now reads the list of all committees last, for such keys only, names each other form, and exits with 10. It also finds former seats in any form.
   Indexing the service by the point was the alternative. That would change what inboxes and watches get, and reports would still sign one form.
2. **The review of a plan buried a weaker new vault.** 200 like vaults were 200 lines of 250 characters. One with a lower threshold, or without `except opener`, was one more such line, and the page folded them all away.
   Foundings are now grouped by what a decision needs too. Seats that most of a group share are shown once, and the others apart.
   Grouping by seats alone would give each client's pair of vaults its own group, and then nothing would stand out. If every vault has members of its own, a wrong name still shows only in its line and in the count of that key's seats.
3. `key signed` left out what the key had signed in another form. A review called that form "a key with no seat", and the console called it removed and not revoked.
4. `decision open --approve` under `except opener` told a voter "this key has no vote in epoch 2", and did not say whether it had opened anything.

## What held

| Attempt | Through | Result |
|---|---|---|
| An open with no rule, an unknown one, or one swapped after signing | HTTP; the first also by the command line and TypeScript | Refused |
| A reference opened again under another rule | Python | `reference_taken` |
| A vote by the excepted opener, or by a member of no clause | HTTP; the second also by TypeScript | `not_a_voter` |
| Two approvals from one clause; a certificate with one approval twice | Python | Counted once; invalid |
| A weaker rule rotated in while a decision is open | Python | The old rule judged it |
| A clause made larger or heavier | Command line | The rotation threshold rose, or the command refused |
| One point in two seats, or a revoked one at another origin | Command line; the second also by Python | Refused before sending |
| A passkey's vote from another origin, as a plain key, without user verification, of another type or across origins | HTTP | Refused |
| A batch signature on an open, on a vote for a payment, or on another proposal | HTTP | `bad_signature`. The same construction counted on its own proposal |
| A vetoed plan submitted again | Command line | It stays vetoed |
| A wallet's vote with each of its five fields changed | HTTP | `bad_signature` |
| Ten kinds of change hidden in a plan of rotations | Command line | Each was shown apart |
| Formulas, separators, quotes and markup in a payload and a reference | The CSV and the page | They stayed text. No spreadsheet program was run |

## Left as it is

- `sign` and `submit` list a key that the plan revokes among those of whom "some or all" must sign. That is true, but reads as a request to the thief.
- By the specification, a wallet gets U+200C, U+200D and the tag characters as text, so it may not show them. This was read and not tried.
