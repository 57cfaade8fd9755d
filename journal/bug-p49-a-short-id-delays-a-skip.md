# P49: A skip by a short id is stored only after the whole history is read (open)

**Found by** a tester, a model that did not write the code, in the fix of P29.

**How it shows.** With 250,000 decisions in the committee, `executor skip` by the 12 digits that `status` shows took over 4 s, and a payment of 1.5 s finished meanwhile. With the whole id it took 0.2 s.

**Cause.** P29's fix looks for a twin in the whole history, even if the state has one match. It stays, since the old bug skipped the wrong approval and said nothing.

**What would mend it.** `status` could show whole ids, or what matches could be paused during the search. Neither has been tried, and there is no test.
