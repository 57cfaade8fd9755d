# P26: A genesis that 0.4.0's `submit` pinned was still one to pay for

**Found by** the author of the fix for [P4](p4-a-relayed-genesis-is-paid.md).

**How it shows.** Under 0.4.0, a paying machine submitted a file that held a stranger's founding. After the upgrade its executor pays that committee.

**Cause.** That pin says that the genesis was chosen.

**Why it stayed open for three releases.** It has the same bytes as the pin that 0.4.0 writes for a founder, or for `--genesis`. So no later program can tell them apart.

| Option | Why not |
|---|---|
| Take no earlier pin as a choice, as for those of 0.2.0 | It is safe. But 0.5.0 writes the same bytes too, so every executor would stop at the upgrade until each of its committees was given by genesis again |
| Keep those that the executor has paid for | The stranger's may be one |
| Keep those in which a key of this machine sits | A payer often holds no key |

**No fix keeps both.** Take two machines of 0.4.0. One operator submits a founding that she wants paid, which that release took for a choice. The other submits the same file for the votes in it.
They ran the same command on the same bytes, so their homes, their executors' states and the service are all alike. A later executor therefore pays on both or on neither.
If it pays, that is this bug. If not, a pin that was chosen has lost its meaning. Nor does a file's date single out those of 0.4.0, since each rotation rewrites a pin.

**Holding instead of paying** is the first option again. Its one step is to fetch and give every committee's genesis, and until then every executor of every release pays nothing.
An operator who copies those from the pins, the only quick way for thousands, chooses the stranger anew. So it helps only one who looks through the pins, and that operator can as well run `committee forget`.
This was reasoned, and not coded.

**Fix.** The first option after all. To stop and ask costs each operator one step, and to guess pays a stranger. A choice is now a note beside the pin, which no earlier release wrote.
An executor does not start while a committee that it follows has only the old mark, and it names each. To leave those alone, as it does a stranger's, would have ended all payments at the upgrade with exit code 0.
The special case for pins of 0.2.0 is gone, since this covers it.

A new field in the pin was the other way to record it. But 0.7.0 refuses a pin with a field that it does not know, so a daemon of that release would stop when a newer command shared its home.

**Test.** `executor::state::nor_is_one_that_the_submit_of_an_earlier_release_pinned`. It failed without the fix.
