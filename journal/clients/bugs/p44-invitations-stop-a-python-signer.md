# P44: A stranger's invitations stopped a Python signer in spite of `pinned`

**Found by** a model tester, with only the signer's public key.

**How it showed.** Invited to 20 committees under a rate of 10, `follow_inbox` raised `limit_reached` at every start, and the real decision stayed open.

**Cause.** It read the chain of every committee that a notice named. Waiting out the rate ([P43](p43-python-under-a-rate.md)) would have left the stranger to choose the delay.

**Fix.** If `pinned` names any committee, the notices of all others are passed over, as the feed does.

**Test.** `test_a_pinned_signer_reads_no_other_committee` failed without the fix. The tester's script now holds.

**Cost.** A program that pinned some committees and also voted in others must pin them all.
