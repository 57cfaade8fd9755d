# Two dead ends: a frozen fleet committee, and a node that knows nobody

> A frozen fleet committee, and a node that knows nobody.

## A frozen fleet committee

`key revoke --freeze` freezes every committee that holds the key, the fleet committee too, and a frozen one gave no orders. After a power cut with one dead
machine, every shard waits for a write-off, and a thaw needs a shard. The fleet was down for good.

| Option | Verdict |
|---|---|
| Never freeze `fleet` | Under a time lock the stolen key keeps its seat for the whole delay, and could help to admit a node |
| A detached thaw | An epoch outside its shard's log could fork the chain |
| Allow every order | A freeze would then mean nothing there, and readers of the roster's history refuse an order from a frozen epoch |
| **Allow a write-off and a rebuild** | Chosen. They are the orders that bring a shard back, and neither is in the roster's history |

Both still need the threshold. A node that answers cannot be written off, and only a lost shard can be rebuilt. So a thief who meets the threshold gains only an untrue write-off of a node that is down.

## A node that was down while all its peers were replaced

It takes calls only from its roster, and calls only that and its contacts. A local cluster shares one `contacts.json`, which hid this from our tests. On its own
machine the file is as old as the node, so the node refused every caller for ever, although it was in their roster.

| Option | Verdict |
|---|---|
| Tell the operator to copy `contacts.json` | It works, but the node stays out until somebody finds that line |
| Take any call while the node is not ready | Any stranger could then speak as a replica |
| Verify the roster's history as clients do | That starts from the founders, so a removed founder's key would count again |
| **The caller shows the later orders, with their receipts** | Chosen. The first receipt must be by a node of the roster that this one knows, which it would let in anyway |

The proof only opens the connection. It is kept in memory, and the node then learns the roster from the witnesses as usual. To write it to `node.peers.json`
would have been wrong: orders do not say which removed nodes a shard still needs, and a number that is once out stays out.

Only a node that is not ready asks, and it reads at most 1 MiB, since a stranger can answer. That is about 10,000 nodes added during one absence; beyond it, the contacts are still the way.
