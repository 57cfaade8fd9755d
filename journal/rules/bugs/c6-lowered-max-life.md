# C6: Under a lowered `max_life_ms`, the default life was refused

**Found by** a tester of the work towards 0.4.0, a model that did not write the code. It had been suspected, as S7.

**How it showed.** With a limit of 12 hours, `key revoke --freeze` and `decision open` exited 3 unless given `--life`.

**Cause.** The default was capped by the epoch's limit alone.

**Fix.** It is capped by the network's too, as in Python.

**Test.** `revoking::a_key_is_revoked_under_a_lowered_limit_on_lives`.

**Cost.** One read of the map for each command that opens or proposes.
