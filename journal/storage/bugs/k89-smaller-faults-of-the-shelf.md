# K89, K99 and Y332: smaller faults of the shelf, and those that stay

> Failed fetches now rest, and the status names a store that hangs and an entry that differs. K75, K9, K112 and a part of Z31 are open.

**Found by** models, in [the trial on real processes](../../testing/the-shelf-on-real-processes.md#smaller-things) and by reading.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K89 | With both stores gone, the nodes made 7,600 fetches | Each retry of a request fetched again | An entry whose fetch has failed is `busy` for a second | `stores_that_fail_are_asked_for_an_entry_once_a_second` |
| K99 | The status was clean 35 s after a store began to hang | Every call waited for a minute | The glance, which comes every ten seconds, gives each label four | `a_glance_does_not_wait_long_for_a_store_that_hangs` |
| K99 | An old entry that differs showed only as `busy` | Only the log named it | The status names it while it is being asked for | `the_status_names_an_entry_that_differs` |
| Y332 | A lost pack that lists others was reported only for its own entries | The message left out its children | The status, the log and `shelf verify` name their entries too | `the_loss_of_a_pack_names_those_that_it_lists` |

On real processes, the status named a store whose label hung after 12 s, and before the fix after 68. An export with both stores emptied made 20 fetches in 30 s, and before the fix 33. So the export backs off by itself, and the trial's 7,600 came from another reader, which was not found. The bound holds for any reader.

**Cost.** An old certificate comes up to a second later after an outage. A glance reads each label once more, and a store that takes over four seconds for one makes the fleet unhealthy.

## What stays open

None of these cures was built. The tests that are expected to fail are in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs).

- **Z31, a log that grows once both stores have lost a pack.** Each node could put what it still has under a name of its own, but nodes begin at different entries, and nothing lists a store. The better cure is that the leader packs those entries again, and that a later root of the list shadows an earlier one. The list's last entry would then go back, and the rounds, the scrubber and the prune all assume that it does not.
- **K75, a shard with a lost entry shelves nothing more.** A pack could leave a hole, but a node drops only within the list's last unbroken stretch, and only with a whole history. A hole must also be agreed, since a returning disk may have the entry.
- **K9, an archive with no good copy after a prune.** The replay needs a checkpoint from before the lost records, and [none is shelved](../the-shelf.md#replaying-from-the-packs).
- **K112, a rate that fell to a fifth for 70 s.** It was seen once, on a shared disk, and nobody has repeated it. So it has no test.
