# P42: An approved decision was in neither of two adjoining exports

**Found by** a model tester, with a partition and a stall during the export.

**How it showed.** The export had one epoch of two, and called itself complete until after the opening of a decision under the second.

**Cause.** Its time came from a cut-off leader, and its chain from witnesses that lacked the new epoch. It left out decisions under a later epoch, taking them to have opened after it began.

**Fix.** `complete_until_ms` is no later than the opening of the first decision that is left out.

**Test.** `a_decision_whose_epoch_an_export_lacks_is_left_to_the_next` covers only the selection. The tester's script shows the whole, and now holds.

**Cost.** None.
