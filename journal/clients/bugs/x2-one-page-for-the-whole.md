# X2: A check took the feed's first page for all of it

**Found by** a run of `.ci/run` at 0.3.0 on eight busy cores.

**How it showed.** `.ci/old_clients.py` expected two certificates in the first page, and got one with `caught_up=False`.

**Cause.** The check, and not the service. A page from the archive ends where the last checkpoint did, and the docs say that a page may have any part.

**Fix.** It reads until `caught_up`, and compares the whole. Python's `test_a_feed_names_the_outcomes_that_it_cannot_verify` made the same guess, and now gathers pages
too.

**Test.** Those two checks.

**Cost.** None.
