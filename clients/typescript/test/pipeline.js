// The guide's withdrawal pipeline, as a user would write it. `package.test.js` runs it outside the
// checkout. Each line of its input starts a round, and it prints a line in the middle of each.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { Client, Failure, PrivateKey, Unknown, opener, successor, voter } from "quorate";
import { loadCluster } from "quorate/node";

const [LIMIT, ROUND] = [1000, 20];
const cluster = await loadCluster("demo/cluster.toml");
const connect = () => new Client(cluster, { timeoutMs: 120_000, submitWithinMs: 600_000 });
const [service, risk, limits] = await Promise.all(
  ["ed25519", "ed25519", "p256"].map(PrivateKey.generate),
);
const members = [
  voter("risk", risk.publicKey),
  voter("limits", limits.publicKey),
  opener("service", service.publicKey),
];
const vault = await connect().found("withdrawals", { members, threshold: 2 }, [
  service,
  risk,
  limits,
]);
const pin = async (client) => [await client.committee(vault.name, { genesis: vault.genesis })];

async function sign(key, isAllowed) {
  const client = connect();
  for await (const { items } of client.inbox([key.publicKey], { pinned: await pin(client) })) {
    const votes = items
      .filter((it) => it.subject === "decision")
      .map((it) => it.signVote(isAllowed(JSON.parse(it.text)) ? "approve" : "reject", key));
    for (const result of await client.batch(await Promise.all(votes))) {
      if (result instanceof Unknown) await client.submit(result.request);
      else if (result instanceof Failure && result.code !== "decision_ended") throw result;
    }
  }
}

const [bookmarks, paid, due] = [{}, [], []];

/** A new payer for each round, which knows only the bookmarks. */
async function payRound() {
  const client = connect();
  const options = { committee: vault.name, pinned: await pin(client), after: bookmarks };
  let ended = 0;
  for await (const page of await client.feed(options)) {
    for (const it of page.certificates) if (it.outcome === "approved") paid.push(it.reference);
    bookmarks[page.shard] = page.bookmark;
    if ((ended += page.certificates.length) >= ROUND) return client.close();
  }
}

async function openRound(round) {
  for (let at = 0; at < ROUND; at++) {
    const [reference, amount] = [`w-${round}-${at}`, at % 4 ? 400 : 90_000];
    if (at === 5) console.log("under way");
    if (at === 10) await vault.enact(successor(await vault.refresh(), {}), [risk, limits]);
    await vault.open({ payload: JSON.stringify({ to: "acme", amount }), reference }, service);
    if (amount <= LIMIT) due.push(reference);
  }
}

void sign(risk, () => true);
void sign(limits, ({ amount }) => amount <= LIMIT);
for await (const round of createInterface(process.stdin)) {
  await Promise.all([openRound(round), payRound()]);
  assert.deepEqual(paid.toSorted(), due.toSorted());
  console.log(`paid ${paid.length}`);
}
process.exit();
