# E45: `submit` of a plan said FAILED of steps that took effect

**Found by** a tester, a model that did not write the code.

**How it showed.** On a machine whose home could not be written, a founding and a rotation both took effect. `submit` printed FAILED for each, and exited with 1.

**Cause.** Plans had a sender of their own, which gave the failure to pin as the step's result. It also called a refusal that can clear final, passed on `interrupted` as a refusal, and saved no unanswered request.

**Fix.** That sender is gone. A step becomes an ordinary item, and is sent and judged like one. The result keeps its state beside the setback, and the exit code is 10.

**Cost.** Each step is saved in the home while it is unanswered, which takes one more sync for a founding. We did not time that on a large plan. The library's `submit_plan` returns `Done` in place of `Enacted`.

**Test.** `a_plan_says_what_took_effect_although_it_cannot_pin_that`, in [`carried_files.rs`](../../../crates/quorate/tests/users/carried_files.rs).
