# Pacing opens by their votes

An open costs one signature now and twelve over the next three seconds. [The first pacing](api.md) allowed 1.5 times the recent average,
which still kept the backlog at its limit.

## In the node

The options were compared on a fluid model, which is now a test in `server/src/pace.rs`: a node offered three times what it carries.

| Rule | Capacity used | Worst backlog |
|---|---|---|
| 1.1 times the average, and no open while the backlog is over 20 ms | 100% | 102 ms |
| Step back to 0.98 of the average, and gain 2% a second | 99 to 100% | 50 ms, the hard limit, in all four cases |
| **Step back to 0.96, and gain 1% a second** | 97 to 99% | 22 to 50 ms |

Closing the door sooner was the wrong guess for the second time. The queue integrates an error that shows seconds late, so any sharp
response swings. The rate has to move slowly, and sit just under capacity.

The slow rate has a price. If a node's capacity returns while demand stays high, it holds opens back for 11.4 s in the unit test, where the first
pacing took 6. Doubling the rate in 5 s in place of 10 brings that to 5.8 s, but raises the mean backlog in the model's four cases from
2, 12, 12 and 17 ms to 4, 22, 21 and 26. Every vote waits in that backlog, so the 10 s stayed. Once demand falls, the pacing ends in 3 s.

The backlog is the longer of the wait for a signature check and the loop's lateness. A node that is full with no backlog is probably waiting
out an outage, so that starts the pacing only after five seconds.

## In the client

Each `busy` narrowed the shard's one window, which votes share. So refusing opens, which is meant to make room for votes, held them in the
client. Opens now have a limit of their own within the window.

## Measured

Five nodes on one core, `peak.toml` cut to 400 committees, 45,000 opens a second offered, one 35 s run of each. The machine's load average
was 60 to 100 and that core was not reserved, so these show a direction only. The client's two limits were still separate windows.

| | Decisions a second | Vote, median | Rotation, median and p99 | Expired |
|---|---|---|---|---|
| Before, refused opens dropped | 12,747 | 138 ms | 148 and 281 ms | 261 |
| After | 10,916 | 72 ms | 103 and 766 ms | 230 |
| Before, retried | 4,631 | 2,212 ms | 1,450 and 9,568 ms | 72,873 |
| After | 5,609 | 113 ms | 123 and 3,391 ms | 3,297 |

Two retrying runs at 13,000 a second got only 0.8 of the core (before) and 0.6 (after), and carried 8,018 and 1,669. With the final client, on a quieter
machine, retrying runs carried 7,856 of 45,000 and 7,779 of 13,000, with rotations' p99 at 762 and 1,229 ms. So 90% of the best
rate is not shown for clients that retry.
