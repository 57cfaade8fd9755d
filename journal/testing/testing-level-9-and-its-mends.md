# Testing level 9, and then its mends

> Three testers took the whole system, and six more then took the fixes. Each second tester found a way round a fix, or a bug that a fix had brought.

All testers were models that had not written the code. They ran unchanged programs as separate processes, on a shared and busy machine. A find had to repeat, and to pass with its trigger left out. Their scripts are not kept, so each bug's file has its recipe. The first three began at `72d05515`.

## The core

With ordinary faults alone, this tester found no loss and no wrong answer. Each of its three losses needs one disk from a copy of the fleet.

| Find | What it showed | Runs |
|---|---|---|
| [Y266](../consensus/bugs/y266-a-copy-vouches-for-itself.md) | One such disk and a partition undid an acknowledged removal. Release 0.10.0 has it too | 6 of 7, and 3 of 3 on five nodes |
| [Y267](../consensus/bugs/y267-a-status-ends-a-comparison.md) | One `fleet status` let such a disk win a quiet shard | 5 of 5 |
| [Y288](../consensus/bugs/y288-a-failover-left-an-expiry-without-a-record.md) | After a failover, an expiry protected nothing from a copy for a minute | 4 of 4 |
| [Y268](../consensus/bugs/y267-a-status-ends-a-comparison.md) | A write-off failed at the only holder of the last record, which was a regression | 3 of 3 |

These held:

- 74 runs of the earlier testers' rigs on 3 to 70 nodes, each with 60 to 70 s of faults. About a dozen were half upgraded. Five more runs do not count, for faults of the rig or of its setup.
- 93 rounds of power cuts and rollbacks within leases, with clocks set back. None of 2,107 reported expiries was later approved.
- 167 lasting faults of a minority on 9 to 72 nodes. Every kind of request ended within 20 s.
- 30 time locks under 55 outages, of which none ended early, and ten foundings with power cuts.

## The clients and connectors

This tester recorded what clients sent and got back, and judged the record against every promise. It loosened no older rule. Its judges caught all 104 planted lies.

| Find | What it showed | Runs |
|---|---|---|
| [Y300](../payments/bugs/y300-a-stop-that-read-interrupted-was-not-sealed.md) | A stop that read `interrupted` was not kept, and was paid after a restore | 2 of 2, in each of two forms |
| [Y301](../payments/bugs/y301-the-relay-missed-a-stop-in-a-short-stall.md) | The relay missed a stop for up to 30 s, with good health. It was also healthy for 24 s beside a new, empty record | 3 of 3, and 10 of 874 stops under random faults |
| [Y258](../clients/bugs/y258-pythons-trust-forgot-who-had-left.md) | Python took a removed node's receipt | 2 of 2 |
| [Y302](../payments/bugs/y302-a-lost-approval-kept-its-share-of-a-limit.md) | A lost approval kept its share of a limit | 2 of 2 |
| [Y303](../payments/bugs/y303-fast-shard-clocks-ended-an-approval.md) | Fast clocks of the shard ended an approval, with a false alarm | 2 of 2 |
| [Y304](../payments/bugs/y304-the-pages-server-did-not-resend-a-stop.md) | A stop from the page took 2 to 20 s beside a thief | 3 of 3 |
| [Y257](../clients/bugs/y257-true-exports-asked-for-a-policy.md) | True exports failed to verify | 2 of 2, in each of two forms |
| [Y310](bugs/y310-the-bench-took-a-quota-for-a-breach.md) | The bench took a quota for a breach | 4 of 4, with no control |

These held:

- 23 runs of the raw load, with 572,477 requests under 670 faults and operations.
- 25 runs with vaults, with 41,170 requests through Python, TypeScript and the command line under 860 faults. They paid 4,458 transactions, and included the upgrade from a real gate of 0.10.0.
- 29 stops and 29 removals through a thief's flood, and all of 832 stops during restarts and pauses of the gate.
- Five kinds of payer over links of 600 and 850 ms.

One further run reported breaches. Its rig had crashed and left half of a shard's disks empty, and the same seed ran clean once the rig was mended.

## The operator's tools

No confirmed data was lost within the bounds, and no answer was wrong. The three finds are stalls.

| Find | What it showed | Runs |
|---|---|---|
| [Y298](../fleet/bugs/y298-a-revival-waited-for-a-prepared-node.md) | After a revival, every shard waited for a node that was only prepared | 3 of 3, and 7 of 93 random disasters |
| [Y330](../storage/bugs/y330-damaged-checkpoints-kept-a-replica-closed.md) | Damaged checkpoints kept a replica closed beside a whole shelf | 4 of 4 |
| [Y321](../fleet/bugs/y321-a-node-of-090-that-never-met-its-fleet.md) | A prepared node of 0.9.0 could not be upgraded | 3 of 3 |

A lead from its reading became [Y331](../storage/bugs/y331-an-unread-entry-passed-for-lacking.md). These held:

- Twelve runs of random procedures under load, of three to five minutes each. Six began on 0.9.0 or 0.10.0, and one had 69 nodes.
- 116 ragged power cuts amid rotations and changes of the roster, but for Y298, and 13 losses of a minority of the machines.
- 74 mixtures of two timelines. One more lost an approval, but two of its shard's three disks were the copy's, which is past the bounds.
- 17 shapes of damage beside a shelf, and 18 of Y123's shape on sound data of 0.8.0.
- 69 backups, of which 15 were killed, and renewals and expiries of certificates under load.

## The fixes of locks and feeds

| Find | What it showed | Runs |
|---|---|---|
| [Y283](../clients/bugs/y283-three-faults-in-the-read-of-reports.md) | K33's fix let a wait return an approval as payable 7 s after a freeze | 10 of 10 |
| [Y284](../clients/bugs/y283-three-faults-in-the-read-of-reports.md) | It also stopped distant payers after a routine rotation | 4 of 4 |
| [Y285](../clients/bugs/y283-three-faults-in-the-read-of-reports.md) | `verify --approved` was a way round it | 3 of 3 |
| [Y286](../rules/bugs/y286-one-stuttering-node-stops-every-lock.md) | With the soundings, one stuttering node stopped every lock that was near its end | 6 of 6 |
| [Y370](../clients/bugs/y370-a-damaged-proof-passes-for-a-gap.md) | A damaged proof is a way round K13's fix | 33 of 421 random rounds |
| [Y371](../storage/bugs/y371-a-neighbours-decision-breaks-a-quiet-series.md) | K96's fix needs a whole shard to be quiet | 2 of 2 |

These held:

- No lock ended early under loss, pauses, cuts, a jumping clock, distant links or two upgrades. In 29 trials of flapping cuts with 30 vetoes each, one veto lost, by half a second, under cuts of 0.22 s. That is within the stated bounds.
- Four kinds of payer missed none of 125 approvals through eight changes of a narrow token, twice.
- The executor held a reported leaver in five orders of events, and the libraries across a power cut.
- 337 exports in series lacked nothing, and 15 edited ones gave no answer to `verify --at`. Six watches told of no false gap.

It also measured the soundings, on a partly optimised build. An idle fleet of 60 nodes and 6 shards used these cores:

| No lock | One long lock | One near its end | A long one on each shard | One near its end on each shard |
|---:|---:|---:|---:|---:|
| 0.15 | 0.17 | 0.31 | 0.51 | 1.55 |

With 36 nodes and 8 shards the last figure was 1.21, against 0.55 before the fix.

## The fixes of copies and growths

| Find | What it showed | Runs |
|---|---|---|
| [Y362](../consensus/bugs/y360-faults-of-the-census.md) | A later census of a bare majority replaced a full one, and one disk of the copy won | 3 of 3 |
| [Y363](../consensus/bugs/y363-a-status-beside-an-empty-disk.md) | Y267 remained beside one empty disk, in any fleet that had ever moved a shard | 2 of 2, in each of two forms |
| [Y360](../consensus/bugs/y360-faults-of-the-census.md) | The census made a false fork of disks that were accepted as empty, and the status offered to give up the only data | 3 of 3 |
| [Y361](../consensus/bugs/y360-faults-of-the-census.md) | A census from before a growth did the same within the bounds | 6 of 6 |
| [Z74](../fleet/bugs/z74-a-power-cut-after-a-growth.md) | It remains for a growth by less than double | 2 of 2, and 4 of 60 random growths |

These held:

- The first cases of Y266, Y267, Y268 and Y298, and Y146 beside a paused fleet with full queues.
- Over 200 power cuts with lost unsynced writes, and 674 restarts during 68 changes of the roster, with no false alarm.
- 300 snapshots from crashed runs were called older, and the 300 true disks their own. About 8,200 inspections of running nodes never said older.
- 52 mixtures with a minority of a copy's disks showed `FORKED`, and either choice worked. In two, most of a shard was the copy's, and its decision read `open`. Twelve more with a dead or empty node kept the approval.
- All but one of about 210 ragged power cuts with dead nodes. That one waited for `--accept-empty`, which the rig had skipped.

## The fixes of the gate, the daemons and the payers

This tester and the next two took `0105aa27`, or a build near it.

| Find | What it showed | Runs |
|---|---|---|
| [Y380](../payments/bugs/y380-the-search-for-stops-went-blind.md) | After a spell of fast clocks the relay missed stops for good, and one was paid after a restore. It is a way round Y301's fix | 4 of 4 |
| [The mend of Y284](../clients/bugs/y283-three-faults-in-the-read-of-reports.md#the-mends-own-fault) | Payers paid 7 to 9 s after a retired key had been reported | 8 of 8 |
| [Y382](../payments/bugs/y382-each-vault-walked-the-same-parents.md) | Z6's fix made 9,800 calls for 100 vaults, and a new payment waited 66 s | 2 of 2 |
| [Y383](../payments/bugs/y383-an-old-rejection-closed-its-reference.md) | Y300's fix closed a rejected reference for good, and let a relay end an approved transfer | 2 of 2, in each of three forms |
| [Y381](../clients/bugs/y381-one-refusal-ended-a-typescript-inbox.md) | After M77's fix, one passing 401 ended a whole TypeScript inbox | 2 of 2 |
| [Y373](../payments/bugs/y373-no-alarm-for-an-approval-that-is-given-up.md) | After Y300's fix, an approval was given up with no alarm | 9 of 10 approvals |

These held:

- Six first cases of the vault, the page's stop, and the three cases on retired keys, once each. All of 1,343 stops under faults reached the gate in time.
- 15 recorded runs for promise G, with 20,957 requests under 404 faults and 2,390 transactions. The judge caught all 29 planted lies. Three more runs ended in the documented wait for empty disks, and ran clean once the rig copied `node.peers.progress` too.
- A dead fork of 20 blocks did not read as paid, where it did before the fix.
- An executor started nothing later than 0.25 s after any of 24 freezes. A signer signed all of 200 short decisions beside a backlog of 2,400.

## The fixes of disks and the shelf

| Find | What it showed | Runs |
|---|---|---|
| [The fix of Y330](../storage/bugs/y330-damaged-checkpoints-kept-a-replica-closed.md) | A replica dropped its sound log, and with it a last copy. The fix was taken back | 5 of 9 |
| [Y372](../storage/bugs/y372-a-shelved-open-decision-stops-a-signer.md) | After Z40's fix, a signer stopped while the stores were down | 3 of 3 |
| [Y374](../storage/bugs/y374-a-shelved-open-decision-cannot-be-withdrawn.md) | The command line could not vote on such a decision, and a lost pack made it read `interrupted` while it was open | 2 of 2 |

These held:

- 420 of 422 rounds of power cuts with damaged entries, damaged checkpoints and wiped disks. There were 26 automatic cuts, and nothing acknowledged was missing. The other two rounds stalled.
- Three runs of long decisions on tight disks, with prunes, refills and a restore. Seven runs of full disks, five of them on ext4.
- Nodes with no shelf's file in six states, and the cases of Y320 and Y321.

## The fixes of tenants and overloads

| Find | What it showed | Runs |
|---|---|---|
| [Y386](../speed/bugs/y386-a-dead-shard-passes-for-an-overload.md) | After Y241's fix, an idle node beside a dead shard refused 11 to 22% of the opens for sound ones | 5 of 6 |
| [Y376](../speed/bugs/y376-a-large-batch-keeps-out-brief-opens.md) | After the same fix, a large batch on starved nodes kept brief opens out for 15 s | 3 of 3 |
| [Y387](../serving/bugs/y387-proofs-at-once-time-out.md) | After K52's fix, 18 and 15 of 23 honest proofs timed out | 2 of 2 |
| [Y385](../fleet/bugs/y385-a-true-renewal-was-refused.md) | K60's fix refused a true renewal, and still takes one that lacks its intermediate | One run of 21 renewals |

These held:

- A node that was cut from its shard gave no stale answer, in about 2,500 reads and 18,500 attestations across rotations, freezes, revocations and kills.
- With no quota, 18 of 18 rejections passed a full node, against 1 of 4 before the fix. The cases of Y162 and Z57 passed.
- Seven mixes of wrong clocks refused no fresh open. The bench raised no false alarm in five runs under quotas and two overloads.

## The last mends

A sixth tester had twenty minutes at `da2b2de6` for the mends of the census, the soundings, readiness and certificates. It found that [a copy which has changed its roster still wins](../consensus/bugs/y390-a-copy-that-changed-its-roster.md), and that [frozen replicas let a lock beat a veto](../rules/bugs/y392-frozen-replicas-let-a-lock-beat-vetoes.md). A [revival can also hang](../fleet/bugs/y393-a-revival-hangs-beside-accepted-disks.md). With no `ca.pem`, a reload now takes a self-signed certificate that bears the root's name, if the running one names no key.

The first cases of Y286 and Y360 to Y363 held, and every valid renewal was taken. There was no false fork in 36 power cuts with accepted disks, write-offs, revivals and shrinks. Over 70 wipes in a row were each ready within 9 s, as they are without Y323's fix.
It did not try a copy that had revived a node or rotated its fleet committee, or soundings on over nine nodes.

## The readings of changed tests

| What changed | The second reader's verdict |
|---|---|
| The tests of K43, Y209, Y288, K96, Y111 and TypeScript's lost committee | As strict. The spell in K43's test grew from 8 to 9 s |
| The tests of copies and growths, and the helpers that forge an unnoticed rollback | As strict, though of the simulator's scripts only the removed lines and assertions were read. Z74's test waits 120 s in place of 15, and asks for more. Y230's checks no advice if the shard has already left the node |
| The judge of foundings | One new excuse was too wide, and was [taken back](open-seeds.md#the-sweeps-of-0110). The other looks sound |
| The tests of M86, Y214, Y105, V32 and M63, and Z7's four | As strict |
| The test of a refused read behind idle polls | Stricter |
| The tests of Z40, Y122 and a disk that is full to the last byte | Z40's has disks of 6 MiB in place of endless ones. Y122's no longer checks who leads. The last removes the spare files itself, so it no longer shows that the node gives them back |
| The veto's test of M119 | It allows a place of up to 26 where it allowed 19, though it is tighter from the veto's arrival. A later reading of the code made those figures 16 and 9 |
| The bench's checker | It excuses a quota's refusal of any request, even in a run with no quota |
| The gate's seeded thief | Stricter about stops, and it follows the changed rules of Y302 and Y383. As before, it does not check that one record never turns an answer into `unknown`, or `unknown` into `never` |
| The lines that the promises, the threat model, the audit's check of revocations and the simulator's tests of repairs, locks and runs had lost between 0.10.0 and `72d05515` | As strict or stricter |

## Leads that nobody has followed

| Part | Seen once, or by reading | Not tried |
|---|---|---|
| The core | A founding with a power cut and a wiped disk waited for `--accept-empty`. A comparison spares nodes that the copy's own disk has excused or written off, and takes a majority of any roster in use | The collector's window and paced storms, which need over 1,150 nodes. Handovers, and the peak's load |
| The connectors | A copy of the gate's record from after its last payment passes its mark, and loses later votes. A node that is written off but not removed may still count for receipts | The page, but for its stops. Going back to 0.10.0. The executor's check, but under ordinary faults |
| The operator's tools | A rekey ended as `UNKNOWN` while the fleet committee's shard had a bare majority | Z71 on data of 0.7.0, V33 on purpose, and Y103 and Y190, which need 600 nodes. Full disks during an upgrade |
| Locks and feeds | A client with an old cluster file learns that a node has left from an attestation, but not from `verify` or `refresh`. A release of one hold may hide a report's hold | K43's new wait, Y257's vouchers, K117, K17, the Rust library's payer by itself, and a faulty balancer before the executor |
| Copies and growths | One inspection of a running node said `list_is_older`. A copy's node that was stopped before the census has none, so its disk should win. A node that has become sure may keep the mark of a give-up on disk until its next write | Fleets of over 13 nodes, a restore into an old fleet's own folders, and K111 on purpose |
| The gate and the payers | A gate that goes back to 0.10.0 forgets the stops of a replaced record. The gate takes a vault's generation from an attestation of any age, which lets a relay free reservations, but not pass a limit | The replacement of all nodes behind a balancer |
| Disks and the shelf | Two rounds stalled with two damaged replicas and a wiped one, which is probably the rest of M86 | Y206, Y331, the gate beside a shelved open decision, XFS, a spare file of 0.10.0, and whether a store that is set aside leaves room for its refill |
| Tenants and overloads | By calculation, 127 attestations of 64 decisions for a down shard also fill Y241's window | A far connection, since the kernel could not delay packets. Remembered reads across a restore, a rollback or a change of level |

No tester resumed a fleet or a copy with its memory.
