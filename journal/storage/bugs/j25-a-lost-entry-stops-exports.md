# J25: One lost entry stopped every export of its committee

**Found by** a tester, a model that did not write the code, who looked for J24's mistake elsewhere.

**How it showed.** The entry that opened one decision was damaged on every replica. `audit export` exited with 6 and wrote nothing, also with `--allow-gaps`. It did not say which decision that was.

**Cause.** It listed a decision without its proof only if that was past the retention. A lost one reads `interrupted`.

**Fix.** With `--allow-gaps` such a decision is listed without proof too. Otherwise the error names it. One that is still open ends the time that the export calls complete, as any open decision does.

**Test.** `an_export_names_a_decision_whose_entry_has_no_good_copy_and_can_pass_it` failed before. The tester's script now passes.

**Cost.** None.
