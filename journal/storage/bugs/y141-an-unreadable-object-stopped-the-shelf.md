# Y141 and Y142: one unreadable object stopped the dropping and the filling

A model found both while testing the fixes of Z31 and Z41 against MinIO. Both were regressions from 0.10.0, and neither was released.

## How they showed

MinIO has checksums of its own. It answers a read of a rotten object with a broken body, not with other bytes. A folder gives `EIO`.

- **Y141.** Sixteen bytes rotted in one copy of one young pack. No node dropped another entry of the shard, in 2 runs of 2. The status said that the store did not answer, and named no object.
- **Y142.** One store was emptied while the other had rotten packs. The hurrying scrubber stayed on the first of them, and 25 and 10 of 38 packs remained in one store only.

## Cause

`Shelf::scrub` took every failed read for a store that is down, so nobody ever put such a copy again. That was so in 0.10.0, where it cost only that copy. The look before a drop and the pass that may leave out no pack both wait for a store that is down, and so they waited for ever. The simulator's stores could lie or be down, but could not fail on one object.

## Fix

- A read that fails twice, while the store gives its label after each failure, is the object's fault (`Shelf::probe`). The copy is bad, and is put again from the other store or from the log.
- If no good copy is at hand, the error is `Unreadable`. The status names the store and the entries. The pass notes the pack as missing and goes on, and the flag stays raised.
- The same holds for a pack whose table leads to others. An unreadable flag counts as raised, so the next clean pass replaces it.
- Missing packs are read again in turn. Before, only the first was, so one that stayed missing held up the rest.
- A copy counts as mended only once it has been read back. Otherwise an object that no put cures would start a hurried pass again and again.

## Options that lost

- Calling an unreadable pack lost is simpler. But the read may work later, and `interrupted` is an answer that clients act on. Readers still get `busy`.
- Believing the first failure would raise the flag, and read a whole shard, for each stray error of a busy store.
- Going on after any failure would have a pass note every pack as missing while a store is down.

## Tests

The simulator's scripts are in `shelf/unreadable.rs`, and `crates/shelf/tests/packs.rs` checks how the errors are told apart. In the seeds with a shelf, half of the altered objects are now also unreadable.

The seeds with lost packs had been cut from 30 to 20 with no reason given. The ten pass, and are back.

## Cost

Sound stores get no more reads. A failed read adds at most one read of the object and two of the label. A reader whom every store has failed waits up to half a second longer for each store. Mending reads back only the copies that were put.

## What remains

A store whose *label* is unreadable counts as down, as it did in 0.10.0, until an operator deletes the label and labels it again. If a store can neither read nor replace a young pack, the nodes keep its entries and all later ones, and the status names the pack.
