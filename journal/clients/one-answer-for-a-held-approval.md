# One answer for a held approval, and reports beside a vote

> The client core's `Held` gives the cause and the remedy on every surface, and reviews warn of reports of theft (V4, V6). The page no longer breaks a row inside an amount (V7).

## The problem

A clearance says only whether to wait or to give up, and each surface guessed a cause from it. So `frozen` was put into words as a freeze, also while a revocation waited and after a restore. The console also kept an ended decision for as long as the epoch's number stayed the same. A hold can begin within an epoch, so an open page kept its green "approved". That was found by reading.

Reports that are too few to freeze are in no epoch, and reviews read only epochs.

[A trial on real processes](../testing/holds-and-aged-stores-on-real-processes.md) then found three more: the removal of a reported key was called an unfinished revocation, nothing named the keys that had left in a freeze, and `committee show` was silent when the witnesses could not tell.

## What was chosen

- The core's review, its `ending`, its feed, its offline verifier and the session's `Verdict` carry `Held`. The page, the command line, the executor, Python and TypeScript print it. Rust's `Turn::Held` keeps its shape, since 0.9.0 documents it, and `Approvals::reason` gives the rest.
- **One cause covers a revocation and a removal.** The ledger knows which it was, but the signed attestation has one value for both, and level 7 cannot tell them apart. A new value would change signed bytes for a difference that does not change the remedy. So the words now say what is true of both, and name the two ways.
- **A revocation comes before a freeze.** The executor had the other order. The removal of a reported key can lower the stop threshold and so freeze the committee, and the executor then advised a thaw that the service refuses. The new test of that removal found it.
- The console does not load the core, since its files are served as they are written. It has a copy of the words, and a test in the core compares them. It reads the chain since the captured epoch to find a key that left in a freeze, and so does `decision list`. The service's clearance could show that only with a new list for each committee, for chains that level 8 no longer makes.
- `committee show`, `committee history`, the review of `finish-upgrade` and the review of a pardon name the keys that left in a freeze. `show` looks only in chains of up to 256 epochs, since it otherwise reads no old link.
- `guards::reports_beside` gives one warning for each reported key, and says whether the decision rests on it. Each review of an open decision costs one more read. A rejection on the command line does not make it, nor does the page for a proposal that waits, where a veto may be in a hurry.
- `quorate sign` has no network, so the file of an approval carries the reports that stood when it was drafted. The command of 0.9.0 refuses such a file.
- A report stops no unattended signer, since one member could then halt every payment.
- The service has no list of reports across committees. Reading each of a fleet's committees would take one request for each, so `rotation alarms` and the page read those that are pinned, and the console reads the one on show.

## A row that ends inside an amount

The page wraps anywhere, so that nothing scrolls out of sight, and compact JSON has no other place for a break. An inline block around each number would keep it whole, but a browser orders such a block as a neutral character in right-to-left text. So the page and the console put a `<wbr>` before each word with a digit. A browser breaks inside a word only when its row has no other break, so only an amount that is wider than a whole row is still broken.

The [open finds](../testing/open-finds.md#holds) have what is left.
