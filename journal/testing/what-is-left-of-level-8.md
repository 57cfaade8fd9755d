# What is left for 0.10.0

> Where the main job, the losses, payments, the shelf and the tidying stand against their goals, and what to do next, in order.

The [known issues](../../docs/known-issues.md) and the [open finds](open-finds.md) have single bugs. [The figures](../speed/the-figures-of-0100.md) have every quiet run. All testers and fixers were models.

## The main job

| Goal | State | Next step |
|---|---|---|
| The peak at 1.4 times 0.9.0, with no longer a median | **Missed,** at 1.12 times. Nearly all the gain is [the beat of 8 ms](../speed/sealing-on-the-clocks.md), which lengthens the median. [The path of a vote](../speed/one-path-for-a-vote.md) and [notices](../speed/notices-receipts-and-writes.md) gave a few percent | A beat of 12 ms gave 1.23 times, at a median of 22 ms. Untried are replies, the log's writer, checkpoints, fat LTO and the optimised build. A p99 of 248 ms in one quiet run is untraced |
| With signers, every p99 under 50 ms | **Missed,** and the longer beat adds to it | `93b6800f` shortens the waits of streams and feeds, and has never been timed. The thread `disk-lookup` took 23 s of a run's CPU, which nobody has explained |
| 60 nodes under 20 ms, for no more CPU | The median fell from 35 ms to about 20, but for more CPU | `2153abb7` cut the simulated frames, and showed no gain on real processes |
| No load is slower | **Calm rotations are.** Their p99 rose from 24 to 42 ms at the peak, and from 37 to 90 with signers | Separate the longer beat, the second wave and the seal. The other files of `workloads/` have not been timed |
| Rotations in a storm under 250 ms | **Missed,** at 1.5 s where 0.9.0 took 4.9, though [signatures have left the loop](../speed/signatures-off-the-loop.md). The loop is still over 90% busy, with a flat profile | The leader finds each vote's proposal about eight times. Seats, batches and tallies are not built, on an estimate from a busy machine |
| Bystanders do not wait for the fleet | [Seals](../fleet/seals.md) are built. The gain is shown in the simulator and with slowed disks | Give seals a metric, and the independent check a load that meets them. Model S, T and the dates. Spread the syncs on a shared disk |
| 3,000 nodes, on one machine and on many | **Not run** on level 8, and neither are five separate machines | Write the question in the journal first. `docs/scale.md` still has older figures |
| Regions | [Leading zones](../fleet/leading-zones.md) and [found commits](../consensus/followers-find-the-commit.md) are built, and halve a vote's wait | [A read that crosses once](../consensus/reads-that-cross-once.md) is only designed. A lost leading region holds a request for 2.5 s. [Lossy links](../fleet/lossy-links.md) need BBR, and are not measured at 5,000 decisions a second |
| Overload | [A ceiling on opens](../serving/a-ceiling-on-opens.md) has replaced the pacer. Almost nothing expires, but waits are not normal within 3 s on every layout | **One calm peak on a busy machine refused 12% of its opens,** though none of three quiet peaks refused any. In one run on a noisy host, waits were still high 20 s after an overload. A surge is judged by one sample of the wait, which [also refused an idle node's foundings](../serving/a-ceiling-on-opens.md#an-idle-node-refused-a-batch-of-foundings) |
| Dead nodes | [They are excused](../fleet/excusing-the-dead.md), and [`fleet recover`](../fleet/one-command-to-recover.md) is built | Not begun: a node that refills itself, V23, the stalls K3, M94, M128, M86, M63 and J27, the memento, and the worst second after a leader fails at the peak |
| The libraries | A feed clears over 10,000 approvals a second [only in batches](../clients/one-read-for-a-batch.md), and not in TypeScript | Python and TypeScript are not shown to open at half of Rust's rate |

The leader's `RefCell`s are still in the replicated state.

## Losses and wrong answers

None is known within the promises' bounds. D2, M96, T14, B23, M13's lost logs, V10's vetoes and the old payer beside a reason were mended before any change for speed was landed.
These were moved or narrowed and **not cured,** as [the second reading](what-gave-way-in-0100.md#after-that-reading) says:

| | What remains |
|---|---|
| M13, a busy shard | It can lose the last second before a fork, which 0.9.0 kept. It is past the bounds by a bound on cost, and not by two equal executions |
| M13 at level 7, T1, M96 before 0.8.0, and B23 with no true copy running | Each is past the bounds, with its executions in a test |
| V31 | No design can end it, but [one could narrow it](../consensus/a-copy-that-wins.md#what-is-not-proved) |
| C7 | A detached child can still pay beside the next try, if its keeper and the executor are both killed. **That is not past the bounds, and has no test.** A PID namespace would cure it |

Before their issue can be closed:

- [Of the older cases](the-older-cases-on-0100.md), 75 of 79 exit 0 and two more are explained. The scripts of E10, E37 and V2 need other builds or tools, and have not run.
- No outsider has tried D2's own case (resumed memory), B13, B23, M96, C7 or E33 on real processes. [Six other cures](six-cures-on-real-processes.md) held.
- No random seed plants a foreign entry, notices a revoked key's vote that counts at once, or draws the verdict `mixed`.
- `quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` approved 99.95% before the changes for speed, and needs a quiet run on this code.

## Payments and the shelf

- [An outsider redid the 200 vaults](two-hundred-vaults.md), and the gate's rate and the slow key meet their goals. V27 has not been tried in a browser by an outsider. Vouchers have no test vector, and no verifier in Python or TypeScript. No second reader has seen the thief test's new workload.
- **The shelf misses its goal badly at the peak.** In one pair of runs with references and a window of 10 s it cost 37% more CPU, and opens waited 17 s. Nobody has traced that. [Its trial](the-shelf-on-real-processes.md) found no wrong answer. The Helm chart has no setting for it.
- [The walls of age](../storage/costs-that-grew-with-age.md) that remain: a cold index takes 5,700 to 6,400 of 8,000 opens a second (V14), a restart after a year takes 11 times as long, a backup with nothing new lists every file, a decision takes more bytes at 500 a second, and old nodes under load gave back 38% of their disks where the goal is 40%.

## Tidying and the release

- Not begun: `legacy/`, the split of `Host`, one function for a majority, `prometheus-client`, and the field's words in the code.
- The manual has a tutorial, a picture, and a runbook and known issues by symptom. The other pages are still compressed, and the README's and `docs/scale.md`'s figures are of older releases. [A newcomer](a-newcomer-and-three-incidents.md) found three misleading messages of `fleet status` and `fleet recover`, which are not mended. Nobody has followed a vote and a rotation through the code.
- The version, the fixtures of level 8 and the release itself are to do.

## Checks that have not been made

- A full `audit/run`, and 100,000 fresh seeds. The 600 from 927000000 pass at `bbb3babc`.
- All planted bugs together, which last ran at `960d6e64`. Those of D2 and M96 have never run, and no seed catches `roll-deleted-early`. Only schedules catch two of the excuses' and four of the seals'.
- Only its author has attacked the reads that now wait for their batch's clocks. The trial of seals, found commits and excuses [may have met few seals](seals-and-excuses-on-real-processes.md#what-this-does-not-show). No outsider has tried leading zones or the ceiling on opens.
- No second reader has seen B11's two executions, the change to B13's test, or the tests' relay, which passes the client's headers on.
- A repeated backup rereads only part of the earlier one, so rot in 36 TB can hide for 25 days. That is narrower than in 0.9.0, and needs a second opinion.
- The new process tests of V20 and V24 in Python and TypeScript have not run 20 times.
- `a_starved_fleet_only_slows_down` sits exactly at its limit of eight elections. Three scripts of the simulator pass only with their own seed.
