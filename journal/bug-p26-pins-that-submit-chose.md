# P26: A genesis that 0.4.0's `submit` pinned is still one to pay for (open)

**Found by** the author of the fix for [P4](bug-p4-a-relayed-genesis-is-paid.md).

**How it shows.** Under 0.4.0, a paying machine submitted a file that held a stranger's founding. After the upgrade its executor pays that committee.

**Cause.** That pin says that the genesis was chosen.

**Why it is open.** It has the same bytes as the pin that 0.4.0 writes for a founder, or for `--genesis`. So no later program can tell them apart.

| Option | Why not |
|---|---|
| Take no earlier pin as a choice, as for those of 0.2.0 | It is safe. But 0.5.0 writes the same bytes too, so every executor would stop at the upgrade until each of its committees was given by genesis again |
| Keep those that the executor has paid for | The stranger's may be one |
| Keep those in which a key of this machine sits | A payer often holds no key |

**Test.** `executor::state::nor_is_one_that_the_submit_of_an_earlier_release_pinned` is expected to fail.
