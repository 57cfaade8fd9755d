// Drives the console in Chromium. With SCREENSHOTS set to a directory, it saves what it sees there.

import assert from "node:assert/strict";
import { after } from "node:test";
import { chromium } from "playwright-core";
import { read, run, start, stop } from "./cluster.js";

after(stop);
export const origin = await start();
export const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
export const DESK = { width: 1280, height: 800 };
export const PHONE = { width: 390, height: 800 };
// The certificate is from the cluster's own authority, which the browser does not know.
export const stranger = {
  baseURL: origin,
  ignoreHTTPSErrors: true,
  viewport: DESK,
  timezoneId: "UTC",
};
const httpCredentials = { username: "anyone", password: await read("net/client.token") };
export const page = await browser.newPage({ ...stranger, httpCredentials });
export const main = page.locator("main");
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

export const banner = page.getByRole("region", { name: "Alarms", includeHidden: true });

export const settled = () =>
  page.waitForSelector("body:not(:has([aria-busy])) main h1", { timeout: 60_000 });

/** @param {string} route */
export async function visit(route) {
  await page.goto("about:blank");
  await page.goto(`/#/${route}`);
  await settled();
}

/** @param {import("playwright-core").Locator} link */
export const follow = (link) => moveBy(() => link.click());

/** @param {() => Promise<unknown>} act Something that changes the address. */
export async function moveBy(act) {
  // The page must be listening before the act, which may be a single key.
  const listening = await page.evaluateHandle(() => ({
    changed: new Promise((resolve, reject) => {
      addEventListener("hashchange", () => {
        resolve(null);
      });
      setTimeout(reject, 60_000, new Error("the address did not change"));
    }),
  }));
  await act();
  await listening.evaluate(({ changed }) => changed);
  await settled();
}

/** @type {(name: string, options?: {fullPage: boolean}) => Promise<void>} */
export async function screenshot(name, { fullPage } = { fullPage: true }) {
  const directory = process.env.SCREENSHOTS;
  if (directory) await page.screenshot({ path: `${directory}/${name}.png`, fullPage });
}

/**
 * Checks that a phone cuts nothing off the page on show, and takes screenshots at both widths.
 * @param {string} name
 */
export async function fitsAPhone(name) {
  await page.setViewportSize(PHONE);
  await screenshot(`${name}-phone`);
  const cut = await page.evaluate(() =>
    [...document.querySelectorAll("body *")]
      .filter((element) => element.getBoundingClientRect().right > innerWidth)
      .map((element) => element.textContent),
  );
  await page.setViewportSize(DESK);
  await screenshot(name);
  assert.deepEqual(cut, [], name);
}

/**
 * Whether the reader can see it: on the screen, and under nothing else.
 * @param {import("playwright-core").Locator} locator
 */
export const isOnScreen = (locator) =>
  locator.evaluate((element) => {
    const { x = -9, y = -9 } = element.getClientRects()[0] ?? {};
    return element.contains(document.elementFromPoint(x + 4, y + 4));
  });

/**
 * Looks for a decision with the field of the page on show.
 * @param {string} text
 */
export async function find(text) {
  await page.getByRole("searchbox").fill(text);
  await moveBy(() => page.keyboard.press("Enter"));
  return textOf(main);
}

/** @param {string} title */
export const card = (title) =>
  page.locator(".card", { has: page.getByRole("heading", { name: title }) });

/** @param {string} name */
export const linkTo = (name) => main.getByRole("link", { name, exact: true });

/** @param {string} text */
export const item = (text) => main.locator(".item", { hasText: text });

/** @type {(locator: import("playwright-core").Locator) => Promise<string>} */
export const textOf = async (locator) => (await locator.innerText()).replace(/\s+/g, " ");

/** @param {string} file */
export const keyIn = async (file) =>
  /(ed25519|p256):[0-9a-f]+/.exec(await run("quorate", "key", "show", file, "--json"))?.[0] ?? "";

/** @param {string} text */
export async function search(text) {
  await page.getByRole("searchbox").fill(text);
  await settled();
  return listed();
}

export const listed = () => page.locator(".card").first().locator("tbody a").allInnerTexts();

/**
 * Shows a page with the node's replies altered, for states that a cluster cannot be held in.
 * @template T
 * @param {string} route
 * @param {RegExp} path
 * @param {(reply: T) => void} alter
 */
export async function visitAltered(route, path, alter) {
  await page.route(path, async (request) => {
    const answer = await request.fetch();
    /** @type {unknown} */
    const json = await answer.json();
    alter(/** @type {T} */ (json));
    await request.fulfill({ json, status: answer.status() });
  });
  await visit(route);
  const text = await textOf(main);
  await page.unrouteAll({ behavior: "wait" });
  return text;
}
