# A revoked key's approval waits for the deadline

> From level 8 such a vote is logged, but counted only if the decision would otherwise expire. To every client the network seems to have delayed it, so P4 keeps its words (T14).

## The problem

Alice has approved in a 2-of-3, Carol's key is revoked, and its thief approves. The captured epoch alone judges, so that vote ended the decision. The approval then rested on a revoked key and was held for ever, and Bob's vote was refused as too late. A thief could do that to every decision that was open when he was revoked.

We had [twice argued](../clients/payments-still-at-risk.md#t14-a-revoked-key-spoils-an-open-decision) that no fix keeps P4. A second reader [found the gap](../testing/what-gave-way-in-0100.md#past-the-bounds): P4 says how a vote counts, and not when it must be answered.

## Options

All but the last were judged on paper.

| Option | Verdict |
|---|---|
| Refuse the vote | A rotation would change how an open decision ends. With Bob silent it would expire, where the captured epoch says approved |
| Clear the approval with Bob's late signature | `revoked` would no longer be for ever. Members who had opened the payment anew would pay it twice |
| Acknowledge the vote, and keep the decision open | A tally would be at its threshold and still open. Every judge and client would need a new rule, and the certificate would have to list votes out of order |
| Store nothing, and answer "try again" until the last second | It is a refusal for any sender who gives up, and the thief still wins that last second |
| Keep the vote in the leader's memory | A failover loses it, and the leader must win a race with its own expiry |
| **Log it with no weight, answer that its fate is unknown, and count it at the deadline** | Chosen |

The answer is what makes this cheap. A request with no answer may take effect at any later time, so the history is one that a slow network could have made. Neither the history checker nor any verifier needed a new rule.

## The design

A vote's effect already carries its weight, and no juror weighs 0. So that value marks a deferred vote, and the entry's layout is unchanged. The signature stays in the log, which an open decision keeps anyway. The state has one new table, from a decision to its deferred seats and their places in the log.

We first meant to defer only the vote that completes a decision. But a thief who votes *before* Alice spoils it just as well, so every approval by a revoked key is deferred. It counts at once only where waiting can save nothing: the opener is revoked, or the other jurors can no longer approve by themselves.

A leader makes one more comparison for an ordinary vote, of two epoch numbers. A replica's work for it is unchanged, and each decision that ends looks into a table that is nearly always empty. We did not measure that.

## The attack on paper

| Schedule | Result |
|---|---|
| The thief approves, and then rejects | The rejection counts, and the deferred approval is skipped at the deadline. A test has it |
| The log is trimmed under the signature | The log is kept from the decision's open on |
| A salvage or a rollback drops the decision | Its deferred votes go with it. After a mere restart they stay, and may approve a doubted decision, which excludes nothing |
| The key's honest owner runs a signer | It retries until the decision ends. The answer is `unsettled`, which slows none of its other requests in the Rust client, by reading |

## Under a time lock

At first only the live epoch was asked whether a key is revoked. [A tester showed](../testing/copies-stops-and-keepers-on-real-processes.md#a-time-lock-leaves-t14-open) that a lock of two days then gave a thief two days to spoil every open decision.

| Also defer the approvals of | Verdict |
|---|---|
| A key that a waiting proposal revokes | A power cut, a rival or the thief's own veto ends that proposal, and his votes would count again |
| **A key that the committee is held for** | Chosen. That record begins with the quorum's last approval, and ends only when the key is revoked or pardoned. It also covers a reported key that was removed |

So a veto counts no deferred vote. That delays no payment, since the committee is held until its pardon anyway. After the pardon the vote counts when it is sent again, as signers do, and otherwise at the deadline. An ordinary vote now also asks whether the shard has any hold, which is one comparison. The evaluator of the test of rules needed no change, since its rotations have no lock.

Before the revocation has its quorum, the thief's votes still count at once. Otherwise a minority could delay any member's votes.

## What it does not do

A vote that was acknowledged before the revocation stays counted, by promise D. If one honest vote then completes the decision, it is held. Members see that vote on the open decision, and can reject it first.

The answer reuses `unsettled`, so that clients of 0.9.0 can read it. Its text said "the latest was refused" before the true reason, which was K100. Those words are now part of the reason, and only where a copy was refused. A Rust client of 0.10.0 or earlier still prints them.

## What checks it

[`deferred.rs`](../../crates/shard/tests/rules/deferred.rs) has the rules, and [`revoked_votes.rs`](../../crates/quorate/tests/users/executor/revoked_votes.rs) both endings on real processes. The test of every way to vote under three rules predicts each deferral with its own evaluator. It and one script of the simulator had expected such a vote to count at once, and now judge it after the deadline.

The simulator's seeds draw deferred votes amid their faults, and the checker judges those as it does any delayed vote. No seed notices if the cure is taken out, since the old order of votes broke no promise that the checker knows. The scripted tests do. A judge of the plain cases, `5082b893`, found nothing in 300 seeds with the cure taken out, and was reverted. It wanted a vote that was first sent after its key had been shown as revoked, and the load probably draws too few of those. [Later seeds](../testing/seeds-with-traps.md) set that case up, and do notice.
