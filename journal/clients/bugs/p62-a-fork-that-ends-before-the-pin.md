# P62: `verify` passed a fork that ends before the pin

**Found by** a tester, a model that did not write the code.

**How it showed.** A restore lost epoch 2, and the committee then rotated twice. `verify` passed the lost chain "as pinned".

**Cause.** A pin holds one epoch, and a chain was compared with it only if it reached that far.

**Fix.** When a pin moves, the hashes on the way are [recorded beside it](../../../crates/pins/src/lineage.rs). `verify` follows them back to the chain's end. The pin's own format is unchanged.

**Cost.** 143 bytes for each epoch after the second.

**What that left.** Earlier releases recorded no such hashes, and a power cut can take the newest. `verify` uses no network, and a hash does not reveal its ancestors, so it cannot then judge a chain that ends two or more epochs before the pin.
Release 0.7.0 passed such a chain with a note, because to refuse would fail every honest old export. But a script reads only the exit code.

**Second fix.** `verify` exits with 6 and asks for the chain. A newer one among the files settles it, and so does one `committee history`, since a whole chain now fills any gap in the record. The hashes are synced, and before the pin moves.

**Tests**, in [`restored_fleets.rs`](../../../crates/quorate/tests/users/restored_fleets.rs): `a_fork_that_ends_before_the_pin_does_not_verify`, and `a_fork_that_ends_well_before_an_earlier_releases_pin_does_not_verify`.
