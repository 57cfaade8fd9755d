# E38: A watch died with its pager, and no webhook reached a P-384 receiver

**Found by** two testers, models that did not write the code.

**How it showed.** While a deployment replaced the pager's file, an alarm made the watch exit with 1. Against nginx with `ssl_ecdh_curve secp384r1`, every delivery failed its handshake.

**Cause.** An error in starting the program was passed up, where a bad exit was retried. The webhook used the TLS settings that were made for our own nodes, which offer only X25519 and P-256.

**Fix.** The pager's try cannot return an error any more: whatever goes wrong is noted and retried. Every client offers P-384 last, so a handshake with a node costs what it did.

**Cost.** A mistyped pager no longer ends the watch at the first alarm. It is logged at each try, and the alarm stays owed.

**Tests.** `a_watch_outlasts_a_pager_that_cannot_be_started_for_a_while` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs), and `a_handshake_offers_p384_last` in [`cluster_file.rs`](../../../crates/client/tests/cluster_file.rs).
