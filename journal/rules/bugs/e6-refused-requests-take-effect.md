# E6: requests that were refused for good took effect

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.**

1. Three members signed a rotation in a file, and one of them then rejected it in the service. The enactment's first copy was delayed, and its retry was refused as `already_voted`. A fourth member approved the proposal, the first copy arrived, and the rotation executed.
2. A report shared an entry with the last vote of a pardon. It was refused as `stale`, though it had been filed and shown, and had barred a rival thaw.

**Causes.** An enactment was refused if its approvals *and those already counted* fell short, and the latter can grow. A request is answered from the state after its whole entry, and a pardon leaves no trace of a report.

**Fix of the first.** From level 7, an enactment must pass by its own approvals, less those of keys that have rejected. Rejections only add up, so the refusal is final. A rejection that no audit has checked does not count towards it, since it might be forged and struck out.

The report proposed to mark `already_voted` as a refusal that can clear. That would help only new clients, and leave a sender in doubt until the proposal ends. A rule in the service also mends the clients of 0.8.0, and those written from its table.

**Fix of the second.** A leader doubts a report from the moment that it logs it, so a `stale` becomes `interrupted`.

**The other pairs.** Each refusal was read against each kind of write.

| Place | Finding |
|---|---|
| A proof of epochs | It was doubted only when it came round for its next link. If that link was refused, the sender was told that nothing had happened. It is now doubted as a report is |
| The Rust client and `submit` | They asked whether a refusal can clear before they asked what a doubt makes of it, and so passed on a `stale` report and an `invalid` proof. Both now ask the one function |
| Which writes are copies | An open, a proposal, an enactment or an order that a P-256 key signed again counted as another write, and lost its doubt |
| The gate | It takes a held refusal for one without effect. That is true again, now that the doubt is set at the log |
| `invalid` for a reference's spelling or a short life | These new refusals wait for level 7, or an older leader could take a delayed copy |

**Cost.** An enactment that has lost one of its approvals to a rejection must be signed by another member, even if that member has approved in the service. A report whose reporter is revoked in the same entry is now `unsettled`. Below level 7 the first case remains.

**Tests.** `enactments::one_that_is_refused_for_a_rejection_stays_so_whoever_approves_later` sees the late copy execute at level 6. `refusals::a_report_that_was_filed_is_not_refused_for_a_rotation_in_the_same_entry` runs on whole nodes in the simulator.
`finality` sends 60 random histories of opens, votes, proposals, enactments and reports. It keeps each request that is refused for good, sends it again after every later step that was done, and compares the state. It draws no foundings, orders or proofs.

## It came back with the fixes of E14 and E25

A second model tester saw a request with a full pardon refused as final, and then executed. Its script was lost. The case was found again by reading, and a third tester showed it on real processes.

A refusal is final only if nothing can lift it while its epoch is live. Reports, votes, the time and the level all change within an epoch, so each final refusal was read again against those four.

| Place | What lifted the refusal | Fix |
|---|---|---|
| A full pardon could leave reports out only if all of its 1,000 keys were reported | A report of the key that was not | That condition is deleted. It only made sure that a pardon gets somewhere, which is its signers' affair |
| The same pardon, refused as `reported` at level 6 | Level 7 | It is refused as `limit_reached` until then, which can clear |
| Another spelling of a key that has left, refused as `invalid` | An election of a node of 0.8.0, which compares whole keys | Likewise |

`finality` had missed them because it drew no full pardon and no upgrade. It now draws full pardons, but even so it did not find the first row, which needs 999 reported keys.
`thieves::a_full_pardon_that_is_refused_for_good_stays_so_after_a_report_and_after_an_upgrade` and `returners::that_refusal_is_not_final_while_a_leader_of_the_last_release_would_take_a_copy` both failed before.

**The rest of the second row.** A leader that still runs 0.8.0 says `reported` to such a pardon, and a copy that was delayed past the upgrade was taken. Now no pardon may leave reports out under an epoch that was live before level 7. That costs one `--drill`, which makes every earlier proposal stale. The same test checks it.
