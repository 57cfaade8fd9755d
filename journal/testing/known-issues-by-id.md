# The known issues, by id

> The manual lists open bugs by symptom and names no ids. This table leads from the id that a test or a journal entry uses to its row.

**The problem.** The known issues began each row with an id, which means nothing to an operator, and were split by whether a bug has a test, which is not how anyone searches. A row often opened with its cause, so a reader had to know the cause to find it. The two cases that can lose data or pay twice stood in the second table.

**The choice.** Each row now has a symptom, a cause, a way round and a test, and the rows are grouped by symptom, worst first. The ids stay in the tests, as `open bug ID`, and in the names of the journal's files. When you add or mend a known issue, change this table too.

Y205 is what is left of [Y101](../consensus/bugs/y101-a-copy-wins-a-quiet-shard.md#what-is-left), Y214 of [Y182](../storage/bugs/y182-a-shelved-entry-is-not-lent.md), and Y206 of [Y123](../storage/bugs/y123-a-closed-replica-believes-a-foreign-entry.md). Y193 and Y194 [share a file](two-late-locks-across-regions.md). K78 is in [the shelf's entry](../speed/the-shelf-at-the-peak.md), and K81 in [the mark's](../speed/the-mark-in-the-second-wave.md). Where a bug's own file calls it mended, its row is what the fix left.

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
| K78 | Near the peak, the slowest requests take about 6 ms longer, or twice as long on a noisy host. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| M94 | A shard's rotations take about four seconds. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| M128 | A shard has an election a few seconds after a handover. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| V18 | A request waits for 2.5 s, where the goal is 2 s. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| None | Requests wait for seconds, and shards have repeated elections, at only 250 decisions a second. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z83 | In a fleet of thousands of nodes, a storm of rotations holds other committees' writes up for seconds, and some opens are refused. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Z83 | A fleet of thousands of nodes can refuse opens at twice the peak, and lets accepted decisions expire at four times the peak. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y183 | With thousands of nodes on one machine, a founding can take over a minute, and rival proposals hold requests up for half a minute. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| V32 | Two nodes keep an unused copy of a shard, which takes room on their disks. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| Y205 | A committee is at a copy's epoch, and its approvals read `interrupted`, after one node started on a disk of that copy. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | No |
| Y206 | Confirmed approvals read `interrupted` in a fleet that was migrated from 0.8.0 or earlier. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | No |
| Z35 | A revocation is undone after snapshots were put back on most nodes. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Z4 | A reference that was paid gets a verified `never`, or is paid again. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | No |
| Z38, Y146 | Two fleets approve the same reference after a restore. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Y111 | An executor or a library's feed pays lost approvals for a second or two, or up to 11 s on a slow link. It can also miss a freeze that was lost. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | No |
| Z53 | A payer of 0.9.0 pays an approval by a key that left in a freeze. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Y209 | A feed or an executor passes over a committee's approvals, and tells of no gap. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| Y112 | A vetoed takeover executes, and a webhook's receiver hears of nothing before that. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | No |
| Z6 | A payment reads `paid` or `failed` by a block that the chain has undone. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | No |
| Y104 | Nothing serves, no node reports a fork, and `fleet recover` blames disks or links. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Z74 | Every shard waits after a power cut that came just after `fleet add`. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y122 | Old certificates stay `busy`, and exports fail, after a machine was revived or added. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Z2 | The gate's SoftHSM token no longer opens. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| Z59 | A signer lets one committee's short decisions expire, while it signs other committees' backlog. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| K79 | While one committee is offered more than its shard carries, its votes wait for up to 5 s, its opens for up to 20 s, and up to 2% of its accepted decisions expire. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Z75 | An idle node refuses most of a batch of opens, and says that it is overloaded. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z61 | The console shows a change of policy as two hashes. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Z61 | The page does not say who can veto, its history shows no amounts, and a withdrawn token reads as an outage. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z19 | An open shows no "Pays" line when it is signed from a file, and gets no warning if its tier refuses only this opener. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Z19 | A policy's hash differs in Python, or the relay says that the Ethereum node "gave no number". | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Z60 | A Python or TypeScript feed with a large `approvals_per_page` gives nothing through nginx. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Z60 | A running client or signer leaves its balancer, and dials nodes that it cannot reach. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Y113 | `signer --once` exits with 6 on a slow link, and leaves large decisions unsigned. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Z14 | A signed transfer is not mined, and the vault's later ones wait behind it. | [A vault's payment waits, or costs more](../../docs/known-issues.md#a-vaults-payment-waits-or-costs-more) | No |
| Z14 | A transfer on a rollup costs more than its `max_fee`. | [A vault's payment waits, or costs more](../../docs/known-issues.md#a-vaults-payment-waits-or-costs-more) | No |
| Z82 | After a zone's loss, a request of over 16 KiB waits for 1 to 4 s in the Rust client. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y105 | In a fleet that was migrated from 0.8.0, old certificates with times take seconds or stay `busy`, and leaders change. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Z84 | After a power cut, a fleet of thousands of nodes is slow to be ready, above all under load. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z72 | Across distant regions, a time lock ends up to about twenty seconds late, or 2% if it is long. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y171 | A time lock stands still for as long as other committees of its shard keep rotating. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y172 | A rotation executes although a veto was sent a second or more before its time lock ended. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | No |
| Y173 | Packs are put into one store again and again, and the status stays unhealthy long after that store has healed. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y174 | `shelf prune --delete` takes 30 s for each shard. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z31 | A shard's log grows on every node, and the status says that a store lacks a pack. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| Z40 | Disks fill in spite of a shelf, and the status says that a decision has long been open. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| Z7 | A stop is late or is refused, while a thief shares your API token. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | No |
| Z50 | `verify` may call an edited export complete although an approval is missing. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | No |
| Y162 | While one shard is down, a node refuses a credential's opens on sound shards as `not_admitted`. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y161 | While a shard is down, reads of its committees take seconds or are `busy`, and attestations are partial. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y156 | A rotation takes the gate out of a vault with no warning, and later approvals are not paid. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Y157 | A tier's rule comes back without the gate, with no warning. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Z76 | A replica stayed unsure for 150 s, once. | [What is only suspected](../../docs/known-issues.md#what-is-only-suspected) | No |
| Y214 | A replica with a damaged log does not start, although the shelf has the entries. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| K80 | On a crowded machine, a node refuses some requests of a load that it could carry. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y198 | An open waits until its time to be submitted is over, and is then refused as `too_late`. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y193 | Across regions, a time lock of a few seconds takes about twice as long on a busy shard. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y194 | Across regions, a time lock takes about twice as long while its shard's leader keeps crashing. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z81 | On noisy machines, a calm fleet still has needless elections. A shard with little traffic can have several a minute. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y230 | After a power cut, the `cluster revive` that the status advises fails with "is not in the roster". | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| Y231 | After a restore, `committee prove` refuses a true chain as "not signed by a trusted node". | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Y232 | `quorate bench` exits with 0, although many of its decisions were never opened. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | No |
| Y233 | In an overload, the slowest votes wait up to three times as long as in 0.10.0. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Z80 | In a fleet of thousands of nodes, those with no replica use about half of the CPU. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y218 | On a slow link or under a small quota, an executor pays slowly, and logs that a shard is slow to answer. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | No |
| Y234 | A leader that gets a tenth of its CPU keeps a lightly loaded shard for five seconds or more. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z82 | In a fleet of thousands of nodes, some requests wait for seconds when a zone is lost or returns. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| K81 | At the peak, a calm rotation takes about 27 ms on five nodes, where it took 19 in 0.9.0. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y241 | In an overload, 10 to 20% of the accepted decisions expire, and votes wait for 10 s. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Y240 | A Rust client gives up opens for up to ten round trips after an overload has ended, or longer if its shard used to be near. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |

## The history of seeds

The page used to end with this paragraph, which is history and not a symptom. It is kept as it stood during the work on 0.10.0, before that release's own sweep.

The simulator's last [100,000 seeds](open-seeds.md#the-last-run-of-080) ran on 0.8.0. [Far fewer](open-seeds.md#on-the-way-to-090) have run on this release, and a few of those fail. Some [failed on earlier code](open-seeds.md#not-mended) by waits that have no known cure or test.
