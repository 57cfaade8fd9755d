# One answer for a held approval, and reports beside a vote

> The client core's `Held` gives the cause and the remedy wherever a committee is read, and reviews warn of reports of theft (V4, V6).

## The problem

A clearance says only whether to wait or to give up, and each surface guessed a cause from it. So `frozen` was put into words as a freeze, also while a revocation waited and after a restore. The console also kept an ended decision for as long as the epoch's number stayed the same. A hold can begin within an epoch, so an open page kept its green "approved". That was found by reading.

Reports that are too few to freeze are in no epoch, and reviews read only epochs.

## What was chosen

- The core's review, its `ending` and the session's `Verdict` carry `Held`. The page, the command line, Python and TypeScript print it.
- The console does not load the core. It picks its words by the `revocation` of the committee's read, and that is now part of what it keeps a decision under. The words are a second copy.
- `guards::reports_beside` gives one warning for each reported key, and says whether the decision rests on it. Each review of an open decision costs one more read. A rejection on the command line does not make it.
- A report stops no unattended signer, since one member could then halt every payment.
- The service has no list of reports across committees. Reading each of a fleet's committees would take one request for each, so `rotation alarms` reads those that are pinned, and the console reads the one on show. A list in the service would be the whole cure.

The [open finds](../testing/open-finds.md) have what is left.
