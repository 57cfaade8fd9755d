// A thief has the members' token, and uses up its rates, through the page's own server.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, successor, voter } from "quorate";
import { relayPastQuota } from "../dist/node/quota.js";
import { phone, servePage } from "./browser.js";
import { alice, bob, foundOn, startCluster } from "./cluster.js";

const [SHARED, OPERATORS] = ["4f7c1d0e9b2a48d6a1c35e70", "b81e6a5c03d94f27c6e0d913"];

async function withQuota(t) {
  const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });
  const scopes = 'read = ["*"]\nwrite = ["*"]\nfound = ["*"]';
  await fleet.nodes("down");
  await fleet.save(
    "demo/nodes/0/credentials.toml",
    `[operators]\ntokens = ["${OPERATORS}"]\n${scopes}\n` +
      `[firm]\ntokens = ["${SHARED}"]\n${scopes}\nquota = { requests_per_s = 10 }\n`,
  );
  const settings = await readFile(join(fleet.folder, "demo/nodes/0/node.toml"), "utf8");
  await fleet.save("demo/nodes/0/node.toml", `credentials_file = "credentials.toml"\n${settings}`);
  const file = await readFile(join(fleet.folder, "demo/cluster.toml"), "utf8");
  await fleet.save("demo/cluster.toml", `token = "${OPERATORS}"\n${file}`);
  await fleet.nodes("up");
  const client = new Client({ ...fleet.cluster, token: OPERATORS }, { timeoutMs: 60_000 });
  t.after(() => client.close());
  return { ...fleet, client };
}

/** Repeats a request until the test ends. It returns once the quota has refused one. */
function flood(t, url, body) {
  const headers = { authorization: `Bearer ${SHARED}`, "content-type": "application/json" };
  let hasEnded = false;
  t.after(() => (hasEnded = true));
  return new Promise((isSpent, fail) => {
    const repeat = async () => {
      while (!hasEnded) {
        const answer = await fetch(url, { method: body ? "POST" : "GET", headers, body });
        if ((await answer.text()).includes("requests_per_s")) isSpent();
      }
    };
    repeat().catch(fail);
  });
}

test("a member loads the page and reports a thief who has used up the token's rates", async (t) => {
  const fleet = await withQuota(t);
  // More than any connection has in hand.
  const found = () => foundOn(fleet.client, { stop_threshold: 1 });
  const committees = await Promise.all(Array.from({ length: 12 }, found));
  const origin = await servePage(t, fleet, committees);
  const dana = await phone(t, origin, OPERATORS);
  const changes = { add: [voter("dana", await dana.enrol())] };
  let consent;
  dana.page.on("request", (it) => (consent = it.postData() ?? consent));
  for (const it of committees) {
    const invitation = await it.propose(successor(it.epoch, changes), alice);
    for (const each of [alice, bob]) await invitation.vote("approve", each);
    await dana.page.goto(`/#/committees/${it.name}/proposals/${invitation.id}`);
    await dana.see(it.name);
    await dana.tap("Consent and join");
    await dana.see("It has taken effect.");
  }

  const node = `http://${fleet.cluster.nodes[0].address}`;
  for (const [path, body] of [["/v1/committees"], ["/v1/votes", consent]]) {
    flood(t, origin + path, body).catch(() => undefined);
    await flood(t, node + path, body);
  }
  await dana.page.evaluate(`localStorage.setItem("token", "${SHARED}")`);
  await dana.page.goto("about:blank");
  await dana.page.goto("/#/theft");
  for (const each of ["bob", "Report as stolen"]) await dana.tap(each);
  await dana.see("Frozen:");
  for (const it of committees) assert.ok((await it.refresh()).config.frozen, it.name);
});

test("a stop goes again past a used-up quota, and an approval does not", async () => {
  const spent = { code: "limit_reached", message: "", details: { name: "requests_per_s" } };
  const votes = ["withdraw", "reject", "approve"].map((choice) => ({
    vote: { subject: "decision", choice },
  }));
  const nodes = {
    newConnector: () => ({ close() {} }),
    async *relay(_path, { body, connector }) {
      yield JSON.stringify(JSON.parse(body).map(() => (connector ? {} : spent)));
    },
  };
  const { value } = await relayPastQuota(nodes, "/batch", { body: JSON.stringify(votes) }).next();
  assert.deepEqual(JSON.parse(value), [{}, {}, spent]);
});
