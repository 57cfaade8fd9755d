# Going back from an upgrade is a restore

> The way back is the old release's restore of its own backup, with the hold and the proofs of any restore, and never copies of the data directories (Y6).

Every changelog said to copy the data directories "for a way back". A drill did so between 0.6.0 and 0.7.0, under load. Going back undid 197 acknowledged rotations, and the fleet served at once.
To the nodes, those copies are a power cut at the moment of the copy.

| Option | Verdict |
|---|---|
| Keep the new data, and have the old release read it | Released binaries cannot learn a format. It needs a release that delays its new formats until an order, which is the design of rolling upgrades |
| Have the old release notice the copies | It cannot be changed either, and a copy of whole machines would hide any trace |
| Keep the copies, with a warning | The loss would still be silent for everyone who did not read it |
| **A backup before the stop, and a restore** | Chosen. The fleet is on hold, the lost span is named in every history, and rotations come back by their chains |

Decisions made since the upgrade are still lost to the fleet, so the steps export them first.

## What the product enforces

- An earlier release refuses a data directory that this one has opened, by the format in its file `owner`, and changes no byte of it.
- Each node notes that format in `node.peers.json` too, outside the directory. So this release refuses old copies once a later one has run.
- Nothing that this release could leave behind would stop 0.7.0 on such copies. It replaces a peers file that it cannot read. The one field that makes it exit, `has_a_rival`, also makes it advise deleting the data.

`.ci/old-clients` takes the documented steps with 0.7.0: a member that was removed after the upgrade stays removed, and the restored fleet takes no decision until proving is closed.
