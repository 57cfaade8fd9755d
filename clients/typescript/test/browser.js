// The page as it is shipped, in Chromium, on a phone that has a virtual authenticator.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { after } from "node:test";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { freePorts } from "./cluster.js";

export const SERVER = join(import.meta.dirname, "../dist/node/main.js");
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
after(() => browser.close());

/** Gives the page's origin. */
export async function servePage(t, { folder, save, file = "demo/cluster.toml" }, pinned, ...more) {
  const port = await freePorts();
  await save(
    "pins.json",
    JSON.stringify(Object.fromEntries(pinned.map((it) => [it.name, it.genesis]))),
  );
  const options = `--cluster ${file} --pins pins.json --origin http://localhost:${port} --port ${port}`;
  const server = spawn("node", [SERVER, ...options.split(" "), ...more], {
    cwd: folder,
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(() => server.kill());
  await once(server.stdout, "readable");
  return `http://localhost:${port}`;
}

/** Gives a function that sends it a command. */
export async function addAuthenticator(page) {
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("WebAuthn.enable");
  const verifies = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true };
  const options = { protocol: "ctap2", transport: "internal", ...verifies };
  const id = await devtools.send("WebAuthn.addVirtualAuthenticator", { options });
  return (command, more) => devtools.send(`WebAuthn.${command}`, { ...id, ...more });
}

export async function phone(t, origin, token) {
  const context = await browser.newContext({
    baseURL: origin,
    viewport: { width: 360, height: 740 },
    hasTouch: true,
  });
  context.setDefaultTimeout(120_000);
  const [page, faults] = [await context.newPage(), []];
  page.on("pageerror", (error) => faults.push(error));
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  const authenticator = await addAuthenticator(page);

  const control = (name) => page.getByRole("button", { name }).or(page.getByRole("link", { name }));
  const tap = (name) => control(name).tap();
  const see = (text) => page.getByText(text).first().waitFor();

  /** Reaches a control by the keyboard alone, and presses it. */
  async function press(name) {
    await control(name).waitFor();
    for (let tabs = 0; !(await control(name).and(page.locator(":focus")).count()); tabs++) {
      assert.ok(tabs < 30, `no key reaches ${name}`);
      await page.keyboard.press("Tab");
    }
    await page.keyboard.press("Enter");
  }

  /** Checks that nothing is off the screen's side. SCREENSHOTS names a folder for pictures. */
  async function look(name) {
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360, name);
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
  }

  async function signIn() {
    await page.getByLabel("Access token").fill(` ${token} `);
    await page.keyboard.press("Enter");
  }

  /** Gives the new passkey's public key. */
  async function enrol() {
    await page.goto("/");
    if (token) await signIn();
    await page.getByLabel("Your name").fill("Dana");
    await look("enrol");
    await press("Create a passkey");
    return page.getByText(/^passkey:/).textContent();
  }

  const signatures = async () => (await authenticator("getCredentials")).credentials[0].signCount;
  return { page, authenticator, control, tap, press, see, look, signIn, enrol, signatures };
}

/** A tab at `origin`, whose `quorate` is the library as a bundler makes it for browsers. */
export async function tabWithLibrary(t, origin) {
  const page = await browser.newPage();
  t.after(() => page.close());
  const entryPoints = [join(import.meta.dirname, "../dist/index.js")];
  const { outputFiles } = await build({ entryPoints, bundle: true, format: "esm", write: false });
  await page.goto(`${origin}/settings.json`);
  await page.route("**/library.js", (route) =>
    route.fulfill({ body: outputFiles[0].text, contentType: "text/javascript" }),
  );
  await page.evaluate(async () => void (globalThis.quorate = await import("/library.js")));
  await page.unrouteAll();
  return page;
}
