# The known issues, by id

> The manual lists open bugs by symptom and names no ids. This table leads from the id that a test or a journal entry uses to its row.

**The problem.** The known issues began each row with an id, which means nothing to an operator, and were split by whether a bug has a test, which is not how anyone searches. A row often opened with its cause, so a reader had to know the cause to find it. The two cases that can lose data or pay twice stood in the second table.

**The choice.** Each row now has a symptom, a cause, a way round and a test, and the rows are grouped by symptom, worst first. The ids stay in the tests, as `open bug ID`, and in the names of the journal's files. When you add or mend a known issue, change this table too.

M60 has two rows. M113 and M126 shared one, and now have one each. Where a row had no way round, it has the one that the manual or the bug's own entry gives, or says that none is known.
The old page also said that "the trouble of the last row" was seen on real processes. That row had since been mended and deleted, so the words pointed at M77, whose remainder is known only by reading. They are gone.

| Id | What you see | Under | Has a test that is expected to fail |
|---|---|---|---|
| V31 | Recent decisions read `interrupted` after the disks of a fleet were mixed with those of a copy. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | No |
| E42 | The fleet does not serve again after nodes were lost during a growth. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| M63 | A shard with full disks takes no decisions, and does not free itself. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| M113 | A node's spare room does not protect it from a full disk. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| M86 | A shard stops after a power cut, and one node reports a damaged log entry. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| K3 | A shard waits for one dead replica, although the other two are running. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| M126 | A node withholds a log segment, and needs its operator. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| E22 | After the migration, a shard's opens and its reads by reference wait. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| V10 | A client can veto, but cannot approve or pay, because it cannot read the committee's chain. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M119 | The removal of a stolen key is late, if it is sent together with many approvals. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M60 | Small requests are slow or are cut off, while a thief shares your API token. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | No |
| M107 | A newcomer's consent to replace a member is refused. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M110 | In a committee of several hundred, a member's next removal is delayed. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M103 | A rotation that both replaces and revokes a key is refused as `committee_bytes`. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | No |
| W3 | The alarm for a real invitation is late, and the watch's state grows without bound. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| P45 | `key revoke --out` is slow to write its file. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| H14 | A shard uses more memory than its part of the budget. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| M60 | On a busy machine, requests are held up for a second or more. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| V12 | Votes wait for up to 3 s as an overload begins, and waits can stay high for five seconds after it. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| V12 | A node refuses some opens of a load that it could carry. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| J23 | The inbox of a key that thousands of committees name is minutes late. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| M108 | An executor with a new state file refuses a new approval as older than that file. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| M40 | A node that reloads its TLS certificate accepts one from any authority. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| M22 | `audit export --after` fails, although nothing may be missing. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| U3 | An executor pays only every few minutes. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| T12 | A committee's first payment waits for up to a minute. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| E39 | A signer leaves other committees waiting behind one committee's decisions. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| M77 | A batch of a TypeScript stream is late. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | No |
| J27 | Opens that have references wait. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| None | Near the peak, the slowest requests take about 20 ms longer, and the slowest rotations 50. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| M94 | A shard's rotations take about four seconds. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| M128 | A shard has an election a few seconds after a handover. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| V18 | A request waits for 2.5 s, where the goal is 2 s. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| None | Requests wait for seconds, and shards have repeated elections, at only 250 decisions a second. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| None | In a fleet of thousands of nodes, a storm of rotations holds other committees' writes up for seconds. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| None | With thousands of nodes on one machine, a founding takes over a minute, and rival proposals hold requests up for half a minute. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| V32 | Two nodes keep an unused copy of a shard, which takes room on their disks. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| V33 | A ready node keeps the file `log/unvetted`, and so checks its whole log again at each start. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | No |

## The history of seeds

The page used to end with this paragraph, which is history and not a symptom. It is kept as it stood during the work on 0.10.0, before that release's own sweep.

The simulator's last [100,000 seeds](open-seeds.md#the-last-run-of-080) ran on 0.8.0. [Far fewer](open-seeds.md#on-the-way-to-090) have run on this release, and a few of those fail. Some [failed on earlier code](open-seeds.md#not-mended) by waits that have no known cure or test.
