# Z17: Transfers were stranded by a new key, an edited policy or a long wait

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** An approval awaited funds while the gate's key was replaced and dropped, and it was never paid or ended. A policy's file was edited in place as the manual says, before the gate had needed it. A wait of 24 h met the default life of a day. A policy named `Desk.TOML` was not found. After the gate's key was revoked, every earlier payment exited with 7. Each showed in 3 runs of 3.

**Cause.** The gate knew a decision for its own only while it had the captured key, and stored each voucher once. The relay taught documents on demand, and found them by their names' endings. Nothing compared a life with a wait.

**Fix.** The gate pays its own promises under any key, remembers every key that it has had, and signs old vouchers again with the present one. The relay teaches the live policy at once, and finds it by its hash alone. The gate rejects a life that is shorter than the wait, and the command line adds the wait to its default life. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `a_gate_that_has_dropped_its_key_pays_what_it_had_approved_and_vouches_anew`, `an_idle_gate_learns_each_epoch_and_policy_and_the_relay_says_what_it_lacks` and `a_transfer_outlives_its_wait_by_default_and_is_rejected_if_it_cannot`.

**Cost.** One signature for each old voucher that is asked for. The libraries do not lengthen their default life, so such a transfer of theirs is rejected with its reason.
