# R2: A restore's gap ends at its first start, though the old fleet may run on (open)

**Found by** a tester of this release's fixes, a model that did not write them.

**How it showed.** The old fleet approved five decisions and a rotation while the restored one waited for `close-proving`. An export of that period from the restored
fleet said "complete" with no certificate, and `committee show --at` named the older epoch.

**Cause.** `date_restore` extends the gap once, at the first adoption. Closing the proving leaves it.

**Fix.** None was tried, for lack of time. The gap should be open-ended while the fleet is on hold, and end with `CloseProving`. That changes what an entry does, so
entries of earlier formats must keep their meaning.

**Test.** `restored_fleets::no_export_is_complete_for_the_time_in_which_the_old_fleet_ran_beside_the_restored_one` is expected to fail.

**Cost.** None.
