# `key revoke` stops a key by reports

> What the command sends and in which order, why it no longer guesses who was robbed, and how long 4,000 committees take.

## The problem

The service had [reports](../rules/reports.md), and no shipped client sent one. Three members who ran `key revoke --freeze` together each made a rival proposal, nothing froze, and all exited 0 (Y9).
Python thawed over an unfinished revocation, since only the command line checked (Y8).

## When it reports

| Option | Fault |
|---|---|
| Only with `--freeze` | Under a time lock the thief is paid for days, with only a warning. So is he where the key cannot be dropped |
| Always | Two members of three who could drop the key at once would freeze every vault, and have to thaw each |
| **First with `--freeze`, or where the removal cannot run at once. Otherwise only if it has not executed** | Members who run it together without `--freeze` may freeze a committee that they would not have frozen in turn. That errs on the safe side |

A freeze makes every proposal stale, so the removal is not proposed until the committee is frozen. A member who reported earlier has then not signed it.
We looked for a way to sign it ahead and found none: the frozen epoch lists its reporters, so nobody knows its hash until the last has reported.
On a call, the command therefore waits a minute for the others (`--wait`), and one run from each does both. In turn, one run from each freezes, and the key is revoked with the thaw, which everybody signs anyway.
Under a time lock that is one wait where there were two.

## Rivals

Two members who plan at once both propose. A nonce that all derive alike would not help, since the proposer is part of the id. So whoever proposes looks again, and approves each equal proposal.
Each looks after its own proposal was taken, so all see whichever came first, and that one gets every approval. This cures `key replace` too. A member whose keys are enough reads no rivals, and sends the proposal whole.

## Nothing waits for anything else

| Fault | Cause | Now |
|---|---|---|
| [P68](bugs/p68-a-veto-waits-for-a-shard-that-is-away.md) | The command read every committee, and then asked once | It asks from the list of live epochs. A report needs no more, since under a false genesis it is of no use. Chains are verified after the reports, and before any removal |
| A shard that is away | One window of 128 requests, in order, which that shard's committees would fill | Each shard has its own. One that has answered nothing for a whole timeout fails the rest of its queue at once |
| [P45](bugs/p45-a-thief-delays-a-file.md) | A file was written after everything was read | With `--freeze` the reports get a file of their own, from the list alone |

The thief can still lengthen that list by founding committees. Each costs one row and one signature, and no read.

## The exit code

It is 0 only if every committee that holds the key is frozen or has revoked it. That includes those in which the user has no seat, so a thief who founds one of his own keeps it at 10.
We chose that over a 0 beside a vault that still pays. The message names those apart.

The first trial showed the opposite fault. Every freeze held, and both members got 10, since the thief always had one more proposal open. One of his own in a frozen committee, which nobody else has approved and which he cannot pass, is now only a warning.

## Who was robbed

0.7.0 revoked any key that left during a freeze. An honest member who changed her key as a precaution was revoked with it, and the service ignores a revoked key's reports, so [P46](bugs/p46-a-replaced-key-cancels-its-revocation.md) would be back.
To spare such keys silently would pay the thief of `--freeze --remove carol`, which used to be safe. So the command line and Python now refuse, until told `--revoke` or `--routine`. A review also warns when a revocation ends its key's reports of others.

## A thaw by silence, in Rust

A tester found the kind of Y11 once more: `live.successor(Config::new(..))` thawed a plain freeze, since a new `Config` is not frozen. The service cannot tell, as `frozen: false` is signed the same whether or not it was meant.
To keep the freeze silently, as Python does, would turn each thaw that 0.7.0's Rust programs spell as `frozen: false` into a rotation that does nothing. So `successor` fails, and a thaw takes `Epoch::settling`.

## What went

The command line's check of thaws (385 lines), its accusations in nonces, `--thaw-anyway`, `--past-retention` and `--ignore-proposer`. What is left of them is a refusal before anybody signs, which names the reports.
The rules that need no I/O are `Changes` and `retirement` in the client library.

One refusal became a warning. A restore forgets the reports that its backup lacks, and 0.7.0 refused the next thaw until told `--thaw-anyway`. No flag can say which keys were reported, and the service cannot tell. The review of that thaw now says so.
A stale file of `rotation propose --revoke` no longer bars a thaw in the same `submit` either. A file of `key revoke` does, since it holds reports.

## 4,000 committees

`measure/theft.py BINARY` founds them as 2 of 3 on seven nodes and 16 shards. Four processes with the stolen key open, propose, withdraw, reject and report all the while. Both members start with no pins, and every chain is verified afterwards.
These are single runs of the tests' build, on 32 cores with a load above 100, so they show the behaviour and only bound the time.

| Members run it | Last freeze, after the second began | Both commands | Exit codes | Result | The thief's requests taken |
|---|---|---|---|---|---|
| Together | 6.1 s | 47 s | 0 and 0 | 4,000 frozen and revoked | 9,432 |
| In turn | 2.8 s | 31 s | 10, then 0 | 4,000 frozen | 54,170 |
| Together, with two nodes paused | 3.6 s | 59 s | 6 and 6 | 2,955 frozen and revoked; the other 1,045 named | 1,725 |

In the last, the thief's own lists wait for the shards that are away, so his flood is weak. The command's later searches each wait a timeout for them too.

### The run that was cut off

A run "in turn" on a quiet machine was once ended after 100 s with no result, though "together" had finished. The script prints only at its end, so that said nothing of where the time went.
We guessed that the first member's command never catches up with the thief's proposals. It did end in each run that we then made, and the largest part was the script's own check of 4,000 chains, one after another.

That check ran while the thief still flooded. Together, his key is revoked and he falls silent. In turn it is only frozen, so he keeps his seats and goes on. The script now ends him first, and prints the time of each part.
These are single runs of a release build at a load of about 70. The commands are the same in both, so their times show how noisy that is.

| The thief is ended | Whole script | Both commands | The script's check |
|---|---|---|---|
| After the check | 185 s | 58 s | 84 s |
| Before it | 91 s | 31 s | 44 s |

Release 0.8.0 then ran on the same machine when it was nearly idle. Every freeze held.

| Members run it | Last freeze, s after the second began | Both commands, s |
|---|---|---|
| Together | 1.1; 1.0; 1.2 | 11.7; 10.4; 10.5 |
| In turn | 1.2; 1.1; 0.9 | 20.3; 17.9; 15.7 |
| With two nodes paused, so that 1,045 are away and named | 2.0 | 42.7 |

One cost in the service was read and left: to list one committee's proposals, a shard passes over all that it holds.

## What checks it

`revoking::stops` runs members together and in turn, with a shard away, and by file. The three scripts that showed Y8, Y9 and Y33 pass unchanged.
The independent check freezes and thaws committees over every surface, with nodes killed or a shard wiped between the steps, and judges five rules. It has no elders, implied reports or time locks among those.
