# Y382: each vault fetched the same parents of the final block

> The cache of parents was filled only after each call. One vault now fetches a parent while the others wait.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with the fix of [Z6](z6-wrong-answers-about-a-payment.md).

**How it showed.** Each of 40 vaults had one mined payment, and the final block moved by 64. The relay made 2,464 calls of `eth_getBlockByNumber`, against 362 before that fix. At a limit of 25 calls a second, the payments were final after 40 s, against 17 s.

**Cause.** All vaults see the same new final block at once, and walk down from it in step. So each missed the cache at every block.

**Fix.** They take turns, and look in the cache again when their turn comes. Nobody waits over 5 s for a turn, since calls that hang would otherwise add up, one for each vault.

**Cost.** None in the first case, which now takes 105 calls, and 3.6 s at 50 ms each. A node that takes over 5 s for a call gets the repeated calls as before.

**Test.** `vaults_share_one_walk_from_the_final_block`.
