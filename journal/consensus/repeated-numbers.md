# No answer rests on a generation's number alone

## The problem

Opens and proposals sign a [wide id](generation-ids.md) of their generation, and we believed that this made a repeated number harmless for today's clients.
Seed 170026369 showed that it did not. A second restore under slow clocks drew the number of the first, and a vote on a lost proposal got `no_such_item`.

So we read every comparison of a generation's number, in the service and in all clients. The vote was the mildest of five faults.

| Where | What a repeated number did | Now |
|---|---|---|
| A vote on an unknown id | It got `no_such_item`, though the item may have been approved and paid | It gets `unsettled` while the item is in time, and then `interrupted`, as a read does |
| A cursor of events | Once the new generation had as many events, it took the lost one's cursor. The watch skipped those events, alarms included | The cursor has expired |
| The executor | It took the feed for having passed the loss, and so could pay by an epoch that had lost a freeze | It compares the id with its bookmark's tag |
| The libraries' payer | The same | The same |
| A watch that recovers | It did not say `restarted`. From a bare cursor it told of no loss either | It says both |

Random seeds had met none of the last four, because a number repeats in about one seed of 100,000.

## Votes

| Option | Verdict |
|---|---|
| Draw the number at random | It only makes the fault rarer |
| A vote carries the generation's id | It adds 18 bytes to the commonest request, and changes its four encodings. A vote without the field would still need a rule. Not built |
| A new refusal, "not on record" | Clients of 0.7.0 would stop at it. Not built |
| The leader remembers the opens that it refused, and denies only those | It misses opens that were refused before they reached the leader, and adds a cache. Not built |
| **Say `unsettled`** | Chosen. It deletes a special case, and is right for every client |

We had rejected the last one before, because "votes follow their opens without waiting", and so would be retried for a minute whenever opens are shed. That premise was wrong.
The manual tells clients to vote only once the open is answered, and the bench, the signer and the command line all do so.
A vote that does overtake its open is now retried and counts, where it was refused. The price is that a vote on an id that never opens takes its client's whole timeout to fail, once the shard has restarted as a whole.

## Cursors

A field for the id would have changed the API, and programs that pass `generation` and `sequence` by hand would never have sent it.
So each generation after the first counts its events from a place of its own: 16 times the 48 bits of its tag. That is below 2^52, which every reader of JSON keeps exactly.
A lost cursor is taken only if it falls among the 32,768 events that the shard holds. That is one chance in 2^37, *after* the number has repeated.
It is added when a cursor is made, so nothing stored changes, and old logs replay as they did. Clients of 0.7.0 are protected too.

## What is left

Generation 0 is not drawn. It repeats only if a network is founded a second time, from empty disks or from an image made before its first start. That fleet is a new one, and knows no committee of the first.
It runs none of the first one's requests, and feeds and payers meet a loss. But if someone founds the same committee again, it says `no_such_item` of the old items, and may take an old cursor.
Its twin is the first start, where 0.7.0's manual promises that refusal and a watch from `sequence=0`.
Requests that sign no id have [their own entry](bugs/b20-generation-repeats.md).

## Evidence

`crates/sim/tests/scripts/repeats.rs` puts one copy of a fleet's disks back, or restores one backup, together with the clocks, until a number repeats.
It then shows the new generation every request, vote, cursor and bookmark of the lost one. So every seed meets the case.
In the executor's seeds, every second rollback now repeats a number. Each row of the first table has a planted bug.
The executor's survived at first: its random seeds never judged whether a payment starts beyond an untold loss. A scripted test now does.
The console's two lists could also keep a lost generation's rows for a while. That is mended, and has no test of its own.

At `58e768b2`, 3,000 of those seeds pass. So do 2,999 of 3,000 ordinary ones from 180000000.
In 180001852 the whole fleet was rolled back many times under wrong clocks, and an approved decision then read `expired`.
With the checker of `bb2ee972`, which allows for an expiry that a second rollback brings back, the seed gives the same answer and passes.

A fleet of three real nodes was founded by 0.7.0, stopped for 32 s and upgraded. The old command line opened, approved and watched at once, and an open with a life of 20 s was refused at first and taken some 46 s later.
What `unsettled` votes cost under overload was not measured.
