# K5, K41 and K73: where a wait was weighed

> None of these was changed. A wait is the right answer only if no promise forbids it in the harmless execution. All of this is by reading.

**K41: a foreign old entry that no running replica contradicts is believed.** The true copies may only be down, so a replica could wait for every peer that is not written off.
But in the harmless execution, a migrated fleet has lost a zone, and promise Z says that it goes on serving. A restarted replica could then not apply its old entries, and no old certificate would have its times. `a_sound_old_log_is_applied_on_one_node_and_beside_a_dead_one` demands both.

A cure that keeps Z most of the time would compare the whole old log once with every replica, store that, and wait for all only until then. That takes hours for a terabyte, in every migrated fleet. It was not built. The fault needs a file that was copied between nodes under 0.8.0 or earlier, and then spread to most replicas.

**K5: an entry is believed while a start's scan is unfinished, or if it has the true term.** [Comparisons](../comparing-old-entries.md) cover both, whatever the scan has seen. What is left is the restore of a backup, which has one copy of each entry and nobody to ask.

**K73: after a salvage, a committee that cannot rotate opens nothing with a new reference.** That hold is the wait that promise U needs. In one execution the lost part of the log approved this reference, and in the other it did not. Only the committee knows, and a rotation is its word.
A committee that cannot reach its threshold for a rotation has no word that the service could take. It can still open decisions without references. The hold could lapse after a whole retention, as U does, but that would free no committee in useful time.
