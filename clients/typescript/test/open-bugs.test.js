// Bugs of the page that are still open.

import assert from "node:assert/strict";
import { test } from "node:test";
import { phone, servePage } from "./browser.js";
import { alice, foundOn, startCluster } from "./cluster.js";

/** A test that must fail, and only with a message that names its bug. */
const openBug = (id, name, body) =>
  test(name, (t) => assert.rejects(body(t), { message: new RegExp(`^open bug ${id}: `) }));

const fleet = await startCluster({ size: { nodes: 1, shards: 1 } });

async function enrolled(t) {
  const committee = await foundOn(fleet.client);
  const dana = await phone(t, await servePage(t, fleet, [committee]));
  await dana.enrol();
  return { committee, dana };
}

openBug("Z61", "a link may have the short id that the command line prints", async (t) => {
  const { committee, dana } = await enrolled(t);
  const { id } = await committee.open({ payload: "the rent", reference: "may" }, alice);
  await dana.page.goto(`/#/committees/${committee.name}/decisions/${id.slice(0, 12)}`);
  await dana.see(/the rent|80 hex digits/);
  const errors = await dana.page.getByText("80 hex digits").allTextContents();
  assert.ok(errors.length === 0, `open bug Z61: it says ${errors.join()}`);
});
