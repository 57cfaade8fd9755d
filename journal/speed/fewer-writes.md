# Fewer writes and pages for busy streams

> Most of what signers add is paid for each write and each page, so four ways to make fewer were tried.

## The problem

With `--signers 200`, the peak cost about 100 µs a decision more than without, [as it did in 0.7.0](receipts.md). [The last profile](whole-job.md#the-nodes) had found no large row.

So we subtracted two profiles of `45e6f430`, with signers and without. They ran side by side at a tenth of the peak, on a tenth of its committees. The machine had IFMA and was crowded,
and the run with signers fell behind. A tenth of the rate also makes each write smaller, so this overstates the fronts' part.

| Samples | Without | With | % of what is added |
|---|---:|---:|---:|
| Fronts, outside the kernel | 22,305 | 40,896 | 42 |
| Fronts, in the kernel | 3,382 | 15,147 | 26 |
| The threads that collect and sign certificates | 174 | 8,166 | 18 |
| The loop | 57,417 | 62,891 | 12 |
| All else | 18,232 | 18,889 | 1 |

No function of the fronts had over 5% of what is added. A notice is already encoded once on each node, and receipts are already signed together.
The rest is spread along the way of a write, through a task's wake-up, HTTP/2 and TCP. So we tried to take that way less often.
