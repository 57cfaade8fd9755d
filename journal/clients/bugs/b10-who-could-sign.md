# B10: `--at` gave the wrong signers

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** `verify --at` omitted a removed key that cast a deciding vote a second later. After a restore, `show --at` omitted real signers. A date meant midnight,
unsaid. After a shard had set its time back, both named an epoch that had already been replaced.

**Cause.** The answer was the one epoch whose activation came last before that time. Earlier epochs still judge their open decisions, and a shard's time can lose a
stretch, or have one twice.

**Fix.** [who-could-sign](../who-could-sign.md) has the first three. For the last: setting the time back leaves a `restart` gap, and no epoch is activated in a real outage.
So a time in such a gap, before an activation in it, gives exit code 6.

**Test.** `users/audits.rs`, and `timeline::a_time_that_the_shard_has_had_twice_names_no_epoch`.

**Cost.** None.

**Wrong guess.** A restore leaves a `restart` gap too, with the proved epochs inside it, and the first version refused those times.
`audits::after_a_restore_no_key_that_could_sign_is_left_out` caught it.

**Left.** A bare chain has no gaps. `verify` says so, and only an export tells.
