# A fleet with empty disks waits

> Any node that has lost its data is blank, and a first start needs a mark that lies on the data disk, so unmounted disks never pass for a new fleet (Y7).

Three nodes were restarted with an empty file system over each `data/`. The status said `healthy`, no log had a warning, and a revoked key founded the treasury anew.
Each node knew of its loss from `node.peers.json`, and used that only to draw a new generation. A node was *blank*, and so kept a sweep waiting, only if it had lost that file too.

## How many empty disks are too many

| Rule | Verdict |
|---|---|
| Wait only if every disk is empty | It needs a second set of nodes in each tally. And with 14 of 15 unmounted, the fleet would salvage its shards from one ledger and go on, so that the 14 true disks become an abandoned timeline |
| **Wait if half the roster is** | Chosen. It is the rule that blank nodes already had, so the witnesses did not change. It begins just where promise P1 ends |

So a fleet of three that loses two disks no longer goes on by itself. Nor does a fleet of two that loses one.

## What shows a founding

| Evidence | Fails when |
|---|---|
| `node.peers.json` says that the node never started, as before | That file is part of an image, or a configuration tool copies it again |
| The file `data/new` | A disk was mounted over it, and one day is not |
| A command that the operator gives once the nodes run | It cannot fail so, but every script that founds a fleet would need a new step |
| **Both files** | Chosen. Only a copy of the whole founding has both, and nothing can tell that from the founding |

A founder whose mounted disk hides the mark is blank. The status then names `--accept-empty`, which costs such a fleet nothing.

A first draft kept blankness in `node.peers.json`, and cleared it when the disk came back. Reading showed the hole: at the second failure to mount, the mount point
holds what the node wrote while it waited, and looks like a disk in use. So the directory's own mark decides, and its removal is synced.
`a_fleet_waits_while_all_or_most_of_its_disks_are_not_mounted_and_then_has_lost_nothing` unmounts twice for that reason.

The simulator starts cores, and not these files. A wiped node there stands for one whose loss has been accepted.
