# N7: No node started on a `node.toml` that 0.1.0 had written

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** 0.1.0 wrote a retention of 90 days as `2months 29days 2h 52m 48s`. After the upgrade each node exited, since `m` could be minutes or months.

**Cause.** The fix for T11 put the strict parser on every duration, even this one, which is only read in order to warn that it is ignored.

**Fix.** It is read as text.

**Test.** The test of `NodeConfig` in `node/config.rs` now has such a line.

**Cost.** None.
