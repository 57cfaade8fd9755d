# H27: Where every key is needed, a copy of one ends each freeze and revocation

**Found by** a tester, a model that did not write the code, with no fault.

**How it shows.** In a 2-of-2, both members run `key revoke --freeze` in turn. The thief has a copy of one key, and rejects the other's proposals and withdraws its own. All 18 ended so. With one file that both had signed, a thief who asked each millisecond won 3 races of 4. The threat model says that a key cannot delay its own removal.

**Cause.** A key's first vote is final, and nothing tells the thief's from the owner's. A proposal and its approvals are separate requests, so he can come between them.

**What would mend it.** For members who sign in turn, nothing: the service cannot tell the copy's vote from the owner's, and to let an approval undo a rejection would change what every past vote means.
For a file, a request that carries a proposal with its approvals, and is applied as one. That is a new request and a new format. These ways round one were read against the code, and none was coded:

| Way | Why not |
|---|---|
| `submit` sends the approvals right behind the proposal | The leader judges a vote by what it has applied, so it logs none until the thief too can see the proposal |
| The leader also logs votes on a proposal of the same entry | Nothing keeps two requests in one entry, so it is still a race. Those votes would also pass the leader's checks of the voter and of room, which need the applied proposal |
| The leader keeps approvals that came first, and logs them behind their proposal | A vote that was answered `no_such_item` would count later without being sent again, and a new leader would lack it |

**Test.** `where_every_key_is_needed_a_copy_of_one_cannot_end_the_freeze` is expected to fail.

## The service's part, in 0.8.0

Either key of a new 2-of-2 freezes it with a [report](../reports.md), which nobody can end. The removal can come with its approvals, and `enactments::a_thief_with_a_copy_of_a_needed_key_can_neither_reject_nor_withdraw_nor_crowd_it_out` shows that.
Such a committee still needs the owner's copy of the stolen key to rotate. That has no fix, since one key alone must not be able to evict the other.

`key revoke` now reports, and `submit` and `--approve` send a proposal whole. `revoking::stops::where_every_key_is_needed_a_copy_of_one_ends_neither_the_freeze_nor_the_revocation` replaces the expected failure.
Such members must sign their removal in a file, since a thief can still reject one that gathers its votes in the service.
