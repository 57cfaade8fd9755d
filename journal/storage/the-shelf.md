# The shelf

> Old log entries can move to two object stores, while outcomes, references and the list of packs stay on the nodes. A lookup asks only a cache, so no store can hold up anything but an old certificate. A node kept an eighth of its bytes. Its cost at the peak has an entry of its own.

## The problem

A custodian keeps approvals for seven years. By calculation from aged stores, a node gains 36 TB a year at 500 decisions a second, and 2 PB at the peak, and each of five replicas holds all of it. A refill then takes 2.5 days after a year, or 140. [The other costs of age](costs-that-grew-with-age.md) had local cures. This one has none. In one run at 2,000 decisions a second, log entries were 1,210 of the 1,395 bytes of a decision, and the archive and its index were 166.

## The options

| Option | Verdict |
|---|---|
| A required tier with everything in it: entries, records, ledgers, and slices for a continuous backup | Rejected on paper. It would delete backfill, compaction and most of the backup, about 2,400 lines. But promises U and D would rest on a store, whose administrator could erase history. A rollback could jam it, since its record in the ledger named no life of the log. Its slices were unsigned, and held entries that a recovery may drop |
| More shards, or more nodes | It only spreads the bytes. On 100 nodes each still gains 1.8 TB a year at 500 a second |
| **An optional shelf for log entries alone** | Chosen. It takes 87% of the bytes, and nothing that decides an outcome |

Kafka's tier keeps its metadata in a topic that grows without bound. Redpanda's manifests outgrew memory. Pulsar could count an offload as done before its metadata was durable. So here the list is in the shard's own state, it is bounded, and nothing is dropped before a read-back and a checkpoint.

In a trial of `object_store` 0.14.3, MinIO took 160 ms for a put of 32 MiB and 1.4 ms for a range of 16 KiB. SeaweedFS worked too, but each race of creates took it 5 s. We use no conditional put, so that did not decide it.

## The decisions within it

| Question | Chosen | Instead of |
|---|---|---|
| How does the list stay short? | Every 64th pack takes the 63 before it into its own table. A million packs leave at most 191 in the list | A flat list, which would add about 3 MB to each checkpoint in a year at 500 a second. Separate directory objects would need a second kind of round |
| How is a pack checked? | Sealing is repeatable, so each replica makes the same bytes and compares them. A retry makes the same object, and a pack that both stores lose can be made again | Random nonces, with a decryption and a comparison of entries |
| Who checks? | A majority, always with the leader. Then no stale message can get a wrong pack listed, and the messages need no term | Followers alone, whose applied entries may be of another life |
| How does a read wait? | The lookup asks a cache. On a miss the request is parked, a job fetches, and it starts again | The same lookup on a slower lane, which was our first design. A leader halves its room for reads when one is slow, and pages of the feed share a lock, so one slow store would have held up all reads of the shard |
| How does a page of the feed end? | At the first miss, if it has anything | Waiting for the whole page, which for a quiet committee is up to a thousand fetches within two seconds |
| How does the window pass? | By the shard's age, which now also rises under no retention | The time of day, which a wrong clock can advance by a year |
| How does a retention find old runs, once their checkpoints are gone? | Each pack brings a mark of a checkpoint, and the state keeps one for each cohort | Keeping the old checkpoints, which would have changed what a base means |
| What may be deleted? | What the oldest backup's own lists have passed. That needs no new request, and cannot harm a later backup | Listing the store and deleting by index, which would hit other timelines and drills |

The store had one assumption that a shelf breaks: that no run is older than the base. A lender whose base had passed the asker's said that the asker was whole, and sent no archive. That would have lost every old outcome after five refills. We first meant to infer the case from the first archive file, but a refill from two lenders can leave a file that reaches across the base. So the catalog stores the fact.

## The attack on paper

| Attack | Result |
|---|---|
| Two orders replace both stores before the scrubber has copied anything | An order can only add a store. A store is replaced by giving its name another place |
| A node with a wrong bucket hears "not found", and says `interrupted`. Two names for one bucket pass for two copies | Each store has a label that only an operator writes. A place without it counts as down. This also keeps the scrubber from filling the disk under a share that is not mounted |
| Entries that an audit withholds get packed | They read as damaged, so the round fails |
| The backup of a drill prunes the live fleet's packs | `prune` refuses a backup of a fleet on hold |
| Other readers of old entries take "not kept" for expired | Only certificates and the feed read them. A repair no longer replays from a shelved base, which would have made a part of the records pass for all. The check for release 0.1.0's history does take it so, and the manual lists that |

## What the simulator found

Seeds from 1,000,000,000 on order a shelf, and one of their stores is emptied, altered, shuffled, drops puts or goes down amid the usual faults. At the end the other store is emptied too, and every certificate is asked for again. The first 60 passed at once, and are in CI. Of the next 150, three failed. The first two of those pass now, and the others were not run again.

- Seed 1000000083 showed a gap for the retention in a fleet that had none. Letting the age rise had made a cohort, and a cohort that has archived nothing passes for one of an older format. No cohort forms now without a retention. By reading, a young fleet *with* a retention can still show that gap until its first archive, and the checker allows it there.
- In seed 1000000100 a store was never mended. We had taken every fleet whose proving is open for a drill, but one that was restored without an id serves so for good. While we looked, we saw that the lowest shard could keep the node's one scrubbing job for ever, so shards now take turns.
- In seed 1000000152 one replica of three is lost, and the same archived records are destroyed on both others. Without a shelf those are computed again from the log. With one, the entries were in the stores, but the checkpoint from which a replay would start was gone. The operator gave up the history, and a confirmed outcome read `interrupted`. Promise D asks for one good copy of each record, so this was outside it, but a shelf took that defence away. The next section has the cure.

Over the first 20 seeds, the planted bug `shelving-outruns-the-packs` failed one, 1000000011. `refill-skips-a-shelved-archive`, `pack-is-logged-on-the-packers-word` and `silent-store-has-lost-it` failed none of them. Scripts and unit tests are listed for those, and random seeds should be sharpened until they find them too.

The test on real processes first hung for its whole patience. It had read a refusal of its own request for metrics as a zero.

## Replaying from the packs

We first thought that a replay needs a shelved checkpoint. But a node with no retention keeps no old checkpoint either, and replays from the empty log. The packs of such a fleet begin at entry 1, so they allow the same, with no new object, message or state.

| Option | Verdict |
|---|---|
| **Replay from the empty log, through the packs and then the node's own entries** | Chosen. It reads what a node without a shelf would read, but from a store |
| Shelve a checkpoint with each mark | Not built. Replicas keep different checkpoints, so a majority could not compare its bytes as it does a pack's. It also needs its own scrubbing and pruning |
| Keep one old checkpoint for each cohort on the nodes | Not built. It changes what a base means, and a refill would have to copy them |

A step that reads packs runs on the shelf's lane, and does not take the disk's turn for long reads. Otherwise one slow store would hold up refills. While the stores fail, a replay that needs only the disk takes its place.
The seed and `an_archive_with_no_good_copy_is_computed_again_from_the_packs` both pass, and both fail with the planted bug `replay-ignores-the-shelf`. We did not time a replay from a real store.

## Measurements

These are from one pair of runs of `measure/shelf.py`, with a development build on a machine whose 32 cores had a load of about 100. Five nodes played the peak's mix at 2,000 decisions a second for 150 s, and then rested for 100 s. The stores were two directories, and the window was 10 s.

| | No shelf | A shelf | The goal |
|---|---|---|---|
| One node's store, MB | 428 | 53 | A fifth. Met |
| Each store, MB | | 367 | |
| A refill, s | 5.4 | 2.4 | Five times faster. Missed at this size, where the start is much of it |
| The command that fetches and verifies an old certificate, ms | 30 to 70 | 27 to 40 | 200. Met, from directories |
| The nodes' CPU, s | 234 | 333 | 5% more at the peak. **Not shown** |
| A vote's p99, ms | 1,761 | 1,688 | No longer. The machine's load decides both |

The CPU is 42% higher here, and was 27% higher in a shorter pair with a window of 4 s. A short window makes all the periodic work frequent: every pack is scrubbed each 40 s, and each of 20 shards makes a pack every 2.5 s and a step of age every 0.6 s. We guess that this is most of it, and have not profiled it. On paper, three sealings, two puts and four reads take about 8 µs of a decision's 230. [A later entry](../speed/the-shelf-at-the-peak.md) has the profile.

The manual's table for a year is calculated from the study's bytes for a decision, and its middle row from a guess between the other two.

## What is left

- A model that did not write it has [tried it on real processes](../testing/the-shelf-on-real-processes.md). No real cloud store, no TLS endpoint and no shared file system has been tried.
- `fleet status` has notes on trouble and on a lag of over a minute. The figures of lag and scrubbing are only in the metrics, since a node's report has a fixed layout.
- A lost archive cannot be computed again once the packs no longer reach entry 1: after a prune, or if a retention had trimmed the log before the order. That needs one of the two options that were not built. Nor is a base computed from the packs if every copy of it is lost.
- A replica trims without looking at the stores again. If both lose a pack within the window, only the scrubber's pass can save it.
- A shard with lost history, or with an entry that no replica has, shelves nothing more. It could pack what it has, and leave a hole.
- Packs that no list names are never deleted.
- Credentials are read only at a start. The Helm chart mounts them from a Secret, and names the file in `QUORATE_SHELF_FILE`, since `node.toml` lies on each pod's volume. Its check runs a shelf of two directories, but no cluster has mounted the Secret.
- A full pack is taken to be due from the size of the last pack's entries. After a quiet hour, a peak can therefore run for some minutes before its first pack. That costs no disk, since the window is far longer.
