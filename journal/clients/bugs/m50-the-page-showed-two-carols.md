# M50: The page offered a member's former key first, under her name

**Found by** a model tester. It came with the change that lets a report reach a seat which the key has left, and was never released.

**How it showed.** Carol had once replaced her key, and the present one was stolen. "Report a theft" showed two rows called carol, with the old key on top. Alice reported that, and Bob the right one, so the committee did not freeze.

**Cause.** The list merged the seats of all epochs, the oldest first, and kept no mark of which were live.

**Fix.** A key that has no seat in any live epoch is called a former key, in the list and in the confirmation, and comes last. It cost nothing.

**Test.** "a member's present key comes before the one that she has replaced" in [`page.test.js`](../../../clients/typescript/test/page.test.js), in Chromium.
