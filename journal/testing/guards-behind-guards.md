# Guards behind guards

> Why tests stopped reaching the guards that they were written for, and what reaches each now.

Most of these tests still passed for a true reason. A later fix had put a second guard in front of the first, so the first could be removed unnoticed. A model traced each. No guard was dead.

| Planted bug | What hid the guard | What reaches it |
|---|---|---|
| `a-start-matches-its-log-by-term-alone` | A restored leader logs no open before its peers answer. After a leap of its time of day, it logs nothing at all | A founding, with the time of day restored too |
| `a-restarts-gap-begins-at-the-last-entry` | The gap of a known loss has no start. A woken leader steps down if both followers have restarted. And a unanimous election drops its tail | Old disks, and one follower at a time. **The patch must keep that tail too,** so it plants two faults. The guard stays, since old logs must replay as they did |
| `half-the-fleet-may-be-blank`, `empty-founders-are-enough` | No election begins while half of a shard's disks are empty | Two tests of the witness alone |
| `node-peers-not-recalled` | The same | The founders must also stay silent once they are accepted as empty. `a_founder_that_was_called…` still passes with it, probably since the node itself refuses reads while it knows of later nodes. `founders_that_have_begun_again…` fails with it, but only because a node exits |
| `a-blank-witness-counts` | The same | Seven founders, of which only one shard's replicas are accepted as empty. With the bug, one test in `blank_witnesses.rs` is told `no_such_committee`, and the other an old epoch. The two in `starts.rs` still fail only by the status's advice |
| `an-entry-is-dated-by-a-fast-clock` | An open waits until the fast clocks are corrected | A founding, which is dated and does not wait |
| `a-failed-read-is-a-denial` | A node that reads no segment answers no peer | It fails to read one segment alone |
| `backup-takes-an-unwritten-history` | A voter that lacks its history is left out anyway | A learner |
| `a-claim-outranks-the-next-entry` | Peers settle the rivalry, and the foreign end is set aside | The segment before that end is lost |
| `repair-cannot-name-the-end-of-a-term` | The holder's own claims name that end | It had only accepted the last entry, and loses its vote too |
| `parked-polls-fill-the-router` | Overtaken frames passed for lost ones. The copies of the polls filled the leader's places, so all were answered within 2.2 s | The copies take no places since [M117's fix](../serving/bugs/m117-resent-polls-fill-a-leaders-places.md), and the test counts the polls |
| `order-outruns-its-fence` | Probably the wait until the order is stored, in which the fence gets far enough | Slower disks, and a look at the witness as the order is confirmed. The shard itself still comes to no harm |
| `consensus-forgotten-voter-wins` | `Follower::may_follow`, by which nobody follows a leader of another life that has not admitted it. We tried 11 combinations of the four checks of `is_foreign` in polls, votes and appends. The script failed in just those that lacked both this one and the vote's | The test in consensus. The script catches `a-forgotten-voter-wins-and-is-followed`, which removes both |
| `executor-newcomer-waits-its-turn` | Its two seeds no longer show it, and we did not trace why | A test of the places alone, at each turn |
| `executor-starts-on-a-late-epoch` | The seeds notice a late read only if a freeze falls into its extra second | A test that answers each read just too late |
| `feed-skips-what-it-cannot-find` | The feed also compares the first outcome that it finds with what may have been dropped | The same test. The patch removes both checks |
| `rules-thiefs-report-bars-his-revocation` | `file` passes over a thaw that revokes the reporter before it asks `settles` | The same test. The patch removes both checks |
| `store-lost-tail-unnoticed` | The check of `has_more` refuses that log too | The same test. The patch removes both checks |
| `scripts-unwitnessed-founding-stays` | Since level 7 the leader abandons each lost chain before the salvage | The same test. The patch also disables `apply_abandon` |
| `store-damage-ends-the-log` | That log is refused without either check, and we did not trace by what | `a_last_batch_that_is_lost_in_both_copies…` |
| `rules-refused-enactment-clears` | The random runs of `finality.rs` no longer show it, and we did not trace why | `one_that_is_refused_for_a_rejection_stays_so…` |
| `rules-approval-implies-nothing` | `an_approval_keeps_up…` passes even if no vote implies a report, and we did not trace why | `consents_take_no_members_place…` and four more in `thieves.rs` |
| `lineage-trusts-an-overwritten-tail` | The scripts in `readers::` no longer show it, and we did not trace why | Its test in the rules. The patch no longer names the scripts |
| `rules-certificate-takes-its-entrys-id` | No guard did. At format 7 the harness signs the id in every open, so the test mixed nothing | The same test, which now runs at format 6 too |
| `a-signed-report-ends-a-salvages-hold` | The patch left an empty set of keys, which still holds the committee | The same test. The patch now leaves no set |

## The simulator

The vetting now kills a node itself in half its runs, and CI demands that case. `a-dead-peer-condemns-a-segment` fails there.

The operator corrects a slow clock only for a request that is truly late. No planted bug shows that this bites. One that made every request wait beside any disputed clock failed one seed of 300, and by another judge. On later code it failed seeds 42, 56 and 148, each as a slow answer after a single fault. The same three failed with the lenient operator, so that still shows nothing.

The checker excuses `frozen` for a report only if it was first sent before its key's removal was reported, or before every node had the new level. The simulator tells it the latter. Two doctored histories show both, and 1,500 fresh seeds passed.

## The independent check

- Opens with references never reached the rule for `on_hold`. They do now, and a loss excuses it only until a rotation that was proposed afterwards.
- A vote cannot carry a `generation_id`. So `unsettled` for an id that is "not on record" now counts as a denial of an acknowledged item.
- `frozen` is allowed only from the old quorum's approvals, and is demanded from the reply that shows them. It is also demanded after a restore, and after the removal of a reported key.
- The old load read almost no approval while a revocation waited, and an epoch counted as possibly live from any rival's first vote. Both had to change before anything was demanded.
- The load must revoke a key that one rival accused and another only removed. Otherwise the committee stays held, and the executor misses its 45 s.

Records of builds from before the holds of M32, M36 and T1 now fail. So seven samples were recorded anew, at `948f1f38`.
