# T21: A short id named another decision

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** Four digits fitted a rejected decision and an open one. `decision wait` took the open one, and exited 0 when that was approved.

**Cause.** The history was searched only if nothing that is pending matched.

**Fix.** With fewer than the 12 digits that are shown, every command searches the whole history too. `decision wait` and `rotation wait` always do: an opener who makes
both decisions needs only 2^24 tries for 12 digits, and nobody looks at what a script waits for.

**Test.** `verdicts::digits_that_fit_an_ended_decision_and_an_open_one_name_neither`.

**Cost.** Those commands read the committee's whole history unless they are given the whole id.
