# Z40: one open decision filled the disks in spite of a shelf

> A tight disk now lets an open decision's entries go to the shelf too. With room, it keeps them as before.

**Found by** a model that tested stored data on real processes, and [traced](z39-the-shelf-freed-no-disk.md#z40) by another.

**How it showed.** One decision stayed open. All logs stopped moving, the stores grew, and opens got `disk_full`.

**Cause.** A log has no holes, and a node kept the entries to which its open decisions refer. So it kept all later ones.

**Fix.** Once its disk has less than twice its reserve, a node drops all that is past the window and in packs, after the usual look at every store. It goes on while the oldest open decision's entry is gone anyway, so that the disk does not hover at that mark. That is read from the checkpoints, so nothing new is stored or sent.
A replica already ran without those entries during a refill. A prune still goes by the marks' oldest needed entry, so it spares those packs.

| Option, weighed by reading | Verdict |
|---|---|
| Always drop them | One line less, but every long decision's payload would wait for the stores, even beside empty disks |
| The leader logs those entries again, for the archive | It keeps the payload on the nodes. But an entry is a whole batch, so scattered long decisions would keep the whole log for good. To carry only a decision's part needs a second form of certificate data |
| Pin their blocks in the shelf's cache | It is lost at a restart, and memory bounds it |
| **Drop them when the disk is tight** | Chosen. It changes nothing unless the shard was about to refuse every open |

**Cost.** On such a node, the payload and the certificate of a decision that has been open for longer than the window need a store. If both stores lose that pack they are lost, like any other of that age. Votes and outcomes need no store. Promise D's row now says so. That covers later long decisions too, for as long as they overlap. A second tester found that the clients need more than that: [a signer stops](y372-a-shelved-open-decision-stops-a-signer.md), and [the command line cannot vote](y374-a-shelved-open-decision-cannot-be-withdrawn.md). Both have been mended since.
A node must read the packs up to its next kept checkpoint before it drops anything, and those are up to an eighth of their age apart. By calculation, a backlog of 1 TB at 130 MB a second takes a quarter of an hour. A busy disk may use up its reserve meanwhile, and refuses opens until then.

**Tests.** In [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs). `tight_disks_are_freed_beside_a_decision_that_stays_open` is the test that was expected to fail, with disks of 6 MiB in place of endless ones, and with a backup and a restore. `no_disk_fills_beside_a_decision_that_stays_open` adds a refill, restarts, and a vote while the stores are down. `no_prune_takes_the_pack_of_a_decision_that_stays_open` has a retention. The planted bug is `open-decision-fills-the-disk`.

On real processes with disks of 200 MiB, 250 MiB of decisions passed beside an open one, and none was refused. After a refill and a restart the decision was shown, backed up, approved and certified. The build before the fix gave `disk_full`.
