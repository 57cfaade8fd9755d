# Checking references, holds and alarms from outside

> The outside check's rules for references, holds and alarms.

## The problem

The independent check had 69 rules and none for promise U. It released whatever the executor held without asking why, read alarms only for their order, and
had never seen a power cut that both lost disks and left nodes off. The new rules were written from the design and the docs, without the service's source.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where references go | On the load's opens, or in committees of their own | Their own, on the same shards. Every older rule takes an open's reply to be about that open's id, which a duplicate's is not |
| What U's rule compares | Approvals alone, or any two decisions that hold one reference | Both. A second approval needs a second opening *and* its votes: one run made 277 checks of the first kind and 1,093 of the second |
| Which epoch judges a payment | The `live_epoch` that the executor names, or every epoch that can have been live | Both. An executor that had missed a freeze would name an older epoch, and pass the first |
| A key that leaves and comes back | The docs do not say whether its approval is held | Either is allowed. A hold is due if a key had left by the thaw, and is demanded if it also stayed away |
| How to make a refill last | Slow links throughout, or for ten seconds | Ten seconds. Throughout, the check's own proxies made a refill take 30 to 34 s of the 45 allowed |

## What it found

A duplicate's answer was not kept once the first decision had freed the reference. A copy then got a newer decision, `reference_taken`, `too_late` or `interrupted`: 1,460 times
in one whole run, though none opened. For a while the docs named that as an exception, and the check counted it. The service now [keeps the answer](../rules/references.md), and the rule demands it always.

## Wrong guesses

- That one reply shows one state of an item. A batch of an inbox stream held a proposal twice, with one veto and then two, and the rule for kept votes took the first for a loss.
- That an item is no older than the first call which showed it. That call may be a stream opened long before, so the rule for `interrupted` excused too much. A lie that it missed showed this.
- That the load's freezes would test the executor. Each is thawed by the very next rotation, so a fault of its own now keeps committees frozen while the executor runs.

## Every rule

Three whole runs of four jobs passed after that fix: seed 26 at `4a7f214`, judged again by the strict rule, seed 27 at `cfea53a`, and seed 28 at `45c95ef`, which is below.
*Faults tried* counts the faults during which the rule was checked. Several new rules rest on one fault or a few checks in each run.

| Promise | Rule | Faults tried | Checks made |
|---|---|---:|---:|
| P1 | A read shows every epoch that was shown before it was sent | 77 | 74,257 |
| P1 | So does a list of committees, or it names the shard as unreachable | 76 | 21,162 |
| P1 | So does a refusal that names the live epoch, and a pending proposal | 77 | 98,352 |
| P2 | Every epoch shown equals one that was signed, field for field | 77 | 157,790 |
| P3 | Every number and hash shown is on one chain without gaps | 77 | 741,974 |
| P3 | A proposal is executed only if it is that chain's link | 77 | 103,643 |
| P3 | It ends only as its votes, vetoes and time say | 77 | 195,616 |
| P3 | A proposal against a replaced epoch is never accepted | 77 | 10,757 |
| P3 | A retried winner says executed | 77 | 10,922 |
| P4 | A decision keeps the epoch that it captured | 77 | 530,257 |
| P4 | Its weights, threshold and outcome follow from that epoch and the votes sent | 77 | 530,257 |
| P4 | A member who was removed since still votes on it | 77 | 5,767 |
| P4 | So does every other voter of that epoch | 77 | 57,404 |
| P4 | No newcomer does, and no vote signed for another epoch | 77 | 9,317 |
| P4 | An outcome never changes | 77 | 426,884 |
| P5 | A new decision captures every epoch shown before it was sent | 77 | 26,950 |
| P5 | A signer removed by then cannot vote on it | 77 | 21,760 |
| P5 | Only an opener of that epoch opens it, and not while it is frozen | 77 | 26,950 |
| D | An acknowledged open, proposal or outcome is in every later answer | 77 | 135,595 |
| D | So is an acknowledged vote or veto | 77 | 673,876 |
| D | Pending lists and histories leave nothing out | 77 | 54,651 |
| D | Nothing is past the retention before that much real time has gone by | 4 | 19,913 |
| R | What was only refused, or never sent, has no effect | 77 | 237,750 |
| R | After a refusal that cannot clear, no copy takes effect, however late | 77 | 72,677 |
| R | What a shipped client calls refused never runs, and nothing runs twice | 1 | 8 |
| R | A request is too late or too far ahead only if most clocks say so | 61 | 14,477 |
| F | An id has one outcome, though most of its shard's disks went back | 23 | 35,640 |
| F | And one captured epoch | 21 | 21,803 |
| F | What such a shard lost reads interrupted, and never as absent | 23 | 21,868 |
| F | Only a shard that mostly restarted says interrupted, and only as documented | 59 | 78,142 |
| F | What it called interrupted never runs | 57 | 52,462 |
| F | The generation changes when most of a shard restarts, and only then | 78 | 162,336 |
| L | A rotation or recovery that has to wait executes only after its whole delay | 78 | 12,120 |
| L | It never executes once vetoed, and is vetoed only by enough members | 78 | 54,483 |
| L | Its link and the receipt for its times verify | 11 | 1,581 |
| L | Watches and the list of alarms show each recovery, wait and veto | 77 | 3,751 |
| L | So does the inbox stream of a member or guardian | 76 | 1,738 |
| L | Each alarm comes once, and has a true cause | 77 | 4,499 |
| U | At most one decision with a reference is approved | 53 | 762 |
| U | No other opens while one is open, approved or interrupted | 53 | 3,227 |
| U | An open gets the holder, or is refused, only as its payload says | 53 | 20,908 |
| U | A repeated open gets its first answer, also once the reference is free | 53 | 20,172 |
| U | An open that found its reference taken never opens | 53 | 4,587 |
| U | A read of a reference gives its latest decision | 53 | 7,346 |
| I | While one tenant or member is past its limits, no other is refused for one | 1 | 2,440 |
| I | The others go on rotating and deciding, also through a failover | 1 | 14 |
| I | That member's removal gets through, on the same credential | 1 | 6 |
| I | A limit holds, refuses only whoever has reached it, and is named | 1 | 3,211 |
| O | A reader of the feed gets each outcome once, and again only after a `loss` | 78 | 209,769 |
| O | All readers get one order, on every node | 78 | 246,266 |
| O | A reader at the present has every outcome shown before, or was told of a gap | 78 | 231,989 |
| O | A gap has a true cause, and a restart of most of the shard is told | 53 | 2,200 |
| O | A reader is told of a `loss` if what it saw was rolled back | 23 | 254 |
| O | The executor runs every approval and nothing else, in order, across kills | 2 | 2,958 |
| O | It stops at lost outcomes, and only there | 4 | 30 |
| Holds | The executor pays nothing for a frozen committee | 2 | 1,483 |
| Holds | Nor what an incident taints, until a release, and it names retired keys | 2 | 2,966 |
| Holds | It holds nothing else | 2 | 669 |
| Outage | After a power cut nothing is served while a node is missing | 1 | 879 |
| Outage | The status names exactly the missing nodes for a write-off | 1 | 1 |
| Streams | An inbox stream shows only what concerns its keys, in the log's order | 77 | 32,421 |
| Streams | It misses no epoch of theirs, and nothing that they can vote on | 77 | 22,985 |
| Streams | The signer votes on every decision as its policy says, across kills | 1 | 121 |
| Backup | What had ended before it began is unchanged after a restore | 1 | 14,972 |
| Backup | What was open in it or came later reads interrupted, for good | 1 | 406 |
| Backup | A later epoch that was given or proved is live from the first answer | 1 | 1,958 |
| Backup | Histories and the feed tell of the `loss` | 1 | 36 |
| Backup | Another leaves it whole, mends damage, and never replaces it by less | 2 | 14 |
| Backup | A chain is proved only if it can have run, and until proving is closed | 1 | 5 |
| Access | A bad signature is refused, and a good one is not called bad | 77 | 5,081 |
| Access | A missing, wrong or retired token is refused, and the valid one is not | 1 | 180 |
| Access | A request is forbidden exactly if it is outside its credential's scope | 3 | 4,152 |
| Access | Lists, inboxes and the feed show only what the credential may read | 1 | 362 |
| Access | A quota holds on each node apart, and refuses only past its size | 1 | 276 |
| Replies | A reply is done, refused or unknown, with a documented code | 77 | 815,870 |
| W | Events come once and in order, and a cursor means the same on all nodes | 77 | 140,396 |
| W | A watch from a list's cursor misses no epoch, open or outcome | 77 | 71,065 |
| W | The shipped watch prints each outcome and epoch once, across restarts | 1 | 53 |
| W | An inbox lists exactly what its key can still vote on | 77 | 25,312 |
| W | Its events are the committee's, and miss no decision of that key | 77 | 25,153 |
| Proofs | Every link and chain receipt verifies | 77 | 16,499 |
| Proofs | Every certificate verifies | 72 | 16,798 |
| Proofs | So does every proof in the feed | 77 | 46,202 |
| Proofs | An audit export holds every decision, with its outcome | 10 | 1,868 |
| Service | What should go on does, and the fleet recovers, each within 45 s | 78 | 1,041 |
