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
What bounds the bytes is the shard's reserve, of which one committee gets at most 128 MiB as charged, with every vote cast. `shares::a_minority_of_a_large_committee_keeps_out_no_removal_on_low_disks` failed before.

**Cost.** One large committee can put that much on disks that are under their reserve. Many small ones could already.

## An overdrawn pool

Once a shard's proposals held twice their pool, a committee's places were limited to 1 MiB, and went to whoever came first. Of 100 seats, 26 could keep a removal out for as long as their proposals lived.

A place for every seat would let each committee of 1,000 hold 400 MB. With any fewer, a lone honest proposal looks just like a hostile one, so no rule can promise it a place.

**Fix.** Once the [reserve](h14-reserved-proposals-pass-the-budget.md) is used up, a proposal gets in by showing its support. The leader notes the approvals that it refuses for want of their proposal. When they have the rotation
threshold it takes the proposal, and they count when they are sent again. A committee has one such place for a freeze, one for a recovery and one for any other rotation. Nothing stored changes.

**Test.** `shares::a_minority_of_a_large_committee_keeps_out_no_removal_from_an_overdrawn_pool` replaces the test of that name, which wanted the first try taken. It now sends the approvals first, and goes on until the removal or freeze has executed,
also with 1,000 members and on low disks. It fails without the fix. `sizes::a_file_of_approvals_freezes_a_committee_whose_hostile_seats_have_overdrawn_the_pool` does it with the command line.

**Cost.** Hostile seats can still force the others to collect their approvals in a file, and to submit it twice. A guardians' recovery can do so only through the API.

**What is left.** The removal is not taken as it is first sent. `shares::a_removal_is_taken_as_it_is_sent_though_a_minority_has_overdrawn_the_pool` keeps that claim, and is expected to fail.
As it is first sent it has one signature, like each hostile proposal. To take it the leader must have room for every seat's, or drop one that it has acknowledged, which D forbids. The cure is a request that carries its approvals, which is a new feature.

**What I dropped.** Counting the members who propose the same epoch needs no file, but a hostile seat can propose that epoch too, take the place, and withdraw. Freeing the place of a rejected proposal only starts a race.

## Closed in 0.8.0

A proposal can now [bring its approvals](../reports.md#enactments-and-room), and a freeze is made by reports. Neither needs room among the proposals, so the places and the noted approvals are deleted.
`shares::a_removal_is_taken_as_it_is_sent_though_a_minority_has_overdrawn_the_pool` sends the removal in one such request, and is an ordinary test. A proposal with one signature can still be refused for room, for the reason above.

## Open again, and narrowed, in 0.9.0

Promise I says that a removal always gets through, so `shares::so_is_a_removal_that_has_yet_to_gather_its_votes` is expected to fail again.

It did not even take a minority. One stolen key could fill its committee's fair share while the pool was empty, and then use up the reserve in committees of its own.
Each proposer now takes only one place in the fair share, whatever else she holds. That adds at most a quarter of the pool. The test is `shares::one_key_that_has_used_up_its_committees_share_and_the_reserve_keeps_out_no_lone_removal`.

**What is left.** A fair share is at most 64 KiB. By calculation that is 7 places for a committee of 18, and under two past 80 members. It is less on a small or crowded shard. So many hostile seats still keep a lone removal out, once the reserve is gone.

| Cure, none built | Fault |
|---|---|
| Set a place aside for every seat at the founding | It grows with the square of the seats: 150 KB for 18, and 386 MB for 1,000. Stored committees have none |
| Drop a hostile proposal | It was acknowledged, and nothing tells it from the honest one |
| Keep open proposals on disk | Every replica counts votes from memory, so it needs a new design of the state |

## Closed: a place for each key

The first of those cures grows with the square of the seats for two reasons, and each could be removed.

- **A proposal holds a whole epoch.** One that finds no other room is now *folded*: it is kept as the difference between its stored bytes and the live epoch's. A removal then takes about 900 bytes among 1,000 members, where it was charged 386 kB.
- **Every member may vote on every proposal.** Such a vote now takes room in the voter's own place. Only two of a key's may be rejections or vetoes, or a signer that rejects all it sees would have no room left to approve.

No key can take another's place. Every replica checks that, since a key can have many requests in flight. The places come out of the reserve, so hardly more is set aside than before.

| Option | Verdict |
|---|---|
| Keep the bodies in the log, as decisions do | Not built. Tallies, bars, holds, inboxes and archive records all need the body, on every replica. And a stub would take half of what a folded removal does |
| Spill them to a local file | Not built. A checkpoint holds them all, and is encoded, sent and loaded whole |
| A difference by fields | Not built. It needs a case for members, guardians, rules, marks and pardons |
| **A difference by bytes** | Chosen. What is asked of all proposals in one step is noted beside it, and a property test compares the two forms |

Events, checkpoints and the archive also held each proposal whole. The first two now hold it folded. The archive does not, so a checkpoint archives only eight of one epoch.

**Tests.** `shares::so_is_a_removal_that_has_yet_to_gather_its_votes` passes unchanged, and `shares::places` has the rest. `sizes::a_removal_gathers_its_votes_across_a_power_cut_though_every_hostile_seat_has_proposed_one` runs on real processes.
Three older tests of the reserve would now pass by a place, so they run at level 6 too.

**Cost.** A new command and a new part of the checkpoint, at level 7. Each request about a folded proposal rebuilds its epoch several times, which was not measured. The reserve shrinks by what is set aside, down to an eighth of the shard's part.

**Left.** Below level 7 nothing has changed, since a replica of 0.8.0 cannot read a folded proposal. `shares::so_it_is_below_level_7` is expected to fail, and the waits that grow there have the same cause. A place holds two replacements, or about a dozen revocations, so a larger change takes several rotations or an enactment. A member who approves a dozen such proposals has filled her own place.
