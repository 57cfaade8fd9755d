// What only JavaScript can say, and JSON would turn into something else.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Invalid, successor, verifyCertificate, verifyChain } from "quorate";
import { loadPins } from "quorate/node";
import { alice, approved, bob, foundOn, startCluster } from "./cluster.js";

const { client, cluster, folder, save } = await startCluster();
const committee = await foundOn(client);
const [pinned, pin] = [[committee], { genesis: committee.genesis }];
const [chain, signed] = [
  await committee.chain(),
  await (await approved(committee, "pay", alice, bob)).wait(),
];
const open = (payload, options) => committee.open({ payload, noReference: true }, alice, options);
const pins = async (text) => save("pins", text).then(() => loadPins(join(folder, "pins")));

class Invoice {
  payload = "pay";

  get reference() {
    return "invoice 7";
  }
}

const MISREAD = {
  "a reference behind a class's getter": () => committee.open(new Invoice(), alice),
  "an inherited freeze": () => successor(committee.epoch, Object.create({ frozen: true })),
  "inherited bookmarks": () => client.feed({ pinned, after: Object.create({ 0: "bookmark" }) }),
  "one genesis of two that is undefined": () =>
    client.feed({ pinned: { [committee.name]: committee.genesis, other: undefined } }),
  "a time lock of NaN": () => foundOn(client, { rotation_delay_ms: NaN }),
  "a time lock of Infinity": () => foundOn(client, { rotation_delay_ms: Infinity }),
  "a time lock that is an invalid date": () => foundOn(client, { rotation_delay_ms: new Date("") }),
  "a time lock that is a function": () => foundOn(client, { rotation_delay_ms: () => 1000 }),
  "a time lock that is a bigint": () => foundOn(client, { rotation_delay_ms: 1000n }),
  "changes in a Map": () => successor(committee.epoch, new Map([["frozen", true]])),
  "a life of NaN": () => open("pay", { lifeMs: NaN }),
  "a misspelt life": () => open("pay", { life: 1000 }),
  "half of a surrogate pair": () => open("pay \ud83d"),
  "another committee in an opening": () =>
    committee.open({ payload: "", committee: "b", noReference: true }, alice),
  "one committee's pin as a feed's": () => client.feed({ pinned: pin }),
  "bookmarks that are null": () => client.feed({ pinned, after: null }),
  "bookmarks in a Map": () => client.feed({ pinned, after: new Map([[0, "bookmark"]]) }),
  "bookmarks that were not awaited": () => client.feed({ pinned, after: Promise.resolve({}) }),
  "bookmarks under another name": () => client.feed({ pinned, bookmarks: {} }),
  "a feed of no shards": () => client.feed({ pinned, shards: [] }),
  "a feed of a shard that is not there": () => client.feed({ pinned, shards: [0, 4] }),
  "a list for an empty key": () => client.committees({ key: "" }).next(),
  "a timeout of NaN": () => new Client(cluster, { timeoutMs: NaN }),
  "a misspelt timeout": () => new Client(cluster, { timeout: 1 }),
  "an empty gateway": () => new Client(cluster, { gateway: "" }),
  "empty authorities": () => new Client({ ...cluster, ca: "" }),
  "misspelt distrusted keys": () => verifyChain(chain, { ...cluster, distrustedKeys: [] }, pin),
  "a misspelt trusted epoch": () => verifyChain(chain, cluster, { ...pin, trust: committee.epoch }),
  "two pins of one name": () => pins(`{"a": "${"1".repeat(64)}", "a": "${"2".repeat(64)}"}`),
};

for (const [what, act] of Object.entries(MISREAD)) {
  test(`${what}: refused`, () => assert.rejects(async () => act(), Invalid));
}

test("a verified certificate has the core's spelling, and keeps what it was saved with", () => {
  const opener = alice.publicKey.split(":")[1];
  const proof = { ...signed.toJSON(), clearance: "clear" };
  const odd = JSON.stringify(proof).replaceAll(opener, opener.toUpperCase());
  assert.deepEqual(verifyCertificate(odd, chain, cluster, pin).toJSON(), proof);
});
