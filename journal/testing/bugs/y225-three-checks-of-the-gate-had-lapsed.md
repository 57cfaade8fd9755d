# Y225: three checks of the gate had lapsed

> Fixed in the tests. Moving the gate's key into its token had left three facts untested. Restoring one showed a mistake in the seeded thief (Y226).

**Found by** a model that read the tests which the cure of [Z5](../../payments/bugs/z5-two-gates-pay-twice.md) had changed.

| What nothing checked | Test | Seen to fail when |
|---|---|---|
| The gate pays what it approved under a key that it lacks, as after an upgrade. The token now keeps every key, so the test of a replacement no longer showed that | `the_gate_pays_what_it_approved_under_a_key_that_it_no_longer_has` destroys the first key in the token | The gate drops such an approval |
| The key as a member cannot leave the token | `the_pin_does_not_get_the_member_key_out_of_the_token` tries to read, wrap, change and copy it | The key is made extractable |
| The token fails during a vote or a voucher | The thief's token now counts those as steps, and some seed must die there | Not planted: the list of cases demands it |

A payment now has five steps in the token, so the thief draws the fatal one from five, where it drew from four.

**Y226.** With those draws, seed 32 ended with "this id is not on record". `race_a_loss` takes its decision from `open_something`, which may repeat an open of the *other* vault. It then asked the first vault for that id, and a shard rightly leaves that unsettled until the id's time to submit has passed. The harness waits only 30 s. It now shows the ending to the decision's own vault, so the gate also sees stops that it used to miss.

**Cost.** Two more tests of real processes, which take a few seconds.
