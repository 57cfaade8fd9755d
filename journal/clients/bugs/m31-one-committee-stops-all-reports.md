# M31: One committee that did not verify kept a theft from being reported in any

**Found by** a model tester, by reading.

**How it showed.** TypeScript's `client.report`, which the page uses, reads each committee first. If one read did not verify, as when a restore has taken that committee back, it threw and sent no report at all.

**Cause.** It set aside a committee's `Failure`, but not its `Invalid`.

**Fix.** That committee's result is now a refusal with the code `invalid`, and the others' reports are sent. If none verifies, it throws as before. Python reports in one committee at a time.

**Cost.** A caller finds that error among the results, where it already had to look for the others.

**Test.** "a committee that does not verify holds up no other's report", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js).
