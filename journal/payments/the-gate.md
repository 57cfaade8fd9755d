# The gate

> One program holds the asset keys, votes last and keeps the only record of limits. A mark in the token shows up an old copy of that record.

This is the design of 0.10.0. [What the gate trusts](what-the-gate-trusts.md) has since replaced its rules for clocks, waits and a lost record.

## The problem, and how we knew

A study used release 0.9.0 as a custody firm would, with 200 vaults, two policy signers, SoftHSM and a local chain. It measured these:

| What it did | What happened |
|---|---|
| Edited the policy file that its checkers shared, and changed it back | 40 ETH went to a new address. No person signed, and no epoch recorded the edit |
| Restarted a checker without its database | A vault paid 99.5 ETH against a daily limit of 50 |
| Gave its own signing program a chain that was saved before a freeze | It signed a thief's payment |
| Left an executor down past a deadline | The approval was paid late |

It also needed 55 dense lines for the program that holds the asset key, and those had no freshness, fee bumps, reorganisations or tokens. Every adopter would have had to write that program.

## Where limits live

| Option | Verdict |
|---|---|
| In the service | Limits across vaults cross shards, and the service would read payloads. Not built |
| In checkers that vote, and rebuild their sums from the history | The study's design. Its probe rebuilt 200 vaults in 2 s. A critique broke it by four schedules, below |
| In four attesters of five, for freshness | With zones of 2+2+1, losing one zone stops every payment. One node's signed read stops both replays that were shown. See `../clients/signed-reads.md` |
| **In the gate, which is the last clause of each rule** | Chosen. It is the one place where payments are in a row |

The four schedules: a checker that approved, and is asked again after a rollback, signs both ways, which was measured by hand. Under `2 of 3` checkers, three payments of half the limit each find two, and pay 1.5 times the limit. The history omits what was interrupted or lost in a restore. And votes never lapse, so a stricter policy cannot recall one.

So the gate rejects only for what follows from the open and the captured policy, reserves when it votes, and checks and charges again when it signs.

## What we added to the critique's design

**An old record is refused, and not only forbidden.** The critique said that the record must never be put back from a copy. That is a rule for the manual, and an operator with a failed disk will break it. With an old copy, the relay replays certificates in another order, and a large payment gets a fresh nonce.

| Option | Verdict |
|---|---|
| Compare with the account's nonce on the chain | The gate has that only from the relay, which is the attacker |
| A counter in the token | Two copies that have gone apart can have the same count: one commits and dies before the token, and the other then pays |
| The newest mark alone, or the one before it | A token that loses its last writes in a power cut would lock the true record out |
| **A random mark for each commit, all kept in the record, and the newest in the token** | Chosen. The record must hold the token's mark. It costs one read and one write of the token for each batch |

The mark is the label of a data object. We did not try its value, since we recalled that SoftHSM does not let that change. At first there was one object. But SoftHSM rewrites the file of an object in place, as far as we know, so a kill could have lost the mark and locked the true record out. About 160 kills did not show that. Two objects now take the mark in turn, and a test empties the newer. The gate compares the mark before each write, which catches a second gate on the same token unless the two race within one commit. At first only a sealed reference moved the mark. Writing the test's judge showed that an old copy would then forget the newest epoch, so learning an epoch moves it too.

**A lost record fails closed.** A new one ignores what opened before it, as the critique asks. It also takes each window as full for its length, or the study's 99.5 ETH would come back. It takes each first nonce from the relay. A lie there only leaves a transaction unmined, and the alternative was 200 numbers typed by hand.

**"Never paid" is about the reference, and binds it.** The first sketch vouched for a decision. But after a restore, decision B can expire under a reference whose decision A is approved and unpaid. A relay shows the backend B's voucher, the backend pays under a new reference, and the relay then gets A paid. So the voucher seals the reference in the record. The gate gives one only for outcomes that keep the reference in the service too, so an expired or rejected reference can still be used again. A side effect is that a stop which the gate has seen survives any rollback.

**It pays only what its own record approved.** So its key as a member, which lies in a file, is worth nothing to a thief but votes.

**Windows follow the uptime.** Whoever has the network may have the time of day. Across a restart the gate has nothing else, which the threat model says.

**The whole `max_fee` is charged, and the coin always needs a limit.** Otherwise the backend's key could burn a vault's coin with transfers of a millionth of a token.

**A window is two look-ups.** At 200 a second, a day has 17 million payments, so each charge stores a running total.

## Smaller choices

| Choice | Why |
|---|---|
| The payload says `"20 ETH"`, and not a CAIP-19 asset with wei, as the study had | A wallet and any screen show it plainly, and the study's own review had split 20 ETH over two lines. The captured policy gives the meaning, and the live one judges the token and the units that result |
| One chain for each policy | An address that is a contract on one chain may be a stranger's on another |
| `gas` comes from the policy | With an estimate from the relay, it could make any payment fail for good |
| A second binary | It links no network code that it calls, and its unit takes the network away. As a subcommand it would have needed no packaging |
| `alloy-consensus` with no default features | It and `cryptoki` add 38 crates, and changed features of `syn` and `hashbrown`, so one build recompiled nearly everything. Only the gate links them. `alloy-provider` was left out, since the relay makes ten kinds of call |
| `anvil` from Foundry's own npm package | conda-forge had neither `foundry` nor `geth` here. It can drop, revert and reprice on demand |

## The attack on paper

| Attack | Result |
|---|---|
| A relay swaps the voters of an open certificate, to start a wait | Any certificate with approvals must name its voters |
| The time of day jumps ahead across a restart, and empties the windows | Stands, and is in the threat model. A cap on downtime would leave limits full after every long outage. The kernel's boot clock would cover restarts of the process, and is not used yet |
| Two gates race on the mark | It is compared before each write |
| An approver is revoked while the transaction is unmined, so it gets no raise and blocks the vault | A raise asks only for a clear read. The transaction cannot be recalled |
| A restore frees a stopped reference that the gate never saw | Within the bounds of G. The new decision needs its approvals and its wait anew |

## A cap below the price of gas

At first a payment kept the `max_fee` that it was signed under. If gas then became dearer, that nonce held up all the vault's later ones, and no vote could help. On a local chain at 100 gwei with a cap of 50, two transfers stayed unmined after all 200 vaults had voted for a cap of 500.

| Option | Verdict |
|---|---|
| Wait, as before | The members have no remedy, for as long as the market pleases |
| Sign an empty transaction for that nonce, on a stopper's word | It needs the same higher fee, and the old transaction may still win. "Signed" would no longer lead to "paid" or "failed" |
| Raise to any price, since the payment is already decided | The relay could burn the vault's coin |
| **Raise up to the live policy's `max_fee`, and charge the difference to its limits** | Chosen. The rotation quorum could already vote in any policy. With this gate, both transfers were mined in the next blocks |

| Attack on paper | Result |
|---|---|
| The relay asks for the same raise again | The payment stores its new cap in the same commit as the charge, so the difference is charged once |
| The relay raises payments that were mined long ago | Nothing moves, but each takes its difference from the windows. That is a delay, which he can cause anyway, and the threat model has it |
| The policy is another vault's or another chain's, or still waits out a time lock | Only the vault's own live epoch counts, and only on the payment's chain |
| The vault is frozen or held | Every raise needs a fresh, clear read, as before. A stopped reference has no payment to raise |
| The new policy has dropped the recipient | The raise is signed all the same. The transaction cannot be recalled, and would be mined when gas is cheap |

The test of this showed another waste. Once a payment's price was at its cap, the gate went on signing higher tips, 39 times or so, until the tip was the whole cap. A node that has the old transaction takes none of those. The relay's log also told of the cap only after the last of them. A raise must now lift the price too.

The thief's two policies now have different caps, and its judge counts each difference in the windows. `gate-raises-a-cap-for-free` and `gate-raises-a-cap-past-a-limit` are the planted bugs. Random steps seldom fill a window just before a raise, and the judge at first missed the second bug in 64 seeds. With a tactic that pays under the low cap, fills the window and then raises, they fall at seeds 9 and 18.

## The seeded thief

`crates/gate/tests/thief` runs the shipped gate on a real SQLite file against three simulated nodes, for 200 steps a seed. Its judge decodes each transaction, and shares no rule with the gate. CI runs 64 seeds, in about a minute on a busy machine. Another 1,200 seeds passed once. A first try at those stopped twice on a fault of the test, which waited for the answer to a revoked key's vote.

It passed at its first run, which said little. So 26 guards were each taken out, and `mutants/bugs/gate.toml` lists them. The first thief missed one in 64 seeds, the second check of the limits, and needed 35 seeds for the deadline. Both need approvals that are kept and paid later, which random steps seldom make. With a tactic that hoards approvals, they fell at seeds 2 and 0. `gate-forgets-a-stop` was then found only at seed 49, because the guard that demands a promise hid it whenever the thief cast his kept vote at once. He now casts it half the time. In the last run all 26 fell: 18 at seed 0, and the slowest at seed 21.

The thief's key is that of a person, the backend, or the gate as a member. A seed loses either the record or the fleet's data, since both together are past the bounds. The shipped relay is not in this test, since the thief takes its place. `crates/quorate/tests/vaults` kills the real one and the real gate.

## Speed

One run of 4,000 decisions that were already open, from the relay's start to the last signature, gave 499 transfers a second over 200 vaults and 581 over 10. That includes the gate's vote and its round through the cluster. It was the tests' build, in which our crates have optimisation level 1, on 12 cores of a machine whose load was 45. A second run, with two objects for the mark, a load of about 75 and the thief's test beside it, gave 347 and 608. The goal was 200, so nothing was tuned. Requests that come together share one sync and one write of the mark. The study measured 15,500 signatures a second for SoftHSM alone, so the token is not the limit. No real HSM was tried.

## How the design answers the study's scripts

The scripts drive the plain executor and signer, and not the gate. The last column says what checks the same thing. [A later trial](../testing/two-hundred-vaults.md) ran each script, and redid its schedule on a vault.

| Script | Answer | Checked by |
|---|---|---|
| `approval_is_paid_after_its_deadline` | The gate starts nothing after the deadline, and vouches that the reference is never paid. The plain executor is unchanged | `gate-pays-after-the-deadline` |
| `skipped_approval_reads_clear` | A vault has no skip. A stopper signs a withdrawal before the gate's vote, and the decision and the audit then say so | `gate-forgets-a-stop`, and the demo |
| `retry_reopens_a_cancelled_payment` | A stop keeps the reference. The opener's own withdrawal still frees it, by design, so a customer's cancellation should be a stop | `../rules/policies-and-stoppers.md` |
| `signer_cannot_wait_for_votes` | The gate is the program that waits. The relay shows it a decision again when the others have approved | `gate-votes-early` |
| `old_replies_hide_a_freeze` | The gate draws the nonce of each read, and allows it a second | `gate-takes-a-late-read`, `gate-takes-an-old-chain` |
| `trimmed_export_verifies` | A node's signed list shows a cut. For a vault, the vouchers' nonces show it too, and the chain counts those | `../clients/signed-lists.md`, `tests/vaults/audits.rs` |
| `pkcs11_signer_fails_under_load`, `overloaded_key_approves_nothing` | These are about members' keys. The gate keeps one session, and starts no process for a signature | `../clients/slow-keys.md` |
| `revocation_takes_a_touch_for_each_vault`, `plan_review_says_of_a_clause` | The gate has no part in these. They were mended as V26 and V29 | |
| `review_splits_an_amount` | A transfer's review is in words | `crates/policy/tests` |
| `survives_two_keys_but_one_stops_it` | A lost gate stops every rule of its vault, by design. The members replace its key by a rotation, in which it has no weight | |

## What is left

- Nodes take a replacement only if both of its prices are a tenth higher. So the last raise, up to the cap, may be refused while the node still has the one before it.
- Python and TypeScript have no verifier for a voucher, and `vectors/` has no vector for one. A backend in those languages runs `quorate payment`.
- The record is never pruned.
- The two systemd units and the container image have not been run.
