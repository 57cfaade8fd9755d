# Write-offs and revivals take turns

> Nodes agree on each write-off and revival by adding intents to their set of detached orders. The survey that they already had is an atomic snapshot, so consensus needed no ballots and no new message (E33).

## The problem

A detached order is in force on any node that holds it. [E33's entry](bugs/e33-an-accepted-order-did-nothing.md) left one case: a node stores an order and is cut off, another revival is accepted, and the node returns. The old order then shuts out the new machine. Two of the simulator's scripts showed it, and were expected to fail.

## Options

All but the chosen one were weighed by reading.

| Option | Verdict |
|---|---|
| A revival voids an earlier write-off | It mirrors the bug: a late revival then undoes an accepted write-off |
| Rank each order above those that a majority has seen, and let the highest win | The late order is still in force for a while on nodes that have not met the winner. One of those may hold an election without the new machine, which cannot be undone |
| One round of intents, and then the order | It is safe, but two rivals that each reach some nodes block each other for ever. Nobody can tell which of them an absent node has put in force |
| Single-decree Paxos for each node's number and key, as a review proposed | It needs a promise stored on each node, two messages, and fields in the status. An order can also name many nodes, so it would have to win many decrees at once |
| **Rounds of intents within the set of orders** | Chosen |

The first fix of E33 already had a survey ask whether most nodes have stored *exactly* this node's orders. Each node's set only grows, and two majorities share a node, so any two sets that pass are ordered by inclusion. That is an atomic snapshot, and on one of those, consensus is a race of rounds: an order wins once it is alone in the last two.
An intent is one more member of the set. So storage, gossip, repair and the digest in the status all serve it unchanged. `crates/core/src/fleet/turns.rs` has the rules and the proof.

All write-offs and revivals share one sequence of turns, since an order can name any nodes. A turn's number is the count of such orders in the set, so it is not stored apart.

## Details that took thought

- **Only its own request promotes a first round.** If any node did, an order that timed out early would wait in the set, and could hit its node a year later. For the same reason any node finishes a second round within seconds, with no request.
- **A request waits for a turn that is under way before it is checked.** That turn's order may be its own, which must not be refused and then take effect.
- **A second round from an abandoned timeline** would be carried out by whoever learnt of it. So a witness withholds it, as it does an inherited write-off.
- **My first intent held a boxed order.** The recursive type made the compiler's incremental cache panic, and would have let stored bytes nest without bound. An intent now holds the order's fields.

## The attack on paper

Another model attacked the design before it was built. It accepted the proof, and aimed at the claim that confirmed sets are ordered.

| Its schedule | Result |
|---|---|
| The roster grows during a turn, and a majority of the new one lacks the intents | A step now also needs a majority of the roster that still witnesses the fleet committee. A change of roster waits while a turn is under way |
| A successor with an empty disk helps to confirm a set that lacks the turn | Blank nodes do not count, and a successor is blank. That stalls nothing new, since an order's authority already needed such a majority |
| A losing rival leaves force, and lowers the turn's number | The number counts the orders that are held, and not those that won |
| An order takes effect by itself after its deadline, or after its node has come back | True once most nodes hold its second round, and no more than before: its answer was `unknown` |
| An order that is taken at level 7 shifts the turn | It can be late, as in 0.9.0. The rule that ranks rival revivals stays for it |
| Rounds are not bounded | Each needs two nodes that step on different sets at once. Nodes choose the same order from a round, so rivalry soon ends, and I set no bound |

## What it costs, and what is left

A write-off or a revival takes two more surveys, and is stored three times.
The order of the sets rests on most disks. If the nodes that two majorities share are rolled back without knowing it, while the other holders are out of reach, rivals can both be in force. The fleet then behaves as at level 7.
`rivals.rs`, which keeps two write-offs from adding up to half of an older roster, is needed at level 7. Turns should make it needless once that level is gone.

## Tests

The two scripts now cut the first node off at each of its three steps. After one or two, the later revival is accepted and stands. After three, the first order is in force on that node, so the others finish it and refuse the revival.
A unit test races three orders with stale sets and hidden writes. The simulator's stage `late_orders` draws one or two late orders, with power cuts and wipes.
Seeds 74,000,000 to 74,001,999 passed. The late order was void in 93 of them, and was finished by the others in 120. With turns taken out, 4 of seeds 0 to 149 fail: 7, 12, 33 and 84.

Two older scripts asserted what level 7 does with an order that only one node holds. They still do so at level 7, and demand at level 8 that the others carry the order out.
