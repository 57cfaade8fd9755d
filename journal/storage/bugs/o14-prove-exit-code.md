# O14: `committee prove` exited as refused after taking effect

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** Of three chains the second was refused. The command exited with 3, which means no effect, though the first was proved. The third was never tried.

**Cause.** The loop returned its first error.

**Fix.** It reads every file first, tries every chain, and exits as other commands of several requests do: with 10 if only some were taken.

**Test.** `a_proof_of_several_chains_tries_each_and_exits_as_refused_only_if_none_was_taken`.

**The other half.** `fleet backup` of 0.2.0 fails against later nodes with "unknown field", though the changelog said that clients of 0.2.0 go on working.
That command made backups which could lack what was acknowledged, so the changelog is corrected and no code is added.

**Rerun.** The tester's case no longer gets that far: it rotates on the restored fleet, which is now refused until proving is closed.
