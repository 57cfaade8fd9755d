# E30: a revival broke the chain of trust, in a fleet that said `healthy`

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** The three replicas of the fleet committee's shard died, out of nine nodes, and were revived. The other six were later rekeyed. A client with the founding's `cluster.toml` could then verify no approval.

**Cause.** The leader that logs a change of roster signs its receipt, and was taken to be trusted already. Here it was a revived node, whose key that very change admits.
Each surviving founder hid the gap, since a node adds a fresh receipt of its own to the history that it serves.

## The fix

Each node works out which keys the *stored* history shows to a reader who began with the founders, or with a restore's stand-ins (`core/src/fleet/vouching.rs`).

- If the roster lists another key, the leader of the fleet committee's shard gets a receipt for the present roster from a trusted node, and logs it. That also mends a fleet in which 0.8.0 left such a gap, while one older key still runs.
- Until then a node with such a key hands over what it leads, and a change that would leave no trusted node waits.
- The status names the nodes whose receipts do not verify, and the fleet is not healthy. That includes a revived node before the second order.

| Option | Verdict |
|---|---|
| Forbid an unlisted node to lead | The order that lists it could never run |
| Have the node where the order enters sign first | A receipt says that the order *ran*, and it may yet be refused |
| Let every trusted node send its receipt | Thousands of connections to one leader |
| The leader asks one for its history, as a client would | I built this first, since it seemed to need no level. But that reply had never travelled between nodes, and does not decode from a frame. The simulator showed it at once |
| **The leader asks one for a receipt, by a call of its own** | Chosen. The call needs level 7. The command and the record are those of 0.8.0 |
| Judge `healthy` in the command line, from the history | It cannot tell a restore's first order from this bug: both are signed by a key that they admit |

## What it cost

- Between the order and the second receipt, a client that asks only revived nodes cannot verify them. That is one round trip and one witnessed record, or 300 ms more for each trusted node that is asked while it is down.
- A fleet whose chain is broken already, with no older key left, cannot be mended: nobody can speak for the founders. It now says so. Its clients need a new `cluster.toml`, and `fleet status --clients` judges by that file.
  A fleet of one node that is given its new key *before* the order is in that state too.
- Until an upgrade from 0.8.0 is finished, the gap is only reported and kept from growing, unless a trusted node leads that shard.
- The status has one more field.

**Tests.** `revivals::a_survivor_vouches_for_the_keys_that_a_revived_leader_has_listed` runs at both levels, and checks the stored receipts as a reader would.
`the_last_nodes_that_clients_trust_are_not_removed_before_one_has_vouched` covers the guard, and `a_fleet_with_a_key_that_clients_cannot_learn_is_not_healthy` the status.

The tester's script waits for a decision of a committee whose genesis it does not give, which Python has refused since E17. A copy that gives the genesis passes.
