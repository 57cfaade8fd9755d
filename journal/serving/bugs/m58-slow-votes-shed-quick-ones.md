# M58: a flood of slow votes had quick ones shed

**Found by** a model that read the history. A test had demanded that an Ed25519 vote beside a flood of P-256 votes is counted. It failed on a slow machine, and was changed to send the vote again.

**Cause.** A credential's votes waited in one line, and any was shed once the oldest had waited 400 ms.

**Fix.** Slow signatures have slices of their own. A quick slice waits for at most 256 of them, and a quick request is shed only by the wait of quick ones.

**What failed.** At first the two kinds simply took turns. The tests of floods use a quick vote to learn that a burst has been checked, so one failed and the others would have checked nothing. Requests now keep their order behind one burst.

**Tests.** The assertion in `slow::answered` is back as it was. `a_quick_vote_waits_for_a_burst_of_a_flood_of_slow_ones_and_is_not_judged_by_their_wait` needs no slow machine.

**Cost.** None was measured. A credential's quick votes can now pass its slow ones, which the API has always allowed.
