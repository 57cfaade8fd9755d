# H9: Guardians were not counted, so parked proposals passed the memory budget

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A tenant parked proposals that named 1,000 guardians: 640 MiB on every node. A page of such a committee's history passed the largest peer frame, so
only the leader could give it.

**Cause.** A dozen places each took an epoch's size to be its number of members.

**Fix.** `Epoch::size` counts members, guardians and revoked keys, and `Link::size` adds signatures and vetoes. Pools, prices and pages use those. Most already used the
first; the last that counted members were the list of committees, the cost of a witness's read, the rate of rotations and the test for slow entries.

**Test.** `sizes::proposals_that_name_a_thousand_guardians_stop_no_node_and_are_listed_in_pages`: the pool refuses before 200, and a page holds four. It was not seen to
fail, since `Epoch::size` came first. The first case for memory passes. That for pages now stops at its own set-up, which the pool rightly refuses.

**Cost.** A page of a chain counts signatures too, so it holds about half as many large links.
