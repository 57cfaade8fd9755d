# Timelines and lives

> Only a running, confirmed process says which of two ledgers is live, and the ledger says which of two logs is; terms and ballots rank neither (L6, C14, Y1).

## The problem

Raft ranks logs by term, and the witnesses rank ledgers by ballot. Both are right only while some disk remembers everything that came before.
After a loss of most disks they are not, and three bugs followed from that: [L6](bugs/l6-an-abandoned-disk-stops-the-good-nodes.md), [C14](bugs/c14-an-old-disk-outranks-its-shard.md) and [Y1](bugs/y1-terms-repeat.md).
Release 0.7.0 tried to make the newer history rank higher: terms held the time of day, and a winner searched the ledger's marks and stood again above them.
Each guard cured one case. None can cure all, since a rollback of the whole fleet leaves no trace of how high the abandoned time had come.

A prototype's random schedule copied disks at any moment, rolled the fleet back, and put a minority of disks back from any time. On 0.7.0, 140 of its 300 seeds failed:
111 stopped a good node, 21 showed a wrong epoch, and 8 lost an approval. The simulator's ordinary seeds had met this once.

## Which ledger is live

| Judge | Why not |
|---|---|
| The higher ballot, as in 0.7.0 | The abandoned time wins if it swept more often |
| Ballots that hold the time | Built and undone before 0.7.0. One fast clock does the same harm |
| Most disks | Empty and lagging nodes copy either side. And an operator may want the one disk, if the rollback was the mistake |
| An id with a parent | It shows that two histories are siblings, which the ledger's digests already do. It cannot say which sibling ran last |
| **A witness that is sure** | Chosen. A leader confirmed it after it started, and that fact lies in memory, where no rollback reaches |

After a power cut nobody is sure. Run X, go back, run Y, and put one disk of X back. Then do the same with X and Y exchanged, and put four back. The disks are alike, and the right answers differ.
So the shard waits. That costs availability in a case where 0.7.0 guessed.

0.7.0 let the newer roster win any conflict. Now it decides only between two sure sides. A node that joined in the abandoned time, and that nobody rolled back, would otherwise stop the whole fleet.
The prototype let such a node wait. It now stops like any other, because a status is refused while some node reports a newer roster.

## Who chooses

| Choice | Verdict |
|---|---|
| An order of the fleet committee | Its authority is read under a ceiling of the fleet committee's ledger, which is one of those that forked. Each timeline may seat another committee, and the abandoned one may hold keys that have since been removed. It could then order itself back |
| Delete the data directory | It works, but destroys what may be the last copy of that time |
| `--give-up-ledger`, as 0.7.0 advised | It takes one run for each shard. It leaves the log, whose membership may name other voters, and the promise, which may be to a rebuild that the live time never had |
| **`quorate node --give-up-timeline`** | Chosen. It needs no power beyond that over the node's files, which whoever put the disk back has already. It sets everything aside |

The command keeps a log that did not begin in the ledger that it gives up. A good node's witness can copy the abandoned ledger in the moment before it hears that its own is witnessed. Its log may then be needed.

## Which log is live

The prototype named each beginning by its sweep's ballot, and logged it before the adoption. A later sweep may find any of several ballots, so the log held a list, of at most 32. And a fence has a ballot that is in no log, so the rule was silent after one.

A beginning is now the ledger's head, logged once that is witnessed and before any request is served. That is one value, a fence does not touch it, and the ledger orders any two.
A winner yields only to a voter whose committed entry it lacks, so the rule cannot fire within the bounds.

Other code ranked logs by term too:

| Reader | Now |
|---|---|
| A voter that lets a retired replica go | It compares beginnings first. Otherwise a leaver from an earlier life would wait for ever |
| A backup's check that it holds all that was acknowledged | It also requires the same life |
| The router, and the status's choice of a leader | Unchanged. They compare only nodes that lead now |
| A bookmark | Unchanged. Its term is compared only within one generation |
| The verdict that a shard is lost | Unchanged. A log from an earlier life can pass for the best, but only while no node leads, and it yields as soon as it wins |

## Terms

No rule can keep two timelines from using one term without chance or a clock, since their disks start out the same.

| Design | Chance that two given lives share a term |
|---|---|
| 0.7.0: the clock, and a leap of 20 random bits at each unanimous election | Certain, once the live group has taken up an abandoned disk's term and counts on |
| The prototype: another such leap after taking up a far higher term | About the number of terms used, in a million. Taking up a near term still repeats |
| A fingerprint of the beginning in each append | It detects a repeat there, but costs bytes on the path of every vote, and claims, repairs and backups would still compare terms alone |
| **The low 32 bits are drawn for each life, and ordinary elections keep their own log's** | One in 2^32, however many terms each has used. Chosen |

That leaves 30 bits for counting, of which the terms of 0.7.0 have used 19. A shard could elect every second for 34 years.
The clock, the leap, the search for a mark, the second election and the mark after each sweep are all deleted.
Most tests of consensus set `lets_terms_repeat`, so that they show the restart protocol to be safe without this.

A log remembers its last 64 terms, and took any older one for a match. Reading showed that a log from another life could then follow, in either direction.
`lives::a_log_from_another_life_never_follows…` has both. A leader that has forgotten now sends the follower's last committed entry again.

## Gaps that the prototype left

| Gap | What was done |
|---|---|
| Witnesses stored only later that a generation was witnessed. A power cut in between left it looking like an orphan | The gate waits for that announcement, which was already being sent. It costs one more round of syncs after a recovery, and one more wave at a ledger's first record |
| An abandoned disk spread its write-offs and rebuilds by gossip | An unsure node's orders go only to nodes that hold its ledgers |
| Choosing a single disk lost its last approval, if that node had led | Only followers recorded an idle commit. Now leaders do too |
| A fetch for an abandoned stamp never ended, and slowed every later one | A fetch ends after ten failures |

## What checks it

The simulator's plot `Timelines` copies disks at any moment, rolls the fleet back or wipes a shard, and then puts a minority of disks back from any time, with or without a power cut.
Its operator reads the nodes' branches and keeps the one that a sure witness last held. Giving up a timeline excuses no loss.
The checker used to excuse every loss for the rest of a run once the fleet had gone back. That now ends when every node is ready.
Ending it after a restore too was a wrong guess: about one seed in 45 then failed, and the two that were traced showed proofs reviving what the restore had lost, as they should.

`ledger::forks::tests` runs three real copies of a ledger through every order of four gossips. Writing it showed a hole in the first version, which 1,700 seeds of the plot had not:
a sure witness could adopt an abandoned ledger that was a mere *prefix* of its own, under a higher ballot. It cut no record, so it stayed sure, and would have stopped the fleet.
The abstract model of the witnesses still has one timeline.

## What is left

- A disk can hold an order of the abandoned time and no ledger record of it, if nothing at all was witnessed since the copy. It then passes that order on. Its twin took a true order just before a power cut.
- A log that 0.7.0 wrote has no beginning. So in the very restart that upgrades a fleet, terms still decide.
