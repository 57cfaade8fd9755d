# J24: One lost entry stopped its voters' inbox streams for a whole shard

**Found by** a tester, a model that did not write the code.

**How it showed.** The entry that opened a decision was damaged on every replica. While that decision stayed open, its voters' signers voted on nothing in that shard, and the status said `healthy`.

**Cause.** The missing request failed the whole page of notices. [J5](../../storage/bugs/j5-two-dead-entries.md) had mended only the feed and backups.

**Fix.** A page leaves out a decision whose request is known to be lost everywhere. Any other failure to read it still fails the page. That includes `past_retention`, which the tester proposed to pass over too:
an open decision keeps its entry, so another replica may have it.

**What that left.** No inbox stream named that decision, so `caught_up` claimed too much. At level 7 a stream gives the notice `lost` in its place. The signer logs it, and the libraries report it as a notice that they leave out.
Clients of 0.8.0 pass over it. The test now demands it over HTTP; the signer's and the libraries' words have no test.

**Test.** [`an_open_decision_whose_entry_has_no_good_copy_stops_no_inbox`](../../../crates/quorate/tests/users/backup_files.rs)
