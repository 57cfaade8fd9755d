# J15: a rotation that waits for the fleet silences its shard's inboxes

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Six of nine nodes were down, and one shard had all its replicas. Committee A cast the last vote of a rotation, which rightly waited for a majority of the fleet.
The signer of committee B, on the same shard, then heard of none of five new decisions. Votes by hand still counted.

**Cause.** A node takes all its news of a shard in pages, in log order, under one cursor (`state/streams/inbox.rs`). The page with A's new epoch waits at the gate, and all later news lies behind it.

**Fix.** Once the fleet has witnessed nothing more for half a second, the leader turns back the pages that wait. From then on a page *withholds* each committee from its first unwitnessed notice on, and names it with that place.
The node hands the places back with each request. When the gate has opened, it is told those committees' news from there, in order. A stream that joins meanwhile is owed their live epochs, and gets `caught_up` only after them.

**Test.** `an_inbox_is_told_of_a_decision_while_another_committees_rotation_waits_for_the_fleet`, in the simulator, was expected to fail. Beside it, `withheld_news_is_told_once_and_in_order_when_the_fleet_is_back_however_many_pages_it_takes`.
On real processes, `inboxes::a_rotation_that_waits_for_the_fleet_holds_up_only_its_own_committee_in_old_and_new_streams`. Both fail without the fix, and the tester's script now passes. The simulator's inbox now carries the withheld places, and demands no news of a withheld committee.

**Cost.** Two frames of the peer protocol have one more field. The other committees' news is half a second late once, and then up to 50 ms, since a node polls while anything is withheld.
If the withheld events leave memory before the fleet is back, the shard's streams end, as after any missed news.

**What I dropped.** Telling only the live epoch afterwards needs no place, but skips the epochs and alarms between. Withholding at all times would starve a committee that keeps rotating.
