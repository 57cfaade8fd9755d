# K117: a true export could fail its verification

> If the retention dropped a listed decision amid an export, and its date was ahead of the signed gap, the file looked forged. The exporter now writes nothing then, and says to export again.

**Found by** the model that built [signed lists](../signed-lists.md), by reading.

**Cause.** A verifier excuses a missing certificate if the decision's date lies before the end of a signed gap. Gaps are true times, and after fast clocks a date can be later. The exporter took the refusal's word that a gap covers it.

**Fix.** The exporter applies the verifier's rule to what it has left out, and exits with 6 if that fails. The next export does not list the decision. To loosen the verifier instead would need the table of dates, which is not signed. It costs a second export in that case.

**Test.** `no_export_is_written_that_lacks_a_listed_decision_with_no_signed_gap_for_it` in [`completeness.rs`](../../../crates/quorate/tests/users/audits/completeness.rs). A relay stands in for the retention, so the case with fast clocks has never been run.
