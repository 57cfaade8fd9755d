# Z71: the migration's review named no held committee, and the way back to 0.7.0 did not work

**Found by** a tester, a model that did not write the code, on real processes. Each showed in three runs of three, and neither did from 0.8.0.

## The review

**How it showed.** A fleet of 0.7.0 had one revocation that waited, and one that was vetoed. `cluster migrate` said that it would hold no committee's approvals. The migration, which cannot be undone, held the first committee at once, and `finish-upgrade` held the second.

**Cause.** The review read only the ledgers' reports, and 0.7.0 wrote none.

**Fix.** It also names each committee that is older than reports and has had safeguards in any epoch. Only such a committee's revocation can have waited. The report proposed this for data below level 6, but the search at level 8 also covers a fleet that went from 0.7.0 through 0.8.0, so the review goes by the committee's age.
The other cure was to read the proposals. That would name fewer committees, but they are in the shards' logs and archives, which most nodes do not hold.

**Test.** `the_review_names_each_committee_from_before_reports_that_has_had_safeguards`, on the fixture `v5-open`. It failed before. The first script now exits with 0.

**Cost.** The review reads the whole chain of each such committee, and names some that will not be held.

## The way back

**How it showed.** The manual said to propose with the old clients while one may still go back. The command of 0.7.0 cannot propose on a migrated fleet, since it cannot read the feed's bookmarks. And it cannot verify a newer client's rotation.

**Fix.** The manual has another way. A chain that the old release cannot save is left out of the restore, and its committee repeats its removals before anyone else gets the new tokens.
I ran that on real processes, with 0.7.0. It showed a step that the manual also lacked: the members' machines have pinned the lost epoch, and refuse to propose. With an empty home the revocation executed, and the same change gave the same epoch, so the old pins held again.

The first script demands that the old client can propose, so it still exits with 1. Making that work would need code whose only use is to serve an old program. No test of the project runs 0.7.0, so none covers these steps.
