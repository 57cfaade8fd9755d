# C17: a feed that passes over the retention also passes over a loss

**Found by** a tester, on real processes of 0.6.0.

**How it showed.** The retention had taken all of a shard's archived outcomes. A decision was approved, its committee rotated, and the shard's three disks went back.
The history named a `loss`. A reader with no bookmark was told only of a `restart`, and a new executor exited with 0. One with an old bookmark was told of the `retention`.

**Cause.** A salvage leaves a hole in the numbers of the outcomes. A page looked for one only where it began. It then went on to the first outcome that the archive has, which lay beyond the hole.

**Fix.** If that jump ends in a hole, the gap is a `loss`. If it ends later, an outcome from after the loss is past the retention, and so is all that was lost. This needs no clock.

**Cost.** On a shard with no outcome since its loss, new readers are told of it however old it is.

**Test.** `feed::a_reader_who_passes_over_what_the_retention_took_is_still_told_of_a_later_loss`, in the simulator.
