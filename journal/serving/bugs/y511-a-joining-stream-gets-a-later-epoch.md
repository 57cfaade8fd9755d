# Y511: A stream that joins on a lagging node gets a later epoch than its key's removal

> Open. The notice is true and shows that the key has left, but it is not the one that the manual promises. 0.10.0 does the same.

**Found by** [the audit of the release candidate](../../testing/the-audit-on-level-9.md#the-release-candidate), and traced by a model.

**How it showed.** In `crashes` (seed 259167), a stream was opened on a node that was paused and cut off. One of its keys sat in epochs 18 and 19, and epoch 20 revoked it. After 3.7 s the stream gave two alarms about epoch 20, then epoch 22, and `caught_up`.

**The promise.** [The server's notes](../../../crates/server/README.md#inbox-streams) say that an `epoch` comes for each committee that holds one of the keys, at the start and at each rotation, up to the one that removes the key. Only a reader that is megabytes behind may get the live epoch instead. So this stream was due epoch 20, or no epoch if it began after that.

**Cause.** A node asks a shard once for the news of all its streams. News that comes while a stream is joining may be older than that stream, so `Mailbox::post` only notes that the stream is owed an epoch. The shard pays that debt with the epoch that is live by then, whomever it seats.

We suspected that day's "Go on past an open decision that the shelf does not give". It changes only debts of decisions, and the rule dates from "Charge and pace inbox streams, and let committees take turns on one".

**On running processes.** Three nodes ran, and one had an older stream. We paused it, opened a stream on it for a key, rotated to epoch 5, and woke it. Epoch 3 removed the key.

| Build | The paused node's stream, in three runs | With no pause |
|---|---|---|
| 0.10.0 | Epoch 5 once, and no epoch twice | Epochs 1, 2 and 3 |
| The release candidate | Epoch 5 twice, and no epoch once | Epochs 1, 2 and 3 |

**What it costs.** The reader gets one epoch that concerns none of its keys, and not the one that removed them. Its credential may read that committee anyway.

**Cures that we weighed, and did not build.**

| Cure | Why not |
|---|---|
| Pass the news on while the stream joins | A new stream could begin with an epoch that had been replaced before it was opened |
| Drop an owed epoch that seats none of the keys | A key that is removed while its stream joins would not be told at all |
| Have the shard find the epoch that removed the key | The debt does not say since when it is owed, so that changes the request between nodes. It was found in the last hour before the release |

**Test.** `a_stream_that_joins_while_its_node_lags_gets_no_epoch_past_its_keys_removal` in [`rejoins.rs`](../../../crates/server/src/inbox/tests/rejoins.rs) is expected to fail. The audit's rule is unchanged.
