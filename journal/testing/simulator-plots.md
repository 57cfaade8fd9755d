# Plots, and what the simulator forgave

> Plots line up the faults that chance does not.

## The problem

100,000 seeds passed on a release that could show an old epoch in three ways, and lose a history with no disk lost. Each of those has a short
script. Each needs four or five faults in one order, on the right nodes, within a second or two. The seeds also counted a crash against
a fleet's minority of lost disks, so they never cut the power of a fleet that had lost any.

## What was tried

Each figure is how many seeds find a bug, with its fix taken out.

| Draws | Old epoch after a power cut | After a write-off or a cut | Lost history |
|---|---|---|---|
| Independent faults | 0 in 100,000 | 0 in 100,000 | 0 in 100,000 |
| A *plot* after them: the kinds of fault and their order are fixed, and victims, times and fates are drawn | 4 in 600 | 0 in 600 | Not measured |
| No disk is lost for good before the plot, which waits until all are back | 13 in 900 | 14 in 900 | 4 in 600 |
| Pieces of history are lost on the way, and a stand-in starts from a checkpoint | | | 13 in 600 |
| The last holder of a record is down or cut off, where its disk had only lagged | 14 in 600 | 24 in 600 | 13 in 600 |

The first column's bug and the three-quarters sweep (15 in 600) are found by much the same seeds. The 300 seeds of the test suite find each of the four
planted bugs at least four times. A seed now costs about 0.25 s in place of 0.16, since plots and long locks make runs longer.

A plot knows the protocols' weak moments, so it is half a script. We still prefer it: it meets every cluster size, tuning, load and
leftover of the faults before it, and one run in seven goes on injecting faults through it.

Wrong guesses:

- *More kinds of fault will do.* Plots mostly failed because the random faults had used up the disks that may be lost.
- *A witness with a lagging disk is heard last.* It passes its records to its neighbours from memory.
- *A slow disk lane makes a history long.* A short history is sent from the leader's memory, as ordinary entries. Slow loans then held up
  checkpoints too, which share the reader, so nobody was replaced. Losing every loan also lost the answer "I lack it", so nobody gave up.

## Waits during faults

We had thought that this needs a second copy of the protocols. It needs one sentence of the promises: a shard and the fleet each need a sure
majority, or else everyone who is not written off. The judge looks for a group of nodes that have been sound and in touch for ten seconds. If
the group suffices and the shard has served nothing in that time, the seed fails. One plot leaves a few faults standing for up to two minutes.

It found at once that a sweep which waits for everyone wanted all answers in one try. With 5% of frames lost, 15 nodes never finished their founding.

## What it no longer forgives

| It used to excuse | Now |
|---|---|
| Restarts and losses on any node, once shards could move | Only those of the shard's members since it last rested on ready nodes |
| Forks and old epochs, for good after a rollback of the fleet | A second judge starts at each rollback or restore |
| Wrong clocks, for good | Until six seconds after them, and a reply that shows the shard's time is not ahead |
| A flipped bit, as a whole disk | All flips in old data count as one disk together. One in the newest data can read as a torn write, so it still counts |
| A node that is ready and has given up its history | That fails the seed, unless some shard has lost most of its disks |

Still forgiven: a wait in which the shard serves *something*, since one answer resets the judge; and the checker's own rules on chains after a rollback of the fleet.

## What the rare seeds found

About one seed in 1,000 then failed. Each was replayed on its own commit with every replica's status logged ten times a second, which changes no draw.
A fix was applied there first, where it left the schedule alone, and the schedule then became a script.

| Symptom | Cause | Now |
|---|---|---|
| After a loss, one more wiped disk lost later certificates | The archive is copied first. A lender that lacked the older archive said "absent", so its entries were never asked for | It goes on to its entries and checkpoints |
| One wiped disk lost a history | An empty log lacks no history, and that reply overtook the next. The leader took the learner for whole, and let a real copy go | A reply that holds less than is known says nothing about wholeness |
| The same seed: a replica with the history was overwritten | A restarted follower wants an entry as proof of its log, and each empty heartbeat moved its hint back by one. A sweep has many, and the leader lacked the entries that far back | A heartbeat leaves the hint where it is |
| A restored fleet lacked its history | A learner that was still copying offered its shard to a backup. The real command asks only voters, so it needs a race | Only a replica with the history offers one |
| A retry read `interrupted` after the retention | A lost history was blamed first | The retention comes first |
| One restart started a generation | The others could not elect across a one-way cut, so the election was unanimous. Its winner was deposed before it logged that its electors had kept running | Its first entry says so. The old flag became a third value, so nothing stored changed its meaning |
| A learner led, and served nothing | It needed the history to mend its quorum. The lender needed a proof of the log past the learner's checkpoint, which needed a quorum | The proof goes as far as the learner's commit |
| An election took five seconds at 5% loss | It needs eight messages of eight, and none was repeated. Each failure doubled the timeout | Requests and votes are repeated with each heartbeat, as a network might do anyway |
| Opens with references waited up to ten seconds | A node led again right after a spell of a slow disk, and its index could not pass its backlog of checkpoints | It is not handed a shard until they are stored |
| A new leader served nothing | It was only 34 entries behind, and each read of its log took four seconds | Replaying from the disk counts as catching up, and a leader that applies nothing hands over |
| A follower was silent, and looked sound | It had its small reserve, and no room for one entry | That disk is low |

Wrong guesses:

- *Three seeds with one symptom have one cause.* They had two, and showed a third in the checker.
- *The leader had forgotten the follower's term.* It remembers 64.
- *Let the index scan past its limit while checkpoints wait.* Under a steady backlog it would never write a table, and would grow in memory.
- *A witness should refuse lower ballots once it has started over.* Its own sweep may need that very ledger.

Three judges were wrong.

| Judge | Its mistake | Now |
|---|---|---|
| Certificates | It allowed a loss to take a certificate and leave the outcome, but only if the outcome was read first | Either order. A certificate that then turns up still fails |
| Stalls | It counted the time before a rebuild against the new replicas | Every node that hosted the shard in those ten seconds counts |
| Restarts | It missed a replica that drops an expired log to free a full disk | That is a restart, and not a lost disk |

Left as it was: under frame loss, a sweep that needs every node backs off like any other wave, and one took three seconds.

### A second reading

A model that wrote none of these changes read them against the promises. What follows is argument, except where it names a test.

- **The skipped generation.** It is skipped only if every unanimous election since the last adoption was intact. Once most of a shard has restarted, any
  intact quorum includes a restarted replica, which became sure only by holding a plain unanimous entry. An intact winner drops nothing, so that entry is counted.
  A restore also sets the mark of doubt, but every replica then starts anew. A salvage does not look at the flag. A test of the rules tries all 27
  orders of three elections, with a checkpoint before each.
- **Certificates: too wide.** A decision could read `open` after its certificate had read `interrupted`. That fails again, and a doctored history shows it.
- **Restarts: too wide.** Any log that vanished from a low disk counted. Now it counts only in a run that can have a retention. The judge still does not ask whether that log had expired.
- **Stalls: right.** A node that has left a shard counts for ten more seconds, so a lasting stall is still found.
- **The script of write-offs** waits up to eight seconds for each replacement, where it waited a fixed five. Two lost disks of three are past D, so it must wait.
  It goes on paying meanwhile, and does not wait for the newcomer to be ready.

The first argument has a hole, as old as the flag: the winner's log need not be the one that its electors follow. Every disk goes back, and the clocks too, so the
next term is below a lost one. Its winner is deposed before its adoption. One node then returns on a disk from the lost term, and wins an intact election. Its log lacks the
unanimous entry, so no generation would begin. A script of the consensus group shows that election, though not the wrong answer after it.
Now, if the winner has restarted, an elector counts as intact only if the winner's log has the latest term that the elector claims. The price is a rare generation,
when that term's entries were merely overwritten. Open: no seed is known to draw this schedule, and the exhaustive model lacks the rule.

## The seed that never ended

Under the planted bug that trusts a disk, one seed ran for hours. We suspected a call with no answer. In fact two leaders published rival ledgers, and
a witness set its whole store aside at every offer, a hundred times a second. Each copy made the next dearer, so simulated time crawled. A bound on steps
would not have ended it in time. A witness now keeps one copy for each ballot, and the simulator fails a node that holds 40. A seed takes about 45,000 steps, one in
3,000 takes over a million, and the bound is ten million.

## Restores

A restore cuts logs and ledgers with the shipped code, and only the copying of files is the simulator's own. Members then show true chains and four kinds of
forgery. A forged epoch needs no judge, because the checker objects to any epoch that nobody proposed. A backup of a shard that had never served came back in
generation 0 and denied an acknowledged open. The real command waits until every shard serves, and so does the simulator.
