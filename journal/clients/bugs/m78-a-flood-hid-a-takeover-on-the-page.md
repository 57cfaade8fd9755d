# M78: One key's proposals pushed another committee's takeover off the page

**Found by** a model tester, in Chromium.

**How it showed.** One guardian opened 200 recoveries. The list then had no row for a takeover whose wait ran in another committee.

**Cause.** Both had one rank, ties went by a deadline that the proposer chooses, and the list was cut across committees.

**Fix.** Committees take turns for the 200 rows. A rotation whose wait runs comes first, by when it takes effect.

**Cost.** With items in over 200 committees, only the most urgent of each is shown.

**Test.** "no flood in one committee pushes another's items off the list", in [`page.test.js`](../../../clients/typescript/test/page.test.js), failed before.
