# Z54: the page took a failed read for an empty list

**Who found it.** A model that used the page and the console of `6d96dea4` in Chromium, with five nodes, a gate and a relay. It wrote steps, and no scripts.

| How it showed | The cause | The fix |
|---|---|---|
| History said "There are none" in an outage, and stayed so (2 of 2) | A failed read and an empty one gave the same lists, and the view read once | A committee's lists are absent until they are read. Each committee is tried by itself until it answers, and the view says which are not known |
| Report a theft stayed on its error, and could say that she has no seat | The same | It keeps trying until she picks a key. So does the page's first read |
| A failed vote's message stayed after the outage | Nothing replaced it | It gives way to "The service answers again" |
| "Nothing waits for you" for 57 s after her token was narrowed | A stream silently leaves out what its token may not read, and the token was checked each minute | A list counts as whole only once a check of the token has *followed* it. The old list stays until then |
| A stop after a restart read "stopped" in History and the console, and `interrupted` elsewhere (2 of 2) | Those two took a stop among the votes for the outcome | `words::standing` in the client core words a decision's outcome for the page's item, its History and `decision trace`. The console goes by the outcome, and a test compares its copy of the advice |
| History hid a payment that she could still stop | It read the stoppers of the live epoch | It reads those of each decision's own epoch |
| A replaced address still read as "Acme" | See [Z11](../../payments/bugs/z11-a-review-named-the-wrong-payee.md) | |

The report proposed to check the token only before showing an empty list. A list that has other items would then still lose the takeover in silence, so each list is checked. A check *before* the list proves nothing, since the token can be narrowed between the two.

**The tests** are the last five of `page-payments.test.js`, and the console's "a stop of a decision that is interrupted is not taken for its outcome", all in Chromium. The token is narrowed on a real node, by SIGHUP. The outage and the interruption are given by the browser's interception of requests. No test covers the failed vote's message or the first read.

**The cost.** An open Waiting view asks for one attestation for each 200 pins with every list, where it did so each minute. To bound that, a list lasts 10 ms longer for each pin: 3 s with a few, and 13 s with a thousand. New items still come at once, by the stream.
