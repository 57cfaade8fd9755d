# One rule for paying after a thaw

> The executor and the libraries keep their own queues, and ask one function whether a payment may start.

## The problem

Rust, Python and TypeScript pay through the core's `Payer`. The executor had its own code for the same question: is the committee frozen, and may its shard have lost a freeze since the feed was last read?
Both already judged revoked keys by `Certificate::clearance`. They asked the other two questions in opposite orders, and each had its own constant for how often to look for a thaw.

## Options

| Option | Verdict |
|---|---|
| The executor drives a `Payer` | Not built. A `Payer` makes one read at a time, and names what it owes in a line of text. The executor reads up to 256 committees at once, marks each payment on disk first, and leaves a long backlog in the feed |
| The libraries run the executor's machine | Not built. It needs a database and timers from its host, and the bookmarks that users have saved would change |
| Both ask `Word::wait`, and keep their queues | **Chosen** |

`Word` moved from the executor to the core. The executor decides as before.
The libraries took its order, so they no longer ask the feed about a loss while the committee is frozen. Nothing of that committee can be paid then, and they ask at the thaw.

The planted bug that makes a word ignore a freeze now lies in the core.

## What still differs

The executor holds more than the libraries do. In a committee that has never revoked a key, it treats a key that left during a freeze as revoked, [for the sake of 0.3.0's clients](old-programs.md).
An operator can release such a hold, and a library has no operator. So that rule existed only in the executor, until [0.9.0 gave it to all](bugs/t1-only-the-executor-held-a-leavers-approvals.md).
