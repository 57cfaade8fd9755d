# Wrong payments that can still happen

A model read this journal for what its fixes had left. [M32](bugs/m32-a-thief-was-paid-while-his-revocation-waited.md), [T1](bugs/t1-only-the-executor-held-a-leavers-approvals.md), [P13](bugs/p13-a-repeated-approval-seems-unpaid.md) and [C7](bugs/e46-a-payers-child-outlived-the-executor.md) have since been fixed.

## M36: a restore loses a revocation

This is [fixed](bugs/m36-a-restore-lost-a-revocation.md). The rest of T15 was a case of it. Lists and inboxes pin nothing, and a Python program that saves no epoch forgets what it saw.

## Y12: a machine goes back, with no restart

This is [fixed](bugs/y12-a-skipped-approval-was-paid.md#a-rollback-with-no-restart).

## P1: a killed open is repeated from another machine

The shipped clients now [refuse the second](bugs/p1-a-killed-open-is-made-twice.md#another-machine), if they can see the first.

## T14: a revoked key spoils an open decision

Alice has approved in a 2-of-3, Carol's key is revoked, and its thief approves. Promise P4 says that the captured epoch alone judges, so that vote must count and ends the decision. It then rests on a revoked key, so promise S holds it. To count Bob's later vote would change a final tally that the feed has already given. To delay the thief's vote until Bob's has come is to refuse it whenever Bob stays silent. So no fix keeps P4. Nothing is paid wrongly, and `executor release` leads out.

A second model proposed to keep Bob's later signature beside the final tally, and to clear the approval with it. That keeps P4, but makes a double payment. `revoked` is documented to last for ever, and the manual says to open such a decision anew. If the members have done so and Bob's delayed vote then arrives, both are clear. The libraries' feeds would also have passed the first for good. So we judged that by reading, and did not build it.

A later reader [did not accept that no fix exists](../testing/what-gave-way-in-0100.md#past-the-bounds), so T14 was a known issue again. It is now [fixed](../rules/deferred-votes.md).

## Limits that the manual states

These were judged by reading, and have no test that is expected to fail. Release 0.10.0 has since mended [T22](signed-reads.md) and [T23](signed-lists.md).

| | What remains | Why |
|---|---|---|
| C1 | A program that queues the lines which it has read pays them after a freeze | A line that was read and queued looks to the executor like one that was read and is being paid. `--batches` is off by default |
| T22 | `verify --approved` passes a thief's approval on an old chain | It uses no network, and the files are the same whether or not a later epoch exists. Without that flag it claims only that the proofs are true |
| T23 | An export with a decision cut out verifies | No signature covers the list, and `verify` says so. A node's signature over it would be a new format, which was not tried |
| N1 to N3 | A payer of 0.3.0 pays from pages or files that it already has | It sends no request before it pays, so no node can stop it |
| P28 | A decision is approved, rolled back without trace, and approved again after `from_now` | Its disks equal those of one that was open through a power cut. To withhold both would hold payments after every power cut. The feed gives an id at least once, so a payer must keep a record anyway |
| P45 | `key revoke --out` reads the thief's own committees before it writes | That is a delay, and `--freeze` writes its reports first. Separate files were not tried |
| Y15 | A new key is not encrypted unless that is asked for, and a short secret that is given as a path is quoted | An unattended command has no passphrase to use, and a word cannot be told from a path |
