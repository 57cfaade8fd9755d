// Bugs of the page that are still open.

import assert from "node:assert/strict";
import { test } from "node:test";
import { successor, voter } from "quorate";
import { phone, servePage } from "./browser.js";
import { alice, bob, foundOn, startCluster } from "./cluster.js";

/** A test that must fail, and only with a message that names its bug. */
const openBug = (id, name, body) =>
  test(name, (t) => assert.rejects(body(t), { message: new RegExp(`^open bug ${id}: `) }));

const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });

openBug("Z61", "a person's history has her vote on a proposal", async (t) => {
  const committee = await foundOn(fleet.client);
  const dana = await phone(t, await servePage(t, fleet, [committee]));
  const add = [voter("dana", await dana.enrol())];
  const invitation = await committee.propose(successor(committee.epoch, { add }), alice);
  for (const each of [alice, bob]) await invitation.vote("approve", each);
  await dana.page.goto(`/#/committees/${committee.name}/proposals/${invitation.id}`);
  await dana.tap("Consent and join");
  await dana.see("It has taken effect.");
  await dana.press("History");
  await dana.see("Your votes on what opened");
  const rows = await dana.page.locator("main a.card").count();
  assert.equal(rows, 1, "open bug Z61: it lists none");
});
