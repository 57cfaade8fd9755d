# The scripts that first showed each bug, run on level 8

> Of the 79 scripts that first showed the bugs of 0.8.0, 75 exit with 0 at level 8, and one more does once its open has a reference. One shows a known issue, one ran only without its trigger, and one did not run. Twelve scripts for the bugs of 0.9.0 also exit with 0. None showed a loss, a wrong answer or a regression.

The scripts are throwaway programs that are kept outside this repository. Each starts real nodes in a network namespace of its own, and exits with 0 if the product behaves, with 1 if its bug shows, and with 2 if it broke itself. A model that wrote none of the cures ran copies of them, on a machine whose load was two to three times its cores.

Everything ran on a test build of about `f6f49526`. Then 77 of the first cases and the scripts of V1, V7 and V8 ran on a later one: `433a200d` with an unlanded change to the congestion control of distant links. Both builds were taken ready-made, so their commits are inferred from their times. The Python client's core was that of `03d335b6`, and the TypeScript client was built about twenty minutes before the first binary.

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

## What was not reached

- V3 to V6, V9 and V10 have no such script. We found none for M13, M84, M85, M91, M96, M102, M104, M111, M112, T1, D2, B13, B23 or P1 by those names either. They rest on the repository's own tests, which were not run here.
- The scripts of V11 to V14, V16, V18 and V30 did not run. Most need a quiet machine or a special build. Nor did the four other scripts of the custody study, which no row names, or the cases of releases before 0.8.0.
- Only the scripts of V1, V7 and V8 were seen to fail on an older build. Some of the others need a race, and each ran at most a few times, so a pass is weak evidence for those.
