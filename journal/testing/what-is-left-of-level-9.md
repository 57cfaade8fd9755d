# What is left of level 9's fixes

> The open bugs in the order in which to take them, the promises that became narrower, and the checks that have not run.

Level 9 is released with 0.11.0. A change to what nodes send, store or compute now needs level 10, and its stored data and signed bytes must stay readable.

The [known issues](../../docs/known-issues.md) have the symptoms, a [table](known-issues-by-id.md) leads there from each id, and the [open finds](open-finds.md) have the leads. Second testers found new bugs in every group of fixes that they took, [at first](testing-level-9-and-its-mends.md) and [just before the release](the-testers-of-the-release.md). All testers and fixers were models.

## Open bugs

| Kind | In order |
|---|---|
| Losses and wrong answers, with a fix left to try | Y502, what is left of K33, Y205, Y111, Z6, Z35 and Y250, and Y511 |
| The same, past the bounds or with an argument that no cure exists | K2, Z4, Z38, Z50, K108, K4, K22 to K26, K30, and what is left of Y390, Y267, K12 and Z53's old payer |
| Stalls that this level's fixes brought | Y461, after which an operator can give up a shard's last ledger, Y448, Y449, Y500, Y503, Y490, a log that grows once both stores have lost a pack (Z31, Y324), Y233, Y234, and what is left of Y374, Y376, Y387, Y241, Y161, Y162, Y218 and Y240 |
| Other stalls | Y446, Y505, Y400 before `finish-upgrade`, Y330, Y463, Y504, Z74 after a small growth, K75, K9, E42, K3, M94, Y194, Z76, Y311, Y312, and what is left of M86, M63, E22, J27, Z60, U3 and M77 |
| A thief or a tenant delays the others | Z7, M119, M60, M103, M107, M110, H14, V10, W3, P45, J23, T12, E39 |
| Speed, with [what stands in the way](../speed/where-the-time-goes.md#what-stands-in-the-way) | The storm and the overloads (Z83), the start after a power cut (Z84), one hot committee (K79), a zone's return (Z82), the witnesses' cores (Z80), elections (Z81), calm rotations (K81), and what is left of K80, Y198, Y189 and Y183 |
| Needless refusals and holds, and missing words | M22, Y371, Y480, Y385, M108, K47, K15, K103, K74, Z14, Z61, Z19 |

These have a next step that is already known:

| Bug | Next step |
|---|---|
| [Y330](../storage/bugs/y330-damaged-checkpoints-kept-a-replica-closed.md) | Its fix lost a last copy, and was taken back. Keep the sound entries until they have been compared, or lend from the folder that was set aside |
| [Y324](../storage/bugs/y324-a-lost-pack-that-the-retention-has-cut.md) | Let the shard list a new pack of the remaining entries, which would also mend Z31 |
| [K33](../clients/bugs/k33-a-reported-leaver-was-paid.md) | The attestation now signs the reported keys. Let the other payers use that in place of their unsigned read |
| [Y205](../consensus/bugs/y205-a-copy-only-extends-the-original.md#a-copy-that-stops-before-its-census) | A census every second was built and reverted for its cost. A rest that grows with the fleet would shorten the window of small fleets. Some window must stay |
| [Y502](../consensus/bugs/y502-a-disk-that-left-a-copy-before-its-census.md) | Send the census to every roster that is in use, which covers only a removed node that still witnesses a shard |
| [Y511](../serving/bugs/y511-a-joining-stream-gets-a-later-epoch.md) | Have the shard find the epoch that removed the key |
| [Y490](../consensus/bugs/y490-a-comparison-carries-the-census.md) | Name a census's holders by a bitmap |
| [Y463](../storage/bugs/y463-readers-of-the-shelf-evict-each-other.md) | Hand a fetched entry to the request that waited for it |
| [Z6](../payments/bugs/z6-wrong-answers-about-a-payment.md#the-walk-to-a-payment-of-any-age) | The walk to a payment of any age was built and reverted. Try a second provider, the chain's contract of recent hashes, or a relay that stores the blocks that it has proved |
| [Y250](../clients/bugs/y250-verify-at-trusted-unsigned-gaps.md) | A second receipt over the table of dates, at the price of doubting every older export |
| [Y446](../consensus/bugs/y446-a-rebuild-that-one-node-took-stops-it.md) | Let a rebuild take a turn, as a write-off does |
| [Y461](../consensus/bugs/y461-a-denial-outlives-its-ledger.md) | Count a denial only for the start of the node that made it |
| [Y480](../fleet/bugs/y480-can-stop-says-no-after-a-staggered-start.md) | Probe each suspect that a node reports |
| [Y500](../clients/bugs/y500-an-inbox-ends-at-a-thaw-while-the-stores-are-down.md) | Give the libraries' inbox a timer, and read the decision again later |
| [Y111](../clients/bugs/y111-payers-pay-on-after-a-resume.md) | One signature covers both the committee and the bookmark, which would leave only the permit's second |
| [Y194](two-late-locks-across-regions.md) | Log the step before a handover |
| [M94](../fleet/bugs/m94-a-gate-is-slow-past-deaf-nodes.md) | Try the failed cure again, with the relay's suspicions kept apart from the host's |
| Y198 | A refusal that says "revoked" could be final, since such a key never gets a seat again |
| [K79](../clients/bugs/k79-opens-wait-in-the-client.md) | The ceiling on opens must be the leader's. The real figures predate Y241's fix |
| [Z84](../speed/bugs/z84-a-large-fleet-is-slow-to-be-ready.md#on-100-machines) | Profile a replica's start beside nodes that are already up. Under load, [try a start without fallback reads](../fleet/three-thousand-at-level-9.md#leads-from-the-last-runs) |
| The witnesses' CPU | [Code in huge pages](../speed/what-a-wake-costs.md#tried-and-not-kept) saves 8% of their loops, and a further halving needs one witness for each machine |
| [K81](../speed/the-mark-in-the-second-wave.md#five-real-nodes-against-090) | Sealing only after a slow gate meets the goal, but holds up the first rotation's committee when the disks slow down |

### With no test that is expected to fail

The [table of ids](known-issues-by-id.md) has rows with no test for Z53, Y400, Y321, Y505, Z2, Y241, Z83, Y183, Y503, Z82, K78, K81, Y234, V18, Y504 and Z76. Y371 has no test either, and that table names the tests that show only part of their row.
Z53's row is the only wrong payment among them, and only released programs act in it.

### Only weighed on paper

No fix was built for these, so none counts as a real attempt that failed.

| Bugs | The argument |
|---|---|
| K11, K14, K18, K36, K42, K98 | [Payments that were called wrong by design](../clients/wrong-payments-by-design.md) |
| K15, K30, K47, K74, K103 | [Where waiting is safe in both executions](../rules/choices-past-the-bounds.md) |
| K5, K41, K73 | [Where a wait was weighed](../storage/bugs/k41-waits-that-were-weighed.md) |
| Z50, E39, T12, M108, Y194, Y324, Y371, Y446, Y448, Y449, Y461, Y463, Y480, Y490, Y500, Y502, Y504, Y511, and the rest of Y250 | Each bug's own file |

K4, K22, K24 to K26, K75, K9, K108, Y311 and Y312 only gained a test. K102, K104, Y503 and Y505 were not taken up, and neither was [K112](open-finds.md#seen-but-with-no-test). [K23's cure](../rules/choices-past-the-bounds.md) was built and reverted, since it stopped every founding of an upgrading fleet of 0.9.0.

## Promises that became narrower

| Promise | What changed |
|---|---|
| D | Once a disk has run short, the payload and the certificate of a decision that has been open for longer than the shelf's window need a store ([Z40](../storage/bugs/z40-an-open-decision-filled-the-disks.md)). Before, that disk filled. With both stores down nobody can review it, so the command line cannot approve it (Y374), and a library's inbox can end at a thaw (Y500) |
| The gate's `never` | A record that has replaced a lost one never vouches it ([Z4](../payments/bugs/z4-a-paid-reference-was-vouched-never-paid.md)). Its stopped and lapsed transfers read `unknown` for good |
| Recovery with no operator | If most disks go back unnoticed and the power fails, a minority with the newest records [no longer heals the fleet by itself](../consensus/a-census-of-the-disks.md#cost) |
| A member's power | Any one member can hold a leaver's unpaid approvals until a pardon ([K33](../clients/bugs/k33-a-reported-leaver-was-paid.md)). A vault's transfers then lapse at their deadline |
| A time lock's end | It waits for as long as every majority of its shard includes a node that stutters ([Y448](../rules/bugs/y448-a-lock-waits-for-a-node-that-stutters.md)). In 0.10.0 a leader that stuttered did not stop it |
| Foundings during an upgrade from 0.9.0 | A shard that has lost data or been restored takes none until `finish-upgrade` ([Z53](../clients/bugs/z53-a-hidden-approval-and-an-old-payer.md)) |
| A minority of a copy's disks never wins | The promise now also needs most of the nodes that the copy kept, if it has removed some ([Y390](../consensus/bugs/y390-a-copy-that-changed-its-roster.md#what-is-left)), and the status may not say `FORKED` (Y449). Each of those disks must also have run in the copy at its census ([Y502](../consensus/bugs/y502-a-disk-that-left-a-copy-before-its-census.md)) |

## Fixes that no second tester has tried

- An export's exit code beside a lost payload, and its error's words for an open decision. Only those words landed after `2f395c91`. [One tester](the-testers-of-the-release.md#the-last-mends) only read Y420, and resumed no fleet for Y111's shorter window. Y370 has not run in TypeScript.
- The mends of what the earlier second testers found: Y380 to Y383, Y386, and the age of a payer's answer about reports. At most their authors have rerun the testers' cases. Y380's test covers only its rule. One tester had only twenty minutes for Y286, Y287, Y323, Y360 to Y363 and Y385, and found Y390 to Y393.
- K17, K43's new wait, K100, K111, K117, Y257's vouchers, and the last mends of Y111 and Y112, which need a resume with memory.
- Y260, Y261, Y231, Y290, K92, Y234, Y299, Y322, Y206, Y331, and Z60's balancer. No tester's report names Y105, V32, M126, E22, J27, Y173, Y174, K89, K99, Y305, Y306 or the reviews' new warnings as run either.
- Y280 to Y282, and the collector's window itself, which need over 1,150 nodes.
- From before: Y134, Y136, Y103, Y183, Y190, Y240, Z71, V33, the page (Z54), and Z13 in Python and TypeScript.

## Changes that nobody else attacked on paper

- The word to removed nodes in a comparison (Y462), the handover of a leader that stutters (Y392), the status's rule for an empty node (Y403), the split of an old spare file (Y400), and the brief opens that a calm node spares (Y376).
- The mends of Y266 to Y268, which let only an order spare silent nodes, and the mark after an expiry (Y288).
- The four ways of the soundings (Y286, Y287), the mends of the census (Y360 to Y363), readiness after a wipe (Y323), and Y380 to Y386.
- The mends of the collector's window (Y280 to Y282), the wait of a deadline (K43), and a roll call's late answers (Y299).
- The spare room that only a node's own writes draw on (M113), the step back in a store's recovery (Y322), and a node of 0.9.0 that never met its fleet (Y321).
- The remembered reads of a down shard and the pool for attested voters (Y161, Y162), the rate of large checks (K52), and stops that pass a full node (Z7).
- A client's full window as a sign of overload (Y241), a signer's turns (Z59), and a payer's memory of the reports (Y283, Y284).
- A leader's handovers and the excuse for stolen time (Z81, K80).
- The scouts, and the router's fewer copies and probes (Y198). They touch the doubt on which promise R rests.
- The payers' question for a loss, and the watch's three tests for one (Y111, Y112).
- The mends of the gate's stops and of the executor's check (Y217, Y218), the audit of a retired copy's tail (V33), and a far client's window (Y240).
- The second question to a lagging lender (Y123).
- The lease that follows every expiry (Y181), which was added after the attack, and the founding's single gate (Y183).
- Seals behind a slow gate, turns that grow, and the early end of a lock's step.
- A follower that hears only of stable commits, a witness that dozes through its writes, and the ping in a relayed call.
- The mark that waits for an announcement (`c5da6873`).

## Tests that now cover less

| Test | What it lost |
|---|---|
| The history checker's lease of expiries | It allowed 50 ms for each shard, and now the promised second. That is looser under 20 shards |
| The judge of foundings | It [excuses one more case](open-seeds.md#the-sweeps-of-0110), in which a founding cannot have run twice. A second model found that sound, and another excuse too wide, which was taken back |
| The test of Z40 | Its disks have 6 MiB, where they were endless. A disk with room keeps that log by design |
| The test of a disk that is full to the last byte | It no longer shows that a node gives its spare room back. Only the unit tests of `ballast.rs` do |
| The veto's test of M119 | It allows a place of up to 16, where it allowed 9 |
| The bench's checker | It excuses a quota's refusal even in a run with no quota |
| The bench's test of an abuser | It lets a notice be late. It demands that none is skipped, and that notices arrive and lead to approvals. It passes if a stream stops for good after some ([Y375](bugs/y375-two-tests-failed-once-under-load.md)) |
| Both checkers of references | They allow a retry with the same payload to get a withdrawn decision (K12), and do not demand it. The independent check allows it only if no newer epoch had been read |
| The simulator's founders | Once a founding is refused at level 7, its operator finishes the upgrade (Z53) |
| Three of the simulator's judges | One allows a report's `name_taken` after any loss of the whole fleet, though now only for a founding that was sent. One blames damage only for [history that a node had before it](open-seeds.md#the-sweeps-before-the-release). One takes `on_hold` for an open decision's certificate wherever it took `interrupted`. A second model found all three sound |
| The independent check's rule for the executor's holds | It allows a hold for a reported key that has left, and does not demand it ([Y510](bugs/y510-the-audit-knew-no-hold-for-a-reported-leaver.md)). A second model found that sound |
| The test of Y387's rate | It looks only at the queue, and not at whether a restored node tells its front |

## Checks that have not run

- `audit/run` with faults for level 9's own mechanisms. [It passed](the-audit-on-level-9.md) twice at `9a8eecaf`, **failed** at `49921001` by a bug of the check and by Y511, and passed at `2f395c91` with another seed. Y511 is not mended, so that run only missed it. No full run has had the check's last two changes, though they judged the failed run's records.
- A sweep of 100,000 seeds. Far fewer ran. The [large sweeps](open-seeds.md#the-sweeps-of-0110) ran long before the last fixes, and [the later ones](open-seeds.md#the-sweeps-before-the-release) still found Y460 to Y463. Only those at `2f395c91` ran on the released nodes. Y299's seed passes, but its schedule has shifted, so that does not confirm its fix.
- `duplicates` has run once, and found 25 pairs, mostly of tests. Nobody has merged them.
- The Debian package with its profile-guided build, since the machine lacked LLVM 22. At `8ff31430` the demo passed from a fresh clone, from `cargo install --locked --git`, and from an unpacked package that was made of that plain binary.
- Most runs at scale since `72d05515`. Only [the peak, ending locks and power cuts](../fleet/three-thousand-before-the-release.md) have run, at `afbbfca5` and on quiet hosts. Storms, overloads, a zone's loss and a starved leader's handover on noisy hosts have not. Both starts after a power cut were slower than the control's, and only they refused opens. The last fixes are not ruled out as the cause.
- A record of clients' requests on the very last commit. [The last one](the-testers-of-the-release.md#after-the-release-candidate) is of `2f395c91`, after which only an export's error changed in the programs. One of its 40 runs was not clean, though no broken promise was found in it, and [its judges excuse more than the promises do](the-testers-of-the-release.md#what-the-judges-let-pass) in some runs with a loss. None of its runs resumes a fleet, loses the gate's record, pays tokens or changes credentials.
- Nobody has read the change of `so_does_one_whose_repair_waits_for_a_replica_that_is_away` [but its author](three-scripts-and-their-seeds.md), as far as the testers' reports say.
- V32, V33, K17, M126, Y105, Y197, Y206, Y214, Y280 to Y282, Y299, Y322, Y323 and Y331 were never shown on real processes. Only the project's own balancer shows Z51 over gRPC.
- The spare room on XFS. With a spare file of 0.10.0 it has run only on tmpfs.
- The floods that found M60, since its checks have a rate.
- No test of the project runs the gate of 0.10.0 through [its upgrade](../../docs/operations.md#upgrading-a-gate), though testers did.
- Five nodes beside 0.10.0 under any load but [the peak](../speed/what-the-fixes-of-level-9-cost.md#the-peak-after-the-later-fixes) on a quiet machine, for their CPU.
- 3,000 nodes on one machine. No fix has run by itself at that size.
- A far client in a real overload, since it has lost the slow window (Y240).
- No cost is measured across regions, and no long time lock there. The window is expected to pass only 150 rotations a second there.
- The detours on [small machines](../speed/crowding.md), since a node reports crowding later.

## Tests that can fail now and then

One assertion of `missed` in the bench's tests [rests on time](bugs/y375-two-tests-failed-once-under-load.md). It allows 8 s, and has never failed. A test of certificates has failed once, and its message was lost. The independent check's [wait for the executor](the-audit-on-level-9.md#the-four-failed-runs-of-0100) is a race. Its rule for inbox streams can fail by Y511 in any run.

## First cases that no longer run as written

Of 184 first cases, [55 need adapting](the-testers-of-the-release.md#the-first-cases), and then pass at `9a8eecaf`, `49921001` and `8ff31430`. E42's still fails, and Z53's now stops at the founding that its fix refuses. No adapted copy has been seen to fail on the old code.

Every case that sets up a gate must leave `keys` out of `gate.toml`, run `quorate-gate key` after `init`, and sign with `-k 'command:quorate-gate member'`. A mock relay's attestation must cover the decision, and its offer needs `next_nonce`. A mock of Ethereum must take a block's hash.
The case of Z53's feed must expect the reader to fail, and that of Y123 must refill the node as its log advises.

A case that puts back a snapshot from the same run, and wants it to go unnoticed, must also copy or delete `node.peers.progress`.
