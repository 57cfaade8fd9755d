# Z11: a review named the wrong payee, and a rotation dropped the gate

**Who found it.** A model that ran a custody desk on `6d96dea4`, with `custody/review-names-the-wrong-payee` and `custody/rotation-that-drops-the-gate-gets-no-warning`, in 3 runs of 3 each. Another saw the first on the page.

**How it showed.** A policy had two addresses swapped, and the members voted in the correction. An open transfer still read "20 ETH to Acme", and Globex was paid. In the second script, a rule lost its `1 of gate`, `plan` passed it, and an approval under it was never paid and never became `never`.

**The cause.** The gate judges a transfer by two policies, and a review read only the captured one. The fit of a policy to its committee was checked only when the hash changed, although either side can break it.

## The fix for reviews

`Policies::payment` takes the later epochs too, and every surface calls it. It shows a name only if every policy gives the address that name. Otherwise it shows the bare address, and a warning has both readings. It also warns if the live policy refuses the transfer, means another token or amount by the symbol, is not at hand, or has ended, and if the rule does not end with a lone member. The inbox now prints that warning, and the page redraws the payment and signs nothing if it has changed since it was read.

The plan was to show the payee's *live* name. That fails on paper. A file for offline signing carries the live epoch unsigned, with its documents, so its carrier could forge both and call any address "Acme". With agreement, a forged epoch can only take a name away. The signer's own pin is weighed beside it, so the file cannot hide a change that the signer's machine has seen.

The plan also had a review *refuse* what the live policy refuses. It warns, as it always has for the captured policy. The gate is what refuses, and a vote for such a transfer moves nothing.

## The fix for rotations

The plan was that every rotation which does more than freeze or revoke must fit the policy. Then each program that changes a vault's members would need the document, and a lost document would block a recovery, which the manual promises that it never does. Only one misfit strands an approval: a rule that no longer ends with the gate. Two configurations show that without the document. So:

| The rotation keeps the policy, and | Without the document | With it |
|---|---|---|
| changes the lone member with which a rule ends | Refused | Refused unless it fits |
| does that, and also freezes or revokes | A warning | A warning, and nothing looks for the document |
| drops a rule or an opener, or shortens the longest life | Nothing | A warning if it no longer fits |

The last row strands nothing, since no decision opens under a rule that is gone, and the gate rejects the others. Refusing there would block the removal of a member.

**The tests.** `policies::a_review_names_no_payee_that_the_live_policy_names_otherwise`, `a_rotation_that_drops_the_gate_is_refused_unless_it_revokes` and `a_review_warns_of_a_tier_whose_opener_leaves_and_of_an_open_that_the_policy_refuses`, and one in `page-payments.test.js`. The planted bugs are `review-ignores-live-policy` and `rotation-drops-the-gate`.

**The cost.** After a change of policy, a machine without the new document shows bare addresses for older transfers. `quorate inbox` makes one more read for each decision of a vault, all of them concurrently.

## Four regressions, Y151 to Y154

A model tester broke the first form of both fixes, each in two runs of two.

| | What happened | Mend |
|---|---|---|
| Y151 | The warning quoted the live policy's name for the payee. So the carrier of a vote's file forged a live epoch, and the review said that a transfer to Globex was to Acme | No word of a later policy is shown. The first mend left the reason of its refusal, through which the next tester printed a name, and even a sentence |
| Y152 | Guardians could not replace a member who alone ended a rule that is no tier, once the document was lost | Two configurations do not show who signs, so a committee with guardians is only warned |
| Y153 | With the document, such a change was refused for any misfit, even among openers | Only a tier's loss of its gate refuses |
| Y154 | A missing folder of policies blocked a member's removal, though its document served only a warning | That failure counts only if the policy changes |

The table above has the first form. `a_rotation_that_leaves_the_gate_in_every_tier_waits_for_no_document` covers the last three. The test of reviews had demanded the quoted name, and now demands its absence.

**What is left.** A vote in a file that was drafted before the change, signed on a machine that has not seen the change, still has the old name. Nothing there can know. The approver who votes last online is warned.
