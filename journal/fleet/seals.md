# Seals: witness first, and activate afterwards

> A busy shard goes on under the old epoch while the fleet stores a routine rotation, so bystanders wait only for a mark that needs no sync. With witnesses whose writes take 400 ms, opens waited 2.5 s and now wait about 0.1 s. A rotation pays one more round.

## The problem

In `storm.toml` on 100 machines, writes waited 570 to 990 ms, mostly for their committee's new epoch to be witnessed. [V31's cure](../consensus/storing-the-passage.md) then added a second synced wave to that wait.

We first looked for a needless dependence, and found none to remove. An answer waits only for what it reveals. So the waiters are the rotating committee's opens and reads, and the pages that mix committees, such as a signer's notices. Other committees' writes never waited, and a row of a sheaf that has to wait is sent again by itself. But a storm rotates the busiest committees, so their opens are most of the load.

## Why something must give

Suppose that a shard goes from showing N-1 to showing N without waiting for the fleet. The witnesses are in one state before and after that step, so a fallback read gives one answer in both, and it is wrong in one. An earlier study modelled the four ways out.

| A fallback read that finds a link which may not be active | What breaks | Bystanders wait for |
|---|---|---|
| Shows N | P1 and P5: a shard that is cut off then opens under N-1 | Nothing |
| Shows N-1 | P1: the shard may have shown N and died | Nothing |
| Says that it cannot know | Reads no longer outlast a minority. One witness with a seal is enough to refuse | Nothing |
| **Shows N-1, and the shard shows N only once a majority has a mark** | Nothing | One wave with no sync |

## Where V31's second wave goes

| Option | Verdict |
|---|---|
| Store the mark, and let it be the announcement | It saves a rotation one round. But bystanders would wait for a sync on every node, which is the problem |
| V31's cheaper form, in which sweeps record what they orphan | It was not exact on paper, since it misses a resumed copy that sweeps. Not built |
| **Both synced waves run under the seal** | Chosen. Nothing is shown before most witnesses have stored that its link is witnessed, so V31's argument is untouched. Losing a mark loses no record |

## The design

[The manual](../../docs/protocols.md#seals) has the steps. These choices differ from the study's, and each removed something.

| Choice | What it replaced |
|---|---|
| **All of a rotation is put off but its link.** The proposal stays open, and its committee's proposals stand still | The study had rivals go stale at the seal. We also weighed executing at once and letting the leader pretend N-1 to opens. A watch would then show a decision opening under N-1 after N was activated |
| **No record says which links are seals.** After one landmark, every change waits for the mark | Witnesses would have had to track seals through checkpoints and truncations. An urgent record's mark travels beside its second wave, so it costs packets and no time. Behind another committee's seal it waits for one more unsynced wave |
| **An election activates every seal,** and those epochs wait for the term's first record | Two guards, for a new leader's activation and for its opens under an inherited seal. No successor ever serves N-1 |
| **The mark leaves as the activation is logged,** and not once it is committed | One round trip. It is safe by the rule above, and since later requests queue behind that entry |
| **Anything unusual activates first.** That is any command but a short list of frequent ones | An argument for each of reports, holds, proofs, restores and salvages. None of them can meet a seal, so S and T need no new proof |
| **The record of a new roster raises the mark** | A handover of marks between two majorities |
| **An open that would outlive the new epoch's date by more than the longest life activates it** | The study widened the auditor's bound by two seconds, which exports of 0.9.0 would not know. Clients use at most 90% of the longest life, so this is rare. It also let a seal last ten seconds, which 3,000 nodes on one disk may need |
| **The leader chooses, entry by entry.** It seals once its shard has over ten opens or reads a second, and not while the fleet is out of reach | A lone rotation on an idle shard keeps its four rounds |

The study's guard for a read with no sure majority needed no code, since a fallback read has always needed one.

## Gains and costs

### Simulated

`examples/waits.rs` has 1,000 witnesses and 50 shards, with syncs as measured on real machines, and with free CPU and bytes. Each row is one seed at 500 rotations a second. Waits are the median and the longest, in ms. Packets and syncs are for one node in a second.

| Design | Bystanders | The rotation | Packets | Syncs |
|---|---|---|---:|---:|
| No seals | 73; 103 | 73; 103 | 110 | 45 |
| No seals, and turns of 48 ms | 94; 122 | 94; 122 | 62 | 25 |
| Seals, each mark down its leader's own tree (`cdd2a6da`) | 9; 9 | 84; 111 | 710 | 45 |
| The same, with turns of 48 ms | 9; 9 | 102; 131 | 544 | 26 |
| The same, with turns of 96 ms | 9; 9 | 246; 297 | 394 | 16 |
| Seals, with marks in the records' turns of 24 ms | 34; 40 | 102; 134 | 157 | 46 |
| **Seals, with turns of 12 ms for marks and 48 for records** | 17; 28 | 112; 146 | 138 | 26 |

At five rotations a second there are no turns. Bystanders then go from 35 ms to 9, and the rotation from 35 to 43.
The floor for bystanders is the 9 ms of one wave. We gave 8 ms of it up to save three packets in four, since 30 nodes may share a machine.
The study proposed turns of 96 ms, for one synced wave. With two they would put a rotation past its 250 ms.

On links with a round trip of 69 ms, a rotation took 278 ms without a seal and 348 with one, or five round trips.

### Real processes

The machine was very busy, with a load of 100 on 32 cores. *Before* is the build from before all of this release's work on speed. Figures are p99s in ms, for runs in turn.

| Load | Measure | Before | After |
|---|---|---|---|
| `pileup.toml` with 5 committees on 5 nodes, each witness's write held back by 400 ms | Opens | 2,523; 2,408; 2,458 | 73; 124; 73 |
| | Bystanders' worst second | 13,107; 11,469; 12,583 | 119; 195; 115 |
| | Rotations | 2,556; 2,507; 2,556 | 2,490; 2,507; 2,507 |
| | Votes | 1,622; 942; 1,614 | 1,606; 1,622; 983 |
| `pileup.toml` on 40 nodes | Bystanders' worst second | 80; 108; 126 | 163; 48; 82 |
| `storm.toml` cut to 100 rotations beside 1,000 decisions a second, on 30 nodes | Bystanders' worst second | 125; 57; 244 | 109; 122; 142 |
| | Rotations | 215; 146; 322 | 311; 338; 279 |
| `rivals.toml` cut to 200 rotations beside the same, on 5 nodes | Bystanders' worst second | 285; 102; 239 | 160; 74; 96 |
| | Rotations | 332; 104; 224 | 209; 102; 140 |

No run broke a promise. The whole storms overloaded that machine with either build.
Where a witness's sync is as quick as a log's, the noise hides any gain. In the small storm, rotations were slower with long turns in two runs of three, and in a simulated fleet of 100 those saved only a fifth of the syncs. So a fleet of up to 64 nodes now keeps its turns of 24 ms. We have not measured that last change on real processes.

**The votes' p99 of a pileup does not improve.** The bench counts the votes on its 40 rival proposals, which are over 1% of all. Their answers reveal the new epoch, so they take as long as the rotation.

## What went wrong

- **Lists showed an open proposal whose votes pass.** 21 of 385 seeds found that, and no model could. A sealed proposal now shows without its last approval.
- **A leader took the prefix that its sweep had found witnessed for marked.** The witnesses' seeds found that. A real salvage always adds a generation, which would have hidden it. Each new leader now sends one mark.
- **A read's answer was to be a shorter stamp,** which needed no new message. On paper, a witness that lagged would have taken it for an offer under a higher ballot, and seen a second timeline. So answers carry the mark beside the stamp.
- **The first model of the mark followed each record to each witness,** and took over 1.5 GB with a change of the roster. Only the roster's own record matters.

## Checks

| Model | Size | States, with no breach |
|---|---|---:|
| `mark_model` | Five witnesses, two records, two restarts and two reads | 1,140,903 |
| | Five witnesses of which two are replaced, two records and a read | 1,318,377 |
| | Three of which two are replaced, with a restart | 2,224,099 |
| | The same with three records and no restart | 2,297,787 |
| `rollback_model`, with seals | Five sizes, with failovers, lost tails and wrong clocks | 685,062 |

They find a breach without each of their ten guards. Five witnesses with both a restart and a change of the roster were not tried. S, T and the dates have no model, since the design keeps them away from seals. `rules/seals.rs` tests that on the shard's own code.

Two thirds of the simulator's seeds seal on idle shards too, and 400 further seeds passed. `scripts/seals.rs` also strikes at a drawn moment of a seal, with a failover, a cut, a power cut, a report, a growth, a rebuild or a rollback.
`timelines::copies` is unchanged, and its idle shards do not seal. With seals forced on, no copy won in 29 of its 40 seeds. The other 11 stop in their setup, which needs a fallback read to show a link that was never activated.

All 13 planted bugs are caught, and random seeds have caught nine. Three of those take about a hundred seeds or more, so they also have schedules. These four need their own tests:

| Planted bug | Why no seed finds it |
|---|---|
| `seal-is-inherited-without-a-mark` | A recovery already drops a tail that was never committed. This guard is a second line, as that of `too_late` is |
| `seal-takes-a-freeze` | The history stays linearizable. The harm is that a thief goes on for longer |
| `seal-lets-an-open-outlive-its-epoch` | No seed asks an export who could sign |
| `seal-outlives-a-roster` | A shard follows a roster only after its order is witnessed, and the drawn seals had ended by then |

## What is left

- No run had many machines, or 3,000 nodes on one. Syncs are batched, but not spread where nodes share a disk. [That disk](one-machine.md#the-pileup) slows the logs too, which no seal helps. Late syncs now cost bystanders nothing, so they deserve a second try.
- Nobody who wrote none of this has tried to break it on real processes.
- `--at` goes by the date of the seal. For a moment within a seal it names the new epoch, and lists the old one's keys as those of open decisions.
- A rotation that has to wait out a time lock is never sealed.
