# M82: An owed approval of a lost committee stopped a feed for all

**Found by** a model tester.

**How it showed.** A bookmark owed a frozen approval, and a restore lost its committee. Each run of the TypeScript feed then threw before any page, even with `allowGaps`.

**Cause.** The payer read the committee before the approval, and took only the second read's refusal for a loss.

**Fix.** A committee that is owed an approval and does not exist is the gap `loss`. If a stranger has taken the name, it is [set aside](m81-what-reading-had-found-in-the-clients.md). This cost nothing.

**Test.** "an owed approval of a lost committee is a gap, and stops no other", in [`faults.test.js`](../../../clients/typescript/test/faults.test.js), failed before.
