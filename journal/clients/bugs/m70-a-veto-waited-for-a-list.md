# M70: A veto first listed every open decision

**Found by** a model tester, a few lines below [M65](m65-a-search-for-twins-kept-out-a-removal.md).

**How it showed.** A hostile majority opened 150,000 decisions, and then a takeover with a lock of 30 s. Over 4 Mbit/s, `rotation veto` took 36 s, and the takeover executed.

**Cause.** Each proposal and each vote on one listed the open decisions, only to warn of those in which a leaving key has a part. A failure of that list failed the vote too.

**Fix.** Only a proposal and an approval read it, and for three seconds at most. The review then says that it could not be listed.

**Cost.** That warning names no decisions in a committee with very many.

**Left.** By reading, `key revoke` still lists them, as [P45](p45-a-thief-delays-a-file.md) says.

**Test.** `no_step_of_a_removal_waits_for_the_list_of_open_decisions` failed before.
