// Bugs of the page that are still open.

import assert from "node:assert/strict";
import { test } from "node:test";
import { successor } from "quorate";
import { phone, servePage } from "./browser.js";
import { alice, bob, foundOn, startCluster } from "./cluster.js";

/** A test that must fail, and only with a message that names its bug. */
const openBug = (id, name, body) =>
  test(name, (t) => assert.rejects(body(t), { message: new RegExp(`^open bug ${id}: `) }));

const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });

async function enrolled(t, config) {
  const committee = await foundOn(fleet.client, config);
  const dana = await phone(t, await servePage(t, fleet, [committee]));
  await dana.enrol();
  return { committee, dana };
}

openBug("Z61", "a takeover says who can veto it", async (t) => {
  const { committee, dana } = await enrolled(t, { rotation_delay_ms: 86_400_000 });
  const next = successor(committee.epoch, { max_life_ms: 86_400_000 });
  const { id } = await committee.enact(next, [alice, bob]);
  await dana.page.goto(`/#/committees/${committee.name}/proposals/${id}`);
  await dana.see("unless it is vetoed");
  const votes = await dana.page.locator(".card", { hasText: "Vetoes" }).last().innerText();
  assert.ok(votes.includes("carol"), `open bug Z61: it says only ${votes}`);
});
