# Twenty-five places where the documents disagreed

**Found by** a reviewer of 0.3.0, a model that did not write the code, who listed every promise and compared the pages.

**Cause.** One fact was written on several pages, and a change reached only one. Some were bugs, where one page had been made to fit the code.

**Fix.** Where only words differed, they were mended. No test checks words.

| | About | What became of it |
|---|---|---|
| 1 | Who pays in a freeze | A bug: [T1](../../clients/bugs/t1-a-revoked-key-is-paid.md) |
| 2 | One minute or ten | A bug: [B20](../../consensus/bugs/b20-generation-repeats.md) |
| 3 | Old requests after a fleet's rollback | **Open.** The runbook says that none runs again. One that has not expired can, once in 32,767, and B20 shows why no fix reaches that. It has no test |
| 4 | F's exceptions, and "any clocks" | Left. The promises list each exception with its twin |
| 5 | A removal always gets through | A bug: [H11](../../rules/bugs/h11-removal-kept-out.md), still open for large committees |
| 6 | When a delay runs | A bug: [B15](../../rules/bugs/b15-lock-runs-while-cut-off.md). A claimed delay after a restore belongs to O8 |
| 7 | `past_retention` | The command line's page now says that it can clear for a proposal |
| 8 | Refused or unknown | The limits now call `disk_full` unknown, as the API does |
| 9 | Exit codes | The page says what 10 and an export's 3 mean. No code was changed, since scripts read them |
| 10 | `interrupted` | The runbook has the waiting proposal |
| 11 | What to pay once | Left. An id repeats after a crash, and a reference after a restore, so both pages are right. The guide says what its `pay.sh` leaves out |
| 12 | Thresholds | `key revoke` keeps the threshold of decisions, and the default veto is capped by the total |
| 13 | Who may prove | It takes `found`, and the threat model names it |
| 14 | Upgrading | The operator's page has today's steps and version. An upgrade from 0.2.0 closes proving. Files and entries have separate versions |
| 15 | First service | Every node must have started. The other sentence is gone |
| 16 | Reloads and tokens | Mended |
| 17 | "Within about 2 s" | A caller's own rate is named. A node that is cut off, or a silent fleet, still takes longer (G9): **not mended here** |
| 18 | Inbox streams | A bug: [B18](../../serving/bugs/b18-silent-inbox.md) |
| 19 | Limits and orders | Python says that it reads the limits once, and that they can change. A frozen fleet committee's orders are named |
| 20 | Replicas | One replica survives no lost disk |
| 21 | The executor's trust | A bug: [T5](../../clients/bugs/t5-executor-pays-a-squatter.md) |
| 22 to 24 | The first requirements, against the docs | Left. The docs already state each difference: "cannot know", the fleet committee's power, and what was run at scale |
| 25 | What is checked | The promises link to what the independent check leaves out. "May cost time" still has no bound |
