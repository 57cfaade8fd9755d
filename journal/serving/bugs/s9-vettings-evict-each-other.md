# S9: five proposals of one member made each other start again for ever

**Found by** a tester, a model that did not write the code, on real processes. The fix of [S8](../../rules/bugs/s8-a-full-list-lets-a-key-return.md) had caused it, and was in no release.

**How it showed.** Under a full list of revoked keys, one member sent 20 proposals that each added a key. Most timed out at every try, and the leader kept a core busy. So did 20 approvals of such proposals.

**Cause.** The leader kept its place in the chain for only a proposer's latest four. A request goes back to the queue after each stretch, so with five or more each found its place gone, and took the next one's.

**Fix.** A request holds its place until it is answered, and only places that no request holds are dropped.

**Test.** `full_list::many_proposals_of_one_member_that_add_keys_are_taken_and_approved_together` failed before. The tester's script passes, for proposals and for approvals.

**Cost.** Each waiting request is eight bytes larger. A proposal whose place has been dropped has the chain read again at its next approval.

**A wrong guess.** I had seen that they could evict each other, and took it that the latest four would always get through.
