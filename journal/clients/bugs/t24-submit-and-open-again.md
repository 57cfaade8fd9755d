# T24: `submit` said refused of what ran, and an open was made twice

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A second machine's `submit` exited 3 as `frozen`, while the first machine's copy was delayed and later ran. `decision open` run again after exit code 6
made a second decision, and both were paid. `submit a b` and `submit b a` made two decisions of one file.

**Cause.** Only copies that were sent from this machine were known, and the rest got a warning beside the wrong code. Nothing tied a new open to one that had no answer.
And an open's signer is part of its id, so merging kept whichever copy came first.

**Fix.** For a file's open, proposal or vote, a refusal that can clear is unknown. An open without a reference that has no answer leaves a note under its committee and
payload, and `decision open` exits 6 until `submit` has settled it. Copies of one open with two authors are refused. `executor --once` is in its own file.

**Test.** `verdicts::an_open_that_had_no_answer_is_not_signed_again_until_it_has_one`, `copies_of_one_open_that_two_keys_have_signed_are_not_submitted`, and
`signers::a_refusal_that_can_clear_is_unknown_for_a_file_that_others_may_have_sent`, which replaces a test that demanded the 3.

**Cost.** A script sees 6 where it saw 3.

**Left.** A command that was killed left no note, which is [P1](p1-a-killed-open-is-made-twice.md). Another machine has none. Only a reference makes an open safe to repeat everywhere. An order's file
still gives 3 with the warning, since to sign an order twice pays nothing twice.
