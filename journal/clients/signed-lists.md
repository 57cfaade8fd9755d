# The nodes sign the list of an export's decisions

> Whoever handed over an export could delete an approval and lower one unsigned count (V8, T23). An export now carries a signed listing for each page of the history, and `verify` demands that they leave nothing out. An export with no list exits with 6, since an old file and a stripped one can be equal.

## The problem, and how we knew

A study of a custody firm's use removed one approval from an export, lowered the count of lines, and `verify` exited with 0. It warned that completeness was not verified, but it gave the same warning for a whole file. Each certificate had a receipt, and nothing covered the set.

## The options

| Option | Verdict |
|---|---|
| Compare the export with the payer's own record. The study found the missing payment so, in ten lines | It finds only what was paid, and needs a second file that the auditor trusts |
| Replicas keep a running count and hash of each committee's outcomes | It adds replicated state to the path of every decision, and needs a level. It would not cover earlier history, and the order of outcomes is not that of a period of openings |
| A node signs one digest of the whole list | The node would have to read the whole period in one request, or keep state between pages |
| A node signs a digest of each page, and the verifier rebuilds the page from the certificates | It saves about 150 bytes for each decision. But a decision can end between its listing and its fetch, and the error could not name what is missing |
| **A node signs each page's rows, with where the page begins and ends** | Chosen |

The node where the request enters makes the ordinary read of the history and signs it, as for an [attestation](signed-reads.md). So no shard changed, and it works at level 7. A page's range comes from its `after` and `next`, and never from its rows, because a page may end early or be empty. The node leaves out the rows whose dates lie outside the period, so that an export with `--until` does not disclose the ids of later decisions.

## What a forger can try

We assume that he has a token, and so can get any true listing.

| He | The verifier |
|---|---|
| Removes a certificate | Finds its row |
| Removes the row too | Finds a bad signature |
| Removes the page | Finds that the pages no longer reach from the start of the period to the end of the history |
| Puts in the certificate from when the decision was open | Compares the outcomes |
| Puts in an `unproven` line | Exits with 6, unless a signed gap covers that decision |
| Uses the pages of an earlier time or a shorter period | Finds that the file claims more than they cover. If he narrows the claim too, the file is a true export of that period, and the verdict names it |
| Removes a whole committee | Names the committees that it verified. The auditor must compare them with those that were asked for |
| Removes every listing | Exits with 6 |

## Old exports

We looked for a way to tell a stripped export from one by 0.9.0, and found none that holds. A mark in the certificates' receipts would do it only until the forger fetches plain receipts, which any token can. So the verdict is the same for both, and it is true of both: the proofs are true, and a decision may have been cut out. The exit code is 6, which already meant that the command cannot know. `--allow-unlisted` accepts such a file. That breaks scripts which verify old exports, and we chose it because an exit code of 0 would have left the attack as it was.

An honest export gets that verdict too if a decision's log entry has no good copy, and its shard has not given that history up. No signature then says that the certificate is gone. An existing test showed this, and now expects it.

## Tests

`users/audits/completeness.rs` makes each forgery of the table on a real export, except the removal of a whole committee. `vectors/signed-reads.json` has 14 cases of the rule, which lives in the client core, so Python's `verify_audit` applies the same. The study's script exits with 1 on 0.9.0 and with 0 now. We replaced the test that an export is never verified as complete.

The signed gaps of a page are true times, and its rows have the shard's dates. The verifier compares them directly. So after a spell of fast clocks, a decision that the retention drops during the export could fail its verification. We did not reproduce that, and a second export mends it.
