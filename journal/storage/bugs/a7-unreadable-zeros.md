# A7: an unreadable block among zeros was never repaired

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** A payload had 16,000 zero bytes, and one node's drive could not read a block among them. After a restart of all, that replica never started, and the shard waited for it.

**Cause.** An inspection puts zeros for a block that it cannot read, and lets the checksums tell what that cost. Here they passed, so it found nothing, while every real read still failed.

**Fix.** An entry that passes only that way is written back in place, which clears the block. It needs no peer. Calling it spoilt would have made recovery drop it as torn, in a last batch without a twin.

**Test.** `an_unreadable_block_among_zeros_is_repaired_without_a_peer`, which fails without the fix.

**Cost.** None.

## Advice to give up what was being repaired

The same tester saw a node advise `--give-up-log` just as it began the replay that repaired its checkpoint. An operator could have given up the last copy.
The advice now comes only if the replica needs an entry or a base that nobody lends. The test is `a_node_advises_giving_up_only_what_it_cannot_compute_again`.
