# Y143: a repeated backup waited a minute a pack for a hanging store

A model found this while testing the fix of Z31. It was a regression from 0.10.0, and was not released.

**How it showed.** One of two stores was a paused MinIO, and the other had every pack. A repeated `fleet backup` was cut off after 150 s. It took 2 s with both stores up. A thousand packs would have taken 17 hours.

**Cause.** The node checked the packs with `Shelf::scrub`, which asks every store and gives each 60 s. One good copy decides whether the backup may let the entries go.

**Fix.** `Shelf::any_good_copy` reads as a request for a certificate does. It begins with the store that last answered, and stops at the first good copy. Each store gets 0.5 s, then 10 s, and then 60 s. A pack is still lost only if every store says so and has its label. As for any reader, a good copy counts even if its store has lost its label.

**An option that lost.** Stopping at the first good copy with 60 s for each store would still cost a minute for each shard, since the node opens the shelf anew for each request.

**Test.** `a_hanging_store_delays_the_search_for_good_copies_once_and_briefly` adds up the time that a hanging store is given over 20 packs.

**Cost.** A hanging store costs 0.5 s for each request if the other gives a pack within 0.5 s, and up to 11 s a pack if it does not. With sound stores a backup reads half as much. If both need over 0.5 s for a pack, each pack takes a second longer for the two reads that are given up.
