# P64: the veto of `key revoke` waited for unrelated committees

**Found by** a tester, a model that did not write the code, on real processes. It came with the fix of [P45](p45-a-thief-delays-a-file.md)'s second form, and no release has it.

**How it showed.** Our key also sat in a committee whose shard had no quorum. The veto of the thief's takeover, on a healthy shard, came after 10 s, and its lock of 8 s had run out. With 200 other seats and 10 requests a second, it came after 23 s.

**Cause.** The first step listed the proposals of all our committees before it vetoed in any.

**Fix.** It vetoes first where the key has a seat. Then it looks for proposals that would seat it, in two ways at once: in the key's own list, which the thief can make long, and in each of our committees, which is slow under a rate. It takes whichever ends first.

**Test.** `revoking::floods::a_veto_waits_for_no_committee_in_which_the_key_has_no_part` failed before. In both of the tester's cases the veto now comes after 0.1 s.

**Cost.** One more read for each shard. The veto of a proposal that would seat the key still waits one timeout for a shard that is away, as in 0.6.0. If one of our committees is on that shard, the later steps wait one timeout more than they did there.
