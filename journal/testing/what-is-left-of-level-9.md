# What is left of level 9's fixes

> The open bugs in the order in which to take them, and the checks that have not run.

The [known issues](../../docs/known-issues.md) have the symptoms, and the [open finds](open-finds.md) the leads. Each id has a file under `bugs/`. All testers and fixers were models.

## Open bugs

| Kind | In order |
|---|---|
| Losses and wrong answers | Y101, Y102, Z51, Z53, Y155, Y111, Y112, Y172, Z5's two gates, Y123, and what is left of Z35, Z38 and Z50 |
| Stalls that this level's fixes brought | Y161, Y162, Y171, Y173, Y174, and a log that grows once both stores have lost a pack (Z31) |
| Other stalls | Z40, Z59, Z60, Z73 to Z76, Y104, Y105, Y113, Y122, Z80 to Z84 |
| Misleading words | Z61, Y156, Y157, and four faults of Z19 |

Y155 to Y157, Y161, Y162 and Y171 to Y174 have no test that is expected to fail. Nor do the other rows whose last column says "None". The older bugs that only the journal admits have not been taken up, and neither have the three fault tests that pass only with their own seed.

## Checks that have not run

- `audit/run`, whose four failures on a busy machine are still not traced. It takes forty minutes of a quiet machine.
- All the planted bugs together, and any large sweep of seeds.
- [The pile-up test can still fail](../consensus/bugs/z76-two-troubles-that-were-seen-once.md) if its nodes stall for six seconds.
- No second tester has tried Y134 to Y137, Y103, Z71, the page (Z54), or Z1 and Z13 in Python and TypeScript.
- No cost is measured on a large fleet or across regions.
- A test of a lock across three continents takes 25.8 s of the 26 that it may.

## First cases that no longer run as written

Four of the vault's first cases passed when their own fix landed, and now stop before their verdict. They need adapting, and the seeded thief covers their rules meanwhile.

| Case | Why |
|---|---|
| A retired node's receipt (Z1) | Its mock relay lacks the offer's `next_nonce` |
| A slow clock pays after the deadline (Z9) | It waits 15 s for `paid` or `never`, and by reading a slow gate now says `never` later |
| A stopped transfer, and an idle gate, after a rollback (Z10) | The nodes now refuse its snapshots (Z35) |
