# T21: A short id named another decision

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** Four digits fitted a rejected decision and an open one. `decision wait` took the open one, and exited 0 when that was approved.

**Cause.** The history was searched only if nothing that is pending matched.

**Fix.** With fewer than the 12 digits that are shown, every command searches the whole history too. `decision wait` and `rotation wait` always do: an opener who makes
both decisions needs only 2^24 tries for 12 digits, and nobody looks at what a script waits for.

**Test.** `verdicts::digits_that_fit_an_ended_decision_and_an_open_one_name_neither`.

**Cost.** Those commands read the committee's whole history unless they are given the whole id.

**In 0.9.0** every command searches the whole history for a decision. With 12 digits, an opener could have a voter read one decision, withdraw it, and get the vote for its twin. `verdicts::a_vote_by_the_shown_digits_goes_to_no_twin_that_has_replaced_its_decision` makes such a pair. An approval of a proposal searches it too, and `nor_does_an_approval_go_to_the_twin_of_a_proposal` failed without that. A whole id needs no search. For any other vote a proposal is still the first that fits, since a veto must not wait for a flooded history.
