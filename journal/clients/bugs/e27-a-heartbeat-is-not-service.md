# E27: A heartbeat passed for service

**Found by** two testers, models that did not write the code.

**How it showed.** The node that `quorate-page` used was cut off from its peers. The page said "Nothing waits for you" while a takeover ran out its lock, and opened 2,146 streams to that node in 200 s.
With no shard serving for 40 s, TypeScript's inbox never told `onOutage`, and gave 426 empty batches. Python's gave 745, and raised nothing.

**Cause.** A node that reaches no shard still accepts a stream, sends a sign of life, and ends it cleanly. Each of the three clients took any byte for service, and began its timeout and its pauses anew.
The page's server left a node only if it had sent nothing. The page kept its last verdict until it next read the list, a minute later.

**Fix.**

- One machine in the core, [`Outages`](../../../crates/client-core/src/watch/outages.rs), serves Rust, Python and TypeScript. Only `caught_up` ends an outage or the backing off. It counts only the time spent waiting, so that a slow caller causes no outage.
- It tells two kinds apart. If no stream has brought any notice for the timeout, the inbox is unserved. If it has only failed to catch up, it is behind, and the other shards' items go on coming.
- TypeScript tells `onOutage` of both. Rust's `next` fails for both and can be called again, so the signer logs them. Python raises for the first, and logs a warning for the second, since an exception would end its generator and stop the healthy shards.
- The page's server leaves a node that ends a stream, or gives a failure that another node may not. When a visitor hangs up, it leaves only a node that had fallen silent.
- The page reads its list afresh every 3 s, plus 5 ms for each item. If a list is 4 s late, the page says that more may wait, and no longer that nothing does.

**Options.** The page could have kept one stream, and dropped its verdict when that ended. But by the server's code a node that has just been cut off goes on beating on a stream that has caught up until its long poll fails, which may take over 10 s. A new stream cannot catch up there, so reading afresh is the stricter test. It also drops items that have ended, which is part of [E49](e49-the-pages-showed-old-news.md).
The node's reason for ending a stream would tell the two kinds apart, but it is only text, and a node that reaches no shard can give either reason.

**Cost.** An open tab asks for its list every few seconds, where it did once a minute. It keeps the chains that it has verified.
A Python inbox now raises `Unknown` when no shard has served for its timeout, as it always did when no node answered. It does so too if one shard is away and no other has anything to say of its keys.
A Rust reader gets an error at each deadline while a shard is away. Its longest pause between streams is 1 s, and was 0.5 s.

**What failed.** The first test of the page stopped two nodes of three, started them again, and looked for the takeover. That begins a new generation, which rightly interrupts a proposal that waits.

**Tests.** [The table of faults](../../../clients/tables/README.md) runs against the command line, Python and TypeScript, on real nodes. [page-faults.test.js](../../../clients/typescript/test/page-faults.test.js) drives the page in Chromium. The machine has unit tests.
On 0.8.0, TypeScript failed three of the table's four rows, and the page failed each of its tests.
