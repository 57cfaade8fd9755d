# Reviving a dead node

> A detached order gives a node's number to a new key. To the protocols that is a restart on an empty disk, so they did not change.

After a power cut every shard waits for every node. With two of 60 machines dead, the only cure was a write-off, then a removal and a growth, and a rebuild wherever a shard had lost its majority.
A drill showed that starting the dead nodes' keys on empty disks served within a second and kept every certificate. Only the keys were missing.

| Option | Verdict |
|---|---|
| Keep copies of the nodes' keys | Whoever holds them can take any node's place, and sign receipts. That is a central administrator |
| Witness each epoch on more than a majority, so that a sweep can do without a few | Rotations would then stop before half the fleet is down, and a shard would still need all its replicas |
| `fleet rekey` | It needs the fleet committee's shard, which is waiting for that very node |
| **A detached order that replaces the key** | Chosen |

## What it has to change

Only the transport knows keys. So the order changes who is let in, and nothing in consensus or witnessing. A peer that has missed it may still let the old machine in, but only a node's highest start is heard, as for any process that wakes after its node was started elsewhere.
`node.peers.json` counts the revivals that its list follows, so a node that then loses its disk does not go back to the old key.

It shares a write-off's checks through `Order::gives_up`: the node must not answer, nobody may still hear it, and an older roster must keep its majority. It is also refused if half the fleet would then be blank or written off.

## Why it is two orders

Clients trust a key only by the roster's history, and a detached order is in none.

| Option | Verdict |
|---|---|
| Have the shard log the revival as a version of the roster | Every released client would fail on that history, and the order's epoch may be older than the history's last |
| Show revivals beside the history | A second way to trust a key, in each client |
| **An ordinary change of roster, signed in the same file** | Chosen. It runs as soon as the shard serves |

Between the two the node votes and witnesses, and leads nothing, so that it signs no receipt. The first order is judged by the second's rules too, or a revival could be let in and never listed.

## Wrong guesses

- We first kept an empty `data/` for the new node. `cluster start --data-root` refuses to leave one behind, so there is none.
- The command's probe for a node that still answers goes by address. A new machine with the old one's name answered it, so the probe now passes over those.
- `cluster revive` took the first status that it got. Just after a power cut that can show most nodes as down, so it now waits up to a minute for them to meet.
- The first simulated revival let any two revived machines talk. One that was revived earlier then relayed the newcomer's status, and the order was refused as "still answers". Real nodes know only the keys that they were given.

## Tests

`revivals.rs` among the simulator's scripts cuts the power, kills a random minority, revives it, and sometimes cuts the power again between the two orders. 600 seeds passed. The cluster test of that name starts the old machine afterwards.
