# W3: a stranger's invitations made the pager drop a real recovery's alarm

**Found by** a tester, a model that did not write the code, on real processes. The fix of [W2](w2-invitations-delay-an-alarm.md) caused it, and no release had it.

**How it showed.** A stranger invited Alice's key 1,200 times, and then a real recovery invited it. That alarm was printed, never paged, and counted as told. The 1,002 pages also wrote 704 MB.

**Cause.** At most 1,000 alarms of invitations were owed, and one notice stood for the rest. Each page saved the whole state, with all that were owed.

**Fix.** The bound and its notice are gone. While over 20 invitations are due, the state is saved only every 5 s. The position and what is owed are saved together, so an older state repeats alarms and loses none.

A bound for each committee was rejected, since a stranger can found many. So was counting invitations towards the pager's limit: 10,000 of them would bring W2 back.

**Test.** `no_flood_fills_the_pager_and_none_of_it_is_dropped`, in `pager.rs`, failed before. It replaces the test of the bound. The tester's script holds, and it alone measures the writes.

**Cost.** If a stranger invites faster than the program pages, the state and the watch's memory grow, by about 1 kB of state for each alarm. Invitations are paged in order, so a real one waits behind his, as in 0.5.0.
Under a flood, a restart repeats the last 5 s of pages.

**A second way.** The same tester had the program hang on a few alarms of a seat. One of their retries was then always due, and went before every invitation. Now an invitation has the turn after each such retry that fails.
Putting every new invitation first would let a flood delay a seat's retry. `an_invitation_passes_alarms_that_are_refused_and_always_due` failed before.

**Still open.** Committees now take turns, but a real invitation waits for one alarm of each that a stranger has founded. Nothing tells his from a real one. `a_strangers_many_committees_keep_no_real_invitation_waiting` is expected to fail.
