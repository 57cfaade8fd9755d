import assert from "node:assert/strict";
import { test } from "node:test";
import { successor } from "quorate";
import { alice, bob, carol, foundOn, startCluster } from "./cluster.js";
import { startProxy } from "./proxy.js";

const { client: direct, cluster } = await startCluster({ size: { nodes: 1, shards: 1 } });

async function takenOver() {
  const committee = await foundOn(direct, { rotation_delay_ms: 3_600_000 });
  return committee.enact(successor(committee.epoch, { remove: ["bob"] }), [alice, carol]);
}

test("a takeover is vetoed while no chain can be read", async (t) => {
  const [takeover, { client, script }] = [await takenOver(), await startProxy(t, cluster)];
  script("/chain", () => new Promise(() => undefined));
  const all = await client.vetoable(takeover.committee.name, takeover.committee.genesis);
  assert.deepEqual(
    all.map((it) => it.next),
    [takeover.next],
  );
  for (const key of [bob, carol]) await all[0].veto(key);
  assert.equal((await takeover.wait()).outcome, "vetoed");
});

test("a stranger's proposal, or one under another's id, is not given for a veto", async (t) => {
  const [{ committee }, { client, script }] = [await takenOver(), await startProxy(t, cluster)];
  await assert.rejects(client.vetoable(committee.name, "1".repeat(64)), /another genesis/);
  script("/proposals", async (send) => {
    const page = await send();
    page.proposals[0].proposal.body.next.config.max_life_ms += 1;
    return page;
  });
  await assert.rejects(client.vetoable(committee.name, committee.genesis), /another id/);
});
