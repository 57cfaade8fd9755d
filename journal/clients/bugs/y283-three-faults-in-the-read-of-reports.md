# Y283 to Y285: three faults in the read of reports

> The fix of K33 let a wait pay after a freeze, stopped distant payers, and missed `verify --approved`.

**Found by** a model tester who was given [the fix of K33](k33-a-reported-leaver-was-paid.md), on real processes, within the hour. No release had it.

| Id | How it showed | Cause |
|---|---|---|
| Y283 | Python's and TypeScript's `Decision.wait` returned an approval as payable 7.1 s after a freeze, while a balancer was slow with `/reports`. One of its signers had retired | The read followed the attestation, whose permit was not looked at again |
| Y284 | At a round trip of 600 or 800 ms, the libraries' feeds and `decision wait` never paid an approval whose signer had retired | Every try had both reads within one permit of a second |
| Y285 | `verify --approved` exited with 0 for an approval that every other payer held | It has a judge of its own, which never read the reports |

The first two pull in opposite directions. The read is too late outside the permit, and too slow inside it.

**Fix.** The read stays inside the permit, and a payer remembers from one try to the next which keys it has asked about. So a try that the read has made lapse is followed by one with only the attestation. `verify --approved` reads the reports as it judges, which it does once for each state of the committees.

To read the reports first was the tester's idea. But only the attestation shows that a key has retired, so that order needs the same second try, and a comparison of the heads as well.

**Tests.** Y283 has `test_a_wait_reads_again_after_late_reports_of_a_retired_key` in Python. Y284 has `a_distant_payer_pays_an_approval_whose_key_has_retired` in the simulator. Y285 is part of `one_report_of_a_key_that_has_left_holds_its_approvals_and_no_others`.

**Cost,** by calculation. Over 500 ms from the nodes, an approval with a retired signer takes three round trips. The size of the fleet makes no difference.

## The mend's own fault

At first a payer remembered its question for as long as it tried. A third tester made one read slow and then took the balancer away for 8 s. All four payers of the libraries then paid 7.4 to 8.5 s after the key had been reported.
The answers now count for two seconds after the last of them, which is enough for one more attestation. `test_a_wait_reads_the_reports_again_after_an_outage` shows that.
`verify --approved` still keeps its answer through such an outage, since it judges only once for each state of the committees. And the read is unsigned, so a balancer that delays it can hide a report, as it can by altering it.
