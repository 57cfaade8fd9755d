# G4: An indented certificate, huge pages, and a purge

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** An expired certificate was taken if its PEM was indented. Children lost "huge pages where advised". A purge without systemd left nodes enabled.

**Cause.** The check of dates read PEM otherwise than the server. The mode of huge pages was read as a boolean and written back. The package only asked systemd.

**Fix.** The check reads PEM as the server does. A mode other than "on" is left alone. The package removes the links itself.

**Tests.** The record does not say whether each was seen to fail without the fix. `.ci/deploy` checks the removal. Two of the tester's scripts pass unchanged. The one for huge pages passes once its executor is given `--genesis`.

- [`a_certificate_that_is_not_valid_now_does_not_replace_a_working_one`](../../../crates/quorate/tests/cluster/reload.rs)
- [`a_program_that_the_command_line_starts_keeps_huge_pages_where_it_advises_them`](../../../crates/quorate/tests/cluster/settings.rs)
