# Notices that faulted runs missed

> Why two faulted runs of the bench each missed about 50,000 notices.

## The problem

Two runs of `bench workloads/peak.toml --scale 0.02 --faults all --signers 20` reported 52,191 and 46,978 missed, and a later one none. An inbox must miss nothing while its item is open, so this could have been a fault.

## The trace

We had the bench print each miss, each new connection with the reason for the last one's end, and each `caught_up`. The same faults then ran with more or less CPU, on a shared 32-core machine.

| The machine | Missed | From a connection to its `caught_up` |
|---|---:|---|
| A load average of about 90 | 6 | Mostly 0.4 to 5 s, and 8.7 at most |
| About 160 | 141,513 | Not printed |
| About 100, with the whole run under `nice -n 8`, for 90 s | 366,104 | No stream got there in 74 s |
| Another machine that was quiet, for 80 s and 33 faults | 0 | 0.1 to 0.2 s if one node's streams moved, and up to 6.7 s in an outage |

**Of the 366,110 misses in the first and third rows, none was by a stream that caught up while the decision was open.** Each stream was then broken, or still being told what was waiting.
So no notice was lost. They came later than the workload's deadline of 10 s. In the two first runs the generator itself had been up to 26 and 13 s late, and thousands of decisions were interrupted.

## What it does show

A stream of 3,000 keys sits in about 2,400 committees. It begins anew, on all 20 shards, whenever its node dies, loses touch with one shard or misses one shard's news. In the first row, 52 faults caused 318 such breaks, and half of those
were for one shard alone. Catching up takes several reads of each shard, one after another. If that takes longer than the time between two faults, it never ends.

## Who is ended for missed news

Missed news ended every stream on the shard, even one that was still waiting for its first word from it. So one outage could end a stream twice: when the node lost touch, and again when the shard came back in a new generation.
Now a stream that has had no notice, debt or alarm from that shard just joins the new subscription, and keeps what it has from the other shards. It has not said `caught_up`, so it has promised nothing of that shard yet.
`missed_news_ends_no_stream_that_has_had_nothing_from_the_shard` failed before. We did not measure how many breaks this saves.

| Other option | Verdict |
|---|---|
| Spare the streams that have no committee on the shard | A key may have been seated and removed again in the missed news, with an alarm |
| List the shard again, and end only the streams whose epochs have moved | No list shows an alarm whose proposal has ended |
| Stop ending streams for a shard that is out of reach | Another node may reach it |

## One shard begins anew inside a stream

A stream that had heard from the shard still ended, and so began anew on all shards. Its end was the only way to tell a reader that it might have missed an epoch or an alarm.
A reader can now ask to `rejoin`. Its stream then gives the notice `missed` with the shard's number, lists that shard again, and says `caught_up` once more. The other shards' notices go on meanwhile.
The signer, the bench, and the Python and TypeScript clients ask for that. Clients of 0.7.0 do not, so their streams end as before.

| Question | Chosen, and why |
|---|---|
| What becomes of that shard's unsent notices? | They are dropped, but for the alarms. An old epoch that came after `missed` would pass for the live one, and no list would correct it if the key had since been removed |
| What if the node misses news again before the shard has caught up? | The stream ends. That is what moves a reader off a node which is too slow |
| Could every stream get the notice? | No. A signer of 0.7.0 forgets its epochs only when its stream ends |
| Could the clients open one stream for each shard instead? | That needs no new notice. But each stream takes a place on the node and a copy of its keys, and HTTP would need a connection for each shard |

`inbox/tests/rejoins.rs` has 40 random schedules on two shards, with slow readers and little memory. The calm shard's decisions must each come exactly once, and no epoch from before a miss may follow its notice.
On three real nodes with six shards of one replica, we restarted the node that held two shards. A plain stream of twelve committees ended. One that rejoins was told again of only the five on those shards.
We have not rerun the faulted bench, so the gain in missed notices is not measured.

## What is left

A stream still ends when its node dies, or has had no answer from a shard for four seconds. Each node ends a credential's streams for that at most once in 20 s.
The node cannot tell whether the shard is down or only cut from it, and in the second case only a move helps. To move that shard alone, each client would have to join several streams into one.
