# H20: marks that were pending together overfilled the pool for good

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A tenant proposed eight revoked keys in each of 1,310 committees, and only then approved them. It came to hold 1.53 times `committee_bytes`, and no other tenant of that shard could revoke a key again.

**Cause.** The fix of [H16](../../rules/bugs/h16-proposals-keep-out-a-revocation.md) let no pending proposal count against marks, and nothing was checked later. So each was allowed the same room.

**Fix.** The leader judges each approval of a growing proposal too. It counts what the founder holds, and the growth that needs no further vote: proposals that wait out a delay, and those with an approval in flight.
Nothing stored changes, nor what an entry does.

**Test.** `shares::marks_that_are_pending_together_keep_out_no_other_founders_revocation` failed before, as did its two siblings for approvals in flight and for time locks. The tester's script passes.
`shares::marks_that_a_thief_proposes_and_approves_keep_out_no_revocation` guards H16's promise.

**Cost.** An approval can now be refused as `limit_reached`. Near the ceiling, a thief's approvals count while they are in flight, so an honest one may have to be sent again.
There each such approval also costs the leader a pass over the shard's proposals, if any waits.

**What I dropped.** Counting pending marks as they are proposed brings H16 back, since a thief can propose marks.

**What that missed.** Only the last approver of a proposal was noted. The next tester followed each true approval with one by a key that had rejected, which wiped the note, and passed the ceiling again.
Every approver is now noted. `shares::an_approval_by_a_key_that_has_voted_hides_no_other_in_flight` failed before. The approval of a key that had cast a veto was not counted either. The same test has that case.
