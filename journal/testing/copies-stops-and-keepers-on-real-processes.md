# Copies, stops and keepers on real processes

> A tester who wrote none of them tried the cures of V31, M13, T14 and C7, and the stoppers. No answer was wrong. One kind of child escaped the executor's kill, which is mended, and a time lock left T14 open, which is mended too.

The tester was a model. It ran debug builds on a very busy machine, with fleets of one to seven nodes at level 8. The first four cures ran mostly on a build just after `faf4a7af`, and the stoppers on `299bd16b`.
Each schedule ran once, from scripts that were not kept. Their votes were signed by code that shares nothing with the product, so a kill could follow a reply at once.

## What did not hold

### A process whose main thread has ended was not killed (C7)

Linux shows such a process as a zombie while its other threads work, and the search for a program's processes skipped zombies.
The payer started a Python child, which began a thread that pays after 15 s, and then called `pthread_exit`.

| What then happened | In 0.9.0 | With the keeper |
|---|---|---|
| The payer exits with 1, and the child is not detached | The child is killed | It pays, and the executor waits for it |
| `executor skip`, with a detached child | The skip returns, and the child pays later | The skip waits 14 s, until it has paid |
| The executor is killed, with a detached child | A new executor starts, and the child pays later | The child pays, and a new executor refuses to start meanwhile |

So no verdict came before the payment, but the child was not killed, and the first row was a regression. The cure is to take a zombie for dead only if it has no other thread. With it, the child was killed in all three rows, and in the six endings [below](#other-children-of-a-payer-c7).

### A time lock leaves T14 open

A vote is deferred only if the *live* epoch has revoked its key. Under a time lock that is a whole delay after the members have acted.

1. Found a 2-of-3 with `--rotation-delay 8s`. Open a decision, and let Alice approve it.
2. Run `key revoke carol.pub -k alice.key -k bob.key`. It freezes the committee, exits with 0, and the revocation waits.
3. Approve with Carol's key. The decision is approved at once, and Bob's vote is refused as `decision_ended`.
4. Once the revocation has executed, the approval's clearance is `revoked` for ever.

Nothing is paid wrongly, and the manual says that an earlier vote stays counted. But with a lock of two days, a thief has two days to spoil every open decision.
A cure might also defer the approvals of a key that a waiting revocation names. It must then count them if that revocation is vetoed. That [was built later](../rules/deferred-votes.md#under-a-time-lock).

## What held

### A copy of a running fleet (V31)

The fleet was paused for the copy and resumed. The original then rotated, founded, revoked or reported, and every node was killed: at the reply for a rotation, and as the command ended for the others.
The copy was started, and then did nothing, restarted, or rotated once or three times.

| Mix | Result |
|---|---|
| 29 mixes of disks in fleets of 3, 5 and 7, some with the copy on a majority or on all of a shard's replicas | The status said `FORKED`, and no node answered a read of the committee |
| 6 mixes in which two of five had been down for the change, and only one disk that held it was left | The same |
| One and then two of the copy's disks, in an original that had kept running | Those nodes stopped, and all 326 answers showed the original's epoch |
| `--give-up-timeline` on the copy's nodes, after one mix | All five nodes showed the original's epoch |
| As a control, that mix on 0.9.0 | The copy won all 300 reads, and the status said `healthy` |

### The last minute before a fork (M13)

The fleet had seven nodes and three replicas. Decisions were approved until the moment of the copy, and the timeline that was given up had all of the shard's replicas.
That side approved five more, and one that was open at the copy. In every run those six read `interrupted`, and a later power cut changed no answer.

| The kept side | Approved before the fork | Still approved |
|---|---:|---:|
| The original, or the copy, which rotates | 20 | 20 |
| The original, or the copy, which only waits for 72 s | 20 | 20 |
| The original, whose leader is killed first | 20 | 20 |
| The original, which rotates and decides nothing more | 100 | 100 |
| The original, which rotates | 400 | 400 |
| The same | 403 | 400 |

The last row is the spacing of hashes that the promises admit.

### A revoked key's approval (T14)

Nine decisions got the thief's approval through each of three nodes, again and again. The four runs had two kills of the leader, the same in a freeze, a power cut, and a wiped leader. Each also killed the leader at the deadline.
The vote stayed `unsettled` and out of the tally. Two honest approvals gave a clear approval, also 4 s before the deadline. A withdrawal, a stop, two rejections or the thief's own rejection left it uncounted. With Bob silent or against, it counted at the deadline, and the approval was held.
In each run the executor paid just the three honest decisions.

### Other children of a payer (C7)

A child forked twice, founded a session, cleared its environment and closed its files. Another also moved to a new process and session every 20 ms.
Neither outlived the verdict after a failure, a skip, SIGTERM, SIGKILL, `kill -9 $PPID`, or nonsense from a long-lived program. The one that kept moving took up to about 2.5 s to catch.

### Stoppers and policies

- **A stop against the last vote.** Of 463 races amid 12 kills of the leader, the vote won 355 and the stop 108. The loser was always refused, and opens that were retried meanwhile always got the first decision. All that was unchanged after a power cut. The executor paid just the 355, and the export verified.
- **A stopped reference** stayed taken for another opener and another payload, in a freeze and after the thaw. A stop worked in a frozen committee, and a member who is no stopper was refused.
- **A shard that was put back to before a stop** read `interrupted`, took no vote, and held the reference. The thief's deferred vote did not count at the deadline.
- **A new policy** could not be approved without its document, or with another under the same file name. A freeze, a thaw and a stopper's new key needed no document, and kept the hash and the stoppers. A change of policy that came due during a waiting revocation ended as `barred`, across a kill of the leader.

One message could be better. A second stopper who comes too late is told that "if its opener withdrew it, its reference can be used again", though the certificate shows that it was stopped. That [was mended](two-hundred-vaults.md).

## Not tried

Machines that resume with their memory, a fork from before `finish-upgrade`, a cut of the network, the gate, and the page.
