// The tables that the command line and Python are held to as well.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Invalid, verifyCertificate } from "quorate";
import { loadCluster } from "quorate/node";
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
