# K33: a key that was reported after it had left was paid

> One report now holds the approvals that rest on such a key, in the executor, the libraries, the command line and the gate. The service still calls them clear.

**Found by** a model tester, [on real processes](../../testing/holds-and-aged-stores-on-real-processes.md). The promise was then reworded, and the bug stayed.

**How it showed.** Carol is removed outside a freeze. One member then reports her key, which is too few to freeze. The executor paid what that key had approved. Had the report come just before the removal, the whole committee would have been held.

**Cause.** Payers went by the chain and the committee's holds, and a report is in neither.

| Option | Verdict |
|---|---|
| Hold the whole committee, as for a report before the removal | In a 2-of-3 with a time lock and a veto threshold of 1, one member could report any old key and veto every pardon. That stops the payments for good, which the stop threshold is there to prevent. The shard would also have to search the chain for each reported key |
| Sign the reported keys in the attestation | It is the cure for the gate, whose relay is not trusted. It changes signed bytes, and the witnesses would have to read reports for a shard that is down. [Built later](#at-the-gate), for the gate alone |
| **A payer reads the reports if one of an approval's keys has left** | Chosen. It changes no node |

**Fix.** `leavers::retired` gives the keys of an approval that have lost their power since, and are not revoked. If there is one, the payer reads the committee's reports, and a report of that key holds the approval. A read that fails pays nothing.
A revocation ends its key's reports, so a key that the reports' own epoch has revoked counts as reported.

The libraries give the cause `unsettled_key`, and keep the committee's order, so its later approvals wait for the pardon or the revocation. The executor sets the approval aside for `release`, and goes on.

**Tests.** `an_approval_by_a_key_that_has_left_waits_while_one_member_reports_that_key` draws orders and failed reads for the core's payer. `one_report_of_a_key_that_has_left_holds_its_approvals_and_no_others` runs the executor and the command line on real processes.

**Cost.** Nothing for an approval whose keys all have their seats. The others cost one read for each batch, which is a round trip to the shard, and wait while that shard is down.
One member can hold what a leaver has signed and nobody has paid. He could already hold more, by reporting that key before its removal.

**Left.** The payers of earlier releases pay such an approval, and the service calls it `clear`. The read is not signed, so a balancer can hide the report. The executor does not read again for an approval that it had already checked.
`the_service_holds_an_approval_by_a_key_that_was_reported_after_it_left` is expected to fail.

A second tester found [three faults in this fix](y283-three-faults-in-the-read-of-reports.md).

## At the gate

The gate has no network, and believes only what a node has signed under its nonce. Its attestation already needs the shard, since it covers decisions. So that attestation now also lists the committee's reported keys, and the gate applies the other payers' rule before it votes and again before it signs.
It holds the transfer and seals nothing. A pardon frees it, a revocation is judged as before, and the deadline ends it and frees its share of the limits. It takes no nonce meanwhile, so later transfers go on.

The node reads the reports before the committee. In the other order, a revocation between the two reads would end the report and be missing from the epoch.
Our first plan listed only the keys that had signed the attested decisions. But a read of a decision has its opener's name and not its key. The whole list is bounded by each member's 64 reports, and is charged to the same pool as the voters' keys.

**Tests.** `a_transfer_waits_while_a_key_that_it_rests_on_has_left_and_is_reported` takes an opener or an approver, a report before or after the gate's vote, and a pardon or a revocation. Its planted bug is `gate-ignores-reports`. `a_transfer_whose_opener_has_left_and_is_reported_waits_for_a_pardon` runs the real gate, relay and chain.

**Cost,** by calculation. One more read on the shard for each attestation of decisions, beside the others, so no more round trips in any region. Attestations without decisions have the same bytes as in 0.10.0. One member can hold a leaver's unpaid transfers until a pardon, and they lapse if none comes before their deadline.
