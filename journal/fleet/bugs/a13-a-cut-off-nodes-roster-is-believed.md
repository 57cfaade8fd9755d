# A13: Commands believed the old roster of a node that was cut off

**Found by** a tester, a model that did not write the code.

**How it showed.** One node was cut off from its peers, and clients still reached it. `fleet retention`, `limits` and `nodes` showed its old values. `fleet retention forever` named its old version, so it equalled an
earlier order, was "done", and changed nothing: the fleet went on deleting. `cluster remove` stopped two nodes that this node had never heard of, and gave no order.

**Cause.** A node gives no status once another reports a later roster, and the commands took that for proof that a status is current. A node that reaches nobody hears no such report. The client's second opinion
made it worse, since it put the other nodes' reports beside the old map.

**Fix.** `Client::confirmed_fleet` takes a status only if the serving leader of the fleet committee's shard and a majority have reported in it, and otherwise asks another node. All that orders by the roster's version,
shows a setting, prepares, removes or distrusts goes by that. The second opinion now keeps the newer map. `rebuild --lost` says that no shard is lost only on a majority's word.

| Option | Verdict |
|---|---|
| The node gives no status without a majority | The status is needed most in an outage. So are write-offs and rebuilds, which the node that takes them judges again |
| A majority of the newest roster | Nodes that were added and never started could then not be removed. The roster that still witnesses the shard counts too |
| Fall back on a node's map, as `fleet add` did | Kept only for a fleet of one |

**Tests.** In `deposed`, `no_setting_is_shown_or_ordered_on_the_word_of_a_node_that_missed_an_order`, `no_node_is_stopped_as_removed_on_the_word_of_one_that_never_heard_of_it` and
`a_node_that_is_cut_off_is_passed_over_for_one_that_has_todays_roster` failed before. `nodes_that_were_added_and_never_started_can_be_removed` guards the second row. Both of the tester's scripts now hold.

The tester also suspected that `cluster prepare` took that node's word alone for the fleet's tokens. It did: `no_node_is_prepared_on_one_nodes_word_of_whom_the_fleet_lets_in` failed before.

**Cost.** While the fleet committee's shard or most of the fleet is down, those commands wait for their timeout and fail, also with `--out`. `fleet status` still answers.
