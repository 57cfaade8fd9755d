# Restarting on a disk that may be old

> Every start is unsure, until a marker or a unanimous election.

**Decision:** every start is unsure, and becomes sure by a marker or by a unanimous election. The
rules are on the front page of `crates/consensus`, and the arguments open `election.rs` and
`progress.rs`. This entry covers what changed while building it, and how far it has been checked.

## The problem

Raft assumes that a replica never forgets. If x is on A and B, and B comes back from a backup, B and C
elect a leader without x. B cannot notice, since any counter that it stores rolls back too. With the
guard removed (`mutants/consensus/local/consensus-trust-the-disk.patch`), the sixth random seed loses a commit.

Two cheaper answers were rejected on paper. Giving a damaged replica a new id needs someone to know that
it is damaged. Letting it rejoin once a leader or a majority has answered leaves its forgotten
vote alive; `no-marker` plants that bug, and it loses a commit.

## What changed from the plan

### Voting unanimously gives up sureness

The plan let a replica that was sure stay sure through a unanimous election. That is safe for a fixed
group, where the model finds no violation in 369,055 states. It is unsafe once replicas are removed:

1. A has appended its own removal, and campaigns in term 3. It must be allowed to, as it may hold the only copy.
2. B votes for A, and rolls back. The request to C is delayed.
3. B, C and D elect B unanimously in term 2. A is no longer a member, so nobody asks it.
4. B and D commit x. C has not yet received B's first entry, and is still sure.
5. C grants A's request. A leads term 3 without x.

In a fixed group the rival is itself an elector, and its term stops step 3. We found this schedule while writing the safety argument.
The script and the model both reproduce it when the guard is off. There were three repairs:

| Repair | Cost |
|---|---|
| Nobody is sure until every elector holds the first entry | After a power cut, one wiped replica must replay the whole log before the group serves |
| Also ask the previous membership | Still unsafe when the electors know that the removal is committed and A does not |
| **A unanimous vote makes the voter unsure** | A failed campaign can cost a sure minority its sureness, which could elect nobody anyway |

Only the last was built. It is two lines, and it also means that nobody is sure under a provisional leader.

It hides another guard. With it, the small model no longer needs start ids to be fixed
before the campaign, and it was tempting to drop them. Five replicas that roll back one after another still do need them:
see `votes_from_later_starts_do_not_make_an_election_unanimous`.

### The leader says who is sure

A marker in the log does not name a start. The leader remembers which starts a marker follows, and once it commits,
tells each "you are sure at this index". A unanimous winner says the same of its first entry. So there is one
mechanism, one marker serves many restarts, and it works when a base checkpoint has swallowed the marker.

### One poll chooses the kind of election

The pre-vote already asks everyone, so its replies also carry each start id and its sureness. A sure
majority means an ordinary election. Every member and no sure majority means a unanimous one. In 200 restarts of the
leader of five, there was no needless unanimous election.

That rule alone can deadlock. The best log may hold a membership whose voters are all sure, while those voters are stuck
under the joint membership before it. So a replica that has seen a sure majority fail to elect for four polls goes ahead
(`a_sure_majority_that_cannot_elect_is_not_awaited_for_ever`).

**A removed replica can be in the way.** It stood only while its own removal was uncommitted. One simulated run in tens of thousands wiped a whole shard just after a move. The empty replicas knew the joint
membership from the witnesses, so they needed the leaver's vote. It refused their empty logs, and never stood itself. It now stands once for each time that it refuses a member's log.

## How far it is checked

**Scripts** run the shipped code through each known bad schedule. There are 29 planted bugs
(`mutants/consensus-*.patch`), and each fails its test.

**Storms** (`tests/group/random.rs`) run it under loss, repetition, delays of up to 5 s, partitions, pauses, slow and
unreadable disks, power cuts, rollbacks, write-offs, trimming and moves. Then a sure quorum alone, and
after it the whole group, must commit again. Seeds 0 to 299,999 passed, in about 20 minutes of one core. They held 27.7 million entries,
6.3 million lost or rolled-back disks, 1.7 million unanimous elections, 335,000 moves and 689,000 base installs.

That sounds stronger than it is. Of the 28 planted bugs that were tried, 2,000 seeds found only 15. The missing marker took
11,960 seeds, and counting unsure acknowledgements survived 20,000. The guards that need a vote to be delayed across
a rollback are held by the scripts and the model, not by the storms.

**The model** (`tests/model/`, stateright) is a separate, more permissive statement of the protocol, with a removed
replica as a rival. It checks that a term has one leader, and that each leader holds every earlier commit.
It starts from a founded group. A leader appends beyond its first entry only while its log is shorter than the given length.

| Replicas | Campaigns | Restarts | Log length | States | Result |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 2 | 786,556 | safe; this size runs with the tests |
| 3 | 2 | 2 | 3 | 26,785,385 | safe |
| 3 | 3 | 1 | 2 | 50,290,743 | safe |
| 5 | 1 | 2 | 2 | 6,289,062 | safe |
| 3 | 1 | 4 | 4 | 8,006,746 | safe |
| 3 | 2 | 3 | 4 | | did not fit in 24 GB |

At the first size it finds a violation with any one of these off: unsure starts, the marker, one vote a term,
replies that name the start, sureness only with the first entry, and giving up sureness. It finds one for fixed start ids when
voters stay sure, and one for two lost disks of three.

The model leaves out membership changes, unsynced writes, base checkpoints, write-offs and liveness; only scripts and storms cover those.
Those two stand in for the witnesses with an oracle that always knows the newest witnessed membership.

## What remains true

- A write-off is a lost disk. One write-off and one rollback out of three lose data, and a test shows it.
- With no sure majority the group waits for every member, even a dead learner, until it returns or is written off. Excusing a long-dead voter [was built, and deleted](long-dead.md).
- A group of one tolerates no lost disk, and each of its restarts is a unanimous election.
