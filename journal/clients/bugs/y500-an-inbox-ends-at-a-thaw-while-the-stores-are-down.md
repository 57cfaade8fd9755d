# Y500: a library's inbox ends at a thaw while both stores are down (open)

> It is what the fix of Y372 left. `quorate signer` goes on.

**Found by** a model tester who was given [that fix](../../storage/bugs/y372-a-shelved-open-decision-stops-a-signer.md), on unchanged processes. The build before it has the bug too.

**To reproduce it.** Let Python's `follow_inbox` hold an open decision back in a freeze. Leave that decision's entry to the shelf, by the first three steps of Y372. Move both stores away, and thaw the committee.

**How it showed.** `follow_inbox` raised `busy`, in 2 runs of 2. TypeScript has the same core.

**Cause.** At a thaw, [`inboxes.rs`](../../../crates/client-core/src/surface/inboxes.rs) reads each decision that it has held back again, and that read needs a store.

**No fix was tried.** To skip the decision would miss it without a word, and that code has no timer by which to try again.

**What to do.** Follow the inbox again. By reading, a new stream puts that decision off, and goes on.

**Test.** `test_an_inbox_outlasts_a_thaw_at_which_a_held_back_decision_cannot_be_read` in [`test_open_waits.py`](../../../clients/python/tests/test_open_waits.py) is expected to fail.
