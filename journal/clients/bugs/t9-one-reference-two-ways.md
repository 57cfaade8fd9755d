# T9: One reference was approved twice

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** The same bytes, with a no-break space or a byte order mark, went by the API and by the command line. An open that met an `interrupted` decision also exited with 0.

**Cause.** The command line trimmed what the API kept. It took any decision under the reference for a success.

**Fix.** It opens no reference with an unseen end, and exits with 6 for `interrupted`: [pasted-text](../pasted-text.md#references).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script for the exit code passes unchanged. The other passes once its executor is given `--genesis`: each reference is paid once.

- [`no_text_names_another_reference_than_it_does_in_the_api`](../../../crates/quorate/tests/users/references.rs)
- [`a_restore_keeps_the_references_of_its_backup_and_denies_none_that_it_lost`](../../../crates/quorate/tests/users/references.rs)
