# Z9: A wrong clock at the gate's start freed a limit, or paid late

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** A gate that started two hours fast paid 2 ETH under a limit of 1.5 an hour. One that started an hour slow, was corrected, paid and restarted did the same under 1.5 in 40 s, with no clock ever ahead. One that started ten minutes slow paid 20 s after the deadline. Each showed in 3 runs of 3.

**Cause.** At each start the gate took its time from the time of day, for its windows and for deadlines.

**Fix.** Limits run on a stored count of the gate's running time, by the kernel's raw clock. A first signature needs both the gate's clock and the shard's attested time to be before the deadline. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** The seeded thief finds it under `gate-counts-its-downtime` and `gate-ignores-the-shards-time`. Its clock now steps either way, at starts and in runs.

**Cost.** Downtime frees no limit, so after an outage the charges stay that much longer, by one window at most. An old record counts on from its last charge, which has the same effect once. The gate syncs its record every five seconds while idle.
