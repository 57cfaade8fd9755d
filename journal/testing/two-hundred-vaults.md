# Two hundred vaults, by an outsider

> A newcomer set up 200 vaults from the manual at the first try, and got no wrong payment. Seven faults were found and mended, of which the worst called a paid reference `unsigned`.

The tester was a model that had written none of the gate, the relay, policies or stoppers. It wrote the set-up from the README and `docs/`, and before it read any of their source. While the build ran it then read the gate's source, to mend two known finds, so the attempts to break the rules were not blind. All figures are from the tests' build of `dff10ab1`, on 12 cores of a busy machine.

## The set-up

It was that of [the study](../payments/the-gate.md#the-problem-and-how-we-knew): five nodes, 200 vaults, three tiers, six people, two checkers and a backend. The gate, SoftHSM, the relay and `anvil` took the place of its glue. The checkers were signers that approve everything, so that only the gate enforced anything. The backend was the command line, and not Java.

| Step | Took |
|---|---|
| `plan`, and `submit` after ten signatures | 0.2 s and 0.8 s |
| `quorate-gate add`, for 200 asset keys | 6.7 s |
| 200 withdrawals, from the first open until all read `paid` with two confirmations | 6 s |
| A change of policy in all 200, with six people's signatures | 2.1 s |
| An audit export of all, with vouchers | 1.4 s |

## Trying to break each rule

| Rule | What was tried | What happened |
|---|---|---|
| Tiers | One wei too much, 20 ETH as `small`, another opener, no rule | The gate rejected each with its reason. The service refused the last |
| Addresses | A stranger's, and a named one outside the tier | Rejected |
| The policy's file | A thief's address and a higher limit were added to the relay's copy, with no vote | Rejected. The study had lost 40 ETH that way |
| Waits | A wait of 8 s, and one with a `kill` of the gate after 5 s | The gate voted 8.7 s after the last person. The second began again |
| One vault's limit | Six transfers of 10 ETH at once, against 50 ETH of which 0.5 was spent | Four were paid |
| A shared limit | 40 vaults at once, with 10 ETH each, against 400 ETH of which 160 was spent. The gate and the relay got `kill -9` meanwhile | 23 were paid, which is all that fits with the fees |
| A stop | After every person had approved, and the backend then retried | Never paid, and the retry was refused |
| A freeze and a revocation | Each during the wait | Held, and nothing was paid |
| A policy edit | An address was removed and a tier lowered, under open transfers. A limit was raised | The stricter terms bound at once. The higher limit did not apply to the 17 that were open |
| Fees | A chain that mined nothing, and then gas above the cap | Raised each second. Above the cap the vault was blocked |
| The deadline | It passed during the wait, and while an approval had no funds | Expired, and `never` |
| An old record | A copy from before 25 payments, and the true last one after it had been replaced | The gate refused both |
| A lost record | It was replaced, and a paid withdrawal was opened again | Nothing was paid until the vaults had voted for shorter limits. Then the nonces went on rightly |
| The relay's state | `kill -9`, three times | It has no file to lose |
| A restore of the fleet | A reference that was paid after the backup, and one that was stopped, were opened and approved again | Neither was paid. New ones were, after `--pardon lost` |
| Malformed transfers | 15, with repeated fields, signs, exponents, 27 digits and a byte order mark | Each was refused before it was signed, or rejected by the gate |
| Malformed policies | About 40, also in UTF-16 and Latin-1, and with curly quotes | All the bad ones but two were refused. One good one was refused, and two errors misled |

After each step the recipient's balance was the sum of what read `paid`, and it ended at 401 ETH. No token was paid in this trial, and only `tests/vaults` covers ERC-20.

## What was found

| Find | Mend |
|---|---|
| After a lost record, a paid reference read `unsigned`, which the manual explains as "has signed nothing so far". A backend that believed it might pay again | A new state, `unknown`, which says to look at the chain |
| A fee cap below the price of gas blocked a vault, even after a vote for a higher one. It was known | [A raise may use the live cap](../payments/the-gate.md#a-cap-below-the-price-of-gas) |
| At its cap, a payment was signed again and again with higher tips, which nodes refuse | A raise must lift the price too |
| A tier's rule could end with a person, as in `1 of gate; 1 of ann`. The plan passed, and such a transfer would be approved and never paid | All of a policy's tiers must end with the same member. A vault with one tier can still make this slip, since nothing says which member is the gate |
| The relay's log never told of a hold that began before the people had approved, though the manual says that it does | It is logged once only the gate is missing |
| A policy with a byte order mark was refused for "a character that cannot be seen". A no-break space or a curly quote was reported as a missing quote, so V29's mend had missed policies | The mark is accepted, and errors name the character |
| A second stopper was told that the reference might be free. It was known | He is told who stopped it |

The manual did not say that a looser policy leaves open transfers as they were, that a payload may have no escapes, or what to do with a vault's withdrawals after a restore. It now does.

Two things are left as they are. `decision open --pay` opens a transfer that the policy will reject, and gives no warning. `quorate payment --wait` waits its whole time for a rejected decision, since the reference can be opened again.

## The study's scripts

They ran unchanged. Those that use Python had the client of 0.9.0.

| Script | Exit code | Answer |
|---|---|---|
| `overloaded_key_approves_nothing` (V19) | 0 | 105 of 200 were approved |
| `pkcs11_signer_fails_under_load` (V19) | 0 | 300 votes, and no failure |
| `tonic_client_is_refused` (V21) | 0 | |
| `webhook_ignores_retry_after` (V22) | 0 | One post, with 429 and with 410 |
| `revocation_takes_a_touch_for_each_vault` (V26) | 0 | One signature for 200 vaults |
| `plan_review_says_of_a_clause` | 0 | |
| `trimmed_export_verifies` | 0 | `verify` exits with 7 |
| `approval_is_paid_after_its_deadline` | 1 | It drives the plain executor, which is unchanged. A vault said `never` |
| `retry_reopens_a_cancelled_payment` | 1 | The opener's own withdrawal frees the reference, by design. After a stop the retry was refused |
| `skipped_approval_reads_clear` | 1 | It uses `executor skip`. On a vault, a stop after the people's votes read `withdrawn` and `never` |
| `signer_cannot_wait_for_votes` | 1 | `abstain` is final, which the manual now says. The gate is the program that waits for votes |
| `old_replies_hide_a_freeze` | 1 | The cure is in the client, which [asks for a signed read](../clients/signed-reads.md), and this run had the old one. It was not run with the new client |

V27 and V29 have no script. Of V29, `go_package` and the manual's lines on `abstain`, `heal_after` and a bare majority are there. V27's [mends](../clients/policy-documents.md#the-pages-small-faults-v27) were read, and not tried in a browser.

## Against the goals

| Goal | Measured here |
|---|---|
| One command takes a vault to a confirmed transfer | `.ci/vault` was not run. The manual's first vault passed as a test |
| The seeded thief | 64 seeds pass. All 28 planted bugs of the gate fall, the slowest at seed 18 |
| An outsider redoes the 200 vaults, and tries each rule | Above |
| The scripts of V19, V21, V22 and V26 exit with 0 | All five do |
| A committee that uses none of this pays nothing at the peak | Not measured here. [It was before](../speed/what-the-fixes-of-level-8-cost.md#with-policies-stoppers-the-shelf-and-the-second-wave) |
| The gate signs 200 transfers a second on SoftHSM | 396, in one run of `measure/gate.py`. A release build [later gave](../speed/the-figures-of-0100.md) 428, 433 and 437 |
| A key that is offered twice its rate gets 90% of it approved | 100.0%, in one run of `measure/slow_key.py`. Its first form said 102%, since it counted the last decisions, which have the key to themselves. A release build later gave 99.3, 99.7 and 99.7% |
| The threat model says what the gate cannot do | It does, and nothing that was seen contradicts it |
| The page's new jobs run in Chromium | Not run here |

## A second reading of three tests

**The two tests of alerts** had been narrowed to the nodes' metrics, and a third looked for the daemons' names in their `/metrics`. No name went unchecked. But the test with a real Prometheus cut the daemons' job out of the shipped file, so nothing loaded that job or matched its name with the alerts. A real Prometheus now scrapes a signer, an executor and a relay with it. Each metric must have data, no alert may fire while all is well, and four must fire as the gate, the cluster and the daemons die. A job or a group of alerts that no test knows fails both tests.

**The thief sends a revoked key's vote once.** That is right, since the service may never answer it, and the judge stayed as strict. But the test ignored the answer, and hardly ever sent the vote that matters. In 40 seeds, all 102 such votes were refused, nearly all because the key was not in the captured epoch. The thief now has a key revoked while a transfer is open. The service must keep that vote unsettled in some seed, and may count it at once only if that key opened the decision or had already approved it.
