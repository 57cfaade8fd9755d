# The known issues, by id

> The manual lists open bugs by symptom and names no ids. This table leads from the id that a test or a journal entry uses to its row.

**The problem.** The known issues began each row with an id, which means nothing to an operator, and were split by whether a bug has a test, which is not how anyone searches. A row often opened with its cause, so a reader had to know the cause to find it. The two cases that can lose data or pay twice stood in the second table.

**The choice.** Each row now has a symptom, a cause, a way round and a test, and the rows are grouped by symptom, worst first. The ids stay in the tests, as `open bug ID`, and in the names of the journal's files. When you add or mend a known issue, change this table too.

Y205 is what is left of [Y101](../consensus/bugs/y101-a-copy-wins-a-quiet-shard.md#what-is-left). [Y502](../consensus/bugs/y502-a-disk-that-left-a-copy-before-its-census.md) is more of it. Y194 is in [two late locks](two-late-locks-across-regions.md), K78 in [the shelf's entry](../speed/the-shelf-at-the-peak.md), and K81 in [the mark's](../speed/the-mark-in-the-second-wave.md). K15, K23, K30, K47, K74 and K103 [share a file](../rules/choices-past-the-bounds.md). Where a bug's own file calls it mended, its row is what the fix left.

Where a row had no way round, it has the one that the manual or the bug's own entry gives, or says that none is known. The test in M22's row shows only its second cause, that in Y205's row only the resumed copy, that in Y502's only the stopped node, that in E22's only the low disk, and that in K80's only the stolen time. Y374's shows only the stop by reference, Z84's only the wait for every node, Y490's only the size of a census, and that of V12's waits only the client that resends its oldest first. The storm's row has Z80's test, which shows their common cause. The tests of Z81 and Y387 assume the probable cause.

| Id | What you see | Under | Has a test that is expected to fail |
|---|---|---|---|
| Y390 | Approvals read `interrupted` after a power cut with disks of a copy that had removed nodes. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Y205 | A committee is at a copy's epoch, and its approvals read `interrupted`, after a power cut with one disk of that copy. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Y502 | The status says healthy, but a committee is at a copy's epoch and its approvals read `interrupted`, after a power cut with one disk of a copy that ran on. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Y267 | A copy's disk wins a shard after someone has asked for the fleet's status. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Z35 | A revocation is undone after snapshots were put back on most nodes. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| K2 (V31) | Recent decisions read `interrupted` after the disks of a fleet were mixed with those of a copy. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| K24, K25 | After you give up a timeline, approvals from just before the fork read `interrupted`. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| K4 | Decisions read `interrupted`, although a node has a log with them. | [Decisions are lost](../../docs/known-issues.md#decisions-are-lost) | Yes |
| Z4 | A reference that was paid is paid again. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| K12 | A payment that its opener had withdrawn is opened again, and is paid. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| K33 | An approval is paid, although it rests on a key that has left and is reported as stolen. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Z38 | Two fleets approve the same reference after a restore. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Y111 | An executor or a library's feed pays lost approvals for a second or two, plus the time that the feed's last answer took, and at most 11 s. It can also miss a freeze that was lost. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| K22 | A decision that was withdrawn or stopped passes. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Z53 | A payer of 0.9.0 pays an approval by a key that left in a freeze. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | No |
| K26 | An approval of a timeline that you gave up still stands. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| K23 | A thief founds a lost committee again after a rollback to level 7. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| K30 | A thief is paid although a quorum once approved the revocation of that key. | [A payment is made twice, or should not be made](../../docs/known-issues.md#a-payment-is-made-twice-or-should-not-be-made) | Yes |
| Z50 | `verify` may call an edited export complete although an approval is missing. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| Y250 | `verify --at` does not say that an epoch may have been dated early. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| Z6 | A payment reads `paid` or `failed` by a block that the chain has undone. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| K108 | A node is both written off and revived, and its new machine stops. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| Y511 | A new inbox stream gives the live epoch of a committee that its keys left some epochs earlier, and not the epoch that removed them. | [An answer is wrong, or an alarm is missed](../../docs/known-issues.md#an-answer-is-wrong-or-an-alarm-is-missed) | Yes |
| E42 | The fleet does not serve again after nodes were lost during a growth. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y461 | After a fork, a node whose timeline you kept stops with `this disk holds another timeline`. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y449 | After a power cut with one disk of a copy, the fleet waits for good and never says `FORKED`. The status says that running nodes do not answer, or fails with `has an old roster`. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| M63 | A shard with full disks takes no decisions, and does not free itself. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y400 | Before `finish-upgrade`, full disks can keep out even a freeze, as in 0.10.0. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| M86 | A shard stops after a power cut, and two nodes report the same damaged log entry. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y330 | A replica whose checkpoints are all damaged does not start, and after a power cut its shard waits. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| K3 | A shard waits for one dead replica, although the other two are running. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| K74 | Opens and proposals wait while only a bare majority runs. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y448 | A time lock that is about to end stands still, although its shard serves. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| E22 | After the migration, a shard's opens and its reads by reference wait. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| K9 | Old outcomes stay `busy` after an archive file was damaged on every replica, although the shelf has their entries. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y321 | A prepared or reinstalled node that still runs 0.9.0 stays `down` beside upgraded nodes. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| Y446 | After a rebuild, one node stops with `this disk holds another timeline`, although no disk went back. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Z74 | After a power cut just after `fleet add`, no shard serves, and a dead node can be neither written off nor revived. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | Yes |
| Y505 | After a power cut and a write-off, a shard waits for good for a node that is `running, but not answering`. `fleet recover` advises freeing its disk or mending its links, which does not help. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| Z2 | The gate's SoftHSM token no longer opens. | [The fleet or a shard stops until you act](../../docs/known-issues.md#the-fleet-or-a-shard-stops-until-you-act) | No |
| Z7 | A stop is refused, while a thief shares your API token. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| V10 | A client can veto, but cannot approve or pay, because it cannot read the committee's chain. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M119 | The removal of a stolen key is late, if it is sent together with many approvals. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M60 | Small requests are slow or are cut off, while a thief shares your API token. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M107 | A newcomer's consent to replace a member is refused. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M110 | In a committee of several hundred, a member's next removal is delayed. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| M103 | A rotation that both replaces and revokes a key is refused as `committee_bytes`. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| W3 | The alarm for a real invitation is late, and the watch's state grows without bound. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| P45 | `key revoke --out` is slow to write its file. | [It takes longer to stop a thief or a hostile member](../../docs/known-issues.md#it-takes-longer-to-stop-a-thief-or-a-hostile-member) | Yes |
| Y162 | While a shard is down, a node refuses a credential's opens. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y161 | While a shard is down, a node is slow to read that shard's committees. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y241 | In an overload, up to 4% of the accepted decisions sometimes expire. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| K79 | While one committee is offered more than its shard carries, its votes wait for up to 5 s, its opens for up to 20 s, and up to 2% of its accepted decisions expire. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| H14 | A shard uses more memory than its part of the budget. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| V12 | Votes wait for up to 3 s as an overload begins, and waits can stay high for five seconds after it. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y233 | As an overload begins, the slowest votes wait up to three times as long as in 0.10.0, and sometimes longer. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y376 | During a very large batch of opens, a node refuses that credential's opens that have under six seconds to live. For 15 s after it, it refuses those with under two. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y240 | A Rust client gives up opens for up to ten round trips after an overload has ended, or longer if its shard used to be near. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y311 | In an overload, an open from Python or TypeScript waits for its whole timeout. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| V12 | A node refuses some opens of a load that it could carry. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| K80 | On a crowded machine, a node refuses some requests of a load that it could carry. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Z83, Z80 | In a fleet of thousands of nodes, a storm of rotations holds other committees' writes up for seconds, and some opens are refused. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Z83 | A fleet of thousands of nodes can refuse opens at twice the peak, and lets accepted decisions expire at four times the peak. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| Z80 | In a fleet of thousands of nodes, those with no replica use about half of the CPU. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| Y183 | With thousands of nodes on one machine, a founding can take over a minute, and rival proposals hold requests up for half a minute. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | No |
| J23 | The inbox of a key that thousands of committees name is minutes late. | [One tenant, or an overload, hurts the others](../../docs/known-issues.md#one-tenant-or-an-overload-hurts-the-others) | Yes |
| M108 | An executor with a new state file refuses a new approval as older than that file. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Y387 | After a restore, long proofs that run at once on starved nodes exit with 6. An epoch that is not proved before `close-proving` is lost. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Y374 | The command line cannot approve an open decision or stop it by its reference, and a wallet's key cannot vote on it. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Y385 | A reload takes a TLS certificate whose file lacks its intermediate, and clients then refuse the node. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Y480 | For about 30 s after a staggered start, `can-stop` can say that rotations would stop, beside a healthy status. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| K47 | An honest decision is held for good. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| K15 | A committee is held for a key that never left. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| K103 | A committee reads `unknown` while its shard is down. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| M22, Y371 | `audit export --after` fails, although nothing may be missing. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z61 | The console shows a change of policy as two hashes. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z61 | The page's history shows no amounts, and no votes on proposals. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z19 | `quorate sign` does not warn that an open's tier refuses this opener. | [A command refuses what is right, or takes what is wrong](../../docs/known-issues.md#a-command-refuses-what-is-right-or-takes-what-is-wrong) | Yes |
| Z60 | A running client leaves its balancers, and dials nodes that it cannot reach. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| U3 | An executor takes a minute or more to find an approval. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Y218 | Under a small quota or on a slow link, a payer pays slowly, and an executor logs that a shard is slow to answer. At a round trip of a second, none pays. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| T12 | A committee's first payment waits for up to a minute. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| E39 | A signer leaves other committees waiting behind one committee's decisions. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| M77 | A Python inbox gives nothing for a timeout and then raises an error, or a library's feed is late. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Y500 | A Python or TypeScript inbox raises `busy` at a thaw. | [An executor, a signer or a stream is slow](../../docs/known-issues.md#an-executor-a-signer-or-a-stream-is-slow) | Yes |
| Z14 | A signed transfer is not mined, and the vault's later ones wait behind it. | [A vault's payment waits, or costs more](../../docs/known-issues.md#a-vaults-payment-waits-or-costs-more) | Yes |
| Z14 | A transfer on a rollup costs more than its `max_fee`. | [A vault's payment waits, or costs more](../../docs/known-issues.md#a-vaults-payment-waits-or-costs-more) | Yes |
| Y503 | While both stores of the shelf are down, each new payment of a vault takes about 30 s in place of 2. | [A vault's payment waits, or costs more](../../docs/known-issues.md#a-vaults-payment-waits-or-costs-more) | No |
| Z82 | After a zone's loss, a request of over 16 KiB waits for 1 to 4 s in the Rust client. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Y312 | A call from Python or TypeScript takes 3 s or more to leave a node that has fallen silent. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Z82 | In a fleet of thousands of nodes, some requests wait for seconds when a zone is lost or returns. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y198 | An open waits until its time to be submitted is over, and is then refused as `too_late`. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Z84 | After a power cut, a fleet of thousands of nodes is slow to be ready, above all under load. It can then refuse opens while it catches up. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Y490 | A start of 3,000 nodes that takes over about 15 s sends gigabytes between them. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Y194 | Across regions, a time lock takes about twice as long while its shard's leader keeps crashing. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| J27 | Opens that have references wait. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Y463 | Old certificates stay `busy` on one node, although the shelf's stores are sound. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| K78 | Near the peak, the slowest requests take about 6 ms longer, or twice as long on a noisy host. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| K81 | At the peak, a calm rotation takes about 27 ms on five nodes, where it took 19 in 0.9.0. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| M94 | A shard's rotations take about four seconds. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Z81 | On noisy machines, a calm fleet still has needless elections. A shard with little traffic can have several a minute. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | Yes |
| Y234 | A leader that gets a tenth of its CPU keeps a lightly loaded shard for five seconds or more. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| V18 | A request waits for 2.5 s, where the goal is 2 s. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Y504 | Requests wait for seconds, and shards have repeated elections, at only 250 decisions a second. | [Requests wait after a slow disk or a broken link](../../docs/known-issues.md#requests-wait-after-a-slow-disk-or-a-broken-link) | No |
| Z31 | A shard's log grows on every node, and the status says that a store lacks a pack. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| Y324 | The status keeps saying that no store has a good copy of a pack. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| K75 | A shard shelves nothing more, and its disks grow. | [A node keeps what it no longer needs](../../docs/known-issues.md#a-node-keeps-what-it-no-longer-needs) | Yes |
| Z76 | A replica stayed unsure for 150 s, once. | [What is only suspected](../../docs/known-issues.md#what-is-only-suspected) | No |

## The history of seeds

The page used to end with this paragraph, which is history and not a symptom. It is kept as it stood during the work on 0.10.0, before that release's own sweep.

The simulator's last [100,000 seeds](open-seeds.md#the-last-run-of-080) ran on 0.8.0. [Far fewer](open-seeds.md#on-the-way-to-090) have run on this release, and a few of those fail. Some [failed on earlier code](open-seeds.md#not-mended) by waits that have no known cure or test.
