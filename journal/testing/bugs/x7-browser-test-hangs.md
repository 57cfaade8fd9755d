# X7: A browser test hung for good

**Found by** a run of the console's tests beside a busy machine.

**How it showed.** "the field takes an id or a reference" printed nothing for seven minutes, with the browser and the cluster idle.

**Cause.** By reading, since the page could not be inspected: `moveBy` asked the page to listen for a change of address and pressed Enter without waiting, so the change
could come first. Its wait had no limit.

**Fix.** It waits until the page listens, and gives up after a minute, as the other waits do. If the cause was the console's after all, the test will now fail and say so.

**Test.** The console's own tests.

**Cost.** None.
