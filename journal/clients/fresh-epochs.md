# A signer's fresh epoch

> A signer makes one read for many approvals.

## The problem

A long-lived signer took the last epoch on its inbox stream for the live one. A stream is given up after three seconds of silence. So with its node paused, the signer approved a thief's
decision after the key was removed and the committee frozen through another node.

| Option | Verdict |
|---|---|
| Trust the stream while it has spoken lately | A window on a clock, and a heartbeat says nothing of the shard behind the node |
| Have the service refuse such votes | Breaks the promise that a decision is judged by its own epoch |
| A read for each approval | Doubles the requests |
| **One read in flight for each committee. Whoever asks meanwhile shares the next** | Chosen. Nobody uses a read that began before it asked |

The stream's epoch still decides what the policy is shown. The read comes after the policy's answer, and only for an approval.

## A wrong guess

An approval may then queue for a slow key, so one that has waited 100 ms reads again. At first it did so once its turn had come, holding one of the eight jobs. We thought that only a slow key would
ever get there. But one busy moment was enough: each such read lengthened the queue, so every later approval needed one too. Now it signs, lets go of the job, reads, and drops the signature
if the epoch has changed. So behind a slow key, approvals that were queued before a freeze are still signed, and never sent.

Votes a second on a backlog, with a long-lived Python policy and three nodes. These are debug builds on a shared machine with a load average of 40 to 70, run in turn, so only large differences mean much.

| | 4 committees, 16,000 decisions | 200 committees, 8,000 decisions |
|---|---|---|
| No fresh read, beside the next row | 10,486, 9,203, 9,214 | 8,881, 9,890, 7,239 |
| The second read holds a job | 815, 6,537, 489 | 9,282, 757, 511 |
| No fresh read, beside the next row | 8,383, 7,821, 7,645 | 5,660, 9,534, 7,134 |
| **It holds none** | 6,141, 6,775, 6,466 | 6,136, 7,353, 6,050 |

That is about a sixth less, and needs measuring again on a quiet machine. With a process for each decision, one run of each build gave 123 a second, which is why `--long-lived` exists.

## `--trust-policy`

It used to waive a freeze too. Now it waives only a key's routine departure. A revoked key's *approval* also holds the signer back, although the decision might still pass without it:
our vote could end the decision one honest vote short, and it would then be held for good.

## Python

A Python signer is a loop over `follow_inbox` that hands a generator of votes to `Client.batch`.

| Check when | Verdict |
|---|---|
| The stream gives the decision | Too early, since the policy comes after, and it could not reject a thief's decision |
| A vote is signed | A read for each vote, and an exception in the generator would end the whole batch |
| **The batch is sent** | Chosen. One read for each committee, and a `Refused` in that vote's place |

What a freeze held back comes again after the next rotation. A decision that was fetched by its id is not guarded, just as `decision approve` only warns.
