# E7: an open was answered with a decision about another payload

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** A committee with no rules approved the payload `SHA-256(P)[:16] + "large"` under a reference. It then took the rule `large`. An open of `P` under `large`, with that reference, was answered with the first decision, approved and clear.

**Cause.** A decision keeps one digest of its question: `H(payload)` without a rule, and `H(H(payload) + rule)` with one. The input of the second can be the payload of the first.

**Fix.** The answer compares the names of the two rules as well. With the same rule on both sides, the digest has only one reading.

| Option | Fault |
|---|---|
| A tag in front of one of the inputs | The tagged input can be a payload too |
| Tags in front of both | Every stored digest changes, so a retry of a stored open would be refused |
| **Compare the rule too** | None for stored data |

**What was nearly missed.** The tester named one place. The leader had a second, which answered an open straight from its logged effect. That effect does not hold the rule, so it cannot make this comparison. It is deleted, and such an open is answered as a retry is.

**Cost.** An open whose reference is taken now goes through a lookup away from the loop, and one in a sheaf is sent again by itself. This was not measured. Nothing stored changes, and no level is needed.

**Test.** `named_rules::no_payload_passes_for_another_under_a_rule` tries both orders. It failed before the fix, with the first decision as the answer.
