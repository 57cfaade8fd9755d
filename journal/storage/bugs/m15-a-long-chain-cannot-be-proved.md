# M15: a long chain could not be proved

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.

**How it shows.** `committee prove` fails for a chain that is longer than one request, even if the restored fleet lacks only its last epoch. If proving is then closed, a removed key counts again.

**Cause.** The command sent the whole chain, from the genesis on.

**Fix.** It verifies the whole chain, and sends the longest end that fits. The service already took such an end. No cut goes through a page that one time receipt signs.

**Left.** Only the last link has a receipt, so a chain cannot be sent in pieces. If the fleet lacks more than one request holds, the command says so, and advises an earlier chain or `restore --chain`, which has no limit.

**Cost.** None.

**Test.** `backup::long_chains::a_long_chain_proves_the_epochs_that_a_backup_lacks`.

## A chain that outlasts one timeout

That test failed once with "no answer in time", on a machine with four times more work than cores. We first blamed M60's checks in pieces, but its links have one signature each. By reading, one request makes a commit for each of 70 links, all within one timeout.

**Fix.** The command sends the chain again for as long as the live epoch rises between its timeouts. No test forces that timeout yet.
