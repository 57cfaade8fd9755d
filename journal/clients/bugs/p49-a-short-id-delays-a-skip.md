# P49: A skip by a short id is stored only after the whole history is read

**Found by** a tester, a model that did not write the code, in the fix of P29.

**How it showed.** With 250,000 decisions in the committee, `executor skip` by the 12 digits that `status` shows took over 4 s, and a payment of 1.5 s finished meanwhile. With the whole id it took 0.2 s.

**Cause.** P29's fix looks for a twin in the whole history, even if the state has one match. It stays, since the old bug skipped the wrong approval and said nothing.

**Fix.** Before it searches, the command writes its digits to a file beside the state, and holds that file's lock. While it does, the executor ends and withholds every payment that fits them.
A skip is final, so storing it first and looking for a twin afterwards would not do. A stay ends with its command, even one that is killed, and so needs no new format of the state.

**Test.** `executor::programs::a_skip_by_digits_stays_its_payment_for_as_long_as_it_searches_the_history` failed before. A relay that never answers for the history stands in for a long one.

**Cost.** The executor looks for that file at each save. A skip that is then refused has cut a running payment, which is given again. A skip by digits asks for its confirmation before it checks them.
