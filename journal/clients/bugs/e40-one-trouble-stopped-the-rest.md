# E40: A balancer, a watch and a stranger each stopped a client

**Found by** two testers, models that did not write the code.

| How it showed | Cause | Fix |
|---|---|---|
| Behind a TCP balancer, every open of a TypeScript client failed for 75 s, though only one node of five was cut off | With one address, leaving a node changed nothing, and the kept connection led back to it | Leaving an origin closes its pool. This came with [E27](e27-a-heartbeat-is-not-service.md) |
| In a browser, beside a watch of 20 shards, every open timed out | Each shard had a long poll, and a browser has six connections to an origin | [A tab's polls take turns](../../../clients/typescript/src/polls.ts), two at a time, with short waits |
| A stranger founded one name that a firm had pinned by genesis. The feed and the inbox then threw for all its committees, on every run | The wrong genesis was an error of the whole page | That committee is passed over, and named in `strangers` |

**Options.** The browser could have required HTTP/2, but a script cannot choose the protocol, and the page's own server speaks HTTP/1.1.
The tester's cure for the stranger was to list his decisions as `unpinned` and no more. But a mistyped pin looks just like a stranger, and the page would then have said "Nothing waits for you" during a takeover. So the name is told too, and the page shows it. With only one pin there is nobody else to serve, so that is still an error.
The verdict was not remembered, since after a restore the name may be the firm's own. That caused [M77](m77-a-stranger-slowed-the-others.md).

**Cost.** In a browser, news takes up to a second, or 25 ms for each shard, where it came at once. Three tabs that each watch can still use all six connections.
A committee that is pinned by genesis costs one more read of its first epoch, and a stranger's costs one for each page that it is on.
A feed with a mistyped pin among several now goes past that committee's approvals, where it stopped.

**Since then.** A committee whose chain contradicts its pin [no longer stops the others](m81-what-reading-had-found-in-the-clients.md) either.

**Tests.** The balancer is in [the table of faults](../../../clients/tables/README.md). The watch is in [in-browser.test.js](../../../clients/typescript/test/in-browser.test.js), and the stranger in [client.test.js](../../../clients/typescript/test/client.test.js) and [page-faults.test.js](../../../clients/typescript/test/page-faults.test.js). Those three failed without the fixes. The three first cases pass.
