# E49: The pages showed old news as new

**Found by** a model that used 0.8.0 in a browser. It saw each once, and left no script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The page listed a vetoed rotation as "Takes effect ... unless vetoed" 25 s later | An inbox's stream tells of no ending, and the list was read once a minute | The list is read afresh every few seconds, since [E27](e27-a-heartbeat-is-not-service.md) | [page-faults.test.js](../../../clients/typescript/test/page-faults.test.js) |
| An item's view named no outage for 18 s | It said nothing while the client was still retrying | It says so once a read is late | The same file |
| The console's history showed an approved decision as open, under a later "Read" time | A search is costly, so its result was kept, but each refresh was dated anew | Open items are read again at each refresh, and the page is dated by its search | [browser.js](../../../crates/server/console/test/browser.js) |
| `key signed` dated a veto a minute ahead | Nothing dates a proposal that did not execute, so its `submit_by_ms` stood in for the time | It says "proposed before" that time. In JSON, `time_ms` is null and `submit_by_ms` has it | [safeguards.rs](../../../crates/quorate/tests/users/safeguards.rs) |

**Cost.** A history's page makes one more read for each open item that it shows, at each refresh. A script that took `time_ms` of such a proposal must read `submit_by_ms`.
