# E43: a replica stayed closed for what a peer had, or for what nobody needed

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes. The journal had admitted both.

## A lost segment that held a whole term

**How it showed.** The last holder lost such a segment and its twin. The old leader had every entry and lent none, so the shard waited.

**Cause.** A lender must prove that it has the same log, and no entry that was left named that term ([J16](j16-segment-with-a-whole-term.md)).

**Fix.** Something else on the disk does. Each segment begins with a copy of every replica's state, and that has its claims: the last entry that it had accepted in the present term, or knew to be committed.
So the head of the next segment names the end of the lost one. A closed replica now asks with that position too.

| Option | Verdict |
|---|---|
| Each leader's first entry names the term before it | Exact, but a new form of entry, and old logs would lack it |
| Lend whatever the lender has committed | The lost entries may be of a later life of the log |
| **The claims in the next head** | Chosen. It changes no format, and works on what 0.8.0 wrote |

**Cost.** A closed replica reads one head for each question, and may send it twice. If the term changed just before the seal, only entries that it knew to be committed are proved.

**What went wrong.** The first version asked with the claim whatever followed the hole. A test for [J29](j29-a-foreign-segment-ends-the-log.md) then found a loss: a replica whose log ended in two foreign segments got the sound one before them,
won an election with a log that no leader wrote, and an approval read `interrupted`. The claim is now used only if the next entry is a leader's first, or cannot be read. `two_foreign_segments_at_the_end_of_a_log_undo_no_approval` checks that.

**Test.** `lost_segments::an_old_leader_lends_all_of_its_term_by_what_the_holder_had_claimed`.

## A damaged entry that was never committed

**How it showed.** A killed leader's last entry, which no other node had, was damaged. The node stayed unready for good.

**Cause.** It asked for that entry by its checksum for ever. A peer's `Absent` does not say whether that peer is behind.

**Fix.** A sure replica that has committed another entry at that index now answers `Superseded`, at level 7. Any leader would cut the asker's log there, so it does that itself, after setting the store aside.
It heeds only a voter of the placement that its sure witness has, since a node that the shard has left may have slept through a later life. It never cuts below its own recorded commit.

I first meant to ask for a majority of such answers. With three replicas that needs both others, and the wait matters most when one of them is down.

**Cost.** A copy in `log.aside-N`. A replica whose peers have trimmed past that index, or that lacks more than 256 entries of one segment, still waits for an operator. So does one whose ledger has such a record.

**Tests.** `a_damaged_entry_is_dropped_once_a_voter_has_committed_another_in_its_place`. The older test demanded the wait. It is now `a_damaged_entry_that_peers_merely_lack_is_given_up_only_by_an_operator`, with the same assertions at level 6.
