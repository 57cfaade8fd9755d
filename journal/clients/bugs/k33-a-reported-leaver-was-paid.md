# K33: a key that was reported after it had left was paid

> One report now holds the approvals that rest on such a key, in the executor, the libraries and the command line. The gate and the service do not hold them yet.

**Found by** a model tester, [on real processes](../../testing/holds-and-aged-stores-on-real-processes.md). The promise was then reworded, and the bug stayed.

**How it showed.** Carol is removed outside a freeze. One member then reports her key, which is too few to freeze. The executor paid what that key had approved. Had the report come just before the removal, the whole committee would have been held.

**Cause.** Payers went by the chain and the committee's holds, and a report is in neither.

| Option | Verdict |
|---|---|
| Hold the whole committee, as for a report before the removal | In a 2-of-3 with a time lock and a veto threshold of 1, one member could report any old key and veto every pardon. That stops the payments for good, which the stop threshold is there to prevent. The shard would also have to search the chain for each reported key |
| Sign the reported keys in the attestation | It is the cure for the gate, whose relay is not trusted. It changes signed bytes, and the witnesses would have to read reports for a shard that is down. Not built |
| **A payer reads the reports if one of an approval's keys has left** | Chosen. It changes no node |

**Fix.** `leavers::retired` gives the keys of an approval that have lost their power since, and are not revoked. If there is one, the payer reads the committee's reports, and a report of that key holds the approval. A read that fails pays nothing.
A revocation ends its key's reports, so a key that the reports' own epoch has revoked counts as reported.

The libraries give the cause `unsettled_key`, and keep the committee's order, so its later approvals wait for the pardon or the revocation. The executor sets the approval aside for `release`, and goes on.

**Tests.** `an_approval_by_a_key_that_has_left_waits_while_one_member_reports_that_key` draws orders and failed reads for the core's payer. `one_report_of_a_key_that_has_left_holds_its_approvals_and_no_others` runs the executor and the command line on real processes.

**Cost.** Nothing for an approval whose keys all have their seats. The others cost one read for each batch, which is a round trip to the shard, and wait while that shard is down.
One member can hold what a leaver has signed and nobody has paid. He could already hold more, by reporting that key before its removal.

**Left.** The gate and the payers of earlier releases pay such an approval, and the service calls it `clear`. The read is not signed, so a balancer can hide the report. The executor does not read again for an approval that it had already checked.
`the_service_holds_an_approval_by_a_key_that_was_reported_after_it_left` is expected to fail.

A second tester found [three faults in this fix](y283-three-faults-in-the-read-of-reports.md).
