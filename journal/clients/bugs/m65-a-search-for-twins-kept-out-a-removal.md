# M65: The search for a proposal's twin let a thief keep out his removal

**Found by** a model tester who read the last fix of [T21](t21-short-ids.md). It was a regression, and never released.

**How it showed.** A thief used up a shared token's rate of 20 a second, in a committee with 10,000 past decisions. `rotation approve` with the twelve digits that are shown had not ended after 45 s. With the whole id it took 0.6 s.

**Cause.** To rule out a withdrawn proposal with the same digits, the command read the whole history. That has every decision in it, and no allowance past a quota.

**Fix.** A member who confirms the review sees every change that she signs, so there is no search then. With `--yes` the search has ten seconds, after which the command exits with 2 and asks for the whole id.

| Option | Why not |
|---|---|
| Search only among proposals | The service lists only the open ones apart |
| Skip the search for a proposal that revokes | The twin could revoke an honest key |
| Go on once the time is up | Whoever makes the twin can lengthen the history too |

**Cost.** A script that passes digits can be refused, at about a million past decisions by the tester's timing. So the tester's case, which passes `--yes`, now ends with that refusal. A member who confirms without reading can still approve a twin.

**Test.** `a_history_that_is_kept_waiting_keeps_out_no_approval_of_a_rotation` in [`verdicts.rs`](../../../crates/quorate/tests/users/verdicts.rs).
