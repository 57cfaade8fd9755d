# A2: A large node number made every status exhaust a node's memory

**Found by** a tester, a model that did not write the code, before 0.4.0 was released.

**How it showed.** `fleet add` of a node with the number 4,294,967,294 was accepted. Each node that then took a status or an order allocated without bound.

**Cause.** The nodes that a poll excuses were collected from every number below the next free one. A restore did the same for the nodes that had left.

**Fix.** Both take the nodes that the roster has listed. And the node where an order enters refuses one that skips into the upper half of the numbers, since none is used twice.

**Test.** `orders::a_large_node_number_costs_nothing_and_the_last_ones_are_refused`.

**Cost.** A numbering scheme must stay below 2,147,483,647.
