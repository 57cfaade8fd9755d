# Z36: Whole certificates on a sound shelf could not be had

**Found by** two models, one reading the design and one testing stored data.

## One with many votes

**How it showed.** A decision had 90 votes, with about 1 MB of other traffic between each two. Once it was shelved, its certificate answered `busy` for as long as one asked: 15,252 fetches in 40 s. With 50 votes it took 0.2 s.

**Cause.** A lookup stopped at its first miss, and began again from nothing. Each miss read 1 MiB into a cache of 64 MiB, so the 65th fetch evicted the first.

**Fix.** The node keeps what it has collected of a halted certificate, which is its open and its signatures so far. The next try goes on from there, and needs only one entry in the cache at a time.

The report's cure was to keep the fetched entries with the parked request. That fails twice at the limits: a thousand votes would pin a thousand entries, and their fetches outlast the request, whose retry would start from nothing. A cache that evicts the least recently used only moves the limit. Our first build changed nothing, because the wrapper that hides abandoned records did not forward a method that has a default.

**Test.** `a_certificate_is_given_though_its_votes_lie_in_more_of_the_shelf_than_the_cache_holds`, with a planted bug. Its fetches also take several requests' time. It runs at the simulator's small sizes, and not at the product of the real limits.

**Cost.** Up to 128 halted certificates on a node, each with a payload and its votes: about 30 MB at the limits. The fetches are still one after another, so a thousand spread votes take a thousand round trips to a store.

## One that was damaged only on the nodes

**How it showed.** An entry was in both stores and within the window, and was damaged on every node. Its certificate read `interrupted` until the nodes dropped their bad copies.

**Cause.** Repairs asked only peers, and a lookup asked the shelf only for entries before the log's first.

**Fix.** When no peer lends an entry that is in a pack, the repair takes it from there. If the stores are down the node stays ready, and a lookup waits for them as it does for any shelved entry.

**Test.** `an_entry_that_is_damaged_on_every_node_is_repaired_from_its_pack`, with one replica and with three, and a planted bug.

**Cost.** None while nothing is damaged.
