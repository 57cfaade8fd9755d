# The last check of release 0.8.0, by a model that wrote none of its features

> The final code broke no rule. Before that, a repair that could destroy the last sound copy of an entry was reverted, and two changed tests were tightened.

## The problem

The [independent check](../../audit/README.md) had failed its last two full runs. The second failure was then [put down to the check itself](checking-vouching-and-ticks.md#a-loss-that-was-told-twice), and a rule was changed.
A rule that turns a failed run into a pass needs a second reader. So did a new repair for B23, which let a node replace a segment whose checksums were all good.

## The runs on the final code

Each ran once, on a release build of `f8557b0a`. They were pinned to eight cores of a busy 32-core machine, which tests of a lower priority shared at first. Further fixes followed, and so the runs were [made again](reviewing-the-last-fixes-of-080.md#the-runs-on-the-final-code).

`audit/run --jobs 3` drew the seed 230363, and took 14 minutes. It made 1,184,363 calls under 99 faults, and **all 100 rules held**. No node's log has a panic.

| Promise | Rules | Checks made |
|---|---:|---:|
| P1 to P5 | 19 | 4,823,271 |
| D | 4 | 1,234,213 |
| R | 4 | 376,042 |
| F | 6 | 422,296 |
| L | 7 | 99,941 |
| W, and inbox streams | 8 | 524,388 |
| I | 4 | 6,626 |
| O | 7 | 1,207,996 |
| U | 6 | 66,969 |
| S | 11 | 874,301 |
| T | 5 | 2,223 |
| Backups and outages | 8 | 22,930 |
| Access, replies and proofs | 10 | 1,283,658 |
| Recovery within 45 s | 1 | 1,358 |

`quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all`, with its default seeds, found **no violation in 22,028,162 records** under 50 faults, and left nothing unanswered.
It approved 645,400 decisions and executed 337 rotations, while 3,790 decisions expired and 51 were interrupted. Its generator was 20 ms late at p99, so it called its own rates and waits void.

## The repair for B23

It could replace a sound segment, and leave no true copy of an entry. A stricter vote did not cure that, so it is reverted, and B23 stays a known issue. [Its entry](../storage/bugs/b23-another-nodes-file.md#a-majority-can-be-wrong) has the runs.
We did not go on to try it on data of 0.7.0, or after a restore.

## The rule for a second `loss`

**The old rule was wrong.** Promise O says that a reader is told of a gap, and not that it is told only once. At `b63dce23`, before the failure was traced, the server's notes already said that a page which withholds an approval has the gap `loss`.
The protocol file described `other_gap`, and a test in `shard/tests/rules/lineage.rs` demanded just such a second page.

**The new rule was weaker in two ways.**

| What would have passed | What we did |
|---|---|
| The same approval withheld on page after page, each time with `loss`. Or one that the reader had already been given, or that was never approved | A withheld outcome is now held to "once, and in one order", and to its decision's history. The new test fails without the first. The failed run's 1,064,962 calls pass with both |
| A second `loss` for a reader whose start the rollback had not reached | We tried to demand that, and it broke a rule once in that record. The reader began at outcome 37, and the shard had kept 43. But the bookmark had a term that the shard had lost, so only the archived 24 were surely the same. The service named the doubted outcomes and said `loss`, as O allows. So we took our demand back |

## A draw that was narrowed after it failed

A new draw rewinds every node with its memory, and then restarts them. It [failed 6 of 261 seeds](seeds-against-true-time.md), and `753b8a9e` narrowed it. We ran the wide draw again on 360 seeds, and 6 failed.
In five, the page said `loss` but went on past an outcome that the reader had not had. In one, it said `restart` where the judge wanted `loss`.

So each page did tell of a gap, which is what O promises, and the judge asked for more. A machine that comes back with its memory was already listed as past the bounds, so we let the narrowing stand.
But the manual said nothing of what that does to the feed, and now it does. We did not try such a fleet without the restart.

## The other changed tests

| Change | Verdict |
|---|---|
| `front/slow.rs` sends a quick vote again if it was shed. This change had not been listed | Weaker, since it sent it again after any failure. Now only `not_admitted` is excused |
| The watch's four tests of its queue moved to a library | The assertions are the same. Two no longer pass through the code that runs a program |
| The seeds' judge lets a shard wait for a spare in another zone, also in a fleet that began in one | The old judge demanded a move that would break Z. It is more lenient only where the roster spreads that shard over the zones |
| Three shared openings of the simulator's scripts | The same steps, and one more assertion |
| The fixture of format 6 finishes 18 items, and resumes a shard in place of rebuilding it | The five older fixtures are judged as before |
| Python's slow look, a removed node that serves, a sweep of removed voters, a rotation without gossip, a fallback read's write-back, and a retired fleet key | Each is as strict as before, or stricter |
| After seed 170048173, the checker lets a rollback of the fleet bring back a proposal that was refused as stale | It is more lenient, and the old rule was wrong. R does not hold under such a rollback, and disks from before the refusal cannot know of it. The excuse needs both that rollback and an unanswered earlier copy. The bench above ran with the old rule |
| The guide's payer, the pins, the timeline and a moved mutant | Only names and places changed |

## What is promised, and what the check does not judge

The check has rules for 15 of the 16 [promises](../../docs/promises.md). Z has none of its own: a zone is wiped, and all the others are judged.

| Promise | Recorded and judged | Not judged |
|---|---|---|
| P1 to P5: fresh and whole epochs, one chain, one judge, fresh captures | Under kills, pauses, cuts, wipes and rollbacks | Fleets above 15 nodes |
| D: acknowledged writes are kept | The same, and flipped bytes on one node | A real power cut, since a killed process loses no unsynced write. Full disks, damage on many nodes at once, and B23 |
| R: a refusal has no effect | With delayed copies, over HTTP and gRPC, and through the command line and Python | The TypeScript client |
| F: one outcome for an id | Rollbacks of a shard and of a fleet, wrong clocks and restores | B20 and C19, which it is too short to meet or does not arrange |
| L: time locks, vetoes and alarms | Kills, a restore, and times of day that run ahead | A fast monotonic clock, and alarms by webhook or Prometheus |
| W: watches | Raw watches, inboxes and `quorate watch` | The libraries' watches |
| I: nobody is crowded out | That others are refused nothing, and go on within 45 s | How much they are slowed, and the memory budget (H14) |
| O: the feed | Five readers for each committee, and the executor | That nothing is withheld needlessly, and the executor's holds after a loss |
| U: one approval for a reference | Kills, rollbacks and restores | The shipped clients' use of references |
| Z: the loss of a zone | Nine nodes in three zones | That a change of nodes which makes a zone fatal is refused |
| S: holds | Reads, waits, the feed, the executor, `decision wait` and Python's feed | The Rust and TypeScript libraries, and the limit of one payment after a freeze |
| T: reports | Kills, and a wiped shard | `key revoke` |
| What costs time | That the fleet waits after a power cut, and recovers within 45 s | An election within a second, and a slow leader's handover within three |
| What goes by dates | Nothing | `--since`, `--until` and `--at` |
| The README: proofs that anyone can check offline | Every chain, certificate and export | |
| The README: the demo, the figures, and the limit of a bare majority | Nothing | All three. Tests, the bench and the simulator cover them |

It also never runs two releases together, or opens an earlier release's data.
