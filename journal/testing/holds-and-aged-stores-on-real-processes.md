# Recorded holds and the stores' changes against age, on real processes

> No payer of this release paid what promise S holds, nothing confirmed was lost, and no list was short. The fence for old payers missed the executor of 0.8.0, and one sentence of the promises claimed too much. Both are mended, and three lesser finds are open.

A model that wrote none of this code ran local clusters through the command line and HTTP, on a very busy machine. The builds were optimised test builds: `ad2af7f5`, and for the first runs the branch of the holds just before it landed. Each schedule ran once. The scripts are not kept.

## Holds

The first three runs had seven nodes and two shards of three replicas, so that a whole shard can be lost while the fleet keeps its majority. Each had two committees of each of these seven kinds: never held, a revocation that waits, one that was vetoed, one of two keys, one that was vetoed and pardoned, one short of its quorum, and a reported key that was removed.
After each step, `decision wait` judged an approval of every committee. While all nodes were up, so did an executor with a new state.

| Run | Steps | Judgements |
|---|---|---|
| Level 8 | Two power cuts, three times a shard down and then wiped (once but for one replica), and pardons | 140 |
| Upgrade | Holds made by 0.9.0, an upgrade node by node, `finish-upgrade` and a power cut at once, two wiped shards, and pardons | 112 |
| Restores | A restore, a power cut before proving closed, pardons of `lost`, new committees, two wiped shards, a second restore, and two more wiped shards | 232 |

No hold was missing, and none stood that should have ended. With its shard down, a committee's read from the witnesses showed the right hold or none. `decision wait` then exits with 6, since it cannot get the certificate.
The script had expected a pardon of one of two reported keys to work, and one of `lost` alone beside a report. The command refuses both and names what is missing, which is right. So these runs never had a hold that outlasts a pardon.

Smaller runs tried the following, and each went as the manual says.

- A second and a third restore of one backup, with chains that hold the first restore's pardon of `lost`. They came by `--chain` and by `committee prove`, with and without `--close-proving`. Every committee was held again. That was 33 checks on a backup of level 8, and 33 on one by 0.9.0.
- Twelve ways for a key to lose a power in a freeze (removed, rekeyed, weight 0, no right to open; with the freeze, during it, with the thaw), and its removal from a rule. The command refused all 13. The service refused the three that the command of 0.9.0 let through.
- Such a removal that was open, or waiting, across `finish-upgrade`. It executes, and the payers hold for it.
- A report that comes while the key's removal or demotion waits out a time lock, in four forms. The hold begins with the rotation, and a pardon ends it.
- A revocation by guardians, one whose newcomer declines, and ones that a drill or a freeze overtakes. A waiting pardon is barred by a later revocation of the same key or of another.
- Seventy keys held at once, and pardoned at once, through salvages. With the shard down, `verify --approved` exits with 6 for both, and with 0 and 11 for committees that have no hold or one.

## The stores

| Run | What was done | Result |
|---|---|---|
| Short pages | One shard had 1.8 GB that 0.9.0 wrote, read at levels 7 and 8. Then it had 0.9 GB more from level 8, with two kills. Four quiet committees had 0 to 73 decisions, and one decision stayed open across the first 1.8 GB | 36 walks of a history, at limits of 1, 3 and 100, gave every decision. Up to four pages in a row were empty. Exports and `verify`, `--after`, `decision list --all`, `key signed` and ids by prefix were whole. So were those of 0.9.0's command, whose exports were checked by their count, and its Python's history |
| Going back | Three nodes ran the new release at level 7 under load and kills, and then 0.9.0 again. That was done three times | No roll was written at level 7, and every decision was there |
| Rolls | Three nodes had 3.1 GB each. After a kill, a node lost one copy, or two; had a wrong byte in every copy; had two emptied; or had a peer's roll in place of one | It was ready within half a second each time, and logged a repair |
| No roll left | All copies were deleted | The node refused to start, and named the remedy. It was wiped, killed while it refilled, and became whole |
| Backups | Eight backups went to one directory during those two rows. The last was restored, and the restored fleet was killed | All 231 confirmed decisions were there |
| Growth | Three nodes of 913 MB became six, under load, with about eight kills of old nodes. Six backups were killed at random moments | The old nodes were at 568 MB within 160 s, beside 525 MB on the new ones. Each killed backup left the earlier one whole. All 1,340 confirmed decisions outlasted a power cut and a restore |
| Rot in a backup | 64 bytes of a backup of 1.07 GiB were changed, and the file kept its date | `--verify` named the file, and the next backup replaced it |

Rolls are hard to reach with real processes. An even load of 3.4 GB on 20 shards wrote none, since a busy shard needs one span. They came once 19 shards had idled for whole segments, and on the nodes that a growth had filled.

Two costs were seen, and neither is a wrong answer. A backup after a move copies again what it already has: 556 MiB of 1.29 GiB was new after the growth, and all 3 GiB once a node was down.
And an export of four quiet committees took 51 to 75 s on one node, since each section passes up to 80,000 outcomes of the feed. With half the data, one such committee took about 4 s, and as long on 0.9.0.

## What was found

The last three [have since been mended](../clients/one-answer-for-a-held-approval.md), and have tests in `unmarked.rs`.

1. **The fence for old payers left proofs in pages that may lag,** and in the stream of events. [Its design](../clients/old-payers.md) knew that, and held that no shipped payer reads those. But Rust's `Feed` asks for such a page every time after its first, and the executor of 0.8.0 reads that feed with proofs. The proofs were fetched from real nodes. That this executor then pays is known from its source at `e72d61fa`, since no build of it was at hand. `fd715bde` mends it. With the same requests, none of three nodes then gave a held proof without the header, and a clear approval kept its proof.
2. The promises said that a key which was removed outside a freeze is trusted "until somebody reports" it. One member reported such a key, and the executor still paid. Only a freeze or a revocation holds for it, as `key revoke` itself warns. The sentence now says so.
3. The removal of a reported key is shown as an unfinished revocation.
4. Nothing names the committees whose honest leavers of 0.9.0 are now held.
5. `committee show` is silent about a hold that the witnesses cannot tell.

## A second reading of the rows on stolen keys

| Row of [Past the bounds](../../docs/promises.md#stolen-keys) | Verdict |
|---|---|
| The rotation quorum can end any hold | Accepted. The requests are the same, and the test plays both executions |
| A key that was removed outside a freeze is trusted | Accepted, with the wording of the second find corrected. The test plays both |
| A revoked key's vote can get an honest decision held | Not accepted, and it is now a known issue again (T14). The pair shows that the outcome must be `approved` at the thief's vote. It does not show that the hold must last: a clearance that counted Bob's late vote would pay one execution and hold the other. The test shows both as they are today |
| A payer of 0.8.0 pays on a proof that it already has | The pair is sound, and the row is true since the first find was mended. Its test shows that the read is answered, and runs no payer |

## Not tried

A full disk, a retention, a kill at the moment when a roll is written, rolls in a witness's store, a backup of over 62,600 files, rot beyond what a repeated backup reads again, a timeline that is given up with holds standing, over 1,000 held keys, TypeScript, the page and the console.
