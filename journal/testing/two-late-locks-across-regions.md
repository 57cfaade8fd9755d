# Two late locks across regions

> Seeds 2000710345 and 5447 each open a time lock later than the judge allows. They are Y193, which a higher cap has mended, and Y194. Neither opens a lock early.

A model traced them by logging each step of the lock's clock. Neither seed has a wave that goes by the collector. Both also fail without the seals behind a slow gate, and without the early end of a slow step. Whether 0.10.0 has such seeds was not tried.

| Id | Seed | What happens | A cure to try |
|---|---|---|---|
| Y193 | 2000710345 | A lock of 2 s is shut after 4.4 s, beside a flood. Its slices take 350 and 660 ms in turn, and a step of that lock counts for at most 375. So it runs at 72%, and its first step and its gate come on top | [Raise the cap](../rules/judging-the-fleet-apart.md) for short locks, which changes a rule of applying |
| Y194 | 5447 | A lock of 20 s is shut after 40 s, while its leader crashes every 5 s. Each crash brings two changes of leader, since the lead goes back to the preferred node. The step under way in that handover is not logged. So 2.65 s of each five count, and the judge expects more | Log the step before a handover begins |

Y194 has a test that is expected to fail, in the simulator's `locks/regions.rs`. Its cure was not built: a slice ends only when the fleet has answered, so each handover would first wait a round trip or two. Seeds shift with every change, so these numbers hold at `7eff3489`.
