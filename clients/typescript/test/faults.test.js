// Lost answers and lies.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Refused, Unknown, successor, verifyCertificate } from "quorate";
import { alice, approved, bob, carol, first, foundOn, startCluster } from "./cluster.js";
import { failure, honest, lost, startProxy } from "./proxy.js";

const { client: direct, cluster } = await startCluster();
const BUSY = failure("unknown", "busy");
const NOT_ADMITTED = failure("unknown", "not_admitted", { try_another_node: false });
const FROZEN = failure("refused", "frozen", { epoch: 1 });

async function proxied(t, options) {
  const proxy = await startProxy(t, cluster, options);
  const committee = await foundOn(proxy.client);
  const read = (path) => direct.session.transport.get(`/committees/${committee.name}${path}`);
  const history = async () => (await read("/history")).decisions.map((it) => it.id);
  return { ...proxy, committee, read, history };
}

test("a write whose answers are lost runs once", async (t) => {
  const { script, committee, history } = await proxied(t);
  script("/decisions", lost, BUSY, "<html>", "{ cut", { nonsense: 1 }, honest);
  const { id } = await committee.open({ payload: "once", noReference: true }, alice);
  assert.deepEqual(await history(), [id]);
});

test("a refusal that can clear stands only if no copy may yet arrive", async (t) => {
  const { script, committee, client } = await proxied(t);
  script("/decisions", NOT_ADMITTED, FROZEN, honest);
  await assert.rejects(committee.open({ payload: "refused", noReference: true }, alice), {
    code: "frozen",
  });
  script("/decisions", null, FROZEN, honest);
  const decision = await committee.open({ payload: "in doubt", noReference: true }, alice);

  script("/votes", FROZEN, honest);
  const saved = JSON.stringify(await decision.signVote("approve", bob));
  assert.equal((await client.submit(JSON.parse(saved))).approvals, 1);
});

test("a refusal is unknown at once if a balancer may have made a copy", async (t) => {
  const { script, committee, history } = await proxied(t, { isBalancer: true });
  let deliver;
  script("/decisions", async (send) => ((deliver = send), FROZEN), honest);
  const opening = committee.open({ payload: "twice", noReference: true }, alice);
  const told = await opening.catch((error) => error);
  assert.ok(told instanceof Unknown);
  assert.deepEqual([told.code, told.details.refusal, await history()], ["unsettled", "frozen", []]);
  await deliver();
  assert.equal((await history()).length, 1);
});

test("an aborted write is unknown, carries its request, and stays in doubt", async (t) => {
  const { script, committee, history } = await proxied(t);
  const abortedAt = (route) => {
    const controller = new AbortController();
    script(route, async () => controller.abort());
    return { signal: controller.signal };
  };
  const opening = committee.open(
    { payload: "once", noReference: true },
    alice,
    abortedAt("/decisions"),
  );
  const unknown = await opening.catch((error) => error);
  assert.ok(unknown instanceof Unknown);
  await direct.submit(unknown.request);
  const decision = await committee.decision(...(await history()));

  // A P-256 key gives another signature each time, and yet it is the same vote.
  await assert.rejects(decision.vote("approve", bob, abortedAt("/votes")), Unknown);
  script("/votes", FROZEN, honest);
  assert.equal((await decision.vote("approve", bob)).approvals, 1);
});

test("a batch sends again only what is unknown, until its time is up", async (t) => {
  const { script, committee, client } = await proxied(t);
  const decision = await committee.open({ payload: "pay", noReference: true }, alice);
  const votes = await Promise.all(
    [alice, bob, carol].map((it) => decision.signVote("approve", it)),
  );
  const { tally } = await decision.status();
  script("/batch", [BUSY, { reply: tally }, NOT_ADMITTED], [FROZEN, FROZEN]);
  const results = await client.batch(votes);
  assert.deepEqual(
    results.map((it) => it.code ?? it.approvals),
    [1, 0, "frozen"],
  );

  script("/votes", BUSY);
  client.session.transport.timeoutMs = 200;
  await assert.rejects(client.submit(votes[2]), { name: "Unknown", request: votes[2] });
});

test("a server cannot swap what is voted on", async (t) => {
  const { script, committee, read, client } = await proxied(t);
  const openings = ["shown", "meant"].map((it) => ({ payload: it, reference: it }));
  const [shown, meant] = await committee.openMany(openings, alice);
  const certificate = await read(`/decisions/${shown.id}/certificate`);
  script("%74", await read(`/decisions/${shown.id}`));
  await assert.rejects(committee.find("meant"), /another reference/);
  script("/certificate", certificate);
  await assert.rejects(committee.decision(meant.id), /another decision/);

  const forged = { decision: { epoch: 1, open: { ...certificate.open, body: meant.request } } };
  script("/inbox", `data: ${JSON.stringify(forged)}\n\n`);
  const inbox = client.inbox([bob.publicKey], { pinned: [committee] });
  await assert.rejects(inbox.next(), /no opener of its epoch signed/);

  const propose = (threshold) =>
    committee.propose(successor(committee.epoch, { threshold }), alice);
  const [strict, loose] = [await propose(3), await propose(1)];
  script(loose.id, { ...strict.seen, id: loose.id });
  await assert.rejects(committee.rotation(loose.id), /another proposal/);
});

test("a true answer to one open of a batch vouches for no other", async (t) => {
  const { script, committee } = await proxied(t);
  const other = await committee.open({ payload: "other", noReference: true }, alice);
  script("/batch", async (send) => {
    const answers = await send();
    answers[1].reply.epoch_hash = "1".repeat(64);
    answers[2].reply.tally.epoch = 2;
    answers[3].reply.id = other.id;
    return answers;
  });
  const openings = [..."abcde"].map((payload) => ({ payload, noReference: true }));
  const results = await committee.openMany(openings, alice);
  const told = results.map((it) => (it instanceof Unknown ? "unknown" : it.text));
  assert.deepEqual(told, ["a", "unknown", "unknown", "unknown", "e"]);
  assert.deepEqual(results[4].request, (await committee.decision(results[4].id)).request);
});

test("a server cannot invent or rewind epochs", async (t) => {
  const { script, committee, read } = await proxied(t);
  script("/decisions", async (send) => ({ ...(await send()), epoch_hash: "1".repeat(64) }));
  await assert.rejects(
    committee.open({ payload: "pay", noReference: true }, alice),
    /verified chain/,
  );
  const old = await read("");
  await committee.enact(successor(committee.epoch, {}), [alice, bob]);
  assert.equal((await committee.refresh()).number, 2);
  script(committee.name, old);
  await assert.rejects(committee.refresh(), /reached 2/);
});

test("a feed stops at a gap, and waits out a limit", async (t) => {
  const { script, committee, client } = await proxied(t);
  await approved(committee, "pay", alice, bob);
  const [options, outages] = [{ committee: committee.name, pinned: [committee] }, []];
  const pay = async (more) => {
    const feed = await client.feed({ ...options, ...more });
    return first(feed, (page) => page.certificates.length).finally(() => feed.return());
  };
  const { shard } = await pay();
  // The shard has never been at this place, so it tells of a loss.
  const [route, after] = [`/outcomes/${shard}`, { [shard]: "999999.999.999.0" }];
  const renamed = (page) => (page.gap === "loss" ? { ...page, gap: "of_a_newer_release" } : page);
  script(route, async (send) => renamed(await send()));
  await assert.rejects(pay({ after }), { code: "cursor_expired" });
  assert.equal((await pay({ after, allowGaps: true })).certificates[0].text, "pay");
  script(route, failure("refused", "limit_reached"), honest);
  await pay({ onOutage: ({ code }) => outages.push(code) });
  assert.equal(outages[0], "limit_reached");
});

test("a feed takes no page from which an approval was taken", async (t) => {
  const { script, committee, client } = await proxied(t);
  await approved(committee, "hidden", alice, bob);
  const [options, outages] = [{ committee: committee.name, pinned: [committee] }, []];
  const pay = async (onOutage) => {
    const feed = await client.feed({ ...options, onOutage });
    return first(feed, () => true).finally(() => feed.return());
  };
  const route = `/outcomes/${(await pay()).shard}`;
  script(route, async (send) => ({ ...(await send()), endings: [] }));
  const page = await pay(({ message }) => (outages.push(message), script(route, honest)));
  assert.match(outages[0], /only with a node's signature/);
  assert.equal(page.certificates[0].text, "hidden");
});

test("a task that meets a quota keeps the reads that it has made", async (t) => {
  const { script, committee, client } = await proxied(t);
  await committee.enact(successor(committee.epoch, {}), [alice, bob]);
  const { id } = await approved(committee, "pay", alice, bob);
  // The chain takes two reads, and no two in a row are served.
  const limit = failure("refused", "limit_reached");
  let served = 0;
  const counted = (send) => ((served += 1), send());
  script(`/committees/${committee.name}/chain`, counted, limit, counted, limit, counted);
  const pinned = { [committee.name]: committee.genesis };
  const feed = await client.feed({ committee: committee.name, pinned, onOutage() {} });
  const page = await first(feed, (it) => it.certificates.length).finally(() => feed.return());
  assert.deepEqual([page.certificates[0].id, served], [id, 2]);
});

test("the verifier passes no approval that others could have made", async (t) => {
  const { committee, client, read } = await proxied(t);
  const decision = await approved(committee, "pay", alice, carol);
  const feed = await client.feed({ committee: committee.name, pinned: [committee] });
  const page = await first(feed, (it) => it.certificates.length).finally(() => feed.return());
  await committee.enact(successor(committee.epoch, { revoke: [bob.publicKey] }), [alice, carol]);
  const [chain, pin] = [await committee.chain(), { genesis: committee.genesis }];

  const plain = await read(`/decisions/${decision.id}/certificate`);
  assert.throws(() => verifyCertificate(plain, chain, cluster, pin), /does not say who voted/);
  const ours = [await decision.wait(), await committee.certificate(decision.id)];
  for (const proof of [...ours, ...page.certificates].map((it) => it.toJSON())) {
    assert.equal(verifyCertificate(proof, chain, cluster, pin).id, decision.id);
    const later = { ...cluster, retired_keys: [proof.receipt.key] };
    assert.throws(() => verifyCertificate(proof, chain, later, pin), /has left the fleet/);
    assert.ok(verifyCertificate(proof, chain, later, pin, { allowDeparted: true }));
  }
});

test("a committee that does not verify holds up no other's report", async (t) => {
  const { script, committee, client } = await proxied(t);
  const sound = await foundOn(client);
  script(`/${committee.name}`, async (send) => ({ ...(await send()), epoch: 0 }));
  const [failed, taken] = await client.report(bob.publicKey, [committee, sound], alice);
  assert.equal(failed.code, "invalid");
  assert.equal(taken.epoch.committee, sound.name);
  await assert.rejects(committee.report(bob.publicKey, alice), { name: "Invalid" });
});

test("a report that was sent is unknown, and not invalid, if its reply does not verify", async (t) => {
  const { script, committee, client } = await proxied(t);
  script("/reports", async (send) => {
    const reply = await send();
    reply.epoch.config.threshold = reply.epoch.config.rotation_threshold = 3;
    return reply;
  });
  const [result] = await client.report(bob.publicKey, [committee], alice);
  assert.deepEqual([result.name, result.code], ["Unknown", "bad_answer"]);
  assert.equal(result.request.report.stolen, bob.publicKey);
});

test("a stranger's first epoch is read once, however often he is heard of", async (t) => {
  const { script, committee: ours, client } = await proxied(t);
  const theirs = await foundOn(direct);
  let [reads, heard] = [0, 0];
  script(`/${theirs.name}/chain`, (send) => (reads++, send()));
  const pinned = { [theirs.name]: "1".repeat(64), [ours.name]: ours.genesis };
  const feed = await client.feed({ fromNow: true, pinned });
  await approved(theirs, "first", alice, bob);
  for await (const { strangers } of feed) {
    if (strangers.length === 0) continue;
    if (++heard === 3) break;
    await approved(theirs, "again", alice, bob);
  }
  assert.equal(reads, 1);
});

/** His founding has no valid signature here, so a stream that verified it would throw. */
test("a stream spends no time on a stranger's signatures, but needs a node's word for him", async (t) => {
  const { script, committee: ours, client } = await proxied(t);
  const theirs = await foundOn(direct);
  const forging = (part) => async (send) => {
    const chain = await send();
    const forged = JSON.stringify(chain[part]).replaceAll(/\w{128}/g, "0".repeat(128));
    assert.notEqual(forged, JSON.stringify(chain[part]));
    return { ...chain, [part]: JSON.parse(forged) };
  };
  const pinned = { [theirs.name]: "1".repeat(64), [ours.name]: ours.genesis };
  await approved(theirs, "first", alice, bob);
  const hear = async () => {
    for await (const { strangers } of await client.feed({ pinned, committee: theirs.name })) {
      if (strangers.length > 0) return strangers;
    }
  };
  script(`/${theirs.name}/chain`, forging("links"));
  assert.deepEqual(await hear(), [theirs.name]);
  script(`/${theirs.name}/chain`, forging("receipt"));
  await assert.rejects(hear(), /receipt/);
});

test("a committee that contradicts its pin keeps no other's items out of an inbox", async () => {
  for (const isPastPin of [false, true]) {
    const [doubted, vault] = [await foundOn(direct), await foundOn(direct)];
    // A rollback has taken this epoch.
    const epoch = successor(doubted.epoch, { threshold: 3 });
    const pin = new doubted.constructor(direct, direct.session.now("trusting", { epoch }));
    for (let rivals = isPastPin ? 2 : 1; rivals > 0; rivals--) {
      await doubted.enact(successor(doubted.epoch, {}), [alice, bob]);
      await doubted.refresh();
    }
    await doubted.propose(successor(doubted.epoch, {}), alice);
    if (isPastPin) await doubted.open({ payload: "doubted", noReference: true }, alice);
    const { id } = await vault.open({ payload: "due", noReference: true }, alice);
    const [ids, names] = [new Set(), new Set()];
    for await (const batch of direct.inbox([bob.publicKey], { pinned: [pin, vault] })) {
      for (const item of batch.items) ids.add(item.id);
      for (const [name] of batch.contradicted) names.add(name);
      if (batch.caughtUp) break;
    }
    assert.deepEqual([[...ids], [...names]], [[id], [doubted.name]]);
  }
});

test("a chain that cannot be read keeps no other's items out of an inbox", async (t) => {
  const [unread, vault] = [await foundOn(direct), await foundOn(direct)];
  await unread.enact(successor(unread.epoch, {}), [alice, bob]);
  await unread.refresh();
  const open = async (it) => (await it.open({ payload: "due", noReference: true }, alice)).id;
  const late = [await open(unread)];
  let prompt;
  const { transport } = direct.session;
  const [send, ids] = [transport.send.bind(transport), new Set()];
  t.mock.method(transport, "send", (path, sending) => {
    if (!path.includes(`/${unread.name}/chain`) || late.length > 1) return send(path, sending);
    prompt ??= open(vault);
    return Promise.reject(new Unknown("busy", "it is busy"));
  });
  const pinned = { [unread.name]: unread.genesis, [vault.name]: vault.genesis };
  const options = { pinned, onOutage() {}, signal: AbortSignal.timeout(60_000) };
  for await (const { items, caughtUp } of direct.inbox([bob.publicKey], options)) {
    for (const item of items) ids.add(item.id);
    if (caughtUp) assert.ok(ids.has(late[0]), "it is caught up, and lacks an item");
    if (ids.has(await prompt) && late.length < 2) late.push(await open(unread));
    if (ids.size === 3) break;
  }
  assert.deepEqual([...ids], [await prompt, ...late]);
});

test("an inbox outlasts one refusal in the read of a late committee", async (t) => {
  const late = await foundOn(direct);
  await late.enact(successor(late.epoch, {}), [alice, bob]);
  await late.refresh();
  const { id } = await late.open({ payload: "due", noReference: true }, alice);
  const { transport } = direct.session;
  const [send, ids] = [transport.send.bind(transport), new Set()];
  let reads = 0;
  t.mock.method(transport, "send", async (path, sending) => {
    const read = path.includes(`/${late.name}/chain`) && ++reads;
    if (read === 1) await sleep(60_000, undefined, { signal: sending.signal });
    if (read === 2) throw new Refused("unauthenticated", "the token is not known");
    return send(path, sending);
  });
  const pinned = { [late.name]: late.genesis };
  const options = { pinned, onOutage() {}, signal: AbortSignal.timeout(60_000) };
  for await (const { items, caughtUp } of direct.inbox([bob.publicKey], options)) {
    for (const item of items) ids.add(item.id);
    if (caughtUp) break;
  }
  assert.deepEqual([[...ids], reads > 2], [[id], true]);
});

test("an owed approval of a lost committee is a gap, and stops no other", async (t) => {
  const { script, committee: late, client } = await proxied(t);
  const vault = await foundOn(direct);
  const pinned = { [late.name]: late.genesis, [vault.name]: vault.genesis };
  await approved(late, "owed", alice, bob);
  await late.enact(successor(late.epoch, { frozen: true }), [alice, bob]);
  const after = {};
  for await (const { shard, bookmark, held } of await client.feed({ pinned })) {
    after[shard] = bookmark;
    if (held.length > 0) break;
  }
  script(`/${late.name}/chain`, failure("refused", "no_such_committee"));
  const onOutage = (why) => assert.doesNotMatch(why.message, /it is there/, "it was made up");
  await assert.rejects((await client.feed({ pinned, after, onOutage })).next(), /it was made up/);

  // The nodes have no committee of this name, just as after a loss.
  pinned.lost = late.genesis;
  for (const shard in after) after[shard] = after[shard].replace(` ${late.name},`, " lost,");
  delete pinned[late.name];
  await approved(vault, "due", alice, bob);
  const strict = await client.feed({ pinned, after });
  await assert.rejects(strict.next(), /may be missing \(loss\)/);
  const gaps = [];
  for await (const page of await client.feed({ pinned, after, allowGaps: true })) {
    gaps.push(page.gap);
    if (page.certificates[0]?.text === "due") break;
  }
  assert.equal(gaps[0], "loss");
});

/** Answers as the node did before a freeze, once that answer is too old to act on. */
const frozenMeanwhile = (committee) => async (send) => {
  const answer = await send();
  const ours = await direct.committee(committee.name, { genesis: committee.genesis });
  for (const key of [alice, carol]) await ours.report(bob.publicKey, key);
  await sleep(1100);
  return answer;
};

test("a wait does not pass an approval on a read that a freeze has overtaken", async (t) => {
  const { script, committee } = await proxied(t);
  const decision = await committee.open({ payload: "pay", noReference: true }, alice);
  for (const key of [alice, carol]) await decision.vote("approve", key);
  script("/attestation", frozenMeanwhile(committee), honest);
  await assert.rejects(decision.wait(), { clearance: "frozen" });
});

test("neither a wait nor a feed takes an attestation that a balancer repeats", async (t) => {
  const { script, committee, client } = await proxied(t);
  const decision = await committee.open({ payload: "pay", noReference: true }, alice);
  for (const key of [alice, carol]) await decision.vote("approve", key);
  let saved;
  script("/attestation", async (send) => (saved ??= await send()));
  assert.equal((await decision.wait()).outcome, "approved");
  // Both would go on trying for ever.
  const untilOutage = () => {
    const controller = new AbortController();
    return { signal: controller.signal, onOutage: (why) => controller.abort(why) };
  };
  await assert.rejects(decision.wait(untilOutage()), /answers another request/);
  const options = { committee: committee.name, pinned: [committee], ...untilOutage() };
  const feed = await client.feed(options);
  const paid = first(feed, (page) => page.certificates.length);
  await assert.rejects(paid, /answers another request/);
});

test("a wait and a feed take no committee that only the server has chosen", async () => {
  const ours = await foundOn(direct);
  const { id } = await ours.open({ payload: "pay", noReference: true }, alice);
  const shown = await direct.committee(ours.name, "any");
  const signal = AbortSignal.timeout(30_000);
  await assert.rejects((await shown.decision(id)).wait({ signal }), /nobody has given the genesis/);
  await assert.rejects(direct.feed({ pinned: [shown] }), /nobody has given the genesis/);
});

test("an inbox's approval is not sent again after a freeze", async (t) => {
  const { script, committee, client, read } = await proxied(t);
  const { id } = await committee.open({ payload: "pay", noReference: true }, alice);
  let decision;
  for await (const { items } of direct.inbox([carol.publicKey], { pinned: [committee] })) {
    if ((decision = items.find((it) => it.id === id))) break;
  }
  const vote = await decision.signVote("approve", carol);
  script("/votes", () => frozenMeanwhile(committee)(() => undefined), honest);
  await assert.rejects(client.submit(vote), { code: "unsettled" });
  assert.equal((await read(`/decisions/${id}`)).tally.approvals, 0);
});
