# M107: A replacement was taken in place, and its newcomer's consent was refused

**Found by** a model that tested the fix of [H11](h11-removal-kept-out.md#closed-a-place-for-each-key), on real processes.

**How it showed.** On a shard with no room for proposals, a member rejected two hostile ones, and proposed to revoke a key and seat a passkey.
The proposal and its approvals were taken. The passkey's consent was refused as `proposal_bytes`, so the proposal could not execute by votes.

**Cause.** A consent takes room in its proposer's place. The proposal is admitted as if the consent had no envelope, and that room is not kept against the proposer's later votes.

**Fix, in part.** The approval that makes a proposal pass needs no place. The proposal then executes or waits, and holds what an enactment would, so no more is set aside. Places exist only from level 7.

| Other cure, judged by calculation and not built | Fault |
|---|---|
| Leave a newcomer's assertion out of the place | Every hostile seat could hold 1,040 bytes more for each newcomer, beside a place of 1,700, and nothing is set aside for that |
| Make each place that much larger | Far fewer committees would fit |
| Count objections outside the place | It mends only the case that was found. The proposer's approvals of other removals take the same room, and must be taken |
| Keep room for the longest assertion when the proposal is admitted | No plain key could propose a passkey in place, which most now can |

**Test.** `shares::places::a_consent_that_is_too_large_for_its_place_is_taken_as_the_last_approval` failed before the fix. It runs with and without a time lock.

**Cost.** A vote that does not fit unfolds the proposal once more.

**Still open.** Such a consent is refused if it comes before the other approvals, and the refusal says to send it last. `shares::places::so_is_one_that_comes_before_the_approvals` is expected to fail.
If two approvals of one proposal do not fit, it must be sent with all its approvals.
