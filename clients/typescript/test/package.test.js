// The tarball, installed outside the checkout.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { before, test } from "node:test";
import { freePorts, startCluster } from "./cluster.js";

const { folder, run, save, nodes } = await startCluster();
const own = (path) => join(import.meta.dirname, "..", path);

before(async () => {
  const tarball = await run("npm", "pack", "--silent", "--ignore-scripts", own(""));
  await save("package.json", '{"type": "module"}');
  await run("npm", "install", "--no-audit", `./${tarball.trim()}`);
});

test("the examples of its page compile strictly, and run", async () => {
  const page = await readFile(own("../../docs/typescript.md"), "utf8");
  await save("page.ts", Array.from(page.matchAll(/```ts\n(.*?)```/gs), (it) => it[1]).join(""));
  const options = ["--strict", "--module", "nodenext", "--target", "es2022"];
  await run(own("node_modules/.bin/tsc"), ...options, "page.ts");
  assert.match(
    await run("node", "page.js"),
    /^paying w-17\nexecuted\nHeld: .* it rests on a revoked key.*\n$/,
  );
});

test("it serves the page", async (t) => {
  const port = await freePorts();
  await save("pins.json", JSON.stringify({ vault: "1".repeat(64) }));
  const options = `--cluster demo/cluster.toml --pins pins.json --origin http://localhost:${port} --port ${port}`;
  const server = spawn("node_modules/.bin/quorate-page", options.split(" "), { cwd: folder });
  t.after(() => server.kill());
  await once(server.stdout, "readable");
  assert.match(await (await fetch(`http://localhost:${port}`)).text(), /page\.js/);
});

test("the withdrawal pipeline pays each once, while every node is killed in turn", async (t) => {
  await save("pipeline.js", await readFile(own("test/pipeline.js")));
  const child = spawn("node", ["pipeline.js"], { cwd: folder, stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => child.kill());
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const pids = [...(await nodes("status", "--json")).matchAll(/"pid":\s*(\d+)/g)];
  assert.equal(pids.length, 5);
  for (const [round, [, pid]] of pids.entries()) {
    child.stdin.write(`${round}\n`);
    assert.equal((await lines.next()).value, "under way");
    process.kill(Number(pid), "SIGKILL");
    assert.equal((await lines.next()).value, `paid ${15 * (round + 1)}`);
    await nodes("up");
  }
});
