# C12: a trim outlives the entry that allowed it, and a history omits items with no gap (open)

**Found by** the simulator, with seed 52019826 at `0a2ef924`.

**How it showed.** An `Age` entry put some history past the retention, and the replicas dropped it at once. 150 ms later came a power cut, two of three disks were wiped, and the end of the third's log was zeroed.
The entry was lost. A history then left out the dropped items and named no gap for them, until the next step of age.

**Cause.** A retention gap comes from the state alone, and the store may have been trimmed further than the state knows. The items were really past the retention, so nothing is lost early. Only the gap is missing.

**Tests.** `full_disks::a_history_owns_up_to_a_trim_that_the_log_has_lost` and `…_a_second_trim_…` are expected to fail. They reach that state by another way:
a full follower trims on its leader's word, and the other two are rolled back.

| Asked after a first trim is lost | Answer |
|---|---|
| A history | Omits the decision. Its only gap is that of the restart, which begins later |
| The decision, by id | `interrupted` |
| The feed | A retention gap. It too relies on the log's first entry being gone, and was not tried after a second trim |
| The reference | `no_such_item`, and a new open is given a new decision. The retention had freed the reference, but no gap says so |

| Cure | Fault |
|---|---|
| Name a gap when the log lacks its first entry and the state has forgotten nothing | Tried, and it passes the first test. It cannot see any later trim, since the state has then forgotten something. It also knows no end for the gap |
| Trim only once a stored checkpoint has the entry | Not tried. It would cover the seed, but not the tests: a full follower must trim before it can store anything |
| Compare the stamp of the store's base with the state's `forgotten_before` | Not tried. The base stays behind the trim while an open decision needs an old entry |
| Have the store keep the highest stamp that it has trimmed by, and refuse or name a gap while the state is behind it | It looks like the right one. The stamp must also go with copies of the history and with backups. That is a new data format, and was not begun |
