# M106: A full pool of reports refused the revocation of a seated key

**Found by** a model that tested the fix of [E41](e41-one-tenant-takes-the-memory-or-the-loop.md), on real processes. That fix brought it, and no release has it.

**How it showed.** The honest members of a time-locked 3-of-5 had once backed the revocation of two keys without a seat. A thief then filled the pool of reports.
The revocation of his seated key, with all four approvals, was refused as `report_bytes`.

**Cause.** `check_room_to_imply` counted a signer's earlier reports of strangers whenever the proposal named any unreported key, even a seated one. Room for those is set aside.

**Fix.** It asks for room only if the proposal names an unreported key that has no seat. Only a leader makes this check, so no log replays differently.

**Test.** `shares::members_who_once_backed_the_revocation_of_strangers_need_no_room_to_revoke_a_seated_key` failed before the fix. It revokes by an enactment and by votes, and checks that a further stranger is still refused.

**Cost.** None. No more is set aside than before.
