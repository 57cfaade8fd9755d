# M75: a node of an abandoned roster stopped the live fleet, which advised deleting its data

**Found by** a model tester, on real processes. Release 0.8.0 has it too.

**How it showed.** A fleet went back to before a growth or a rekey, and gave a roster order of its own. The abandoned node then started. Every live node exited, at every start, and said to delete its data. Doing so undid a rotation and six approvals.

**Cause.** [B22](../../consensus/bugs/b22-founders-begin-again.md)'s rule took any caller with a rival roster as proof that the called side had begun again by mistake.

**Fix.**

- A caller is a rival only if it joined after the rosters part. One that was only rekeyed or revived there is refused like any stranger.
- The message names the caller and both choices, and advises no deletion of data. `--trust-disk` with a new list keeps the called side whole.
- `--give-up-timeline` ends the split on the side that yields. It drops that side's roster from the list, and the node then waits for the caller.

**Why the nodes still stop.** Founders that were put back by mistake, beside later nodes that are live, have the same files and hear the same call. To go on would fork every chain.

**Left.** The called side is down until an operator chooses. A node that gave up a timeline with no split still remembers that timeline's nodes, until its list is deleted. So does one that such a node has called.
To forget them at every give-up would let founders with empty ledgers begin again without the later nodes.

**Tests.** `the_side_that_went_back_can_be_kept_after_a_split_and_loses_nothing` and `a_node_that_was_rekeyed_in_an_abandoned_timeline_stops_no_other`. `founders_that_began_again_and_changed_their_roster_stop_once_a_later_node_calls` now takes the other way out.

**Why the stop has no test that is expected to fail.** Its schedule is `after_a_split`, step for step. Only the operator's intent differs, and the first and last of those tests go on from it in either way. Both demand the stop, so no code could also pass a test that forbids it.
The wait for a node of the abandoned time has such a twin too: founders that were put back by mistake must wait for the later nodes that they remember.
