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

test("the file's only address outlasts its nodes, unless it was their own", () => {
  const map = (id, client_address) => ({
    nodes: [{ id, client_address }],
    roster_version: id,
    next_node: 3,
  });
  for (const [address, ids, expected] of [
    ["balancer:1", [0, 1], ["https://balancer:1"]],
    ["balancer:1", [0], ["https://balancer:1", "https://new:1"]],
    ["old:1", [0], ["https://new:1"]],
  ]) {
    const nodes = new Nodes({ nodes: ids.map((id) => ({ id, address })) }, undefined);
    nodes.follow(map(0, "old:1"));
    nodes.follow(map(2, "new:1"));
    const origins = Array.from({ length: nodes.count }, () => {
      nodes.leave(nodes.current);
      return nodes.current;
    });
    assert.deepEqual(origins.sort(), expected);
  }
});
