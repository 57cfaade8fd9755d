# V2: Back hid a new alarm

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Back restored a place below an alarm that had come meanwhile. A committee with over 1,000 open decisions did not show its newest first.

**Cause.** The place was restored whatever had changed, and the list was cut before it was sorted.

**Fix.** Alarms stick to the screen while one is new: [console](../console.md#a-new-alarm-stays-on-the-screen). The newest decision is first.

**Tests.** The record does not say whether each was seen to fail without the fix. There is no script on real processes.

- [`a new alarm is on the screen after Back, and while the reader is far down`](../../../crates/server/console/test/safety.js)
- [`of over a thousand open decisions the newest is first, and the older follow`](../../../crates/server/console/test/safety.js)
