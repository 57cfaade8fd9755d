# R12: A reinstalled node of a restored fleet dialled the lost fleet

**Found by** a tester, a model that did not write the code.

**How it showed.** A fleet had grown before its backup. After the restore, a node that lost its data and `node.peers.json` called the lost nodes' addresses, and never joined. If its peers had new keys, no restart helped.

**Cause.** A caller shows such a node the orders that it has missed. Those name the lost nodes, and nobody put their stand-ins in their place. Nor did the stand-ins' receipts count, which vouch for the later orders.

**Fix.** What a caller shows is read through the stand-ins, as the roster is everywhere else. A stand-in's receipt counts if its number is later than the roster that the node knows, which is then from before the restore.

**Test.** `restored_fleets::a_reinstalled_node_of_a_restored_fleet_finds_the_stand_ins_of_nodes_that_had_joined` fails without it. With one shard it did not, since the reinstalled node had signed the receipts itself.
Both forms of the tester's script now hold.

**Cost.** Until it has caught up, such a node takes the word of a stand-in that has since left, as a founded fleet's takes a founder's.
