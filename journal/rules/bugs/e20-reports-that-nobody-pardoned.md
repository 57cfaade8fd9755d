# E20: a thaw ended reports that none of its signers had pardoned

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** In two ways, and each time the executor paid a stolen key's approval.

1. A thaw that pardoned Bob's key waited out its time lock. The key was then really stolen, and four members reported it. The thaw executed, and voided their reports.
2. A thief had Ann's and Bob's keys. Ann reported Bob's, and the others reported Ann's. The thaw revoked Ann's key, which ended her report, with only a warning.

**Cause.** A pardon named keys, and so covered any report of them, however late. And to revoke a reporter ended her reports, so that a thief could not keep a committee frozen.

**Fix of the first.** A new report bars an open thaw or pardon, unless that revokes the key or the reporter. The design notes feared that this gives a thief a veto. It gives him none that he lacked: a report of any *other* key has always barred a thaw that does not revoke him.

**Fix of the second.** A report outlasts its reporter's revocation, and a thaw must revoke or pardon its key. A thief's reports still bar no thaw that revokes him once that has been submitted.

| Option | Fault |
|---|---|
| The command line refuses where it warned | The libraries thaw without reading the reports. And `key revoke` revokes first, so the report is gone before anyone drafts a thaw |
| The service keeps the reports after a revocation, but lets one rotation revoke and thaw | That rotation is the tester's case |
| All of a revoked key's reports need a pardon | Members would have to pardon the random keys in any thief's proposals |
| **All but what it implied of keys without a seat** | A thief can get a thaw refused before it is submitted |

**Cost.** A thief's false reports need a pardon, and show as standing until then. By reporting a new key between the signing of a thaw and its submission, he gets it refused, once for each seat and 16 times more. He cannot do that to a revocation that does not thaw, and after that he can add nothing. So the sure way takes two rotations, and two time locks.
The ledger does not show which reports ended with their reporter, so after a salvage all of them stand again. Both rules begin at level 7.

**Left.** A report that is sent again is the same bytes, so a member whose report already stands cannot bar the pardon by repeating it. She can veto. A pardon from a file covers the reports that came between its signing and its submission, since it signs no time and no list of reports. The owner of a key that a waiting thaw revokes is as silent as its thief.

**Tests.** `thieves::a_pardon_that_waits_covers_no_later_report_and_a_retry_is_none` sees the thaw execute at level 6. `thieves::what_a_revoked_member_has_reported_needs_a_pardon_in_the_same_rotation_or_a_later_one`.
Four tests asserted the old rule, and now pardon the thief's victim or expect the refusal. The audit's thaws do the same, and its check is stricter. That check then rightly failed on its own sample, which held such a thaw by the old release, so the sample was recorded anew. At first the checker allowed what either level does, and a model that read the change found that weaker than before. The simulator now tells it the first level, and from level 7 it demands these rules for signed reports, and for implied ones of a seated key. At level 6 it demands the old rules, until an order to raise the level is sent. After such an order it allows either. So it does in a benchmark's record, which shows no level; the benchmark signs no reports.
