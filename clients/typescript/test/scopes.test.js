// A feed takes a page that is cut down for its own token, and none that is cut for another's.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { Client } from "quorate";
import { alice, approved, bob, first, foundOn, startCluster } from "./cluster.js";

const [ALL, FEW] = ["all-0123456789abcdef", "few-0123456789abcdef"];

/** Puts the narrow token in place of its client's. */
async function narrowing(t, address) {
  const server = createServer((near, back) => {
    const headers = { ...near.headers, authorization: `Bearer ${FEW}` };
    const far = request(`http://${address}${near.url}`, { headers }, (answer) =>
      answer.pipe(back.writeHead(answer.statusCode, answer.headers)),
    );
    far.on("error", () => back.destroy()).end();
    back.on("close", () => far.destroy());
  });
  await new Promise((done) => server.listen(0, "127.0.0.1", done));
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

test("a feed takes no page that is cut down for another token", async (t) => {
  const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });
  const connect = (token, options) => {
    const client = new Client({ ...fleet.cluster, token }, { timeoutMs: 60_000, ...options });
    t.after(() => client.close());
    return client;
  };
  const committee = await foundOn(connect());
  const { id } = await approved(committee, "pay", alice, bob);
  await fleet.nodes("down");
  await fleet.save(
    "demo/nodes/0/who.toml",
    `[all]\ntokens = ["${ALL}"]\nread = ["*"]\n[few]\ntokens = ["${FEW}"]\nread = ["${committee.name}"]\n`,
  );
  for (const [path, line] of [
    ["demo/nodes/0/node.toml", `credentials_file = "who.toml"`],
    ["demo/cluster.toml", `token = "${ALL}"`],
  ]) {
    await fleet.save(path, `${line}\n${await readFile(join(fleet.folder, path), "utf8")}`);
  }
  await fleet.nodes("up");

  const gateway = await narrowing(t, fleet.cluster.nodes[0].address);
  const read = async (token) => {
    const client = connect(token, { gateway });
    const pinned = [await client.committee(committee.name, { genesis: committee.genesis })];
    const onOutage = (why) => assert.doesNotMatch(why.message, /another token/, "it was narrowed");
    const feed = await client.feed({ pinned, onOutage });
    return first(feed, (page) => page.certificates.length).finally(() => feed.return());
  };
  assert.equal((await read(FEW)).certificates[0].id, id);
  await assert.rejects(read(ALL), /it was narrowed/);
});
