# A second reading of the last changes in 0.8.0

> Five late changes were read against the code that they replaced. We found no wrong answer, one needless refusal and one stricter read.

The reader was a model that had written none of them. A check is by reading alone unless it says that something ran.

## What we found

**A full line of foundings paced its own credential's opens.** A founding that the line turned away told the pacing that the node was full. After ten seconds of that, a queue took 50 of a burst of 1,000 opens.
Such a founding now never reaches the pacing. `a_full_line_of_foundings_sheds_none_of_its_credentials_opens` failed before. The [flood's figures](../serving/floods-of-foundings.md) were measured before this change.

**A walk back through a chain now fetches the pinned epoch too.** We restored a fleet at epoch 3, with a pin at epoch 4. `rotation show` of an old proposal worked at `b63dce23`, and now exits with 3 and "the chain ends at epoch 3".
We left that, since a machine that has seen a lost epoch is meant to refuse the older chain. The message could name the rewind, as `committee show` does.

## What held

| Change | Why it holds |
|---|---|
| Chains and certificates are checked only in the client core (`18926881`) | Each old check has a counterpart: a page's committee and numbers, parent hashes up to the pin, a certificate's id and epoch, and its receipt's giver. Revoked keys are judged by code that did not change. On a running node, every past epoch was shown, a chain verified, and a wrong `--genesis` was refused |
| Foundings wait before they are checked (`48b7aab6` to `69ba2d10`) | A held founding already has its ticket, so it counts against the limits. The timer runs while either line holds anything, and the first in line passes whatever its price. Reports and enactments never join the foundings' line. On a crowded machine, held reports and proposals by slow keys leave their own line up to eight times more slowly, but still take turns by connection and signer |
| Slow links, and a patient sweep (`580b4776`) | A link must still add up 1,500 ms of excess before any handover. Only a roll call's origin asks again, and at most four nodes at each deadline. Each answers anew. A direct answer has no position in the tally, so that node may be asked again, within the same bound. We ran no large fleet |
| A stream outlives missed news (`a7c05ded`) | A spared stream has no letter, debt or alarm from that shard. It joins a new list from the start, before `caught_up`. It can miss only what ended before that list, as a stream opened then would |
| Backup version 4 (`e40ae1b6`) | The five backups among the fixtures, of versions 1, 2 and 4, verified and restored. A new backup by 0.7.0 restored and served, and 0.8.0 refused to replace it. Version 3 takes the same path as 2, and was not run |
