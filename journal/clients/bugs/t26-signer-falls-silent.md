# T26: A signer stopped signing, and said nothing

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** A removed thief had left 100,000 decisions open, and another committee's expired unsigned. Or the signer connected to a node that was cut off from one
shard, and never heard of that shard.

**Cause.** Each approval that was held back stayed in hand, polling, and a full hand stops the inbox. And a node ended its streams for a lost shard only once, so whoever
came later stayed.

**Fix.** A held approval is dropped. One task for the committee waits for its next epoch, and then lists what is open. A node ends a lost shard's streams again every 20
s.

**Test.** `verdicts::a_signer_keeps_no_approval_in_hand_that_it_holds_back`, and
`streams::a_node_that_loses_touch_with_one_shard_ends_its_inboxes_and_later_ones_after_a_while`, which adds the second ending to the old test.

**Cost.** While a shard is down for everyone, streams that follow it reconnect every 20 s. After a rotation a policy is asked again about decisions on which it had
abstained.
