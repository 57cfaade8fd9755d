# C12: a trim outlives the entry that allowed it, and a history omits items with no gap

**Found by** the simulator, with seed 52019826 at `0a2ef924`, and 53022150 at `4e320eb5`.

**How it showed.** An `Age` entry put some history past the retention, and the replicas dropped it at once. 150 ms later came a power cut, two of three disks were wiped, and the end of the third's log was zeroed.
The entry was lost. A history then left out the dropped items and named no gap for them, until the next step of age.

**Cause.** A retention gap comes from the state alone, and the store may have been trimmed further than the state knows. The items were really past the retention, so nothing is lost early. Only the gap is missing.

**Fix.** After a recovery, a history also asks the store where it begins (`state/lost_trims.rs`). It changes no state and no format, and copies and backups already carry what it reads.

| The store shows | So the retention's gap also covers |
|---|---|
| A base with a stamp that the state has not forgotten. Only a trim leaves one | All up to that stamp, by no clock |
| A kept checkpoint before its first archive file. It was trimmed there, or had archived nothing | What is up to that checkpoint, and was a retention old at the recovery |

**Cost.** After an outage in which history came of age by the clocks, a retention gap may cover items that are still listed: at most the oldest two sixteenths or so.

**Tests.** `full_disks::a_history_owns_up…` reach that state by another way: a full follower trims on its leader's word, and the other two are rolled back.
The first two failed before the fix. `a_power_cut_puts_nothing_young_past_the_retention` failed on its first draft.
A dropped decision reads `interrupted` by its id, and the feed names a retention gap. Its reference is free, as the retention allows.

**Still open.** An open decision holds the base back, and then only the second row applies. It misses the trim if the clocks also went back at that restart, or the retention has since been lengthened.
`…_though_the_log_is_whole_and_the_clocks_go_back` is expected to fail.

| Other cure | Fault |
|---|---|
| Name a gap when the log lacks its first entry and the state has forgotten nothing | Tried. It cannot see any later trim, and knows no end for the gap |
| The second row without the clocks | Not tried. After any power cut, a shard that began quietly would call its first items past the retention |
| Trim only once a stored checkpoint has the entry | Not tried. A full follower must trim before it can store anything |
| Have the store keep the highest stamp that it has trimmed by | It would close the rest. The stamp must also go with copies of the history and with backups. That is a new data format, and was not begun |

**Closed in 0.8.0,** by [the uptime](../../rules/uptime.md), which replaces all the above. Each cohort notes the index of its first checkpoint that archived anything, and is a gap once the store's archive begins after that. The tests that were expected to fail now pass.
