# P2: A low rate stopped a freeze and a revocation

**Found by** a model tester, as a lead. It was then reproduced on real processes.

**How it showed.** Under `requests_per_s = 10`, `key revoke` over six committees exited 6. At 2, `rotation propose --approve` exited 3 before it had signed.
`executor --once` exited 3 at a refused read of the feed, whatever it had paid by then.

**Cause.** Only a few reads waited out a limit, and no write did. A command of a dozen requests needed them all to fit one burst.

**Fix.** Every command's client outlasts limits. Refused requests go again in turn, at half the rate that the refusal names, with a line of its own for governance.
The other half is for first tries, since a payer's last look is useless once it has waited. A request is given up only when nothing in its line has got through for a minute.
This replaced the client's doubling pauses and the feed's own. `key revoke --reject-opened` rejects beside the rotation, where it did so before it, or the rejections would now delay the freeze.

**Test.** In `executor::rates`: `a_freeze_outlasts_a_rate`, `a_revocation_in_many_committees_outlasts_a_rate` and `one_run_of_an_executor_pays_many_committees_under_a_rate`. Each failed without the fix.

**Cost.** A command that meets a limit takes longer than its `--timeout`, where it exited 3 at once.

**Left.** A command's reads share their credential's rate with whoever else holds its token, so a flood under the same token still keeps it out. A signed file needs no read before it is sent.
