# Y19: The console denied proposals, and showed a held approval as plain

**Found by** a tester, a model that did not write the code.

| How it showed | Cause | Fix |
|---|---|---|
| Find answered "no such decision or proposal", or `interrupted`, for a proposal's id | It asked only for a decision, and an id does not say which kind it names | Every lookup by id finds either kind, and one page shows whichever it is. It says that there is none only if both routes do |
| The history showed a held approval as "approved" for 15 s | A search of the history is costly, so that page ignored events | The page follows events and reads the live epoch. It searches again when the epoch or the generation has changed, since nothing else changes a clearance |
| A key's page listed no proposal while one would revoke it | The service listed by seat, and the key had already left | `proposals?key=` also gives those that would revoke the key. With `alarming` it does not, because a watch uses that list, and would never hear how such a proposal ends |

Searching at each event was the simpler way for the history. It was not taken, since a busy committee would then be searched every second by every open tab.

**Tests.** One for each row, in [`safety.js`](../../../crates/server/console/test/safety.js). Each failed without the fix.
