// Finding things, reading them, and keeping one's place.

import assert from "node:assert/strict";
import { get } from "node:https";
import { test } from "node:test";
import { SCOPED_TOKEN, as, cluster, read, run, whileHung } from "./cluster.js";
import {
  DESK,
  PHONE,
  banner,
  browser,
  card,
  find,
  fitsAPhone,
  follow,
  isOnScreen,
  item,
  keyIn,
  linkTo,
  listed,
  main,
  moveBy,
  origin,
  page,
  screenshot,
  search,
  settled,
  stranger,
  textOf,
  visit,
  visitAltered,
} from "./page.js";

void test("without the token, nothing is served", async () => {
  const context = await browser.newContext(stranger);
  for (const path of ["/", "/console/main.js", "/v1/committees"])
    assert.equal((await context.request.get(path)).status(), 401);
  await context.close();
});

void test("it links to the same address on the reader's page to approve on", async () => {
  const [field, link] = [page.getByLabel("Your page"), page.locator("footer a")];
  await visit("");
  await field.fill("javascript:alert(1)");
  assert.ok(await link.isHidden());
  await field.fill("https://approve.example/");
  await visit("committees/treasury");
  assert.equal(await link.getAttribute("href"), "https://approve.example/#/committees/treasury");
  await field.clear();
});

void test("the console comes over TLS that the cluster's authority vouches for, and no other way", async () => {
  const options = {
    ca: await read("net/ca.pem"),
    auth: `anyone:${await read("net/client.token")}`,
  };
  /** @type {number | undefined} */
  const status = await new Promise((resolve, reject) => {
    get(origin, options, (reply) => {
      resolve(reply.resume().statusCode);
    }).on("error", reject);
  });
  assert.equal(status, 200);
  const headers = { authorization: `Basic ${btoa(options.auth)}` };
  const plain = await fetch(origin.replace("https", "http"), { headers }).catch(() => null);
  assert.ok(!plain?.ok);
});

void test("a wrong token shows nothing, and a scoped one only what it may read", async () => {
  const wrong = await browser.newPage({
    ...stranger,
    httpCredentials: { username: "anyone", password: `${SCOPED_TOKEN}0` },
  });
  assert.equal((await wrong.goto("/"))?.status(), 401);
  await wrong.close();

  const tab = await browser.newPage(stranger);
  /** @param {string} route */
  async function shown(route) {
    await tab.goto("about:blank");
    await tab.goto(`${origin.replace("//", `//anyone:${SCOPED_TOKEN}@`)}/#/${route}`);
    await tab.waitForSelector("body:not(:has([aria-busy])) main h1");
    assert.ok(!(await tab.content()).includes(SCOPED_TOKEN));
    return textOf(tab.locator("body"));
  }
  for (const route of ["", "committees/treasury", `?q=${await keyIn("alice.pub")}`]) {
    const text = await shown(route);
    assert.match(text, /treasury/, route);
    assert.doesNotMatch(text, /vault|warden|not known/i, route);
  }
  for (const route of ["committees/warden", "fleet"])
    assert.match(await shown(route), /Not known: .*credential/, route);
  await tab.close();
});

void test("committees are paged, and found by prefix", async () => {
  await visit("");
  assert.deepEqual((await listed()).slice(0, 4), ["board", "escrow", "fleet", "treasury"]);
  await screenshot("list");
  await follow(linkTo("Next"));
  assert.equal((await listed()).at(-1), "warden");
  const found = { "vault-2": 10, "VAULT-20 ": 1, t: 1, "vault-": 25, a: 0 };
  for (const [text, count] of Object.entries(found))
    assert.equal((await search(text)).length, count, text);
});

void test("a key is found in every form that the command line takes", async () => {
  await visit("");
  const pem = await run("ssh-keygen", "-e", "-m", "PKCS8", "-f", "heidi.key.pub");
  const grace = await keyIn("grace.key.pub");
  const spki = Buffer.from(grace.replace("ed25519:", "302a300506032b6570032100"), "hex");
  for (const text of [
    await read("grace.key.pub"),
    await read("heidi.key.pub"),
    pem,
    pem.replace(/-----.*-----|\n/g, ""),
    spki.toString("base64"),
    ` ${grace.toUpperCase()} `,
  ]) {
    await search("");
    assert.deepEqual(await search(text), ["escrow"], text);
  }
});

void test("what cannot be searched for is not reported absent, and goes nowhere", async () => {
  await visit("");
  /** @type {string[]} */
  const sent = [];
  page.on("request", (request) => sent.push(request.url()));
  for (const text of ["<b>", "ssh-rsa AAAAB3NzaC1yc2E", "ab".repeat(32), await read("grace.key")]) {
    await search(text);
    assert.match(await textOf(main), /^Committees Nothing was searched for/);
    assert.equal(page.url(), `${origin}/#/`);
  }
  assert.deepEqual(
    sent.filter((url) => /key=|after=/.test(url)),
    [],
  );
});

void test("a key leads to its seats, and a retired one to what it can still vote on", async () => {
  await visit("committees/treasury");
  await follow(card("Members").getByRole("row", { name: "dana" }).getByRole("link"));
  assert.match(await textOf(card("Seats")), /treasury.*dana, weight 1/);
  await search(await keyIn("carol.pub"));
  assert.match(await textOf(card("Seats")), /No live epoch holds this key/);
  await screenshot("key");
  await follow(item("captured epoch 3").getByRole("link"));
  assert.match(await textOf(main), /Move 120 BTC/);
});

void test("the timeline shows each change, and which key signed it", async () => {
  await visit("committees/treasury");
  await screenshot("committee");
  assert.deepEqual(await page.locator(".timeline .change .badge").allInnerTexts(), [
    "+ erin",
    "− carol",
    "bob: new key",
    "+ dana",
    "to sign 2 → 3",
    "to rotate 2 → 3",
  ]);
  const [old, present] = [await keyIn("bob.pub"), await keyIn("bob2.pub")];
  const rekey = await textOf(page.locator(".timeline li", { hasText: "bob: new key" }));
  assert.ok(rekey.includes(`from ${old} to ${present}`), rekey);
  const signers = rekey.slice(rekey.indexOf("Signed by"));
  assert.deepEqual(signers.match(/bob \w+( \(.*?\))?/g), [`bob ${present.slice(8, 16)} (new key)`]);
  await visit("committees/fleet");
  assert.doesNotMatch(await textOf(main), /Founded by/);
});

void test("a proposal shows whole keys, exact values, and who has yet to sign", async () => {
  await visit("committees/treasury");
  const adding = await textOf(item("+ frank"));
  assert.ok(adding.includes(`+ frank ${await keyIn("frank.pub")}`), adding);
  assert.match(adding, /longest life 7 d → 6 d 23 h/);
  assert.match(
    adding,
    /Approved alice \w+ erin \w+ Yet to approve bob \w+ dana \w+ Yet to consent frank/,
  );
  assert.match(await textOf(item("dana: new key")), /Rejected bob .* dana \w+ \(old key\)/);
  assert.match(await textOf(item("stale")), /By carol \w+, against epoch 3.*carol: weight 1 → 3/);
  await follow(item("dana: new key").getByRole("link", { name: "Proposal" }));
  await screenshot("proposal");
  const votes = await textOf(card("Votes"));
  assert.ok(votes.includes(`dana old key 1 → – yet to approve ${await keyIn("dana.pub")}`), votes);
  assert.ok(votes.includes(`dana new key – → 1 yet to consent ${await keyIn("carol.pub")}`), votes);
});

void test("a time lock, its vetoes and the guardians are in plain view", async () => {
  await visit("committees/warden");
  await screenshot("locked");
  const text = await textOf(main);
  assert.match(text, /Time lock 2 d 2 of 3 can veto To recover 2 of 2 Guardians, after 30 d/);
  assert.match(text, /A recovery, proposed by notary \w+; activated \d+ .* It waited from \d+/);
  assert.match(await textOf(card("Members")), /notary guardian/);
  assert.match(await textOf(item("to sign 2 → 1")), /vetoed.*Vetoed ivan \w+ judy/);
  const recovery = await textOf(item("− judy"));
  assert.match(
    recovery,
    /RECOVERY by guardians.*Guardians 1\/2.*Yet to approve ivan \w+ frank \w+ insurer \w+ Can veto/,
  );
  await follow(banner.getByRole("link", { name: "warden: an approved rotation" }));
  await screenshot("waiting");
  const waiting = await textOf(main);
  assert.match(waiting, /approved, and waiting.*− ivan.*time lock 2 d → none.*Executes from \d+/);
  assert.match(
    waiting,
    /quorate rotation veto warden [0-9a-f]{80}.*Vetoes 1\/2.*ivan 1 → – ✕ vetoed/,
  );
  await visit(`?q=${await keyIn("notary.pub")}`);
  assert.match(await textOf(card("Seats")), /warden time lock.*notary, guardian/);
  await search(await keyIn("judy.pub"));
  assert.match(
    await textOf(card("Proposals that concern it")),
    /approved, and waiting.*executes from/,
  );
});

void test("a decision keeps its captured epoch, and retired keys are marked", async () => {
  await visit("committees/treasury");
  const stolen = await textOf(item("Pay Mallory"));
  assert.match(stolen, /captured epoch 2.*Opened by bob \w+ \(key replaced since\)/);
  assert.match(stolen, /opened by a retired key approved by a retired key/);
  await follow(item("Pay Mallory").getByRole("link", { name: "Decision" }));
  await screenshot("decision");
  const votes = await textOf(card("Votes"));
  assert.ok(votes.includes(`bob key replaced since 1 ✓ approved ${await keyIn("bob.pub")}`), votes);
  assert.match(votes, /carol removed since 1 may still vote/);
  assert.doesNotMatch(votes, /erin/);
});

void test("a decision that outlives a freeze says so", async () => {
  const id = await as("alice", "decision", "open", "vault-11", "before the freeze");
  await as("alice", "rotation", "propose", "vault-11", "--freeze", "--approve");
  await visit(`committees/vault-11/decisions/${id}`);
  assert.match(await textOf(main), /the committee has been frozen since/);
});

void test("a payload is whole, with nothing invisible and ordinary text as it is", async () => {
  const ordinary = 'โอนเงินที่นี่ भुगतान करें é 漢字 😀 {"a": "b\\"c"}\nsecond line';
  const long = `${"x".repeat(5000)} to Mallory`;
  for (const [text, shown] of Object.entries({
    [ordinary]: ordinary,
    [long]: long,
    "<img src=x onerror=alert(1)>\u202egnp.exe\x1b[2J":
      "<img src=x onerror=alert(1)>\\u{202e}gnp.exe\\u{1b}[2J",
    "a\u3164b\u2800c\ufe0fd\u{e0041}e\u00a0\t":
      "a\\u{3164}b\\u{2800}c\\u{fe0f}d\\u{e0041}e\\u{a0}\\u{9}",
    "\u0301a\\u{9} \n\n\n\nb\n": "\\u{301}a\\u{5c}u{9}\\u{20}\n\n\\u{a}\\u{a}b\\u{a}",
  })) {
    const id = await as("alice", "decision", "open", "vault-12", text);
    await visit(`committees/vault-12/decisions/${id}`);
    assert.equal(await page.locator("pre").textContent(), shown);
    assert.ok(await page.locator("pre").evaluate((pre) => pre.scrollHeight <= pre.clientHeight));
    assert.equal(await page.locator("main img").count(), 0);
    await follow(linkTo("As hex"));
    assert.equal(await page.locator("pre").textContent(), Buffer.from(text).toString("hex"));
  }
});

void test("an address may be in any case, and a hostile one stays text", async () => {
  await visit("committees/Treasury");
  assert.match(await textOf(main), /^treasury Live epoch 4/);
  await visit(`committees/${encodeURIComponent("<img src=x>")}`);
  assert.match(await textOf(main), /"<img src=x>" is not a name/);
  assert.equal(await page.locator("main img").count(), 0);
  await visit("committees/%");
  assert.match(await textOf(main), /No such page/);
});

void test("every member and signer of a large epoch can be seen", async () => {
  await visit("committees/board");
  await follow(linkTo("and 8 more"));
  assert.equal(await card("Members").locator(".key").count(), 20);
  assert.equal(await card("Signed by").locator(".key").count(), 20);
});

void test("the latest to end comes first, however long ago it opened", async () => {
  const open = (/** @type {string[]} */ ...args) =>
    as("alice", "decision", "open", "vault-13", ...args);
  const oldest = await open("the oldest");
  // More than the console asks for at once.
  for (let batch = 0; batch < 42; batch++)
    await Promise.all([0, 1, 2, 3, 4].map((at) => open(`filler ${batch}.${at}`, "--approve")));
  await open("the newest", "--approve");
  await as("alice", "decision", "approve", "vault-13", oldest);
  await visit("committees/vault-13");
  const ended = await card("Ended").locator("samp").allInnerTexts();
  assert.deepEqual(ended.slice(0, 2), ["the oldest", "the newest"]);

  await follow(linkTo("Whole history"));
  const history = await page.locator("samp").allInnerTexts();
  while (await linkTo("Older").count()) {
    await follow(linkTo("Older"));
    history.push(...(await page.locator("samp").allInnerTexts()));
  }
  assert.deepEqual([history[0], history.at(-1)], ["the newest", "the oldest"]);
  assert.deepEqual([history.length, new Set(history).size], [212, 212]);
});

void test("a page follows events and votes, and keeps the reader's place", async () => {
  await visit("committees/treasury");
  const held = item("Pay Mallory").getByRole("link");
  await held.focus();
  await held.evaluate((link) => {
    link.scrollIntoView();
  });
  const before = await held.boundingBox();
  const id = await as("bot", "decision", "open", "treasury", "Fresh");
  await item("Fresh").waitFor();
  await as("dana", "decision", "approve", "treasury", id);
  await item("Fresh").getByText("dana").waitFor();
  assert.ok(await held.evaluate((link) => link === document.activeElement));
  assert.equal(Math.round(Number((await held.boundingBox())?.y) - Number(before?.y)) + 0, 0);
});

void test("a history shows an ending between two searches, and the time of its search", async () => {
  const id = await as("alice", "decision", "open", "vault-38", "Ends soon");
  await visit("committees/vault-38/history");
  // With its clock stopped, the page never searches again.
  await page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  const readAt = await page.locator("#read-at").innerText();
  await page.evaluate(() => {
    const now = Date.now();
    Date.now = () => now + 3_600_000;
  });
  await as("alice", "decision", "withdraw", "vault-38", id);
  await item("Ends soon").getByText("withdrawn").waitFor();
  assert.equal(await page.locator("#read-at").innerText(), readAt);
  await page.reload();
});

void test("Back and Reload return to the same page and place", async () => {
  const focused = () => page.evaluate(() => document.activeElement?.textContent);
  await page.setViewportSize({ ...DESK, height: 300 });
  await visit("");
  await follow(linkTo("Next"));
  assert.equal(await focused(), "Next");
  await linkTo("vault-39").scrollIntoViewIfNeeded();
  const scrolled = await page.evaluate(() => scrollY);
  assert.ok(scrolled > 0);
  await follow(linkTo("vault-39"));
  for (const move of [() => page.goBack(), () => page.reload()]) {
    await move();
    await page.getByText("Page 2").waitFor();
    // The banner of alarms may come after the page, and adds its height to the offset.
    await settled();
    assert.deepEqual([await focused(), await page.evaluate(() => scrollY)], ["vault-39", scrolled]);
  }
  await page.setViewportSize(DESK);
});

void test("another page of a list starts at its top, and a longer list at its first new row", async () => {
  await page.setViewportSize({ ...DESK, height: 300 });
  for (const [route, step] of Object.entries({
    "": "Next",
    "committees/vault-13/history": "Older",
  })) {
    await visit(route);
    await follow(linkTo(step));
    const top = Number((await main.locator(".card").boundingBox())?.y);
    assert.ok(top >= 0 && top < 100, `${route}: ${top}`);
  }
  await Promise.all(
    Array.from({ length: 10 }, (_, at) => as("alice", "decision", "open", "vault-14", `${at}`)),
  );
  for (const [name, list] of Object.entries({
    "vault-13": "Ended",
    "vault-14": "Open decisions",
  })) {
    await visit(`committees/${name}`);
    await follow(card(list).getByRole("link", { name: "Show more" }));
    assert.equal(await card(list).locator(".item").nth(8).locator(":focus").count(), 1, list);
  }
  await page.setViewportSize(DESK);
});

void test("after paging by keyboard, the focus is on the screen", async () => {
  await page.setViewportSize({ ...DESK, height: 300 });
  for (const [route, step] of Object.entries({
    "": "Next",
    "committees/vault-13/history": "Older",
  })) {
    await visit(route);
    await moveBy(() => linkTo(step).press("Enter"));
    assert.ok(await isOnScreen(main.locator(".card :focus")), route);
  }
  await page.setViewportSize(DESK);
});

void test("an address takes the start of an id, as the console and the command line print it", async () => {
  await visit("committees/treasury");
  for (const text of ["Pay Mallory", "Pay Acme", "+ frank", "stale"]) {
    await visit("committees/treasury");
    const address = String(await item(text).getByRole("link").first().getAttribute("href"));
    await visit(address.slice(2, -68));
    assert.ok((await textOf(main)).includes(`Id ${address.slice(-80)}`), text);
  }
  await visit("committees/treasury/decisions/0123456789ab");
  assert.match(await textOf(main), /no id starts with 0123456789ab/);
});

void test("a reference shows with its payload, stays text, and can be looked up", async () => {
  const reference = "W/7?a=1+2#%41 <img src=x>\ue000";
  const shown = "Reference W/7?a=1+2#%41 <img src=x>\\u{e000}";
  const id = await as("alice", "decision", "open", "vault-15", "Pay Zoe", "--reference", reference);
  for (const route of ["committees/vault-15/history", "committees/vault-15"]) {
    await visit(route);
    assert.ok((await textOf(item("Pay Zoe"))).includes(`Pay Zoe ${shown}`), route);
  }
  await visit(`?q=${await keyIn("alice.pub")}&decisions=100`);
  assert.ok((await textOf(item("Pay Zoe"))).includes(shown));
  await visit("committees/vault-15");
  const found = await find(` ${reference} `);
  await screenshot("reference");
  assert.ok(found.includes(shown) && found.includes(`Id ${id}`), found);
  assert.equal(await page.locator("main img").count(), 0);
  await visit("committees/vault-15");
  assert.match(await find(reference.toLowerCase()), /no decision that is still kept has this/);
  assert.match(await find(".."), /a browser cannot ask for this reference/);
});

void test("the field takes an id or a reference, and a miss leads on", async () => {
  const open = (/** @type {string[]} */ ...args) =>
    as("alice", "decision", "open", "vault-16", ...args);
  const id = await open("The real one");
  const hash = "ab".repeat(32);
  for (const reference of [id, id.slice(0, 12)]) await open("A decoy", "--reference", reference);
  for (const reference of [hash, "0123456789ab"])
    await open(`Named ${reference}`, "--reference", reference);
  for (const [text, payload] of Object.entries({
    [id]: "The real one",
    [id.slice(0, 12).toUpperCase()]: "The real one",
    [id.slice(0, 12)]: "The real one",
    [id.slice(0, 20)]: "The real one",
    [hash]: `Named ${hash}`,
    "0123456789ab": "Named 0123456789ab",
  })) {
    await visit("committees/vault-16");
    assert.ok((await find(text)).includes(payload), text);
  }
  await visit("committees/vault-16/references/INV-404");
  await fitsAPhone("not-found");
  assert.equal(await page.getByRole("searchbox").inputValue(), "INV-404");
  assert.match(await find("ffffffffffff"), /no id starts with f+; no decision .* this reference/);
  await follow(linkTo("vault-16"));
  assert.match(await textOf(main), /^vault-16 Live epoch/);
});

void test("an ended item shows no deadline to come, and a stale proposal shows what beat it", async () => {
  await visit("committees/treasury");
  assert.doesNotMatch(await textOf(card("Ended")), /deadline|expires/i);
  assert.match(await textOf(item("stale")), /beaten by epoch 4/);
  await follow(item("stale").getByRole("link", { name: "Proposal" }));
  await screenshot("stale");
  assert.doesNotMatch(await textOf(main), /Deadline|Expires/);
  assert.match(await textOf(card("What executed in its place")), /\+ erin.*− carol.*by alice/);
  await page.goBack();
  await follow(item("Pay Acme").getByRole("link", { name: "Decision" }));
  assert.doesNotMatch(await textOf(main), /Deadline|Expires/);
});

void test("at a phone's width each meter stays beside its label", async () => {
  await page.setViewportSize(PHONE);
  await visit("committees/warden");
  for (const label of ["Old epoch", "New epoch", "Vetoes"]) {
    const row = item("approved, and waiting");
    const name = await row.getByText(label, { exact: true }).boundingBox();
    const bar = await row.getByRole("progressbar", { name: label }).boundingBox();
    assert.ok(
      name && bar && bar.x > name.x && bar.y > name.y && bar.y < name.y + name.height,
      label,
    );
  }
  await page.setViewportSize(DESK);
});

void test("at a phone's width nothing is cut off, and the members come first", async () => {
  await page.setViewportSize(PHONE);
  await visit("committees/treasury");
  const [members, alarms] = [await card("Members").boundingBox(), await banner.boundingBox()];
  assert.ok(Number(members?.y) - Number(alarms?.height) < PHONE.height / 2);
  const proposal = await item("+ frank").getByRole("link").first().getAttribute("href");
  const routes = [
    "",
    "fleet",
    "alarms",
    `?q=${await keyIn("ivan.pub")}`,
    "committees/treasury",
    "committees/board",
    "committees/warden",
    String(proposal).slice(2),
  ];
  for (const [at, route] of routes.entries()) {
    await visit(route);
    await fitsAPhone(`page-${at}`);
  }
});

void test("a history says what it may lack", async () => {
  const text = await visitAltered(
    "committees/vault-20",
    /v1.*history/,
    (/** @type {Items} */ page) => {
      page.gaps = [{ from_ms: 0, until_ms: Date.UTC(2120, 0, 2), cause: "retention" }];
    },
  );
  assert.match(text, /None that is still kept.*until 2 Jan 2120.* may be missing.*retention/);
});

void test("the fleet page counts nodes and shards, and shows what a node lacks", async () => {
  await visit("fleet");
  assert.match(await textOf(main), /Nodes reporting 5 of 5.*Shards serving (\d+) of \1/);
  const text = await visitAltered("fleet", /v1\/fleet/, (/** @type {FleetView} */ fleet) => {
    const report = fleet.reports.find(({ node }) => node === 3);
    Object.assign(report ?? {}, { lacks: [2, 7], damaged: 1 });
  });
  assert.match(text, /Leads Node 3 1 damaged record to repair; lacks shards 2, 7/);
});

void test("the fleet page shows how far apart the zones are, and advises leading zones", async () => {
  const text = await visitAltered("fleet", /v1\/fleet/, (/** @type {FleetView} */ fleet) => {
    Object.assign(fleet.network.nodes[0] ?? {}, { zone: "far" });
    const round_trips = [{ to: "here", ms: 70 }];
    fleet.regions?.zones.push({ name: "far", nodes: 1, leads: 3, round_trips });
    fleet.regions?.advised_zones.push("far", "here");
  });
  assert.match(text, /Round trips here 5 \d+ far 1 3 70 ms to here.*leading-zones far here/);
});

void test("the fleet page says when a restored fleet is on hold", async () => {
  await visit("fleet");
  assert.doesNotMatch(await textOf(main), /on hold/);
  const text = await visitAltered("fleet", /v1\/fleet/, (/** @type {FleetView} */ fleet) => {
    // Only if the node itself sends the field by that name.
    fleet.on_hold = Object.hasOwn(fleet, "on_hold");
  });
  assert.match(text, /restored, and is on hold.*closes proving/);
});

void test("when its own node hangs, the console says so, and then recovers", async () => {
  await visit("committees/treasury");
  await whileHung(() => page.getByRole("alert").getByText("Out of date").waitFor());
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await visit("fleet");
  await whileHung(async () => {
    await main.getByText("Not known: this node does not answer").waitFor();
    assert.doesNotMatch(await textOf(main), /5 of 5/);
  });
  await page.getByText("5 of 5").waitFor();
});

void test("with most nodes down, nothing is reported absent", async () => {
  await visit("");
  await cluster("stop", "2", "3", "4");
  await main.getByText("Not known").waitFor();
  const header = await textOf(page.locator("header"));
  for (let reads = 0; reads < 2; reads++) await page.waitForResponse(/v1\/committees/);
  assert.equal(await textOf(page.locator("header")), header);
  assert.match(await textOf(banner), /an approved rotation.*Last seen.*Alarms are not known/);
  for (const route of [
    "",
    "alarms",
    "?q=treas",
    `?q=${await keyIn("alice.pub")}`,
    "committees/treasury",
  ]) {
    await visit(route);
    const text = await textOf(main);
    assert.match(text, /Not known/, route);
    assert.doesNotMatch(text, /no committee|No live epoch|No alarms|None|busy, retry/i, route);
    assert.match(await textOf(banner), /^Alarms are not known/, route);
  }
  await visit("fleet");
  await screenshot("fleet-down");
  assert.match(await textOf(main), /Shards serving Not known.*Leads Node 2 no report/);
});

void test("with no quorum, a key's page does not wait for each shard in turn", async () => {
  /** @type {string[]} */
  const asked = [];
  page.on(
    "request",
    (request) => request.url().includes("/v1/inbox/") && asked.push(request.url()),
  );
  await visit(`?q=${await keyIn("alice.pub")}`);
  await fitsAPhone("key-down");
  assert.match(await textOf(card("Decisions that it can vote on")), /Not known/);
  assert.deepEqual(asked, []);
});
