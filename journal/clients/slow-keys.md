# Slow keys

> A signer puts a decision last once it has waited for a quarter of its time, so an overloaded key still gets half of them approved. A signer command can keep running. A revocation asks a device once for each step, and not once for each committee.

## The problem

A trial on 0.9.0 measured three faults, each with a script. Our figures are from one run of each script on a debug build and a busy machine.

| Script | 0.9.0 | Now |
|---|---|---|
| A key signs 10 a second, and 20 decisions a second arrive with 3 s to live (V19) | 0 of 200 approved | 105 of 200 |
| `pkcs11-signer` on SoftHSM, with 8 jobs (V19) | 70 to 79 signatures failed for 300 votes | None failed |
| `key revoke --freeze` in 200 vaults (V26) | 200 signatures | 1 |

## The queue

The signer took the oldest first. Under a backlog each decision reached the key just as it expired, so every signature was wasted.

| Option | Verdict |
|---|---|
| Estimate the key's latency, and drop what cannot finish | Rejected. One stall poisons the estimate, and a dropped decision that could have passed is a lost payment |
| The newest first | Rejected. A flood of opens would starve every older decision, also those of other committees |
| The most time left first | Rejected. An opener chooses the deadline, and so its own priority |
| **In order of arrival, but what has waited a quarter of its time goes last, newest first** | Chosen. It needs no estimate and drops nothing. A decision that lives for a day is in plain order for six hours |

A late decision leaves the queue only when the service says that it has ended, since the signer's clock may be fast.

## The command

The shipped script starts a process and logs in for each signature. That gave 83 to 91 votes a second from a token that makes 15,500 signatures, and SoftHSM hides its token from one process while another logs in. The script now takes a lock, which ends the failures and not the slowness. `kept-command:` is the cure for that: the program is started once, and answers numbered lines in any order.

Batches of votes on decisions would go further, and are not built. A batch of 16 makes each signature 217 bytes in place of 64.

## Touches

Signed bytes already allowed one signature over a batch of reports, proposals and votes on them. `key revoke` did not use it, because each committee went through its steps alone. It now takes all committees through a step together. A key that is not in memory first signs a batch of all that the step will ask of it, and each item then finds its signature there. So the items' own path is unchanged.

A lone committee is signed plainly, since a wallet shows what one item does and only the root of a batch. A removal takes one touch from each person. With `--freeze`, the reports take one and the removal another, since the removal names the frozen epoch.

## What is left

- No program for PKCS#11 speaks `serve` yet. One in Rust could share the gate's code for the token.
- If a rival proposal appears while a revocation is being signed, the approvals of it are asked for one by one.
