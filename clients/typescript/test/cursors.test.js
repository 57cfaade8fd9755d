// A watch's cursor that comes from another timeline.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alice, foundOn, startCluster } from "./cluster.js";
import { startProxy } from "./proxy.js";

const { cluster } = await startCluster();

test("a watch sends its cursor's hash, and recovers from one of another timeline", async (t) => {
  const { script, client } = await startProxy(t, cluster);
  const committee = await foundOn(client);
  const { position } = await client.pending({ committee: committee.name });
  const [cursor] = position.cursors;
  assert.ok(cursor.hash > 0);
  const other = { ...cursor, hash: cursor.hash === 1 ? 2 : 1 };
  const { id } = await committee.open({ payload: "on this timeline", reference: "rent" }, alice);
  const codes = [];
  script("/events", async (send) => {
    const answer = await send();
    codes.push(answer.code);
    return answer;
  });
  const watch = client.watch({ ...position, cursors: [other], checksum: null });
  for await (const { change } of watch) if (change.item?.id === id) break;
  assert.ok(codes.includes("cursor_expired"));
});
