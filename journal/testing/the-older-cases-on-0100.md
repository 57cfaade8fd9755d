# The scripts that first showed each bug, run on level 8

> On the release candidate, 76 of the 77 scripts that ran for the bugs of 0.8.0 exit with 0, and the other shows a known issue. So do 16 of 17 for the bugs of 0.9.0, and the other does once it takes the check's mended damage. None showed a loss, a wrong answer or a regression.

The scripts are throwaway programs that are kept outside this repository. Each starts real nodes in a network namespace of its own, and exits with 0 if the product behaves, with 1 if its bug shows, and with 2 if it broke itself. A model that wrote none of the cures ran copies of them, on a machine whose load was two to three times its cores.

There were two rounds. [The last](#the-release-candidate) was on the release candidate, and the sections before it describe the first.

In the first round, everything ran on a test build of about `f6f49526`. Then 77 of the first cases and the scripts of V1, V7 and V8 ran on a later one: `433a200d` with an unlanded change to the congestion control of distant links. Both builds were taken ready-made, so their commits are inferred from their times. The Python client's core was that of `03d335b6`, and the TypeScript client was built about twenty minutes before the first binary.

## The first cases of 0.8.0

| Area | Scripts | Exit with 0 | The others |
|---|---:|---:|---|
| `clients` | 13 | 12 | `suggested-retry-forgets-an-unsettled-open` |
| `core` | 3 | 3 | |
| `front` | 3 | 3 | |
| `leads` | 9 | 9 | |
| `operator`, with the scripts of E8 and E33 | 7 | 7 | |
| `outside` | 9 | 8 | `budget-lets-a-second-pod-go` |
| `payers` | 7 | 7 | |
| `rules` | 9 | 9 | |
| `storage` | 2 | 2 | |
| `suspects` | 17 | 15 | `lost-founders-strand-a-growth`, `upgrade-lets-an-old-disk-undo-approvals` |

- **`suggested-retry-forgets-an-unsettled-open`** (E22, P1) expects the search for equal opens, which is gone. As it stands, its open is refused and nothing is sent. With a reference, three runs make one decision, and the copy exits with 0. With the opt-out, the second run opens a second decision, as the manual says.
- **`lost-founders-strand-a-growth`** (E42) exits with 1 on both builds, as it did on 0.9.0. It is the [known issue](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) of nodes that are lost during a growth. The status names the restore that leads out.
- **`upgrade-lets-an-old-disk-undo-approvals`** (E10) needs a build of 0.7.0, and would now need the migration. Its control exits with 0. So does a copy of the control that begins on 0.9.0 and ends on the new binary.
- **`budget-lets-a-second-pod-go`** (E37) needs Helm and a Kubernetes control plane, and did not run.

The table is of the first build. The later one agreed, except that `lost-segment-with-a-whole-term-stops-a-shard` twice ran past our limits of 200 and 238 s, where the scripts' own runner allows 600 and the first build took 111. It makes about 4,400 large decisions one after another. A copy that printed its progress made a steady 18 a second, and printed a good verdict just as its limit ended it. The machine was busier by then, and we did not compare the two builds side by side.

## The scripts for the bugs of 0.9.0

| Row | Script | Result |
|---|---|---|
| V1 | `old_replies_hide_a_freeze` | 0. The wait raises `Held`. On 0.9.0 it exits with 1 |
| V2 | `backup_fails_past_62600_files` | Not run, since it needs a build with tiny segments. [Its author ran it](../storage/backups-of-many-files.md) with 64,297 segments |
| V7 | `plan_review_says_of_a_clause` | 0. On 0.9.0 it exits with 1 |
| V8 | `trimmed_export_verifies` | 0. `verify` exits with 7. On 0.9.0 the script exits with 1 |
| V15 | `history_page_reads_the_whole_shard` | 0. A page made 109 reads, and 137 with nearly twice the history |
| V17 | `moves_free_no_disk` | 0. The old nodes went from 612 MB each to 447, 447 and 315 |
| V19 | `overloaded_key_approves_nothing` | 0. Of 200 decisions, 104 were approved by a key that can sign half |
| V19 | `pkcs11_signer_fails_under_load` | 0. It cast 300 votes, and no signature failed |
| V20 | `dead-first-name-server-locks-out-the-commands` | 0 |
| V21 | `tonic_client_is_refused` | 0 |
| V22 | `webhook_ignores_retry_after` | 0. It posted once |
| V25 | `budget-ignores-memory-high` | 0 |
| V26 | `revocation_takes_a_touch_for_each_vault` | 0. One signature served 200 vaults |

## The recorded clients

The first cases also have a rig, `record/rig`, that records clients under faults and judges the record. **It exits with 1,** because it is older than holds and than the wait for empty disks.

Its judge calls every held approval a breach of "a clearance is of the live epoch", and does the same on 0.9.0. Its operator never runs `--accept-empty`, so in the plan `lossy` a wiped shard waits for good, and says so.
The rig's successor, `stress/rig`, knows both. Its judge finds nothing in the old rig's records of `calm`, `zones` and `restore`. Its own runs, with seed 1 on the first build, were clean too:

| Plan | Requests | Faults and operations | Judgements | Breaches |
|---|---:|---:|---:|---:|
| `calm` | 16,149 | 1 | 186,118 | 0 |
| `five` | 16,027 | 33 | 134,748 | 0 |
| `zones` | 13,174 | 28 | 125,009 | 0 |
| `lossy` | 19,354 | 22 | 169,949 | 0 |
| `restore` | 13,810 | 20 | 94,170 | 0 |

The judge caught 38 of its 39 planted lies within its four tries for each. It caught "an approval is held for no cause" only at the thirteenth place, so that rule is loose. It knows nothing of attestations, stoppers, seals or the shelf.

## The adaptations

All but the last follow a documented change. The first two were made before any run, so we did not see each script fail without them.

| Change | Where | What to do |
|---|---|---|
| An open needs a reference | Every script that uses the command line | Set `QUORATE_NO_REFERENCE=1` |
| A founding has [a stamp](../../docs/signed-bytes.md#the-stamp-of-a-founding) | The `lib.py` of `core`, `storage` and `suspects`, the `rig.py` of `front` and `rules`, and the scripts that found by hand | Read `/v1/committees/NAME/founding`, put the stamp in `revoked`, and carry it into each successor. In `lib.py`, also hash `revoked` with its flag 4, and keep it when an epoch is rebuilt from a read |
| An open needs a reference | 14 scripts of `clients`, `leads`, `operator`, `outside` and `payers`, and both of V19 | Pass `no_reference=True`, or `noReference: true` |
| The stamp takes one of 1,000 places | `revoked-key-returns-as-a-passkey` | Fill the list with 999 keys |
| A wiped fleet refuses an old founding | `second-first-start-denies-an-approval` | Demand that refusal, which is `interrupted`, and then found the name again with a new stamp |
| The search for equal opens is gone | `suggested-retry-forgets-an-unsettled-open` | Add `--reference`, expect 0 from the second run, and count the decisions at the end |
| [A token names the disk](../fleet/a-token-names-the-disk.md) | `rollback` in `lib.py`, and the abandoned disks of `abandoned-approval-is-put-on-another-member` | Run `cp data/id-* old/` before the old copy goes back. Only `paused-newcomer-undoes-approvals` needs it: without it the fleet notices the copies and waits. The other scripts that roll back pass both ways |
| Stamps, and the fence for old payers | Both recording rigs | Take `wire.py` from `audit/`, stamp as above, leave the stamp out of the judge's revoked keys, and send `quorate-understands: holds` |
| None: a slip in the script | `old_replies_hide_a_freeze` | Its pattern for addresses can match inside a hash of the cluster file. Begin it with `127\.` |

No script passes `--routine` or `--drop-logs`.

## What the first round did not reach

- The scripts of E10, E37 and V2 [have since run](the-last-cures-on-real-processes.md#the-older-scripts), and exit with 0.
- V3 to V6, V9 and V10 have no such script. We found none for M13, M84, M85, M91, M96, M102, M104, M111, M112, T1, D2, B13, B23 or P1 by those names either. They rest on the repository's own tests, which were not run here.
- The scripts of V11 to V14, V16, V18 and V30 did not run. Most need a quiet machine or a special build. Nor did the four other scripts of the custody study, which no row names, or the cases of releases before 0.8.0.
- Only the scripts of V1, V7 and V8 were seen to fail on an older build. Some of the others need a race, and each ran at most a few times, so a pass is weak evidence for those.

## The release candidate

The scripts ran again on a release build of `c86d8647`, with Python and TypeScript clients that were built from nearly the same commit. At most five ran at a time, under the runner's limit of 600 s, on a machine whose load was about 85 on 32 cores.
The copies were made afresh, with [the same adaptations](#the-adaptations). The scripts of V13 and V18 found committees by hand, so they were given the stamp too. Each script was judged by its first run on this build.

| Scripts | Ran | Exit with 0 | The others |
|---|---:|---:|---|
| The first cases of 0.8.0 | 77 of 79 | 76 | `lost-founders-strand-a-growth` |
| Those of the rows V1 to V31 | 17 of 20 | 16 | `damage-ends-a-node` |

The twelve scripts of the first round exit with 0 again. Five more ran for the first time:

| Row | Script | Result |
|---|---|---|
| V11 | `storm`, at a twentieth of its size | 0, but it only measures. All 375 rotations were timed, with a p99 of 97 ms |
| V13 | `stops dead` | 0. After the power cut, all 20 committees decided and rotated |
| V14 | `cold_index_caps_opens` | 0. The shard took 7,996 of 8,000 opens a second |
| V18 | `regions-beside-the-floor --phases loseB` | 0. That phase has no verdict of its own, but no node called itself slow. There were 8 elections when the region was cut off, and 8 when it returned and took back its 8 leaders |
| V30 | `damage-ends-a-node` | 1 as it stands, and 0 with the check's present damage |

### The exceptions

- **`lost-founders-strand-a-growth`** exits with 1. It is still the known issue E42, and the status names the restore.
- **`damage-ends-a-node`** has its own copy of the damage that the independent check used to do. That damage can spoil both copies of a record, and [the cure was to the check](bugs/v30-the-checks-damage-was-past-repair.md). The node ended in 12 of 300 starts, and in 14 of 300 on 0.9.0, each time saying that neither a segment nor its twin had a batch. With `quorate_audit.damage` in its place, none of 300 starts ended, and none of 100 did with the twins spared.
- **`record/rig`** exits with 1 for the same two reasons as before. Its judge predates holds, and in `lossy` its operator never runs `--accept-empty`. The successor's judge finds nothing in its four records but that wait.
- **Five scripts did not run.** Those of E10, V2 and V16 need another build, that of E37 needs a Kubernetes control plane, and that of V12 judges speed under overload. The first, second and fourth [had passed on an earlier build](the-last-cures-on-real-processes.md#the-older-scripts).

The successor, `stress/rig`, found no breach with seed 1:

| Plan | Requests | Faults and operations | Judgements |
|---|---:|---:|---:|
| `calm` | 17,220 | 1 | 209,220 |
| `five` | 25,926 | 36 | 268,526 |
| `zones` | 20,123 | 35 | 199,245 |
| `lossy` | 25,374 | 33 | 235,441 |
| `restore` | 21,833 | 26 | 158,517 |
| `clocks` | 21,761 | 39 | 203,169 |

Its runner still exits with 2, because the judge again missed one of its 39 planted lies in four tries: "an approval is held for no cause". In the old rig's `calm` record it caught that lie at once. The rule excuses any approval that a hold may cover, so these runs say little about needless holds.

### The known issues and their tests

The page has 34 rows. Each of the 22 that link to a test links to a file with a test that expects to fail with that row's id. The code has 23 such tests, since M108 has two, and each has its row. So the page needed no change.
The [table of ids](known-issues-by-id.md) lacked two rows that have no id, on the shelf and on lossy links, and now has them. Twelve rows have no test.
