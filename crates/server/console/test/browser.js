// Drives the console in Chromium, against the node at $NODE after seed.sh.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
const page = await browser.newPage();
/** @type {string[]} */
const complaints = [];
page.on("pageerror", (error) => complaints.push(error.message));
page.on(
  "console",
  (message) => /Policy|Trusted/.test(message.text()) && complaints.push(message.text()),
);
after(async () => {
  await browser.close();
  assert.deepEqual(complaints, []);
});

const settled = () => page.waitForSelector("main:not([aria-busy]):not(:has([aria-busy]))");

/** @param {string} route */
async function visit(route) {
  await page.goto("about:blank");
  await page.goto(`http://${String(process.env.NODE)}/#/${route}`);
  await settled();
}

/** @param {string} title */
const card = (title) => page.locator(".card", { has: page.getByRole("heading", { name: title }) });

async function listed() {
  await settled();
  return page.locator("tbody a").allInnerTexts();
}

void test("committees are paged, and found by prefix", async () => {
  await visit("");
  assert.deepEqual((await listed()).slice(0, 3), ["fleet", "treasury", "vault-10"]);
  await page.getByRole("button", { name: "Next" }).click();
  assert.equal((await listed()).at(-1), "vault-39");
  for (const [text, found] of Object.entries({
    "vault-2": 10,
    "VAULT-20 ": 1,
    t: 1,
    "vault-": 25,
    a: 0,
    "<b>": 0,
  })) {
    await page.getByRole("searchbox").fill(text);
    assert.equal((await listed()).length, found, text);
  }
});

void test("a member's key leads to the committees that hold it", async () => {
  await visit("committees/treasury");
  await card("Members").getByRole("row", { name: "dana" }).getByRole("link").click();
  await page.getByRole("searchbox").waitFor();
  assert.deepEqual(await listed(), ["treasury"]);
});

void test("the timeline shows each change, newest first", async () => {
  await visit("committees/treasury");
  assert.deepEqual(await page.locator(".timeline .badges .badge").allInnerTexts(), [
    "+ erin",
    "− carol",
    "bob: new key",
    "+ dana",
    "to sign 2 → 3",
    "to rotate 2 → 3",
  ]);
});

void test("proposals are shown against the epoch that they name", async () => {
  await visit("committees/treasury");
  assert.match(
    await card("Pending proposals").innerText(),
    /against epoch 4[^]*\+ frank[^]*1 consent missing/,
  );
  assert.match(
    await card("Ended").innerText(),
    /stale[^]*carol, against epoch 3[^]*carol: weight 1 → 3/,
  );
});

void test("a decision keeps its captured epoch, and payloads stay text", async () => {
  await visit("committees/treasury");
  const open = card("Open decisions");
  for (const summary of await open.locator("summary").all()) await summary.click();
  await open.locator("pre").nth(3).waitFor();
  const old = await open.locator("details", { hasText: "captured epoch 3" }).innerText();
  assert.match(old, /carol \(removed since\)/);
  assert.doesNotMatch(old, /erin/);
  const payloads = await open.locator("pre").allInnerTexts();
  assert.ok(
    payloads.includes("<img src=x onerror=alert(1)>\\u{202e}gnp.exe\\u{1b}[2J"),
    payloads.join(),
  );
  assert.ok(payloads.includes("00ff10"));
  assert.equal(await page.locator("main img").count(), 0);
});

void test("a hostile name in the address stays text", async () => {
  await visit(`committees/${encodeURIComponent("<img src=x>")}`);
  assert.match(await page.locator("main").innerText(), /"<img src=x>" is not a name/);
  assert.equal(await page.locator("main img").count(), 0);
});

void test("the fleet page counts nodes and shards", async () => {
  await visit("fleet");
  assert.match(
    await page.locator(".tiles").innerText(),
    /Nodes reporting\s+5 of 5[^]*Shards serving\s+(\d+) of \1/,
  );
});
