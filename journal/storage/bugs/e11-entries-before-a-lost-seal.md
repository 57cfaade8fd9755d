# E11: a certificate read `interrupted`, though two disks held its bytes

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes. [B13](b13-entries-behind-a-lost-seal.md) had left it.

**How it showed.** Two nodes lost the last 500 KB of a sealed segment that had no twin. The third had one early entry damaged. All three called it lost, and the two rewrote their segments without it.

**Cause.** A rewrite found the old file's entries only through its seal.

**Fix.** Without a seal it now follows the batches, which have each entry's place and checksum. That is not enough: a batch that is lost may have replaced the last of those entries, as a new leader does.
So the core proves them first (`core/src/repair/salvage.rs`). An entry is kept if the log is known to have its term at that index or later, from the running replica, the entry after the hole, or the replica's claims when the segment was sealed.
Until the new file is in place, the node does not answer that it lacks such an entry. Otherwise the third node would call it lost for a few seconds.

| Option | Verdict |
|---|---|
| Salvage every whole batch, as the report proposed | It brings back a deposed leader's entry. The second test shows that |
| Lend such entries by their checksums only | It mends this script, but not three nodes that have each lost their seal |
| Keep what the last good batch records as committed | The shard may have begun again within the lost batches, and then those entries were committed in another life |
| **Prove them by their terms** | Chosen |

**Cost.** Such a rewrite first reads the segment through, on the lane that checkpoints use. The proof takes a few reads on the core's thread.

**Left.** A segment that was copied or rewritten has no batches, so with its seal and its twin it loses every entry's place and checksum. Nothing on that disk could then show an entry to be intact. A replica that cannot start proves nothing
if an election lies among the lost batches, and then waits or asks its peers as before. The witness's store salvages nothing, since every node has its records. In each case the old file stays as `N.log.aside` if an entry is left out.

**Tests.** `lost_seals::an_entry_before_the_cut_is_salvaged_and_never_called_lost` and `an_entry_that_a_lost_batch_had_replaced_is_not_salvaged`, in the simulator.
Copied and rewritten segments have since got [labels](b13-entries-behind-a-lost-seal.md#with-the-twin-lost-too).

## Batches behind the damage

The first fix stopped at the first batch that it could not read, and needed the segment's head. A test that also spoilt the head lost the certificate again.
The salvage now searches for the next header, whose checksum covers its segment and offset. Each run of batches between two damaged places is proved by itself, since a lost batch may have replaced the end of the run before it.
The tests are `so_is_one_behind_a_lost_head_and_a_lost_batch` and `nor_is_one_that_is_followed_by_damage_and_then_by_sound_entries`.
