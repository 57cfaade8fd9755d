# E48: Python's `Decision.wait` failed against nodes of 0.7.0

**Found by** a model that did not write the code.

**How it showed.** The wait raised `` unknown field `links` ``.

**Cause.** The core asked for the roster's history in pages, which those nodes do not know.

**Fix.** If the first page is refused as invalid, the core asks for the whole history. That covers TypeScript too, and costs one more request against such a node.

**Test.** `test_old_nodes.py`, in which a proxy answers as the old node does.
