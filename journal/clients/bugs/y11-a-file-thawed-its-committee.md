# Y11: A committee's file thawed it

**Found by** a tester, a model that did not write the code.

**How it showed.** During a freeze, somebody edited a member out of the committee's TOML file and proposed it. The file had no `frozen` line, so the rotation thawed the committee, and a held approval was paid.

**Cause.** A freeze is stored in the configuration, and a whole configuration defaulted to `frozen = false`. Python's `Config.of` did the same.

**Fix.** A file, or a `Config.of`, that says nothing of the freeze keeps it. A file that says `frozen = false` is refused during a freeze unless `--unfreeze` or `--freeze` is given, because that line may be years old.
Other lines that a file omits still take their defaults. They are the committee's lasting rules, which the file exists to state, and none of them releases an approval.

**Tests.** `a_committees_file_does_not_thaw_it` in [Rust](../../../crates/quorate/tests/users/defaults.rs), and its like in [Python](../../../clients/python/tests/test_defaults.py). Both failed without the fix.
