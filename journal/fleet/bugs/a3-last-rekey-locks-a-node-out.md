# A3: Replacing every node's key in turn locked the last node out

**Found by** a tester of the operator's tools, a model that did not write the code. 0.3.0 does the same.

**How it showed.** In a fleet that had grown or been restored, each node's key was replaced as the docs say, with no fault. The last node held the roster's key and never came
back, even after a restart. 4 runs of 4. It came back if `contacts.json` was kept current by hand.

**Cause.** A node is cut off before it learns the order that replaces its key, so its own roster lists it under the old one. It took that for a roster from before it had joined, and
so preferred its contacts, whose keys no order updates. It then refused every peer's true key, and would have let in the replaced ones.

**Fix.** The contacts come first only if the roster lacks the node's number. The node's own key no longer matters to who its peers are.

**Test.** `keys::a_node_whose_contacts_have_all_changed_their_keys_comes_back_under_a_new_one` failed before the fix, at the last node.

**Cost.** None. A node that also missed changes of its peers' keys learns them [from a caller](../ways-back.md#a-node-that-was-down-while-all-its-peers-were-replaced), as any other does.
