# C10: fast clocks left the retention's horizon in the future

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** All clocks were 400 days fast while one decision was made. They were corrected, and the retention dropped it. Every history of the shard then named a `retention` gap up to that date, so every export was refused.
After a loss, a lost approval read `no_such_item` by its reference, where it should be `interrupted`.

**Cause.** The horizon is the latest date among all that has been dropped, and setting the time back left it. A loss that ends before the horizon counts as forgotten, so every new one did.

**Fix.** Answers allow for a horizon that lies in a span which was set back. Any loss since the setting back counts.
What is stored and replayed is unchanged, so this also mends a shard to which it has already happened.

**Test.** `a_reference_is_not_denied_after_a_loss_that_fast_clocks_have_put_past_the_retention` failed before.

**Cost.** Until the retention has passed the false date, after a loss an unused reference reads `interrupted` for longer.

**What I dropped.** To lower the stored horizons as the time is set back would change what an old entry does.

**A second way.** A tester corrected the clocks in two steps, and a lost approval read `no_such_item` again. The fix took only the step that spanned the false date, so the loss seemed to precede the correction. It now takes every later step too. `a_reference_is_not_denied_after_fast_clocks_were_corrected_in_two_steps` failed before.

**Left.** Exports are still refused until the false date, unless they allow gaps. We had shortened the history's gap too. That gave a wrong answer, [C16](c16-a-lowered-horizon-hides-an-approval.md), and was undone. `a_history_does_not_say_that_the_present_is_past_the_retention` is expected to fail.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. What is dropped ends at the uptime of the checkpoint that archived it, and a loss is held against that uptime. The tests that were expected to fail now pass.
