# H11: A member could keep out its own removal, by waits or by old proposals

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A member filled its credential's `memory_mib` with waiting reads, and a removal of over 2 KiB was refused 30 times of 30. Or it left 40 proposals open,
disks later fell under their reserve, and `key revoke` got `disk_full`. Four seats could do that with two proposals each.

**Cause.** The quota was checked while a body was read, before anyone could know that it was a proposal. And on low disks a committee kept eight places, which went to
whoever came first.

**Fix.** While a body is read, only the credential's other bodies count against its quota; the whole quota is checked once the request is known. On low disks a member who
has no proposal may make one, for as many members as would fit in 1 MiB, and at least eight. That is every seat of a committee of 50.

**Test.** `quotas::waits_that_fill_the_quota_of_memory_keep_out_no_removal` in the server's `front` tests, and
`shares::proposals_that_one_member_has_left_keep_out_no_removal_once_disks_are_low`, failed before the fix.
`shares::no_minority_of_twenty_five_keeps_out_its_removal_on_low_disks` is the case of several seats.

**Cost.** A credential can hold its quota in bodies and once more in the rest. A small committee can hold up to 1 MiB of proposals on a low disk, where it held eight of
them.

## Large committees on low disks

With 100 members, 26 hostile seats could still take those places, and with 350 or more, eight. A low disk alone now limits each member to one proposal, and leaves the number of members unlimited.
What bounds the bytes is the shard's overdraft of twice its pool, which is at most 128 MiB as charged, with every vote cast. `shares::a_minority_of_a_large_committee_keeps_out_no_removal_on_low_disks` failed before.

**Cost.** One large committee can put that much on disks that are under their reserve. Many small ones could already.

## Open: an overdrawn pool

Once a shard's proposals hold twice their pool, the places are limited to 1 MiB as before, whatever the disks. Other committees can bring that about, and so can a minority alone from about 500 members on.
`shares::a_minority_of_a_large_committee_keeps_out_no_removal_from_an_overdrawn_pool` is expected to fail.

A place for every seat would let each committee of 1,000 hold 400 MB of memory, and a proposal cannot show its support before it is logged. Freeing the place of a rejected proposal only starts a race, which the hostile seats can rejoin
after each checkpoint. A cure needs proposals that come with their votes. None of these was built.
