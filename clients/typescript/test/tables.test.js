// The tables that the command line and Python are held to as well.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Invalid, Unknown, verifyCertificate } from "quorate";
import { loadCluster } from "quorate/node";
import { call } from "../dist/core.js";
import { startBalanced } from "./balanced.js";
import { alice, approved, bob, foundOn, startCluster } from "./cluster.js";

const table = async (name) =>
  JSON.parse(await readFile(new URL(`../../tables/${name}.json`, import.meta.url)));
const { client, cluster, folder, save } = await startCluster();
const read = (name) => readFile(join(folder, name), "utf8");

const committee = await foundOn(client);
const signed = await (await approved(committee, "pay", alice, bob)).wait();
const files = {
  "cluster.toml": await read("demo/cluster.toml"),
  "chain.json": JSON.stringify(await committee.chain()),
  "proof.json": JSON.stringify(signed),
  genesis: committee.genesis,
  empty: "",
};

async function verified() {
  const [cluster, genesis] = [
    await loadCluster(join(folder, "cluster.toml")),
    await read("genesis"),
  ];
  const client = new Client(cluster, { timeoutMs: 60_000 });
  await client.committee(committee.name, { genesis }).finally(() => client.close());
  return verifyCertificate(await read("proof.json"), await read("chain.json"), cluster, {
    genesis,
  });
}

for (const { what, file, find, put, verdict } of await table("inputs")) {
  test(`${what} is ${verdict}`, async () => {
    const keys = JSON.stringify(cluster.nodes.map((it) => it.key));
    assert.match(files[file], new RegExp(find));
    const odd = files[file].replace(new RegExp(find), () => put.replace("NODE_KEYS", keys));
    for (const [name, text] of Object.entries({ ...files, [file]: odd })) await save(name, text);
    const result = await verified().catch((error) => error);
    if (result instanceof Invalid) return assert.match(verdict, /refused/, result.message);
    assert.match(verdict, /read/, String(result));
    assert.deepEqual(result.toJSON(), signed.toJSON());
  });
}

const FAULTS = {
  "a node is cut off but answers": (fleet) => {
    fleet.cutOffNode0();
    fleet.route(1);
  },
  "a reset after a write was sent": ({ balancer }) => {
    balancer.resetAfter = Buffer.from("wages").toString("hex");
  },
  "no shard serves": ({ nodes }) => nodes("stop", 1, 2),
  "another shard is away": async ({ client, nodes }, { name }) => {
    const { shards } = await client.network();
    const [own] = shards[call("shard_of", { committee: name, shards: shards.length })].replicas;
    await nodes("stop", own === 1 ? 2 : 1);
  },
};

for (const { fault, replicas, timeout_s, open, inbox } of await table("faults")) {
  test(fault, async (t) => {
    const fleet = await startBalanced(t, replicas);
    const committee = await foundOn(fleet.client);
    const waiting = await committee.open({ payload: "waits", noReference: true }, alice);
    const connected = async () => {
      const client = new Client(fleet.balanced, { timeoutMs: 60_000 });
      t.after(() => client.close());
      const it = await client.committee(committee.name, { genesis: committee.genesis });
      await client.network();
      client.session.transport.timeoutMs = 1000 * timeout_s;
      return it;
    };
    const [opener, follower] = [await connected(), await connected()];
    await FAULTS[fault](fleet, committee);

    const opened = await opener
      .open({ payload: "wages", noReference: true }, alice)
      .catch((error) => error);
    if (open === "unknown") assert.ok(opened instanceof Unknown, String(opened));
    else {
      assert.ifError(opened instanceof Error ? opened : null);
      assert.equal((await fleet.client.pending({ committee: committee.name })).decisions.length, 2);
    }
    assert.equal(fleet.balancer.resetAfter, undefined);

    const [told, began] = [new Set(), performance.now()];
    const [signal, onOutage] = [AbortSignal.timeout(120_000), () => told.add("outage")];
    const options = { pinned: [follower], signal, onOutage };
    let empty = 0;
    for await (const { items } of follower.client.inbox([bob.publicKey], options)) {
      if (items.some((it) => it.id === waiting.id)) told.add("item");
      if (inbox.every((it) => told.has(it))) break;
      empty += items.length === 0;
    }
    assert.deepEqual([...told].sort(), inbox);
    assert.ok(empty < 20 + (performance.now() - began) / 250, `${empty} empty batches`);
  });
}
