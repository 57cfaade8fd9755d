# Y390 and Y391: one disk of a copy that changed its roster won

> The census now also protects the original from a copy that has shrunk or grown, unless the copy's disks are half of the nodes that it kept.

**Found by** a model tester who was given [the mends of the census](y360-faults-of-the-census.md), on unchanged processes.

Each recipe begins alike. Copy a fleet's disks, let the original approve a payment on each shard, and cut its power. Run the copy, change its roster, and stop it. Then start the original with the copy's disk on one node.

| | How it showed | Cause |
|---|---|---|
| Y390 | The copy shrank from five nodes to four or three. The other shards said `FORKED`, but the fleet committee's served the copy's ledger, and its payment read `interrupted`, in 6 runs of 6 | A node that lacks the roster got that ledger once most nodes had answered. Objectors counted as having answered |
| Y391 | The copy grew from three nodes to four. Nothing said `FORKED`, and the status advised writing off the copy's new node. Every payment then read `interrupted`, in 3 runs of 3 | Since Y361's mend the objectors had to be most of every roster in use, and two are no majority of four |

## The fix

A comparison is *contested* while some node objects, and the objectors with the silent nodes are most of every roster in use.

1. While it is contested, nobody gets the roster ahead of the comparison's end. Nor does [a status spare anyone](y267-a-status-ends-a-comparison.md).
2. If the objectors are also most of the roster that some answering node has as its newest, it is *disputed*. Then not even an order ends it. After five seconds the status says `FORKED`, and first names the silent nodes to start.
3. That note lapses five seconds after enough of them have answered. So the holder tells the objectors by a message of its own, since gossip never forgets a fork.
4. An objector that lacks the roster is asked again and again. Otherwise it would still count after it had given up its timeline, and the copy could not be kept.

## Why Y361 does not come back

In Y361 two of three founders go back to before a growth to seven, and one newcomer is dead. That is three of seven, so nothing is contested.

If most newcomers are down too, the running disks are just those of Y391, so both must wait. `FORKED` then shows until the newcomers start. If they never can, most disks are lost, and the operator gives up the founders' timeline.

With no objector nothing has changed. That covers every power cut, wipe, growth and upgrade, and every rollback that a node notices. A second model attacked the rule on paper, and asked that the status name the silent nodes before it offers a choice.

## Cures that were weighed

| Cure | Fault |
|---|---|
| Hand out no ledger while the comparison shows a fork | A majority has answered before a majority has objected, so the ledger would often be out by then |
| Count the written-off nodes as objectors, once an order names them | The status would go on advising the write-off, and the nodes would have taken the copy's roster |
| Note a dispute as any other fork | Founders that start before the newcomers would bring back Y361, until every node had restarted |
| Say `FORKED` whenever it is contested | One rolled-back disk would raise it in every slow start of a fleet |

## Cost

By calculation there is none without an objector, in a fleet of any size or across regions. In a dispute each holder sends each objector one small message for each try of its comparison.

An objector that lacks the roster is now silent in the status while so many nodes are down that the comparison is contested. If they are dead, which is past the bounds, its disk must be given up before an order can pass.

## What is left

The copy wins if its own disks and the empty ones are half of the nodes that it *kept*, such as two disks of five after a shrink to three. The same running disks arise within the bounds, if a fleet shrinks to three and one of those goes back. Only the removed nodes could tell, and no fleet can wait for them. `nor_does_a_copy_win_that_has_most_of_the_nodes_that_it_kept` is expected to fail.

An operator who starts the copy's newcomers on empty disks also chooses the copy. The status warns of that.

## Tests

In `denials.rs`, `a_copy_that_has_shrunk_or_grown_shows_as_a_fork_and_no_write_off_lets_it_win` draws both sizes, the copy's disks and how long it ran. Each rule has a planted bug. Beside it are `a_fork_that_rests_on_silent_newcomers_ends_when_they_answer` and `a_copy_that_has_changed_its_size_can_be_kept_too`.

On real processes the tester's scripts now show `FORKED` and keep every payment, from five nodes to four, three and six, and from three to four and seven. The script for a growth had left the copy's `contacts.json` in place, so the fleet rightly waited for a node that may have joined. It now puts the original's back.
