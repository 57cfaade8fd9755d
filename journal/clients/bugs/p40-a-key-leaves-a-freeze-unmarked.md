# P40: Python dropped a key during a freeze without revoking it

**Found by** a model tester, on real processes.

**How it showed.** The members dropped a stolen key by a whole new `Config`, or by two calls of `changed`. Nothing was revoked, and after the thaw the feed gave the thief's approval to pay.
A guardian was never marked, and `changed(revoke=[a guardian's key])` raised.

**Cause.** The rule was in `Config.changed`, which compares with its own receiver and knows only members.

**Fix.** `Epoch.successor` applies it, to members and guardians, against the real parent. It takes `routine`. `changed(routine=True)` excuses only the keys that leave in that call.
`changed(revoke=...)` takes a guardian's seat, as the command line does.

**Test.** `test_leavers.py`, of which four cases failed without the fix. The tester's script now holds in both modes.

**Cost.** The excuse is not saved with a `Config`. A program that saves one and proposes it later must pass `routine=True` to `successor`, or the key is revoked.
