# Six cures of level 8, tried on real processes

> A model that wrote none of them tried the cures of M13, M104, T14, V10 and D2, and old executors beside rejections with reasons. It found no wrong answer and no loss. D2's own case, machines that resume with their memory, was not reached.

The nodes were a development build from before `bbb3babc`, in local clusters on a busy machine. All requests came from the command line or over HTTP. Each schedule ran once, unless it says otherwise.

## Giving up a timeline (M13 and M104)

Each fleet had one shard with three replicas. It approved 20 decisions around a rotation, and every node's files were then copied. The timeline that was later abandoned approved ten more around a rotation of its own. The copies were put back, and the kept timeline rotated and approved five.

| Case | What the kept timeline then did | Runs |
|---|---|---|
| [M13](../consensus/the-best-last-resort.md), on nine nodes | It ran for a minute, and its replicas were killed one at a time, until the shard had moved from nodes 0-2 to 4, 5 and 7. Only node 3, which never had a log, kept its disk | One from copies of stopped nodes. One from copies of running nodes, in which nodes 0-2 started 10 s after the others |
| [M104](../consensus/bugs/m104-a-lagging-kept-replica-costs-the-past.md), on five nodes | One replica was killed, and missed a further rotation. Only it and one witness kept their disks | One from copies of running nodes, made a second after the last decision. One from copies of stopped nodes, in which the abandoned replicas started 10 s late |

All the other nodes got their abandoned disks. The status said `FORKED`, and I gave up those disks as it advised.

In all four runs the fleet became healthy at the kept epoch. The 20 earlier decisions had their certificates, and the ten abandoned ones read `interrupted`. The five of the kept timeline stood in M104, and read `interrupted` in M13, where no disk had them.
An open with an old reference gave the first decision. One with a new reference got `on_hold`, with the advice to rotate. All of that held again after every node was killed.

## A revoked key's vote under a time lock (T14)

Both committees had a lock of 60 s, and decisions that needed two approvals.

| Schedule | Result |
|---|---|
| In a 2 of 3, `key revoke` froze the committee, and the revocation waited. The stolen key approved six decisions, one of them after every node was killed, and one before any honest member. The kill ended the waiting proposal, so I gave it again | Each such vote got `unsettled`, and none counted at once. Honest members completed five, whose certificates have only their keys. The sixth had no second honest vote, and was approved at its deadline with the clearance `revoked`, as [designed](../rules/deferred-votes.md) |
| In a 2 of 4, `rotation propose --revoke` waited with no freeze. The stolen key approved five decisions. One was opened during the wait, one vote came after the leader was killed, and one after the revocation had executed | No such vote was confirmed, and honest members completed all five. `decision wait` exited with 11 during the wait, and with 0 for all five after it |

I first took the exit code 10 of that proposal for a failure. Its output says why: the key is not yet revoked.

## Executors of 0.9.0 beside reasons

Two executors of 0.9.0 followed a new fleet, one of them with `--certificate`. Of 60 decisions, 15 each were approved plainly, approved after a rejection with a reason, rejected with two reasons, and withdrawn after one. Every node was killed halfway.
Both executors paid exactly the 30 approvals, once each and in order. So did a third that began afterwards with `--from-start`. The `decision wait` of 0.9.0 verified an approval that had such a rejection.

## A veto with no chain (V10)

A relay before every node withheld each reply that had a founder's signature. Through it, `committee show` from a new home failed, which showed that the relay worked.
`rotation veto` from a new home then took 0.06 to 0.15 s, with a whole id, a short id, `--all` and the right `--genesis`. The relay saw no chain. A wrong `--genesis` exited with 7. After the lock's time, every proposal read `vetoed`, and the epoch had not changed.

I did not try the page or the libraries, and did not slow the disks.

## A watch and a list after a rollback (D2)

In four rounds the five running nodes were copied, a watch with `--state` saw two to five opens, and the copies were put back. The fleet then took as many opens, fewer, or more, and once it restarted again before those.
The watch told of the restart each time, and gave all 14 new opens. `decision list` had them too, and the 13 lost ones read `interrupted`. Over HTTP, a cursor with its own hash gave the next events, and the same cursor with one bit of the hash changed got 410.

That is less than [D2](../storage/bugs/d2-snapshots-reuse-outcome-numbers.md). A restart changes the generation, which expires a cursor with or without a hash. The cure matters only if machines resume with their memory, and I had no such machines. So only the simulator has shown it, and I did not list from a bookmark except through the watch's own recovery.
