import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { PrivateKey, opener, passkeySignature, successor, voter, walletSigner } from "quorate";
import { loadKey } from "quorate/node";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { call } from "../dist/core.js";
import { SERVER, phone, servePage } from "./browser.js";
import { alice, approved, bob, carol, foundOn, startCluster } from "./cluster.js";

const fleet = await startCluster({ isGuarded: true });
const { client, cluster, cli, folder, save, run, nodes } = fleet;
const addressOf = (it) => `/#/committees/${it.committee.name}/${it.subject}s/${it.id}`;

/** Dana enrols, and consents to a seat in each of the committees. */
async function seated(t, committees, alsoPinned = []) {
  const dana = await phone(
    t,
    await servePage(t, fleet, [...committees, ...alsoPinned]),
    cluster.token,
  );
  const key = await dana.enrol();
  for (const it of committees) {
    const invitation = await it.propose(successor(it.epoch, { add: [voter("dana", key)] }), alice);
    for (const each of [alice, bob]) await invitation.vote("approve", each);
    await dana.page.goto(addressOf(invitation));
    await dana.see(it.name);
    await dana.tap("Consent and join");
    await dana.see("It has taken effect.");
  }
  return { ...dana, key };
}

test("with only a browser, a person joins, approves beside two signers, and vetoes a takeover", async (t) => {
  const keyOf = (who) =>
    cli("key", "generate", `${who}.key`).then(() => loadKey(join(folder, `${who}.key`)));
  const [service, risk, limits] = await Promise.all(["service", "risk", "limits"].map(keyOf));
  const erik = walletSigner(privateKeyToAccount(generatePrivateKey()));
  const [people, robots] = [
    { alice, bob, carol, erik },
    { service, risk, limits },
  ];
  const seats = (all, as) => Object.entries(all).map(([name, key]) => as(name, key.publicKey));
  const clauses = [
    { need: 2, members: ["risk", "limits"] },
    { need: 1, members: ["alice", "erik"] },
  ];
  const large = (...members) => [{ name: "large", clauses: [...clauses, { need: 1, members }] }];
  const founding = {
    members: [...seats(people, voter), ...seats(robots, opener)],
    rules: large("bob"),
  };
  const vault = await client.found(
    "withdrawals",
    founding,
    Object.values({ ...people, ...robots }),
  );
  const dana = await phone(t, await servePage(t, fleet, [vault]), cluster.token);

  const add = [voter("dana", await dana.enrol())];
  await dana.look("key");
  await dana.press("Waiting");
  await dana.see("Nothing waits for you.");
  const changes = { add, rules: large("bob", "dana"), rotation_delay_ms: 86_400_000 };
  const invitation = await vault.propose(successor(vault.epoch, changes), erik);
  for (const each of [alice, bob, erik]) await invitation.vote("approve", each);
  await dana.press("Change of the committee");
  await dana.see("Adds dana (your key)");
  await dana.look("invitation");
  await dana.press("Consent and join");
  await dana.see("It has taken effect.");

  const payload = '{"to": "acme", "amount": 90000}';
  const withdrawal = await vault.open({ payload, reference: "w-18", rule: "large" }, service);
  for (const who of ["risk", "limits"])
    await cli("signer", "--timeout=60s", "-k", `${who}.key`, "--once", "--", "echo", "approve");
  assert.equal((await withdrawal.vote("approve", erik)).outcome, "open");
  const eviction = successor(await vault.refresh(), { remove: ["dana", "erik"] });
  const takeover = await vault.enact(eviction, [alice, bob, carol]);

  await dana.press("Waiting");
  await dana.see("2 items.");
  assert.match(await dana.page.locator("a.card").first().textContent(), /unless vetoed/);
  await dana.look("waiting");
  await dana.press("w-18");
  await dana.see(payload);
  assert.match(await dana.page.locator("main").innerText(), /Rule\s+large.*risk, limits\s+2 of 2/s);
  await dana.look("decision");
  await dana.press("Approve");
  await dana.see("You approved this. It is approved.");

  await takeover.vote("veto", erik);
  await dana.press("Waiting");
  await dana.press("unless vetoed");
  await dana.see("Removes dana (your key)");
  assert.equal(await dana.control("Reject").count(), 0);
  await dana.look("takeover");
  await dana.press("Veto");
  await dana.see("You vetoed this. It was vetoed.");
  assert.equal((await takeover.wait()).outcome, "vetoed");

  const pay = `executor --timeout=60s --committee withdrawals --genesis ${vault.genesis} --state payer.db --once`;
  for (const line of [`${pay} --from-start`, pay])
    await cli(...line.split(" "), "--", "tee", "-a", "paid");
  assert.equal(JSON.parse(await readFile(join(folder, "paid"))).id, withdrawal.id);
  await save("chain.json", JSON.stringify(await vault.chain()));
  await save("proof.json", JSON.stringify(await withdrawal.wait()));
  await cli("verify", "--approved", "--genesis", vault.genesis, "chain.json", "proof.json");
});

test("a payload stays text, and all of it is seen", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const shown = async (payload, reference) => {
    await dana.page.goto(addressOf(await committee.open({ payload, reference }, alice)));
    await dana.see(reference);
    return dana.page.locator(".payload:not(.ordered) code").allTextContents();
  };
  assert.deepEqual(await shown(new Uint8Array([255, 0]), "<b>raw</b>"), ["ff00"]);
  const [markup, long] = ["<img src=x onerror=alert(1)>", "9".repeat(150)];
  const lines = await shown(`${markup}\npay 1\u202e00\u3164 \\n \n${long}\nא 1 200\n`, "w-hostile");
  assert.deepEqual(lines, [markup, "pay 1\\u{202e}00\\u{3164} \\\\n\\u{20}", long, "א 1 200\\n"]);
  await dana.see("in the order of its bytes");
  await dana.look("hostile");
  await dana.tap("Reject");
  await dana.see("You rejected this.");
});

test("no row of a payload ends inside an amount", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const amount = "20000000000000000000";
  const lines = Array.from({ length: 40 }, (_, at) => `{"${"x".repeat(at)}":"${amount}"}`);
  const open = { payload: lines.join("\n"), reference: "w-wei" };
  await dana.page.goto(addressOf(await committee.open(open, alice)));
  await dana.see("w-wei");
  const rowsOfAmount = (all, amount) =>
    all.map((line) => {
      const text = [...line.childNodes].find((it) => it.textContent.includes(amount));
      const [range, at] = [line.ownerDocument.createRange(), text.textContent.indexOf(amount)];
      range.setStart(text, at);
      range.setEnd(text, at + amount.length);
      return new Set([...range.getClientRects()].map((it) => it.top)).size;
    });
  const rows = await dana.page.locator(".payload code").evaluateAll(rowsOfAmount, amount);
  assert.deepEqual(rows, Array(lines.length).fill(1));
});

test("nothing is signed past a warning that was not read, or without verification", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const decision = await committee.open({ payload: "pay", noReference: true }, bob);
  // Without the timer that refreshes it, only the press itself can find the freeze.
  await dana.page.evaluate(() => {
    const real = setTimeout;
    globalThis.setTimeout = (work, ms) => ms === 4000 || real(work, ms);
  });
  await dana.page.goto(addressOf(decision));
  await dana.control("Approve").waitFor();
  for (const key of [alice, bob, carol]) await committee.report(bob.publicKey, key);
  const before = await dana.signatures();
  await dana.press("Approve");
  await dana.see("Nothing was signed, because this has just changed.");
  await dana.see("FROZEN");
  assert.ok(await dana.control("Approve").isDisabled());
  assert.equal(await dana.signatures(), before);
  await dana.look("warning");

  await dana.page.getByLabel("I have read the warnings").check();
  await dana.authenticator("setResponseOverrideBits", { isBadUV: true });
  await dana.tap("Approve");
  await dana.see(/did not verify/);
  assert.equal((await decision.status()).tally.approvals, 0);
  await dana.authenticator("setResponseOverrideBits", { isBadUV: false });
  await decision.vote("approve", alice);
  await dana.tap("Approve");
  await dana.see("HELD, since the committee is frozen");
});

test("a report that froze nothing is a warning on the decision that rests on its key", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const decision = await committee.open({ payload: "pay", noReference: true }, bob);
  assert.equal((await committee.report(bob.publicKey, alice)).epoch.config.frozen, false);
  await dana.page.goto(addressOf(decision));
  await dana.see("RESTS ON A REPORTED KEY, since bob's key is reported as stolen by alice");
  assert.ok(await dana.control("Approve").isDisabled());
  const removal = await committee.propose(successor(committee.epoch, { remove: ["bob"] }), alice);
  await dana.page.goto(addressOf(removal));
  await dana.see("HOLDS ALL APPROVALS");
  await dana.tap("Waiting");
  await dana.see(`A key is reported as stolen in ${committee.name}.`);
});

test("a held approval names its cause, which is no freeze while a revocation waits", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const decision = await approved(committee, "pay", alice, bob);
  for (const edits of [{ rotation_delay_ms: 86_400_000 }, { revoke: [dana.key] }])
    await committee.enact(successor(await committee.refresh(), edits), [alice, bob, carol]);
  assert.equal((await committee.refresh()).config.frozen, false);
  await assert.rejects(decision.wait(), /neither revoked nor pardoned. A quorum has approved/);
  await dana.page.goto(addressOf(decision));
  await dana.see("HELD, since a key that may be stolen has been neither revoked nor pardoned");
  await dana.see("wait until that executes");
});

test("one touch reports a theft in every committee", async (t) => {
  const committees = [await foundOn(client, { stop_threshold: 1 }), await foundOn(client)];
  const dana = await seated(t, committees);
  const before = await dana.signatures();
  await dana.tap("Report a theft");
  await dana.see("Whose key is stolen?");
  await dana.look("theft");
  await dana.tap("bob");
  await dana.tap("Report as stolen");
  await dana.see(`Frozen: ${committees[0].name}.`);
  await dana.see(`NOT frozen until more members report it: ${committees[1].name}.`);
  await dana.look("reported");
  assert.equal(await dana.signatures(), before + 1);
  for (const it of committees) assert.deepEqual((await it.reports()).keys[0].by, [dana.key]);
});

test("a report reaches a seat that the key has left, and names where it cannot reach", async (t) => {
  const found = () => foundOn(client, { stop_threshold: 1 });
  const [left, apart] = [await found(), await found()];
  const dana = await seated(t, [left], [apart]);
  await left.enact(successor(await left.refresh(), { remove: ["carol"] }), [alice, bob, carol]);
  for (const each of ["Report a theft", "carol", "Report as stolen"]) await dana.tap(each);
  await dana.see(`Frozen: ${left.name}.`);
  await dana.see(`NOT reported, so ask a member: ${apart.name}.`);
});

test("a member's present key comes before the one that she has replaced", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const fresh = await PrivateKey.generate();
  const edits = { remove: ["carol"], add: [voter("carol", fresh.publicKey)] };
  await committee.enact(successor(await committee.refresh(), edits), [alice, bob, carol, fresh]);
  await dana.tap("Report a theft");
  await dana.see("carol (a FORMER key)");
  await dana.page.locator("a.card", { hasText: "carol" }).first().click();
  await dana.tap("Report as stolen");
  await dana.see("NOT frozen until more members report it");
  assert.equal((await committee.reports()).keys[0].key, fresh.publicKey);
});

test("no flood in one committee pushes another's items off the list", async (t) => {
  const [flooded, calm] = await Promise.all([1, 2].map(() => foundOn(client)));
  const dana = await seated(t, [flooded, calm]);
  const change = successor(await flooded.refresh(), { threshold: 3 });
  for (let count = 0; count < 200; count++) await flooded.propose(change, alice);
  await calm.open({ payload: "pay", reference: "w-17" }, alice);
  await dana.tap("Waiting");
  await dana.see("201 items.");
  assert.equal(await dana.page.getByText("Decision w-17").count(), 1);
});

test("nor does one member's flood hide the items of the others in his committee", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const change = successor(await committee.refresh(), { threshold: 3 });
  for (let count = 0; count < 200; count++) await committee.propose(change, alice);
  const { id } = await committee.propose(change, bob);
  await committee.open({ payload: "pay", reference: "w-17" }, bob);
  await dana.tap("Waiting");
  await dana.see("202 items.");
  assert.equal(await dana.page.getByText("Decision w-17").count(), 1);
  assert.equal(await dana.page.locator(`a[href$="${id}"]`).count(), 1);
});

/** One private key, as a plain signer and as a passkey. */
function twins() {
  const { privateKey: key, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const public_key = publicKey.export({ type: "spki", format: "der" }).toString("hex");
  const origin = "https://firm.example";
  const name = call("passkey_key", { public_key, origin });
  const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
  const assertion = (message) => {
    const challenge = sha256(message).toString("base64url");
    const clientDataJSON = Buffer.from(JSON.stringify({ type: "webauthn.get", challenge, origin }));
    const authenticatorData = Buffer.concat([sha256("firm.example"), Buffer.of(5, 0, 0, 0, 1)]);
    const covered = Buffer.concat([authenticatorData, sha256(clientDataJSON)]);
    return { authenticatorData, clientDataJSON, signature: sign("sha256", covered, key) };
  };
  const plainly = (it) => sign("sha256", it, { key, dsaEncoding: "ieee-p1363" });
  return {
    plain: { publicKey: `p256:${name.slice(8, 74)}`, sign: plainly },
    passkey: { publicKey: name, sign: (it) => passkeySignature(name, it, assertion(it)) },
  };
}

test("a passkey that once sat as a plain key is listed once, and not as a former key", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  const { plain, passkey } = twins();
  for (const [key, remove] of [
    [plain, []],
    [passkey, ["erin"]],
  ]) {
    const edits = { remove, add: [voter("erin", key.publicKey)] };
    await committee.enact(successor(await committee.refresh(), edits), [alice, bob, carol, key]);
  }
  await dana.tap("Report a theft");
  await dana.see("Whose key is stolen?");
  const rows = await dana.page.locator("a.card", { hasText: "erin" }).allTextContents();
  assert.deepEqual(rows, [`erin${passkey.publicKey}`]);
});

test("it shows no committee but by its pin, and no payload that the opener did not sign", async (t) => {
  const [ours, lure, namesake] = await Promise.all([1, 2, 3].map(() => foundOn(client)));
  const dana = await seated(t, [ours], [{ name: namesake.name, genesis: "1".repeat(64) }]);
  const bait = await lure.propose(successor(lure.epoch, { add: [voter("dana", dana.key)] }), alice);
  await dana.tap("Waiting");
  await dana.see("Nothing waits for you.");
  await dana.page.goto(addressOf(bait));
  await dana.see("not one of this firm's");
  await dana.page.goto(
    addressOf(await namesake.open({ payload: "pay", noReference: true }, alice)),
  );
  await dana.see("has another genesis");

  await dana.page.route("**/certificate*", async (route) => {
    const json = await (await route.fetch()).json();
    if (json.open) json.open.body.payload = Buffer.from("pay 1").toString("hex");
    await route.fulfill({ json, status: json.open ? 200 : 503 });
  });
  await dana.page.goto(
    addressOf(await ours.open({ payload: "pay 1000000", noReference: true }, alice)),
  );
  await dana.see("that of another decision");
  assert.equal(await dana.control("Approve").count(), 0);
});

test("a browser that has forgotten finds the passkey again, and outlasts a node", async (t) => {
  const committee = await foundOn(client);
  const dana = await seated(t, [committee]);
  dana.page.on("dialog", (it) => it.accept());
  await dana.tap("My key");
  await dana.tap("Sign out");
  await dana.page.getByLabel("Access token").fill("wrong");
  await dana.tap("Continue");
  await dana.page.locator(".notice.bad").getByText("does not accept this token").waitFor();
  await dana.signIn();
  await dana.tap("Use my passkey");
  await dana.see("Nothing waits for you.");
  for (const { id } of cluster.nodes) {
    await nodes("stop", id);
    await committee.open({ payload: "pay", reference: `without-${id}` }, alice);
    await dana.see(`without-${id}`);
    await nodes("up");
  }
  await dana.tap("without-0");
  await dana.tap("Approve");
  await dana.see("You approved this.");
});

test("a browser's wallet displays what it approves", async (t) => {
  const [account, displayed] = [privateKeyToAccount(generatePrivateKey()), []];
  const signer = walletSigner(account);
  const committee = await foundOn(client, { add: [voter("erik", signer.publicKey)] }, [signer]);
  const erik = await phone(t, await servePage(t, fleet, [committee]), cluster.token);
  await erik.page.exposeFunction("request", ({ method, params }) => {
    if (method === "eth_requestAccounts") return [account.address];
    displayed.push(JSON.parse(params[1]).message.payload);
    return account.signTypedData(JSON.parse(params[1]));
  });
  await erik.page.addInitScript("window.ethereum = { request: (call) => request(call) }");
  await committee.open({ payload: "pay Acme", reference: "w-1" }, alice);
  await erik.page.goto("/");
  await erik.signIn();
  for (const each of ["Use my wallet", "Waiting", "w-1", "Approve"]) await erik.tap(each);
  await erik.see("You approved this.");
  assert.deepEqual(displayed, ["pay Acme"]);
});

test("its server tells a stranger no secret, and refuses other origins", async (t) => {
  const committee = await foundOn(client);
  const origin = await servePage(t, fleet, [committee]);
  for (const path of ["/pins.json", "/v1/network"]) {
    const headers = { authorization: `Bearer ${cluster.token}` };
    const asked = [{}, headers, { ...headers, origin: "https://elsewhere.example" }];
    const answers = await Promise.all(asked.map((it) => fetch(origin + path, { headers: it })));
    assert.deepEqual(
      answers.map((it) => it.status),
      [401, 200, 403],
    );
  }
  const settings = await fetch(`${origin}/settings.json`);
  assert.ok(!(await settings.text()).includes(cluster.token));
  assert.match(settings.headers.get("content-security-policy"), /frame-ancestors 'none'/);

  const start = (at, inFolder = folder) =>
    run(
      "node",
      SERVER,
      "--cluster",
      join(inFolder, "demo/cluster.toml"),
      "--pins",
      "pins.json",
      "--origin",
      at,
    );
  await assert.rejects(start("http://firm.example"), /must use https/);
  await assert.rejects(start("http://127.0.0.1:8080"), /origin with a name/);
  await assert.rejects(
    start("https://firm.example", (await startCluster()).folder),
    /ask for no token/,
  );
  await save("pins.json", '{"vault": "GENESIS"}');
  await assert.rejects(start("http://localhost"), /no genesis hash for vault/);
});
