# T1: What a stolen key had signed was still paid

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After `key revoke`, four documented routes paid it: the default executor, `decision wait && pay`, the Python feed's loop, and a long-lived executor, which paid 30 of 30 through a freeze.

**Cause.** A rotation did not record why a key left, and an approval did not say whether to act. The long-lived program's lines already lay in its pipe.

**Fix.** Each epoch lists the revoked keys, and each approval has a clearance that every payer checks: [revocation](../../rules/revocation.md) and [executor-machine](../executor-machine.md#when-a-payment-starts). [C1](c1-line-waits-in-the-pipe.md) was found in that fix.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's four scripts pass, unchanged.

- [`test_no_payer_pays_a_thief_or_through_a_freeze_or_twice`](../../../clients/python/tests/test_payers.py)
- [`waiting_exits_11_for_an_approval_that_is_held`](../../../crates/quorate/tests/users/holds.rs)
- [`test_the_documented_loop_is_safe_as_written`](../../../clients/python/tests/test_holds.py)
- [`a_long_lived_program_is_given_no_line_that_would_wait_through_a_freeze`](../../../crates/quorate/tests/users/executor/programs.rs)

**Cost.** A read before each payment: about 1,200 a second for a long-lived program without `--batches`, and 600 for Python's loop on a debug build.
