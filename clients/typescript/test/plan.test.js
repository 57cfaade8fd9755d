import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { phone, servePage } from "./browser.js";
import { startCluster } from "./cluster.js";

const fleet = await startCluster({ isGuarded: true });
const { cluster, cli, folder, save } = fleet;

async function plan(file, people, vaults) {
  const person = ([name, key]) => `${name} = "${key}"\n`;
  const vault = ([name, [threshold, ...members]]) =>
    `[committees.${name}]\nthreshold = ${threshold}\nmembers = ${JSON.stringify(members)}\n`;
  const lines = [...Object.entries(people).map(person), ...Object.entries(vaults).map(vault)];
  await save("list.toml", `[people]\n${lines.join("")}`);
  await cli("plan", "list.toml", "--out", file, "--timeout=60s");
  await cli("sign", file, "--yes", "-k", "a.key", "-k", "b.key", "-k", "c.key");
}

const submit = async (...files) =>
  JSON.parse(await cli("submit", ...files, "--json", "--timeout=60s")).results;

test("a passkey signs a plan once, and none that changes a committee without a pin", async (t) => {
  const people = { a: "a.pub", b: "b.pub", c: "c.pub" };
  for (const who in people) await cli("key", "generate", `${who}.key`);
  const each = (layout) => Object.fromEntries([1, 2, 3, 4, 5].map((it) => [`v${it}`, layout]));
  const before = [2, "a", "b", "c"];
  await plan("found.json", people, { ...each(before), stray: before });
  const pinned = (await submit("found.json"))
    .map(({ committee, genesis }) => ({ name: committee, genesis }))
    .filter((it) => it.name !== "stray");
  const dana = await phone(t, await servePage(t, fleet, pinned), cluster.token);
  people.dana = await dana.enrol();
  const after = [2, "a", "b", "dana"];
  await plan("stray.json", people, { v1: after, stray: after });
  await plan("swap.json", people, { ...each(after), v5: [1, "a", "b", "dana"], fresh: after });

  const review = async (file, expected) => {
    await dana.page.getByLabel("The plan's file").setInputFiles(join(folder, file));
    await dana.press("Review");
    await dana.see(expected);
    await dana.look(file);
  };
  await dana.press("Plan");
  await review("list.toml", "is not a file of");
  await review("stray.json", "stray is not a committee that is pinned here");
  await review("swap.json", "A plan for 6 committees");
  assert.match(
    await dana.page.locator("main").innerText(),
    /Changes 4 committees.*Adds dana \(your key\).*EXCEPTION: Changes 1 committee\s+v5.*one key can approve alone.*Founds 1 committee\s+fresh.*\nthreshold\s+2/s,
  );
  const touches = await dana.signatures();
  await dana.press("Sign");
  const download = dana.page.waitForEvent("download");
  await dana.press("Save the signed copy");
  await (await download).saveAs(join(folder, "copy.json"));
  assert.equal(await dana.signatures(), touches + 1);
  const states = (await submit("swap.json", "copy.json")).map((it) => it.state);
  assert.deepEqual(states, ["founded", ...Array(5).fill("executed")]);
});
