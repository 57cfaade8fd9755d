# M120: One member's proposals pushed his own removal off the page

**Found by** a model tester, in Chromium.

**How it showed.** A stolen key made 210 proposals. The list then had no row for the proposal to revoke it, or for any decision of that committee.

**Cause.** Only committees took turns for the 200 rows.

**Fix.** Within a committee, authors take turns too. Rotations whose wait runs still come before those.

**Cost.** One who opens many decisions can have an urgent one left out for another member's later one.

**Test.** "nor does one member's flood hide the items of the others in his committee", in [`page.test.js`](../../../clients/typescript/test/page.test.js).
