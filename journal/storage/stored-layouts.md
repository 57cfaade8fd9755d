# Freezing what is stored

> Stored layouts are frozen apart from the types in memory.

## The problem

The types in memory derived their own postcard layout, and the ledger's digest was computed by encoding them again. One new field
in an epoch would have changed the digest of every old record, and a witness that meets a mismatch discards its copy.

## Options

| | Cost |
|---|---|
| Each record keeps its original bytes, and those are hashed | Twice the memory for each record that is held. Version 1 stores records inline in other values, so their bytes would have to be cut out while decoding. It protects the ledger, and not entries or checkpoints |
| Copies of the types, with conversions | A copy of every value on each write, and a conversion to keep right for each type |
| A schema with numbered fields | Version 1 must still be read, so it would come on top of one of the others |
| **Copies of the definitions, tied to the types by serde's `remote`** | No copy at run time and no conversion. A type that changes stops compiling at its layout |

The last was chosen. Encoding a record through a frozen layout gives its original bytes, so it does the work of the first option
too. `vectors/ledger.json` fixes them.

## Raising a shard's format

The plan was a logged command, sent once every replica reports that it can read the new format. Going from 1 to 2 needs none.
The handshake keeps the releases apart, so a shard's first leader under the new release is elected by every replica, and all of
them can read what it writes. Its first entry carries the new version, and is the logged command. A rolling upgrade will need the
reports; the handshake already offers a range for it.

Entries of version 1 are still applied by their own rules: no marks, counted generations. A refill replays them, and must reach
the same state hash as a replica that loaded an old checkpoint. The upgrade test does both.

Consensus's wrapper around an entry stays at version 1, so an entry has the same bytes on every replica, which repair relies on.

## A salvage in pieces

A shard with over 15 MiB of live epochs could never be restored, because they went into one entry and its refusal was dropped.
Applying pieces one by one would leave a half-restored shard whose ledger already looks whole to the next leader. So pieces are only
*staged*, under the sweep's ballot, and the adoption applies them all at once. An entry that is too large now stops the node.

## Two orders for one rebuild

Both could be accepted, and a node in both sets kept the loser's group. Giving rivals different group ids would have changed
every stored id, and having the witnesses agree on one order is a second consensus. Instead a replica is dropped when the fleet
names other voters for its lineage and its log has no entry from a leader in service. Such a log has acknowledged nothing to
anyone, so this is safe even if the node's view of the fleet is wrong.
