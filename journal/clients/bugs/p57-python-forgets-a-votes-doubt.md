# P57: Python said `Refused` of a vote whose earlier copy then counted

**Found by** a tester, a model that did not write the code, with a proxy that delayed a vote.

**How it showed.** `approve` ended as `Unknown`. The inbox offered the decision again in a freeze, and `approve` was `Refused` as `held_back`. The first copy then arrived and approved it.

**Cause.** Doubt was kept with the request's object. An open that is signed again is a new request, but a vote is the same one.

**Fix.** The process remembers each vote that it has sent and that is not settled, by item, voter and choice. The signature would not do, since a P-256 key may give another each time.

**Test.** `test_the_doubt_stays_with_a_vote_that_is_signed_again` failed before. The tester's script now passes.

**The same mistake.** A founding has no nonce either, and a second `found` forgot the doubt of the first. It is now remembered by its epoch and founders. `test_the_doubt_stays_with_a_founding_that_is_signed_again` failed before.

**Cost.** A few hundred bytes for each vote that ends as `Unknown` and is never sent again. Another process cannot know of the first copy, as before.
