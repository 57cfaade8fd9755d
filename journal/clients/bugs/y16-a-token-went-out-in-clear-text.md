# Y16: A token went out in clear text

**Found by** a tester, a model that did not write the code.

**How it showed.** An operator who moved to a public authority deleted `ca_file` and missed `tls = true`. Both clients then sent the token in clear text.

**Cause.** TLS was a setting of the file, and off by default, although no node off loopback starts without it.

**Fix.** It is decided for each address. Only `localhost` and loopback addresses are spoken to in clear text, by both clients and by a backup. Any other gets TLS, with the system's authorities if the file names none.

To refuse such a file was the other way. It misses the addresses that a client learns from a node's map, as when its file lists only tunnels on loopback. Nor is a name resolved to see whether it is loopback, since a resolver can lie.

**Tests.** `a_token_is_not_sent_to_a_named_host_in_clear_text` in [Rust](../../../crates/quorate/tests/users/secrets.rs), and `test_only_loopback_is_spoken_to_in_clear_text` in [Python](../../../clients/python/tests/test_defaults.py). Both failed without the fix.
