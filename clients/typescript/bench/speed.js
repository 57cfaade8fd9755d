// Times this client for measure/clients.py, which describes the arguments and the output.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Client, PrivateKey, voter } from "quorate";
import { loadCluster } from "quorate/node";

const IN_TURN = 200;

async function timed(what, count, work) {
  const [began, cpu] = [performance.now(), process.cpuUsage()];
  const result = await work();
  const { user, system } = process.cpuUsage(cpu);
  console.log([what, count, (performance.now() - began) / 1e3, (user + system) / 1e6].join("\t"));
  return result;
}

const client = new Client(await loadCluster(process.argv[2]), { timeoutMs: 60_000 });
const [seats, threshold, size, count] = process.argv.slice(3).map(Number);
const keys = await Promise.all(Array.from({ length: seats }, () => PrivateKey.generate()));
const members = keys.map((key, seat) => voter(`m${seat}`, key.publicKey));
const committee = await client.found(
  `c${randomBytes(8).toString("hex")}`,
  { members, threshold },
  keys,
);
const [opening, pinned, few, offered] = [
  { payload: randomBytes(size), noReference: true },
  [committee],
  [],
  new Map(),
];

await timed("opens in turn", IN_TURN, async () => {
  while (few.length < IN_TURN) few.push(await committee.open(opening, keys[0]));
});
await timed("votes in turn", IN_TURN, async () => {
  for (const it of few) assert.equal((await it.vote("approve", keys.at(-1))).approvals, 1);
});
const rest = await timed("opens in bulk", count - IN_TURN, () =>
  committee.openMany(Array(count - IN_TURN).fill(opening), keys[0]),
);

await timed("inbox", count, async () => {
  for await (const { items } of client.inbox([keys[0].publicKey], { pinned })) {
    for (const it of items) offered.set(it.id, it);
    if (offered.size === count) break;
  }
});
const ids = [...few, ...rest].map((it) => it.id).sort();
assert.deepEqual([...offered.keys()].sort(), ids);

const tallies = await timed("votes in bulk", count * threshold - IN_TURN, async () => {
  const sign = (all, from) =>
    all.flatMap(({ id }) =>
      keys.slice(from, threshold).map((it) => offered.get(id).signVote("approve", it)),
    );
  return client.batch(await Promise.all([...sign(few, 1), ...sign(rest, 0)]));
});
assert.ok(tallies.every((it) => it.approvals));

for (const approvalsPerPage of [1, 4, 16, 256]) {
  const paid = [];
  await timed(`feed, ${approvalsPerPage} to a page`, count, async () => {
    for await (const page of await client.feed({
      committee: committee.name,
      pinned,
      approvalsPerPage,
    })) {
      if (paid.push(...page.certificates) >= count) break;
    }
  });
  assert.deepEqual(paid.map((it) => it.outcome === "approved" && it.id).sort(), ids);
}
await client.close();
