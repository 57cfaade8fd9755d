# B18: An inbox stream stayed open, and never showed the epoch that removed its key

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A busy shard changed leader, even by SIGTERM, as a key was removed. The stream went on beating and never gave that epoch, or a veto. A signer then
approved a theft 12 s after the freeze. Separately, a new stream on a node that lagged showed epoch 2 after 3 had been reported.

**Cause.** Two. When a node's cursor expired, `Subscriber` rejoined every stream in silence. A rejoin lists the committees that seat the key *now*, so it cannot tell of
one that has just unseated it. And `Mailbox::post` let epochs through to a stream that was still joining, so news that had been on its way since before the stream began
reached it.

**Fix.** Both remove something. An expired cursor ends the shard's streams, and the rejoin is gone: a reader can tell that it may have missed news, which it could not
before. A joining stream is owed epochs like anything else, and gets them from a backlog, which passes the leader's barrier. The signer no longer takes its inbox's word
for the live epoch in any case (T2).

**Test.** `inbox::tests::a_stream_whose_node_has_missed_news_ends_and_the_next_begins_afresh` and
`a_new_stream_on_a_node_that_lags_shows_no_epoch_that_was_replaced_before_it_began` in `quorate-server`. Both failed before the fix.

**Cost.** A failover of a busy shard makes its inbox streams reconnect. A new stream needs one more round trip for each 64 committees on a shard before `caught_up`. Not
measured.

**Considered.** Letting the *standing* list's epochs through at once, since that list is fresh, would save the round trip. It needs a flag on every notice, and the rule
would no longer be one line.

**Left as it is.** The stream that is opened next says nothing of a committee that its key has left. An inbox has no cursor, so that is for a watch.
