# T25: Python's feed trusted strangers, and an inbox left decisions out

**Found by** a tester, a model that did not write the code.

**How it showed.** With `prefix=` and `pinned=[treasury]`, Python's feed handed out a stranger's approval as verified. A gap was only a field, which the documented loop checked with `assert`.
And an inbox stream without `references=true` left out decisions that have one, and then said `caught_up`.

**Cause.** `pinned` only seeded a cache, and any other committee was pinned at first sight. The inbox's omission was there so that clients of 0.2.0 could go on.

**Fix.** With `pinned`, other committees' outcomes are not read at all, and their ids are in `page.unpinned`. To raise instead would let a stranger stop the payer. A `pinned` that
leaves nothing to give is `Invalid`. A gap raises `CursorExpired`, at every call, unless `allow_gaps`. The inbox's omission is deleted; the parameter is accepted and has no effect.

**Tests.** `test_a_feed_with_pins_gives_nothing_of_another_committee`, `test_a_feed_stops_at_a_gap`, and `an_inbox_leaves_out_no_reference_and_a_feed_gives_its_proof`,
which used to assert the omission.

**Cost.** A signer of 0.2.0 fails on a decision that has a reference. A Python feed with no `pinned` still trusts first sight, as `Client.committee` does with no genesis.
