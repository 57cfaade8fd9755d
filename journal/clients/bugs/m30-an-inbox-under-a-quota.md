# M30: Under a small quota, TypeScript's inbox never gave an item

**Found by** a tester, a model that did not write the code.

**How it showed.** An inbox was pinned by geneses to 24 committees that had each rotated once. At 10 requests a second, it gave none of their 24 decisions in 60 s.

**Cause.** The core pins eight committees at once, with several reads for each. TypeScript passed the first `limit_reached` to the task, which ended and dropped its reads. A second later it began again, and spent the quota on the same reads. Python repeats only the read that was refused.

**Fix.** TypeScript now does so too, until its timeout, in every task. So feeds, watches and waits are covered as well. It tells `onOutage` at most once a second for each task.
Fewer reads at once would only have moved the limit, since one long chain can need more reads than a quota allows at a time.

**Cost.** A single read that meets a quota now fails only after the timeout.

**Test.** "a task that meets a quota keeps the reads that it has made", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js).
