# The floor at level 7, and the offline migration

> Nodes run only at levels 7 and 8, and still read every earlier format. Older data is refused until `quorate cluster migrate` has shown what level 7 will hold and taken the operator's word for the disk. No new node can raise a fleet by accident.

## The problem

Release 0.9.0 could run beside 0.8.0, at level 6. About ten known bugs existed only there (M29, M73, M95, M124, B20, C19, E6, and parts of D2, E22 and M13), and every new rule had to be argued against a peer that lacked the last release's fixes.

Twelve gates also compared the fleet's level with the constant `LEVEL`, and meant 7 (V9). Raising the constant still compiled, and would have switched those fixes off in every fleet at level 7. A review of the code found them, and two more that said `>= 7`.

## The options

| Option | Verdict |
|---|---|
| Speak levels 6, 7 and 8 | Not built. It keeps every bug above, and doubles what each new rule must be tested beside |
| Only raise `OLDEST_LEVEL` | Rejected. A node follows the level of any frame, so one new node would raise a fleet of level 6 with no order and no review. Old data would also enter level 7 at its first start, which cannot be undone |
| Ship 0.9.0 inside the new release, and have it raise old data | Not built. It would let us delete the old rules (about 700 lines, and 83 tests of a format in 33 files). But old backups and repairs replay old entries too |
| Convert the stores offline | Not built. An old log ends in entries that only an election can commit, so no converter knows the final state |
| **Refuse, and migrate only the claim** | Chosen. The migration rewrites no store. Each log enters level 7 at its next entry, by the code that a rolling upgrade has always used |

## The three ways in which a new node could raise a fleet

**By answering a call.** A hello names the caller's present level and its highest. The node called refuses one that begins at level 6.

**By calling.** Our first guess was that the same check covers this. It does not: a welcome names only the chosen version, and 0.9.0 at level 6 welcomes a caller that offers 7 and 8. But its *refusal* names its whole range. So a caller that is welcomed at level 7's version calls once more, as a stranger who offers no version, and sends no frame until it has the answer. Any failure of that second call ends the first. It costs one more TLS handshake for each connection to a node of 0.9.0, and nothing between new nodes. We call as a stranger because 0.9.0 logs a warning for a known peer's wrong version, in the middle of a healthy upgrade.

**By its files.** An operator starts the new binary on an empty node, sees it refused, and puts 0.9.0 back. If the new binary had written level 7 into `owner` or `node.peers.json`, 0.9.0 would take that for its fleet's level. So an empty directory is claimed at level 6, and takes level 7 just before its first write of data.

A second model attacked this design on paper, and found that the last rule was not enough. Two nodes of a level-6 fleet whose disks are unmounted welcome each other, and could record level 7 in their lists. So a list that names a level below 7 now needs the migration too. The same attack made the prompt state the operator's word and that there is no way back, and made the review use the longest ledger of each shard.

On real processes, one empty node and then a pair of them wrote no data in 6 and 8 s, and kept level 6 until they met a node that had data. What is left is a migrated node that an operator takes back to 0.9.0, against the prompt. It raises the others.

## The migration

1. It takes each directory's lock, so it fails while a node runs.
2. It reads the witness's ledgers through a disk that cannot write, and names the committees that level 7 will hold. Without `--yes` it stops there, and no byte has changed. Ledgers that cannot be read are named, and bar nothing, since a damaged node must be able to start in order to be repaired.
3. It records the operator's word that this is the node's disk. If the list contradicts the word, by its token or [by the date of its last start](bugs/e8-a-copy-under-a-mount-point.md#the-migration-had-dropped-a-check), the directory counts as empty.
4. It claims the directory for level 7. It never goes to 8: a stale disk that is migrated into a fleet at level 7 would raise that fleet.

The review of `finish-upgrade` in 0.9.0 asked the service, so it missed committees that its credential could not read, and pardons from before a second restore (M87). The ledgers have every committee, and show in which generation each pardon was signed. The offline review uses both.

## Tests

- `tests/upgrade/migration.rs` runs the real command on the directories of formats 1, 4, 5 and 6. The fleets of formats 1 to 7 are opened by the core, since those fixtures hold only stores.
- `tests/last_release/floor.rs` runs the binary of 0.9.0 at level 6 beside today's. We took out each of the three guards in turn, and it failed each time.
- The simulator's scripts can still begin at level 6 to *make* old data, and then call `World::migrate`. A node whose highest level is 7 or less speaks the level below its highest, and only a test can configure one. We kept that since about ten scripts about old references and reports would otherwise need fixtures.
- Tests of *running* at level 6 are gone, among them the expected failures of M29, M73, M124, H11 and D2's feed.

## What was deleted, and what was not

Gone are the fourteen gates, `--drop-logs`, what let 0.8.0 vote beside a newer node (`Untold`, `set_newcomers`), the minute's wait for requests without a generation's id, `grpc/older.rs` (V21), `named_bookmark`, the unpaged roster, the reader of 0.1.0's bench histories, and CI's builds of 0.3.0, 0.7.0 and 0.8.0.

- The poll's top bits and the value that trails a status were made to pass by 0.8.0. They stay, since level 7 must send them so, and real fields at level 8 would add a second form and delete nothing. They can go with level 7.
- A `retention` line in `node.toml` is still ignored with a warning. Release 0.1.0 wrote it, so refusing it would refuse that release's files.

## Two rows that outlive level 6

**M91.** A table of dates that merged rows at level 6 has forgotten its spells of fast clocks. The plan was to move `trusted_until_ms` at level 8. Reading the clients showed that this would change no export: `--until` never looks at that field, and at best an export would have said "on trust" while it still left an approval out. Instead, at level 8 a full table of a log from before level 7 gives its first row a peak that reaches the present. Readers already know that form, those of 0.9.0 too. An export that ends before the upgrade then lists all that is dated up to the upgrade. The cost is a longer export, only for such shards and such periods.

**B6.** Level 6 did not note the last outcome that the retention dropped. So the loss of the oldest kept outcome and its retention leave the same archive, and a reader is told of a gap by the retention in both. It is never told that there is no gap. This ends one retention after the upgrade, and `below_level_7_the_loss_of_the_oldest_outcome_reads_like_its_retention` shows both executions.
