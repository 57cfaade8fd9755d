import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import dns from "node:dns";
import { cp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect } from "node:util";
import { Client, Held, Invalid, PrivateKey, parseCluster } from "quorate";
import { successor, verifyCertificate, verifyChain, voter } from "quorate";
import { loadCluster, loadKey } from "quorate/node";
import { alice, approved, bob, carol, first, foundOn, startCluster } from "./cluster.js";

const { client, cluster, cli, save, folder, nodes } = await startCluster({ isGuarded: true });
const enact = async (committee, changes, ...more) =>
  committee.enact(successor(await committee.refresh(), changes), [alice, carol, ...more]);
const hasItems = (batch) => batch.items.length > 0;
const hasNews = (page) => page.certificates.length + page.held.length > 0;

test("a decision is judged by the epoch that it captured", async () => {
  const [committee, dana] = [await foundOn(client), await PrivateKey.generate()];
  const decision = await approved(committee, new Uint8Array([255, 0]), alice);
  const next = successor(committee.epoch, {
    remove: ["bob"],
    add: [voter("dana", dana.publicKey)],
  });
  const { id } = await committee.propose(next, alice);
  const rotation = await committee.rotation(id);
  assert.equal((await rotation.parent()).number, 1);
  for (const key of [dana, alice, carol]) await rotation.vote("approve", key);
  assert.equal((await rotation.wait()).outcome, "executed");
  await assert.rejects(committee.propose(next, alice), { name: "Refused", code: "stale" });

  await assert.rejects(decision.vote("approve", dana), { code: "not_a_voter" });
  await decision.vote("approve", bob);
  const { outcome, payload, text } = await decision.wait();
  assert.deepEqual([outcome, [...payload], text], ["approved", [255, 0], undefined]);
});

test("no seat is proposed for a key that a full list of revoked keys stands for", async () => {
  const committee = await foundOn(client);
  const strangers = await Promise.all(Array.from({ length: 1000 }, () => PrivateKey.generate()));
  await enact(committee, { revoke: strangers.map((it) => it.publicKey).sort() });
  await enact(committee, { remove: ["bob"] });
  await assert.rejects(enact(committee, { add: [voter("bob", bob.publicKey)] }, bob), {
    name: "Invalid",
    message: /never have a seat again/,
  });
});

test("a reference opens once", async () => {
  const [committee, opening] = [await foundOn(client), { payload: "pay", reference: "../w.17" }];
  const { id } = await committee.open(opening, alice);
  assert.equal((await committee.open(opening, bob)).id, id);
  assert.equal((await committee.find(opening.reference)).id, id);
  await assert.rejects(committee.open({ ...opening, payload: "more" }, bob), {
    code: "reference_taken",
    details: { id },
  });
});

test("bulk work spans batches, and each failure stands in its place", async () => {
  const committee = await foundOn(client);
  const openings = Array.from({ length: 600 }, (_, at) => ({
    payload: `invoice ${at}`,
    noReference: true,
  }));
  const decisions = await committee.openMany(openings, alice);
  assert.deepEqual(
    decisions.map((it) => ({ payload: it.text, noReference: true })),
    openings,
  );
  const stranger = await PrivateKey.generate();
  const votes = decisions.map((it, at) => it.signVote("approve", at === 550 ? stranger : bob));
  const results = await client.batch(await Promise.all(votes));
  assert.deepEqual(
    results.map((it) => it.code ?? it.approvals),
    openings.map((_, at) => (at === 550 ? "not_a_voter" : 1)),
  );
});

test("a takeover is vetoed", async () => {
  const committee = await foundOn(client, { rotation_delay_ms: 3_600_000 });
  const takeover = await enact(committee, { remove: ["bob"] });
  assert.ok(takeover.seen.lock.approved_ms);
  for (const key of [bob, carol]) await takeover.vote("veto", key);
  assert.equal((await takeover.wait()).outcome, "vetoed");
});

test("after a theft the payer gets only what is sound, and only after the thaw", async () => {
  const committee = await foundOn(client);
  const stolen = await approved(committee, "thief", alice, bob);
  const sound = await approved(committee, "wages", alice, carol);
  for (const key of [alice, carol]) await committee.report(bob.publicKey, key);
  assert.equal((await committee.reports()).keys[0].key, bob.publicKey);
  await assert.rejects(sound.wait(), { name: "Held", clearance: "frozen" });

  const [options, held] = [{ committee: committee.name, pinned: [committee], after: {} }, []];
  for await (const page of await client.feed(options)) {
    assert.deepEqual(page.certificates, []);
    options.after[page.shard] = page.bookmark;
    if (held.push(...page.held) === 2) break;
  }
  assert.throws(() => successor(committee.epoch, { frozen: false }), /is reported/);
  assert.throws(() => successor(committee.epoch, { remove: ["bob"] }), /with or during a freeze/);
  await enact(committee, { frozen: false, revoke: [bob.publicKey] });

  const [feed, told] = [await client.feed(options), []];
  while (told.length < 2) {
    const page = await first(feed, hasNews);
    told.push(...page.held.map((it) => it.clearance), ...page.certificates.map((it) => it.text));
  }
  await feed.return();
  assert.deepEqual(told, ["revoked", "wages"]);
  await assert.rejects(stolen.wait(), Held);
});

test("a saved certificate stays revoked beside an older chain", async () => {
  const committee = await foundOn(client);
  const stolen = await approved(committee, "thief", alice, bob);
  const [older, pin] = [await committee.chain(), { genesis: committee.genesis }];
  await enact(committee, { revoke: [bob.publicKey] });
  const feed = await client.feed({ committee: committee.name, pinned: [committee] });
  const [fed] = (await first(feed, hasNews)).held;
  await feed.return();
  const waited = await stolen.wait().catch((held) => held);
  for (const it of [await committee.certificate(stolen.id), waited.certificate, fed.certificate]) {
    const verify = () => verifyCertificate(JSON.stringify(it), older, cluster, pin);
    assert.throws(verify, { name: "Held", clearance: "revoked" });
  }
});

test("a feed from now begins at the call, and passes over what is not pinned", async () => {
  const [ours, other] = [await foundOn(client), await foundOn(client)];
  await approved(ours, "before", alice, bob);
  const feed = await client.feed({ fromNow: true, pinned: [ours] });
  const { id } = await approved(other, "theirs", alice, bob);
  await approved(ours, "after", alice, bob);
  const told = [];
  for await (const page of feed) {
    if (told.push(...page.unpinned, ...page.certificates.map((it) => it.text)) === 2) break;
  }
  assert.deepEqual(new Set(told), new Set([id, "after"]));
});

test("a stranger who has one pinned name stops neither the feed nor the inbox of the others", async () => {
  const [ours, theirs] = [await foundOn(client), await foundOn(client)];
  const taken = { [theirs.name]: "1".repeat(64) };
  const pinned = { ...taken, [ours.name]: ours.genesis };
  const feed = await client.feed({ fromNow: true, pinned });
  const { id } = await approved(theirs, "theirs", alice, bob);
  await approved(ours, "ours", alice, bob);
  const told = [];
  for await (const { unpinned, strangers, certificates } of feed) {
    if (told.push(...unpinned, ...strangers, ...certificates.map((it) => it.text)) >= 3) break;
  }
  assert.deepEqual(new Set(told), new Set([id, theirs.name, "ours"]));

  for (const each of [theirs, ours])
    await each.open({ payload: `in ${each.name}`, noReference: true }, bob);
  const heard = new Set();
  for await (const batch of client.inbox([alice.publicKey], { pinned })) {
    for (const each of [...batch.strangers, ...batch.items.map((it) => it.text)]) heard.add(each);
    if (batch.caughtUp) break;
  }
  assert.deepEqual(heard, new Set([theirs.name, `in ${ours.name}`]));

  const alone = client.inbox([alice.publicKey], { pinned: taken });
  await assert.rejects(
    first(alone, (it) => it.caughtUp),
    /another genesis/,
  );
});

test("a signer holds back what a departed key opened, until that returns", async () => {
  const committee = await foundOn(client);
  const opened = await committee.open({ payload: "pay", noReference: true }, bob);
  await enact(committee, { remove: ["bob"] });
  const inbox = client.inbox([carol.publicKey], { pinned: [committee] });
  const offer = async () => {
    const isIt = (item) => item.id === opened.id;
    return (await first(inbox, (batch) => batch.items.some(isIt))).items.find(isIt);
  };
  const held = { code: "held_back", message: /RETIRED/ };
  await assert.rejects((await offer()).vote("approve", carol), held);
  assert.match((await opened.review(carol.publicKey)).warnings.join(), /RETIRED/);
  assert.equal((await opened.status()).tally.approvals, 0);
  await enact(committee, { add: [voter("bob", bob.publicKey)] }, bob);
  assert.equal((await (await offer()).vote("approve", carol)).approvals, 1);
  await inbox.return();
});

test("an inbox of any committee gives the rotation that invites its key", async () => {
  const [committee, dana] = [await foundOn(client), await PrivateKey.generate()];
  await committee.propose(
    successor(committee.epoch, { add: [voter("dana", dana.publicKey)] }),
    bob,
  );
  const inbox = client.inbox([dana.publicKey], { pinned: "any" });
  const [rotation] = (await first(inbox, hasItems)).items;
  await inbox.return();
  assert.equal(rotation.committee.genesis, committee.genesis);
  assert.equal((await rotation.vote("approve", dana)).tally.consents_missing, 0);
});

test("a watch that is saved after each event misses none, and repeats none, across a restart", async () => {
  const committee = await foundOn(client);
  const early = await committee.open({ payload: "early", noReference: true }, alice);
  const { decisions, position } = await client.pending({ committee: committee.name });
  assert.equal(decisions[0].id, early.id);
  await early.vote("withdraw", alice);
  const unseen = await approved(committee, "unseen", alice, bob);
  for (const step of ["down", "up"]) await nodes(step);
  const last = await committee.open({ payload: "last", noReference: true }, alice);
  let [saved, told] = [JSON.stringify(position), []];
  while (told.at(-1)?.[0] !== last.id) {
    const watch = client.watch(JSON.parse(saved));
    for await (const { change } of watch) {
      told.push([change.item.id, change.item.outcome]);
      break;
    }
    saved = JSON.stringify(watch.position);
  }
  const due = [
    [early.id, "withdrawn"],
    [unseen.id, "open"],
    [unseen.id, "approved"],
    [last.id, "open"],
  ];
  assert.deepEqual(told, due);
  assert.throws(() => client.watch({ ...position, committee: "other" }), /checksum/);
});

test("an alarm passes thousands of events that a slow watcher has yet to take", async () => {
  const committee = await foundOn(client, { rotation_delay_ms: 3_600_000 });
  const { position } = await client.pending({ committee: committee.name });
  const flood = await committee.openMany(
    Array(2500).fill({ payload: "noise", noReference: true }),
    alice,
  );
  await enact(committee, { remove: ["bob"] });
  const alarms = [];
  for await (const { alarm } of client.watch(position)) {
    if (alarms.push(Boolean(alarm)) === flood.length + 2) break;
    if (!alarms.includes(true)) await setTimeout(200);
  }
  assert.ok(alarms.indexOf(true) < 1000);
  assert.equal(alarms.filter(Boolean).length, 1);
});

test("a signal ends a wait and both streams", async () => {
  const committee = await foundOn(client);
  const decision = await committee.open({ payload: "never", noReference: true }, alice);
  const options = () => ({ pinned: [committee], signal: AbortSignal.timeout(300) });
  const [timedOut, never] = [{ name: "TimeoutError" }, () => false];
  await assert.rejects(decision.wait(options()), timedOut);
  await assert.rejects(first(client.inbox([bob.publicKey], options()), never), timedOut);
  await assert.rejects(first(await client.feed(options()), never), timedOut);
});

test("no pin is optional, and a wrong one is refused", async () => {
  const { name } = await foundOn(client);
  await assert.rejects(client.committee(name, { genesis: "1".repeat(64) }), /another genesis/);
  for (const pin of [undefined, {}, { genesis: undefined }]) {
    await assert.rejects(client.committee(name, pin), Invalid);
  }
  for (const pinned of [undefined, [], [name]]) {
    await assert.rejects(client.feed({ pinned }), Invalid);
  }
});

test("bad input is refused before anything is sent", async () => {
  const committee = await foundOn(client);
  const liar = { publicKey: alice.publicKey, sign: (message) => carol.sign(message) };
  await assert.rejects(committee.open({ payload: "pay", noReference: true }, liar), Invalid);
  const huge = { payload: new Uint8Array(1 << 20), noReference: true };
  for (const opening of [
    "pay",
    { payload: { to: "acme" }, noReference: true },
    { payload: "with no reference" },
    { payload: "", referense: "w", noReference: true },
    huge,
  ]) {
    await assert.rejects(committee.open(opening, alice), Invalid);
  }
  await assert.rejects(committee.decision("../chain"), Invalid);
  await assert.rejects(foundOn(client, { threshold: 4 }), Invalid);
  assert.throws(() => successor(committee.epoch, { remove: ["dave"] }), /dave is not a member/);
  assert.throws(() => new Client(cluster, { gateway: "http://example.com" }), /must use https/);
});

test("a running client follows a change of its token and of its authority", async () => {
  await save("other.toml", 'replicas = 1\n[[machine]]\nhost = "127.0.0.1"\nzone = "there"');
  await cli("cluster", "found", "other.toml", "--out", "other");
  const copy = (from, name) => cp(join(folder, from, name), join(folder, "changing", name));
  for (const name of ["ca.pem", "client.token"]) {
    for (const each of ["cluster.toml", "ca.pem", "client.token"]) await copy("demo", each);
    await copy("other", name);
    const loaded = await loadCluster(join(folder, "changing/cluster.toml"));
    const running = new Client({ ...loaded, nodes: [loaded.nodes[0]] }, { timeoutMs: 60_000 });
    await copy("demo", name);
    assert.equal((await running.network()).network, cluster.network);
    await running.close();
  }
});

test("a name server that is slower than a connection's patience locks nobody out", async (t) => {
  const lookup = t.mock.method(dns.promises, "lookup", () =>
    setTimeout(5000, [{ address: "127.0.0.1", family: 4 }]),
  );
  const plain = await startCluster();
  const nodes = plain.cluster.nodes.map((it) => ({
    ...it,
    address: it.address.replace("127.0.0.1", "localhost"),
  }));
  const named = new Client({ ...plain.cluster, nodes }, { timeoutMs: 60_000 });
  assert.equal((await named.network()).network, plain.cluster.network);
  assert.ok(lookup.mock.callCount() > 0);
  await named.close();
});

test("a wrong token is a refusal, and no error shows a secret", async () => {
  const locked = new Client({ ...cluster, token: "wrong" }, { timeoutMs: 60_000 });
  await assert.rejects(locked.network(), { name: "Refused", code: "unauthenticated" });
  await locked.close();
  await assert.rejects(locked.network(), /closed/);
  assert.throws(
    () => parseCluster("token = hush"),
    (error) => !inspect(error).includes("hush"),
  );
  assert.ok(!inspect(client, { depth: 9 }).includes(cluster.token));
  const text = await readFile(join(folder, "demo/cluster.toml"), "utf8");
  assert.deepEqual(parseCluster(`\uFEFF${text.replaceAll("\n", "\r\n")}`), parseCluster(text));
  assert.throws(() => parseCluster(`distrusted = []\n${text}`), /unknown field, distrusted/);
});

test("key files are read, or the message names the cause", async () => {
  await cli("key", "generate", "dana.key");
  const published = await readFile(join(folder, "dana.pub"), "utf8");
  assert.equal((await loadKey(join(folder, "dana.key"))).publicKey, published.trim());
  await assert.rejects(loadKey(join(folder, "dana.pub")), /no private key/);
  const { privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const locked = { type: "sec1", format: "pem", cipher: "aes-256-cbc", passphrase: "open" };
  await save("locked.pem", `\uFEFF${privateKey.export(locked).replaceAll("\n", "\r\n")}`);
  await assert.rejects(loadKey(join(folder, "locked.pem")), /needs a passphrase/);
  assert.equal((await loadKey(join(folder, "locked.pem"), "open")).algorithm, "p256");
});

test("the command line and this verifier read each other's proofs", async () => {
  const committee = await foundOn(client);
  const [{ name, genesis }, decision] = [committee, await approved(committee, "pay", alice, bob)];
  await enact(committee, { threshold: 1 });
  await save("chain.json", JSON.stringify(await committee.chain({ times: true })));
  await save("proof.json", JSON.stringify(await decision.wait()));
  await cli("verify", "--approved", "--genesis", genesis, "chain.json", "proof.json");

  await cli("committee", "history", name, "--out", "theirs.json");
  await cli("decision", "certificate", name, decision.id, "--out", "their-proof.json");
  const read = (file) => readFile(join(folder, file), "utf8");
  const [chain, proof] = [await read("theirs.json"), await read("their-proof.json")];
  assert.equal(verifyChain(`\uFEFF${chain}`, cluster, { genesis }).number, 2);
  assert.equal(verifyCertificate(proof, chain, cluster, { genesis }).id, decision.id);
  const altered = proof.replace('"706179"', '"706178"');
  assert.throws(() => verifyCertificate(altered, chain, cluster, { genesis }), Invalid);
  assert.throws(() => verifyChain(chain, cluster, { genesis: "1".repeat(64) }), Invalid);
  const stranger = await (await foundOn(client)).chain();
  assert.throws(() => verifyCertificate(proof, stranger, cluster, "any"), /not in the chain/);
});
