// The library in Chromium, whose HTTP and passkeys have rules of their own.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { successor } from "quorate";
import { addAuthenticator, servePage, tabWithLibrary } from "./browser.js";
import { alice, bob, foundOn, startCluster } from "./cluster.js";

const fleet = await startCluster({ size: { nodes: 3, shards: 20 } });
const { client, cluster } = fleet;

/** Gives the tab a `client`, the `committee` and the key of `alice`. */
async function connect(tab, { name, genesis }, timeoutMs) {
  const given = { cluster, name, genesis, timeoutMs, key: [...(await alice.toPkcs8())] };
  await tab.evaluate(async ({ cluster, name, genesis, timeoutMs, key }) => {
    const { quorate, location } = globalThis;
    const client = new quorate.Client(cluster, { gateway: location.origin, timeoutMs: 60_000 });
    const committee = await client.committee(name, { genesis });
    const alice = await quorate.PrivateKey.fromPkcs8(new Uint8Array(key));
    await client.network();
    client.session.transport.timeoutMs = timeoutMs;
    Object.assign(globalThis, { client, committee, alice });
  }, given);
}

test("a refusal of the browser's own second copy does not pass for the end of the first", async (t) => {
  const committee = await foundOn(client);
  const [site, node] = [
    await servePage(t, fleet, [committee]),
    `http://${cluster.nodes[0].address}`,
  ];
  const freeze = async (frozen) =>
    committee.enact(successor(await committee.refresh(), { frozen }), [alice, bob]);
  let deliver;
  const gateway = createServer(async (request, answer) => {
    const { url, method } = request;
    const body = method === "POST" ? await buffer(request) : undefined;
    const headers = { "content-type": "application/json" };
    const send = () =>
      fetch((url.startsWith("/v1/") ? node : site) + url, { method, body, headers });
    if (body && !deliver) {
      deliver = send;
      return request.socket.resetAndDestroy();
    }
    const given = await send();
    answer.writeHead(given.status, { "content-type": given.headers.get("content-type") });
    answer.end(Buffer.from(await given.arrayBuffer()));
  });
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  t.after(() => gateway.close().closeAllConnections());
  const tab = await tabWithLibrary(t, `http://localhost:${gateway.address().port}`);
  await connect(tab, committee, 10_000);

  await freeze(true);
  const told = await tab.evaluate(() => {
    const { committee, alice } = globalThis;
    const opening = committee.open({ payload: "pay", reference: "w-1" }, alice);
    return opening.catch(({ error, code, message }) => `${error} ${code}: ${message}`);
  });
  await freeze(false);
  await deliver();
  assert.equal((await committee.find("w-1")).text, "pay");
  assert.match(told, /^unknown unsettled: .*frozen/);
});

test("a passkey opens several decisions at once, and one refusal ends its queue", async (t) => {
  const committee = await foundOn(client);
  const tab = await tabWithLibrary(t, await servePage(t, fleet, [committee]));
  const authenticator = await addAuthenticator(tab);
  await connect(tab, committee, 60_000);
  await tab.evaluate(async () => {
    const { quorate, client } = globalThis;
    const dana = await quorate.Passkey.enrol("Dana");
    const members = [quorate.voter("dana", dana.publicKey)];
    const own = await client.found("danas", { members, threshold: 1 }, [dana]);
    const openings = ["a", "b", "c"].map((payload) => ({ payload, noReference: true }));
    globalThis.openAll = async () => (await own.openMany(openings, dana)).map((it) => it.text);
  });
  await authenticator("setUserVerified", { isUserVerified: false });
  await assert.rejects(tab.evaluate("openAll()"), /NotAllowedError/);
  await authenticator("setUserVerified", { isUserVerified: true });
  assert.deepEqual(await tab.evaluate("openAll()"), ["a", "b", "c"]);
});

test("a watch of every shard leaves connections to vote on, and still hears", async (t) => {
  const committee = await foundOn(client);
  const tab = await tabWithLibrary(t, await servePage(t, fleet, [committee]));
  const polls = new Set();
  let most = 0;
  tab.on("request", (it) => {
    if (it.url().includes("wait_ms")) most = Math.max(most, polls.add(it).size);
  });
  for (const end of ["response", "requestfailed"]) {
    tab.on(end, (it) => polls.delete(it.request?.() ?? it));
  }
  await connect(tab, committee, 60_000);
  await tab.evaluate(async () => {
    const { client, alice } = globalThis;
    const { position } = await client.pending({ key: alice.publicKey });
    globalThis.heard = [];
    void (async () => {
      for await (const event of client.watch(position))
        globalThis.heard.push(event.change.item?.id);
    })().catch(() => undefined);
  });
  for (let nth = 0; nth < 25; nth++) {
    await tab.waitForRequest(/wait_ms/, { timeout: 120_000 });
    assert.ok(most < 6, `${most} polls at once`);
  }
  const id = await tab.evaluate(async () => {
    const { committee, alice } = globalThis;
    const decision = await committee.open({ payload: "pay", noReference: true }, alice);
    await decision.vote("approve", alice);
    return decision.id;
  });
  while (!(await tab.evaluate("heard")).includes(id)) await tab.waitForRequest(/wait_ms/);
});
