# When a client may say "refused"

> A refusal that can clear is held back while a copy of the request is unanswered.

A review opened a decision on a frozen committee while a link dropped packets. The client retried and reported `frozen`. The committee
thawed, the first copy arrived, and it was approved. Every node had told the truth about the attempt that it saw; the client had taken
the last attempt for the request. Our own test demanded that: it answered `busy`, `no_leader` and `no_such_item`, and expected the last.

## Options

| Option | Why not |
|---|---|
| The shard remembers refused ids | A refusal would need a log entry, so anyone could fill a shard for free, and the same bytes could never be sent again |
| Never retry a write | Every failover would reach the user |
| Wait for `submit_by_ms`, then ask | A minute for an open, a day for one signed offline, and a vote has no such time |
| Hold back a refusal that can clear, while a copy is unanswered | Chosen |

The client goes on resending until its deadline. That may make the request succeed, which is right: the caller was going to be told
that it might.

## What counts as a copy

Any attempt that reached a node, even one answered `busy`. The front sheds a request before it does anything, but a router says the
same word, and the client cannot tell who spoke. The price is that a refusal after an overload takes the whole deadline and reads
`unsettled`.

A connection that never opened does not count, nor does a stream turned away at its headers. Otherwise one dead node in the cluster
file would now and then turn a plain `frozen` into ten seconds and exit code 6.

My first plan kept the doubt in the job. But the docs tell a caller who gets `Unknown` to send again, and that second call would have
reported `frozen` with the first copy still out. So the client keeps the digests of its doubtful writes, the latest `max_pending` at
least. They are computed only when an attempt fails or a refusal can clear, so a counted vote costs nothing more. Another process
cannot know, and says so with `Client::resending`.

## The test

A relay holds the client's bytes once they contain the open, closes the client's side, and delivers them after the second node has
said `frozen` and the call has ended. It first hung: skipping the 60 s deadline on a paused clock also ran out the node's 60 s idle
timeout, which closed the held connection.
