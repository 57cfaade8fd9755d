# H23: a second credential stopped the old committees from revoking keys

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A fleet with one credential had filled four fifths of a shard's `committee_bytes`. A second credential founded one committee there, and `key replace --revoke` was then refused in the old ones.

**Cause.** Committees with no founder share three quarters of the pool once the shard has a founder. The fix of [H16](h16-proposals-keep-out-a-revocation.md) gave marks the overdraft only where there was a founder.

**Fix.** They may revoke keys while they hold less than four times what is left of the pool and its overdraft. Alone they stop at six fifths of the pool, so a founder still finds three tenths.

**Test.** `shares::committees_with_no_founder_can_revoke_and_leave_a_founder_room_to` failed before. The tester's script passes.

**Cost.** Their marks can leave a founder less room for its own than they could.
