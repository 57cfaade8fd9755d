# J28: a replica that cannot start does not ask a stand-in for its entries

**Found by** the simulator, in seed 170092751 at `06be4e2e`.

**How it showed.** In a shard of three, one voter was down, and a stand-in was following the log as a learner. The leader was then destroyed, and the third voter lost segments of its log.
When both voters started again, the third waited for 28 entries, and said that no replica lends them. The judge found such an entry on the stand-in. The shard stayed down.

**Cause.** A repair asks the members that its replica knows, its leader, and the nodes of the witnessed placement. A replica that cannot start knows no members and no leader, and a placement names no learners.
So it asked only the voter that had been away.

**What ended it** was the leader's return, or `--give-up-log` and a write-off, which counts as a lost disk.

**Fix** (`core/src/repair/outsiders.rs`). After each round that fails, a replica that cannot start also asks four other nodes of the roster. It takes them in the order in which leaders rank stand-ins, so even a large fleet should need few rounds.
They prove their logs as any lender does. They have no say in a verdict, so neither their silence nor their answers can make a node give anything up. One that has lent something is asked first from then on. No message changed.

| Option | Verdict |
|---|---|
| Name the learners in the placement | It changes a stored format, and each stand-in would need a witnessed record |
| Ask the other voters for their membership | The one that is up does not know of the stand-in either |
| Have a stand-in with no leader offer itself | It needs a new message, and fails if the stand-in cannot start either |
| Count the whole roster as holders | A round of 3,000 nodes could take minutes, and one dead node anywhere would keep every verdict open |
| **Ask outsiders beside the rounds** | Chosen |

**Cost.** A replica that nobody can mend sends four more questions for each record in each round. The sweep starts again whenever it has gone twice as far, so it reaches all of 3,000 nodes within 2,048 rounds.

**The test was wrong in three ways.** `past_seeds::a_voter_that_cannot_start_repairs_its_log_from_a_stand_in` had been expected to fail, and still failed with the fix. So we ran its variants with 20 seeds each.

| Schedule | Records left damaged, before | With the fix |
|---|---:|---:|
| As it was, after 30 s | 75 or 76 | 2 |
| The oldest segment is spared, after 30 s | 46 to 48 | 0 |
| The same, after 45 s | 0 | 0 |
| The same, and the stand-in restarts too | 166 to 168 | 0 |

- It had deleted entries 16 and 17, while the absent voter's log ended at 15 and the stand-in's began at 18. No loan can mend that.
- It showed only a slow repair. After 15 s with no leader, a stand-in asks for leave to drop its copy, and is then asked for eight records a second. But it does so only with a sure witness. One that has restarted never does, and that is the lasting stall.
- It claimed that `--give-up-log` brings back all 100 approvals. That is a race between the stand-in and the two voters' election, after the loss of two disks in three. They read `interrupted` in 10 of 20 seeds before the fix, and in 8 after it.

The test now has the last schedule, and brings back every approval without giving up a log. A second test loses the oldest segment too, is left with just those two entries, and heals when the leader returns.
