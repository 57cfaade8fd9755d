# G6: The changelog said that clients of 0.2.0 go on working

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Its executor stops at the first reference, and the `--allow-gaps` that it advises skips that payment for good.

**Cause.** That client cannot verify a request that has a reference, and the changelog did not say what follows.

**Fix.** [The changelog](../../../CHANGELOG.md#upgrading-from-020) says so, and to upgrade first. No code was added for old programs.

**Test.** None: only words changed, and the old program is as it was.
