// The order in which nodes are tried. No connection is made.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nodes } from "../dist/nodes.js";

/** The ids of as many tries as there are nodes. */
function tried(count) {
  const listed = Array.from({ length: count }, (_, id) => ({
    id,
    address: `127.0.0.1:${1000 + id}`,
  }));
  const nodes = new Nodes({ nodes: listed }, undefined);
  return listed.map(() => {
    nodes.leave(nodes.current);
    return Number(new URL(nodes.current).port) - 1000;
  });
}

test("every node is tried before any is tried again", () => {
  for (const count of [1, 2, 3, 4, 5, 6, 15, 64, 300])
    assert.equal(new Set(tried(count)).size, count);
});

test("the next try leaves a zone of adjacent nodes", () => {
  for (const count of [15, 90, 300]) {
    const zones = tried(count).map((id) => Math.floor((3 * id) / count));
    assert.ok(zones.every((zone, at) => zone !== zones[at + 1]));
  }
});
