# A lock's clock hears the fleet by soundings

> A question that ends with its first wave, and of which many can be under way, tells distance from a cut. It ends Y171, Y172, Y193 and what was left of Z72.

## The problem

The clock heard the fleet by fallback reads, and took a silence of over a second for an outage. That one limit was wrong in both directions.

- [Y171](bugs/y171-a-lock-stands-still-across-very-distant-regions.md): at 300 ms between regions a lock stood still while its neighbours rotated.
- [Y172](bugs/y172-cuts-under-a-second-count-for-a-lock.md): cuts of 0.7 s counted as service, and a veto lost.

[The design before](judging-the-fleet-apart.md) assumed that reads end as often as they begin. They do not. The reader runs one read of a shard at a time, which takes up to three waves while the ledger changes, and a relay keeps only two questions of each peer.
So the time between two answers was the time that a read takes, and no limit on it could be both short and long enough.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Scale the limit by the distance | Every cut below the limit counts, so Y172 grows with the distance |
| The leader's own wave | 600 shards with a lock each would send 600 times the waves |
| Carry an undelivered veto in the answers to the probe | The node that has it may be in the minority, which no lock can wait for |
| Soundings, with any silence of over 400 ms as an outage | A second model pointed out that one lost packet across regions is such a silence, and that dense waves for the days of a real lock would cost a large fleet cores |
| **Soundings that are dense only as a lock ends, with missed time taken off twice** | Chosen |

## The design

A *sounding* goes the route of a read and sends the same wave. It is answered as soon as a sure majority has answered, nobody syncs for it, and it says nothing of the ledger. Relays and the reader keep many under way.
So answers come as often as questions, whatever the distance and whatever other committees do, and a silence is always a fault.

For most of a lock, and for the retention, the pace and the limit are as before: two a second, and one second. A veto that is held up for seconds can lose only near the end.
So for a lock's last one to two minutes the soundings are 125 ms apart. Each silence beyond 250 ms is taken off twice, since TCP waits about as long again as a connection has been cut. A slice in which that leaves nothing is an outage.

A slice still ends only when the fleet has answered, which takes seconds across regions. The log counted a step for at most its planned length and 250 ms, which was Y193. From level 9 that margin is 10 s. The slices themselves refuse a pause, so the cap only bounds what one entry can do. The rule that ended a step early to fit the old cap is deleted.

## Measured

These are simulated, and include the final rotation.

| Case | Before | After |
|---|---|---|
| A lock of 20 s at 70, 140 and 200 ms, beside three neighbours | 21.5 s | 21.0 s |
| A lock of 10 s on twelve seeds at those distances | 10.4 to 13.4 s | 10.2 to 11.8 s |
| A lock of 5 s at 200 to 400 ms, beside two to four neighbours | 33 s on real processes | 8.6 to 11.2 s |
| A lock of 40 s there | | 45 to 46 s |
| The same with one frame in a hundred lost for good | | 42.7 s |
| A retention of 20 s at 70, 140 and 200 ms | 34 and 36 s | 36 and 40 s |

The retention gains nothing at those distances. Each of its steps still waits for a real read of the roster, during which its clock stops. That is a read for each minute of a real retention, so a few percent by calculation.

On real processes, with debug builds on a machine that was loaded four times over, Y171's lock of 5 s at 200, 300 and 350 ms took 7.3 s. The build before took 33 s.
Y172 was run with 30 locks that ended 0.2 s apart, under cuts of 0.7 s with 0.15 s between them. The build before lost seven vetoes in one trial of four, the earliest by 5.3 s. This one lost none in six trials. The slowest veto took over ten seconds in every trial.

## Costs

By calculation:

- While some lock is in its last two minutes, the fleet gets up to eight waves a second in place of two, and at most 6.7 at 3,000 nodes. All shards share them, and none needs a sync. A tenant can keep that up with short locks, as it can with rotations, which cost more.
- At other times there are as many waves as before, and none is written back.
- Across regions a lost packet costs an ending lock up to about twice the round trip.
- Below level 9 the clock uses reads and the old cap, so all these bugs last until `finish-upgrade`.

[On 3,000 nodes](../fleet/three-thousand-before-the-release.md#an-ending-time-lock-on-every-shard), with an ending lock on every shard, we measured about 6.7 waves a second and 7 cores. The reads that they replaced took 14. Each is one run.

## One node's fault

As first built, all soundings went one way, and the clock took a fault of any node on it for the fleet's. [Y286 and Y287](bugs/y286-one-stuttering-node-stops-every-lock.md) added three more ways, and an excuse for the leader's own pauses, which [Y392](bugs/y392-frozen-replicas-let-a-lock-beat-vetoes.md) replaced with a handover.

## What no clock can see

A veto whose own connection is down, while most of the fleet is heard, looks like no veto. So do cuts of under a quarter of a second, unless TCP's back-off lengthens them for the soundings too.
