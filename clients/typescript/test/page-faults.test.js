// The page and its server, while nodes fail. It says only what it knows.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { successor, voter } from "quorate";
import { startBalanced } from "./balanced.js";
import { phone, servePage } from "./browser.js";
import { alice, bob, carol, foundOn, startCluster } from "./cluster.js";

/** Dana has a seat under a time lock, and looks at her empty list. The page's server uses node 0. */
async function watching(t) {
  const fleet = await startBalanced(t);
  const committee = await foundOn(fleet.client);
  const dana = await phone(t, await servePage(t, fleet, [committee]));
  const changes = { add: [voter("dana", await dana.enrol())], rotation_delay_ms: 86_400_000 };
  const invitation = await committee.propose(successor(committee.epoch, changes), alice);
  for (const each of [alice, bob]) await invitation.vote("approve", each);
  for (const each of ["Waiting", "Change of the committee", "Consent and join"])
    await dana.tap(each);
  await dana.see("It has taken effect.");
  await dana.tap("Waiting");
  await dana.see("Nothing waits for you.");
  const eviction = successor(await committee.refresh(), { remove: ["dana"] });
  return { fleet, dana, takeOver: () => committee.enact(eviction, [alice, bob, carol]) };
}

test("the list shows a takeover though its server's node is cut off", async (t) => {
  const { fleet, dana, takeOver } = await watching(t);
  fleet.cutOffNode0();
  fleet.route(1);
  await takeOver();
  await dana.see("unless vetoed");
});

test("while no shard serves, the list does not say that nothing waits", async (t) => {
  const { fleet, dana } = await watching(t);
  await fleet.nodes("stop", 1, 2);
  for (const look of [() => undefined, () => dana.page.reload()]) {
    await look();
    await dana.see("More may wait for you than is shown.");
    assert.equal(await dana.page.getByText("Nothing waits").count(), 0);
  }
  await fleet.nodes("up");
  await dana.see("Nothing waits for you.");
});

test("a rotation that was vetoed leaves the list", async (t) => {
  const { dana, takeOver } = await watching(t);
  const takeover = await takeOver();
  await dana.see("unless vetoed");
  for (const each of [alice, bob]) await takeover.vote("veto", each);
  // The page's clock stops in 20 s, so a list that is read each minute would stay.
  await dana.page.evaluate(() => {
    const [now, last] = [performance.now.bind(performance), performance.now() + 20_000];
    performance.now = () => Math.min(now(), last);
  });
  await dana.see("Nothing waits for you.");
});

test("a takeover is listed and vetoed while no chain can be read", async (t) => {
  const { dana, takeOver } = await watching(t);
  const takeover = await takeOver();
  await takeover.vote("veto", bob);
  await dana.page.route(/\/chain\?/, () => undefined);
  await dana.page.reload();
  await dana.tap("unless vetoed");
  await dana.see("has not been verified yet");
  await dana.see("dana");
  assert.equal(await dana.control(/Approve|Reject/).count(), 0);
  await dana.tap("Veto");
  await dana.see("You vetoed this. It was vetoed.");
  assert.equal((await takeover.wait()).outcome, "vetoed");
});

test("an item's view tells of an outage while the client is still trying", async (t) => {
  const { fleet, dana, takeOver } = await watching(t);
  await takeOver();
  await dana.tap("unless vetoed");
  await dana.control("Veto").waitFor();
  // With its clock stopped, the client never gives up.
  await dana.page.evaluate("{ const now = performance.now(); performance.now = () => now; }");
  await fleet.nodes("stop", 1, 2);
  await dana.see("may be out of date.");
});

test("the list names a pinned committee that its token cannot read", async (t) => {
  const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });
  const [open, closed] = [await foundOn(fleet.client), await foundOn(fleet.client)];
  const [token, operators] = ["4f7c1d0e9b2a48d6a1c35e70", "b81e6a5c03d94f27c6e0d913"];
  const settings = "demo/nodes/0/node.toml";
  await fleet.nodes("down");
  await fleet.save(
    "demo/nodes/0/credentials.toml",
    `[operators]\ntokens = ["${operators}"]\nread = ["*"]\n` +
      `[firm]\ntokens = ["${token}"]\nread = ["${open.name}"]\n`,
  );
  const before = await readFile(join(fleet.folder, settings), "utf8");
  await fleet.save(settings, `credentials_file = "credentials.toml"\n${before}`);
  const file = await readFile(join(fleet.folder, "demo/cluster.toml"), "utf8");
  await fleet.save("demo/cluster.toml", `token = "${operators}"\n${file}`);
  await fleet.nodes("up");

  async function listOf(pins) {
    const dana = await phone(t, await servePage(t, fleet, pins), token);
    await dana.enrol();
    await dana.tap("Waiting");
    await dana.see(/Nothing waits for you|The list is empty/);
    return dana;
  }
  const dana = await listOf([open, closed]);
  assert.equal(await dana.page.getByText("Nothing waits").count(), 0);
  await dana.see("Your access token cannot read every pinned committee");
  await dana.see(closed.name);
  await dana.look("unread");
  await (await listOf([open])).see("Nothing waits for you.");
});

test("the list names a committee whose genesis is not the pinned one", async (t) => {
  const fleet = await startBalanced(t);
  const [ours, theirs] = [await foundOn(fleet.client), await foundOn(fleet.client)];
  const pins = [ours, { name: theirs.name, genesis: "1".repeat(64) }];
  const dana = await phone(t, await servePage(t, fleet, pins));
  const changes = { add: [voter("dana", await dana.enrol())] };
  await theirs.propose(successor(theirs.epoch, changes), alice);
  await dana.tap("Waiting");
  await dana.see(`Items of ${theirs.name} are not shown`);
  assert.equal(await dana.page.getByText("Nothing waits").count(), 0);
  await ours.propose(successor(ours.epoch, changes), alice);
  await dana.see("1 item.");
});
