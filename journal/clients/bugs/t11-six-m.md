# T11: `6m` was six minutes

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** `recovery_delay = "6m"` gave a guardian the committee after six minutes, and the review printed "6m".

**Cause.** There were four parsers, and only the retention's refused a bare `m`.

**Fix.** One parser refuses it everywhere: [pasted-text](../pasted-text.md#durations).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_duration_that_could_be_minutes_or_months_is_refused_everywhere`](../../../crates/quorate/tests/users/commands.rs)
- [`a_bare_m_is_neither_read_nor_shown`](../../../crates/node/src/duration.rs)

**Cost.** `5m` must be written `5min`, also in `node.toml`.
