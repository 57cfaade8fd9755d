// The page in a vault that has a policy and stoppers, and the library's calls for both.

import assert from "node:assert/strict";
import { mkdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Invalid, successor, transfer, voter } from "quorate";
import { phone, servePage } from "./browser.js";
import { alice, bob, carol, foundOn, startCluster } from "./cluster.js";

const ACME = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
const [WRITER, READER] = ["b81e6a5c03d94f27c6e0d913", "4f7c1d0e9b2a48d6a1c35e70"];
const policy = (most) => `chain = 1
max_fee = "0.005 ETH"
limits = [{ amount = "500 ETH", per = "24h" }]
assets.ETH = { decimals = 18 }
addresses.Acme = "${ACME}"
tiers.large = { up_to = ["${most}"] }
`;
/** Carol stands in for the gate. */
const large = (...members) => [
  {
    name: "large",
    clauses: [
      { need: 1, members },
      { need: 1, members: ["carol"] },
    ],
  },
];
const addressOf = (it) => `/#/committees/${it.committee.name}/${it.subject}s/${it.id}`;

const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });
const { folder, save, nodes } = fleet;
await nodes("down");
await save(
  "demo/nodes/0/credentials.toml",
  `[writer]\ntokens = ["${WRITER}"]\nread = ["*"]\nwrite = ["*"]\nfound = ["*"]\n` +
    `[reader]\ntokens = ["${READER}"]\nread = ["*"]\n`,
);
for (const [file, line] of [
  ["demo/nodes/0/node.toml", `credentials_file = "credentials.toml"`],
  ["demo/cluster.toml", `token = "${WRITER}"`],
])
  await save(file, `${line}\n${await readFile(join(folder, file), "utf8")}`);
await nodes("up");
await mkdir(join(folder, "policies"));
await save("policies/first.toml", policy("40 ETH"));

function connect(t) {
  const client = new Client({ ...fleet.cluster, token: WRITER }, { timeoutMs: 60_000 });
  t.after(() => client.close());
  return client;
}

/** Dana approves and stops in a new vault. */
async function seated(t, more = {}) {
  const client = connect(t);
  const founding = { threshold: undefined, rules: large("alice", "bob"), rotation_threshold: 2 };
  const vault = await foundOn(client, { ...founding, policy: client.addPolicy(policy("40 ETH")) });
  const origin = await servePage(t, fleet, [vault], "--policies", "policies");
  const dana = await phone(t, origin, WRITER);
  const add = [voter("dana", await dana.enrol())];
  const changes = { add, rules: large("bob", "dana"), stoppers: ["dana"], rotation_threshold: 3 };
  const invitation = await vault.propose(successor(vault.epoch, { ...changes, ...more }), alice);
  for (const each of [alice, bob]) await invitation.vote("approve", each);
  await dana.page.goto(addressOf(invitation));
  await dana.see("Adds stopper dana");
  await dana.tap("Consent and join");
  await dana.see("It has taken effect.");
  await vault.refresh();
  const pay = (reference, payload = transfer("20 ETH", ACME)) =>
    vault.open({ payload, reference, rule: "large" }, alice);
  return { client, vault, origin, dana, pay };
}

test("a person approves a transfer, finds it in her history, and stops it for good", async (t) => {
  const { dana, pay } = await seated(t);
  const decision = await pay("w-1");
  await dana.press("Waiting");
  await dana.press("w-1");
  await dana.see("20 ETH to Acme");
  await dana.see("Votes are final.");
  await dana.look("transfer");
  await dana.press("Approve");
  await dana.see("You approved this.");
  await dana.press("History");
  await dana.see("Open, and you can stop them");
  await dana.see("You approved it. It is open");
  await dana.look("history");
  await dana.control("w-1").first().tap();
  await dana.press("Stop");
  await dana.see("It is stopped by dana");
  const again = await pay("w-1");
  assert.deepEqual([again.id, (await again.wait()).stopper], [decision.id, "dana"]);
  await dana.press("History");
  await dana.see("You approved and stopped it. It is stopped");
});

test("a rejection says why, and a malformed transfer cannot be approved", async (t) => {
  const { dana, pay } = await seated(t);
  const twice = `{"type":"transfer/1","amount":"1 ETH","amount":"9 ETH","to":"${ACME}"}`;
  const decision = await pay("w-1", twice);
  await assert.rejects(decision.vote("approve", bob, { reason: "fine" }), Invalid);
  await decision.vote("reject", bob, { reason: "<b>odd</b>\u202e" });
  await dana.page.goto(addressOf(decision));
  await dana.see("The transfer is malformed");
  await dana.see(String.raw`bob says: <b>odd</b>\u{202e}`);
  assert.equal(await dana.control("Approve").count(), 0);
  await dana.page.getByLabel("you may say why").fill("It has two amounts");
  await dana.press("Reject");
  await dana.see("You rejected this. It is rejected.");
  assert.equal((await decision.wait()).reasons.dana, "It has two amounts");
});

test("nobody approves a new policy without its document", async (t) => {
  const { client, vault, origin, dana } = await seated(t);
  const hash = client.addPolicy(policy("90 ETH"));
  const edit = await vault.propose(successor(vault.epoch, { policy: hash }), alice);
  const theirs = await connect(t).committee(vault.name, { genesis: vault.genesis });
  await assert.rejects((await theirs.rotation(edit.id)).vote("approve", bob), /is not here/);
  await assert.rejects(theirs.propose(edit.next, bob), /is not here/);
  for (const each of [alice, carol]) await edit.vote("approve", each);

  await dana.page.goto(addressOf(edit));
  await dana.see("It cannot be approved here");
  assert.deepEqual(
    [await dana.control("Approve").count(), await dana.control("Reject").count()],
    [0, 1],
  );
  await save("policies/second.toml", policy("90 ETH"));
  await dana.see("Was: The rule large pays up to 40 ETH");
  await dana.see("Now: The rule large pays up to 90 ETH");
  await dana.look("policy");
  await dana.press("Approve");
  await dana.see("It has taken effect.");
  assert.equal((await fetch(`${origin}/policies/${hash}.json`)).status, 401);
});

test("a proposal is in plain words, and leaves the list once she has voted", async (t) => {
  const { vault, dana } = await seated(t, { rotation_delay_ms: 2 * 86_400_000 });
  const rotation = await vault.propose(
    successor(vault.epoch, { frozen: true, max_life_ms: 3 * 86_400_000 }),
    alice,
  );
  await dana.press("Waiting");
  await dana.press("Change of the committee");
  for (const words of ["Freezes it", "3 days", "it waits 2 days"]) await dana.see(words);
  await dana.press("Approve");
  await dana.see("You approved this.");
  await dana.press("Waiting");
  await dana.see("Nothing waits for you.");
  for (const each of [alice, bob]) await rotation.vote("approve", each);
  await dana.see("unless vetoed");
  await dana.page.goto("/#/committees/%E0%A4%A");
  await dana.see("This link is damaged");
  await dana.page.goto(`/#/committees/${vault.name}/proposals/${rotation.id.slice(0, 12)}`);
  await dana.see("Freezes it");
  await dana.page.goto(`/#/committees/${vault.name}/decisions/${rotation.id.slice(0, 12)}`);
  await dana.see("ask for a link with the whole id");
  await dana.page.goto(`/#/committees/${vault.name}/epochs/1`);
  await dana.see("unless vetoed");
});

test("a token that may only read is told so at its first attempt", async (t) => {
  const { dana, pay } = await seated(t);
  await dana.page.evaluate((token) => localStorage.setItem("token", token), READER);
  await dana.page.goto(addressOf(await pay("w-1")));
  await dana.page.reload();
  let posts = 0;
  dana.page.on("request", (it) => (posts += it.method() === "POST"));
  await dana.press("Approve");
  await dana.see("Your access token may not send this.");
  assert.equal(posts, 1);
});

test("an item that is opened in an outage says so, and is shown when that ends", async (t) => {
  const { dana, pay } = await seated(t);
  const decision = await pay("w-1");
  await nodes("down");
  await dana.page.goto(addressOf(decision));
  await dana.see("This page keeps trying.");
  await nodes("up");
  await dana.see("20 ETH to Acme");
});

test("the history and the list of colleagues say that they are not known, and recover", async (t) => {
  const { dana, pay } = await seated(t);
  await pay("w-1");
  const outage = { error: "unknown", code: "unavailable", message: "no majority" };
  // With a fast clock, the client soon gives up on each read.
  await dana.page.evaluate("{ const now = performance.now.bind(performance); window.now = now; }");
  for (const [view, doubt, found] of [
    ["History", "are not known", "Open, and you can stop them"],
    ["Report a theft", "This page keeps trying.", "Whose key is stolen?"],
  ]) {
    await dana.page.route("**/v1/**", (it) => it.fulfill({ status: 503, json: outage }));
    await dana.page.evaluate("void (performance.now = () => 1000 * window.now())");
    await dana.page.getByRole("navigation").getByRole("link", { name: view }).tap();
    await dana.see(doubt);
    assert.equal(await dana.page.getByText(/There are none|No committee was found/).count(), 0);
    await dana.page.evaluate("void (performance.now = window.now)");
    await dana.page.unrouteAll();
    await dana.see(found);
  }
});

test("a person who is no stopper any more finds what she can still stop", async (t) => {
  const { vault, dana, pay } = await seated(t);
  await pay("w-1");
  await vault.enact(successor(vault.epoch, { remove_stoppers: ["dana"] }), [alice, bob, carol]);
  await vault.refresh();
  await pay("w-2");
  await dana.press("History");
  await dana.see("There are none.");
  assert.deepEqual([await dana.control("w-1").count(), await dana.control("w-2").count()], [1, 0]);
});

test("a stop that follows a restart is not said to have stopped the payment", async (t) => {
  const { dana, pay } = await seated(t);
  const decision = await pay("w-1");
  await dana.page.goto(addressOf(decision));
  await dana.press("Stop");
  await dana.see("It is stopped by dana");
  await dana.page.route(/\/history/, async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replaceAll('"withdrawn"', '"interrupted"');
    await route.fulfill({ response, body });
  });
  await dana.press("History");
  await dana.see("It may have been paid before");
  assert.equal(await dana.page.getByText("stopped").count(), 0);
});

test("a transfer loses its payee's name once the live policy gives that another address", async (t) => {
  const { client, vault, dana, pay } = await seated(t);
  await dana.page.goto(addressOf(await pay("w-1")));
  await dana.see("20 ETH to Acme");
  const moved = policy("40 ETH").replace(ACME, `0x${"b".repeat(40)}`);
  await save("policies/moved.toml", moved);
  await vault.enact(successor(vault.epoch, { policy: client.addPolicy(moved) }), [
    alice,
    bob,
    carol,
  ]);
  await dana.see("the live policy refuses it");
  assert.equal(await dana.page.getByText("20 ETH to Acme", { exact: true }).count(), 0);
});

test("an item never gives way to an empty list when the token is narrowed", async (t) => {
  const { dana, pay } = await seated(t);
  await pay("w-1");
  await dana.page.evaluate((token) => localStorage.setItem("token", token), READER);
  await dana.page.goto("/#/");
  await dana.page.reload();
  await dana.see("1 item.");
  await dana.page.evaluate(`new MutationObserver(() => {
    window.hasLied ||= document.body.textContent.includes("Nothing waits");
  }).observe(document.body, { subtree: true, childList: true })`);
  const file = "demo/nodes/0/credentials.toml";
  const wide = await readFile(join(folder, file), "utf8");
  const reload = async (text) => {
    await save(file, text);
    process.kill(
      Number.parseInt(await readFile(join(folder, "demo/nodes/0/node.pid"), "utf8")),
      "SIGHUP",
    );
  };
  t.after(() => reload(wide));
  await reload(wide.replace(/read = \["\*"\]\n$/, 'read = ["another"]\n'));
  await dana.see("The list is empty, but may not be whole.");
  assert.equal(await dana.page.evaluate("window.hasLied"), false);
});

test("a token that is withdrawn under an open list is not taken for an outage", async (t) => {
  const { dana } = await seated(t);
  await dana.page.evaluate((token) => localStorage.setItem("token", token), READER);
  await dana.page.goto("/#/");
  await dana.page.reload();
  await dana.see("Nothing waits for you.");
  const file = "demo/nodes/0/credentials.toml";
  const before = await readFile(join(folder, file), "utf8");
  const reload = async (text) => {
    await save(file, text);
    const pid = await readFile(join(folder, "demo/nodes/0/node.pid"), "utf8");
    process.kill(Number.parseInt(pid), "SIGHUP");
  };
  t.after(() => reload(before));
  await reload(before.replace(READER, "0".repeat(24)));
  await dana.see("no longer accepts your access token");
});

test("a change that waits says who can veto it", async (t) => {
  const { vault, dana } = await seated(t, { rotation_delay_ms: 86_400_000 });
  const next = successor(vault.epoch, { max_life_ms: 86_400_000 });
  await dana.page.goto(addressOf(await vault.enact(next, [alice, bob, carol])));
  await dana.see("unless it is vetoed");
  const votes = await dana.page.locator(".card", { hasText: "Vetoes" }).last().innerText();
  assert.match(votes, /Can veto\s+alice, bob, carol, dana/i);
});
