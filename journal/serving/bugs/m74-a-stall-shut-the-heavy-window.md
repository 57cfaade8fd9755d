# M74: after a stall, a quiet shard took no report, proposal or list

**Found by** a model tester, on real processes.

**How it showed.** Eight pages of history timed out at a leader whose followers were paused. Every node was soon ready again, yet a report got `timed_out` for 20 s or more, until some light request came.

**Cause.** Heavy requests count against a window from when they are let in, and only the sealing of an entry cleared that count. Those that timed out left it full, with nothing to seal.

**Fix.** The count is also cleared when the last request that was ready is refused.

**Test.** `heavy_requests_that_time_out_unsealed_leave_the_window_open`, in the leader's `queue.rs`.
