# What is left of level 9's fixes

> The open bugs in the order in which to take them, and the checks that have not run.

The [known issues](../../docs/known-issues.md) have the symptoms, a [table](known-issues-by-id.md) leads there from each id, and the [open finds](open-finds.md) have the leads. All testers and fixers were models.

## Open bugs

| Kind | In order |
|---|---|
| Losses and wrong answers | Y172, Y209, Z53's old payer, Y205, Y206, and what is left of Y111, Y112, Z35, Z38 and Z50 |
| Stalls that this level's fixes brought | Y241, Y233, Y161, Y162, Y171, Y234, Y173, Y174, a log that grows once both stores have lost a pack (Z31), and what is left of Y218 and Y240 |
| Other stalls | Z40, Z59, Z60, Z74 to Z76, Y104, Y105, Y113, Y122, Y214, Y194, Y193 |
| Speed, with [what stands in the way](../speed/where-the-time-goes.md#what-stands-in-the-way) | The storm and the overloads (Z83), the start after a power cut (Z84), one hot committee (K79), a zone's return (Z82), the witnesses' cores (Z80), elections (Z81), calm rotations (K81), and what is left of K80, Y198, Y189 and Y183 |
| Misleading words and missing checks | Y232, Y230, Y231, Z61, Y156, Y157, and four faults of Z19 |

These have a next step that is already known:

| Bug | Next step |
|---|---|
| [Y209](../clients/bugs/y209-a-narrower-token-hides-a-committee.md) | The node signs a hash of the nonce and the token on a page that it has cut down |
| [Y241](../speed/bugs/y241-an-old-client-drowns-new-nodes.md) and [Y233](../speed/bugs/y233-votes-wait-longer-in-an-overload.md) | Two rules of the ceiling on opens each delay the first refusals, and calm loads need both. Give the model of an overload a client that sends its votes again, and try the Python and TypeScript clients |
| [Z53's old payer](../clients/bugs/z53-a-hidden-approval-and-an-old-payer.md) | Foundings that need a stamp wait for `finish-upgrade` |
| [Y205](../consensus/bugs/y101-a-copy-wins-a-quiet-shard.md#what-is-left) | In a running fleet, the shard's leader could tell a copy from a node that lagged. After a power cut no design can, by a twin that no test runs |
| [Y193 and Y194](two-late-locks-across-regions.md) | Raise a short lock's cap, and log the step before a handover |
| [K79](../clients/bugs/k79-opens-wait-in-the-client.md) | The ceiling on opens must be the leader's |
| [Z84](../speed/bugs/z84-a-large-fleet-is-slow-to-be-ready.md#on-100-machines) | Profile a replica's start beside nodes that are already up. Under load, [try a start without fallback reads](../fleet/three-thousand-at-level-9.md#leads-from-the-last-runs) |
| The witnesses' CPU | [Code in huge pages](../speed/what-a-wake-costs.md#tried-and-not-kept) saves 8% of their loops, and a further halving needs one witness for each machine |
| [K81](../speed/the-mark-in-the-second-wave.md#five-real-nodes-against-090) | Sealing only after a slow gate meets the goal, but holds up the first rotation's committee when the disks slow down |

Y156, Y157, Y161, Y162, Y171 to Y174, Y193, Y194, Y205, Y206, Y230 to Y234 and Y241 have no test that is expected to fail. Nor do the other rows whose last column says "None". The older bugs that only the journal admits have not been taken up, and neither have the three fault tests that pass only with their own seed.

## Changes that nobody else attacked on paper

- A leader's handovers and the excuse for stolen time (Z81, K80).
- The scouts, and the router's fewer copies and probes (Y198). They touch the doubt on which promise R rests.
- The payers' question for a loss, and the watch's three tests for one (Y111, Y112).
- The mends of the gate's stops and of the executor's check (Y217, Y218), the audit of a retired copy's tail (V33), and a far client's window (Y240).
- The second question to a lagging lender (Y123).
- The lease that follows every expiry (Y181), which was added after the attack, and the founding's single gate (Y183).
- Seals behind a slow gate, turns that grow, and the early end of a lock's step.
- A follower that hears only of stable commits, a witness that dozes through its writes, and the ping in a relayed call.
- The mark that waits for an announcement (`c5da6873`).

[The collector's window](../fleet/links-go-down-once.md#a-window-at-the-collector) was attacked only after it had been built. One of the four points is mended, and the [open finds](open-finds.md#known-only-from-reading) have the other three.

## Tests that now cover less

A second model found the first three weaker than the tests that they replaced. They need their cases back.

| Test | What it lost |
|---|---|
| That a starved node leads nothing (`388c1652`) | It demands 300 ms only of a busy leader. Y234 is the other case |
| The test of Z82 | The case with no stall |
| The test of Z73 | The case with no leading zones |
| The history checker's lease of expiries | It allowed 50 ms for each shard, and now the promised second. That is looser under 20 shards |

## Checks that have not run

- `audit/run`, whose four failures on a busy machine are still not traced. It takes forty minutes of a quiet machine.
- All the planted bugs together, and any large sweep of seeds. One of 400 fresh seeds failed at `0ed410a4`, which is Y193.
- No second tester has tried Y134 to Y137, Y103, Z71, the page (Z54), or Z1 and Z13 in Python and TypeScript.
- Y181, Y182, Y197, Y198 and V33 were never shown on real processes. Only the project's own balancer shows Z51 over gRPC.
- No tester has taken Y123, Y182, Y183, Y190, Y217, Y218, Y223, Y240, V33 or the collector's window. No test of the project runs the gate of 0.10.0 through [its upgrade](../../docs/operations.md#upgrading-a-gate).
- Five nodes beside 0.10.0 on a quiet machine, for their CPU. [The one comparison](../speed/what-a-wake-costs.md#five-nodes) could not show a difference under 15%.
- The gate's rate in a release build, now that its token signs three times for each transfer.
- 3,000 nodes on one machine or on quiet ones, and the comparison of ledgers (Y101) by itself at that size.
- A far client in a real overload, since it has lost the slow window (Y240).
- No cost is measured across regions, and no long time lock there. The window is expected to pass only 150 rotations a second there.
- The detours on [small machines](../speed/crowding.md), since a node reports crowding later.

## First cases that no longer run as written

Every case that sets up a gate must now leave `keys` out of `gate.toml`, run `quorate-gate key` after `init`, and sign with `-k 'command:quorate-gate member'`. The case of Z53's feed must expect the reader to fail, and that of Y123 must refill the node as its log advises.

Four of the vault's first cases passed when their own fix landed, and now stop before their verdict. They need adapting, and the seeded thief covers their rules meanwhile.

| Case | Why |
|---|---|
| A retired node's receipt (Z1) | Its mock relay lacks the offer's `next_nonce` |
| A slow clock pays after the deadline (Z9) | It waits 15 s for `paid` or `never`, and by reading a slow gate now says `never` later |
| A stopped transfer, and an idle gate, after a rollback (Z10) | The nodes now refuse its snapshots (Z35) |
