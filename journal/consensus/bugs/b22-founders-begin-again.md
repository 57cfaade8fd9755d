# B22: founders that began again served old epochs

This is the first half of that row, and what was left of B1 and B2. **Found by** a reviewer of [one proof](../../fleet/one-proof.md), a model that did not write the code.
The founders of a fleet that had grown lost their data and their `node.peers.json`. They founded the network again, and answered from it until a later node called. If they had given a roster order of their own by then, they refused the call, and went on for ever.

## Cause

An empty directory meant both "the network has yet to start" and "I have lost everything". And a caller could prove only a *later version* of the roster, which a fork of the same length has passed.

## Fix

**Founding now says that it is the first start.** It writes each founder's `node.peers.json`. A node with neither that file nor data is *blank*, until it has stored the fleet committee's ledger.
A poll waits for blank nodes as for any other, but "everyone" needs a majority of the newest roster that is not blank. A growth is on a majority of the old roster, so one of those knows of it.
Blankness is noted both in the file and as `data/blank`, so neither a restart nor the loss of one of them ends it.

The advice was to put the founding's mark in `data/`. I put it in the list of peers, because people mount a disk there or change `data_dir` far more often than they set `peers_file`.

**A refused caller may prove a rival roster.** It shows every order since the founding, with receipts from keys that the node lets in. If those admit the caller and depart from the node's own, the node notes that in its list of peers and exits, at every start.
The caller must be in that history, since histories are public and a stranger could otherwise replay one.

**A failed save of the list is tried again** each second. A tester saw by reading that a full disk left it stale until the next change. `a_save_that_failed_is_tried_again` is new with the fix, and I did not run it without.

## Tests

In `crates/quorate/tests/cluster/starts.rs`: `founders_that_have_lost_all_they_knew_do_not_begin_again`, `a_founder_that_missed_the_growth_does_not_recover_with_two_that_have_lost_all_they_knew`,
`founders_that_began_again_and_changed_their_roster_stop_once_a_later_node_calls`, which all failed on the program from before, and two for the ways back. The tests of `sweeps.rs` that deleted the founders' lists now put the founding's lists back, which gives the schedules that they had.
The simulator and the model have no blank nodes and no handshake, so only processes test this. The scripts of B1 and B2 hold.

## Cost

If most of a fleet loses both data and lists, it waits for an operator. A network that an earlier release founded and never started is blank too. Whoever sets `peers_file` must move the founding's file there.
A stolen node's key can stop other nodes with a forged rival, as it could silence them with a forged growth.

## What is left

These have true twins, and `docs/promises.md` again has the exception that it had at 0.3.0, and no more:

- Founders that are put back whole, or copied again from the founding, run until a later node calls. The twin is a power cut before the growth, or the first start.
- A founder that is not called is not told by one that was. It needs a majority that is not called either.

By reading: a rival cannot be proved to founders that have since removed or rekeyed the node whose receipt admits the caller. They do not trust that key. And if a node of the *fork* calls a founder that has rejoined the true fleet, that founder exits.
