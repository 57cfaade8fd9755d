// Three real nodes behind a TCP balancer, with links between them that can be cut.

import { once } from "node:events";
import { appendFile, readFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { loadCluster } from "quorate/node";
import { startCluster } from "./cluster.js";

/** Passes each connection on to `choose()`. It resets the first on which an answer follows `resetAfter`. */
async function startRelay(t, choose) {
  const [sockets, relay] = [new Set(), { isCut: false, resetAfter: undefined }];
  const server = createServer((near) => {
    if (relay.isCut) return near.destroy();
    const [host, port] = choose().split(":");
    const far = connect({ host, port, noDelay: true });
    for (const each of [near.setNoDelay(), far]) {
      sockets.add(each);
      each
        .on("error", () => undefined)
        .on("close", () => [near, far].forEach((it) => it.destroy()));
    }
    let isDoomed = false;
    near.on("data", (data) => {
      if (relay.resetAfter && data.includes(relay.resetAfter)) {
        [isDoomed, relay.resetAfter] = [true, undefined];
      }
      far.write(data);
    });
    far.on("data", (data) => (isDoomed ? near.resetAndDestroy() : near.write(data)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  relay.address = `127.0.0.1:${server.address().port}`;
  relay.cut = () => {
    relay.isCut = true;
    for (const each of sockets) each.destroy();
  };
  t.after(() => {
    relay.cut();
    server.close();
  });
  return relay;
}

/** The balancer sends to the nodes of `route` in turn, and stays with the last. `file` names only it. */
export async function startBalanced(t, replicas = 3) {
  const fleet = await startCluster({ size: { nodes: 3, shards: 3, replicas } });
  const { folder, nodes, save, client } = fleet;
  const roster = (await client.network()).nodes;
  const links = [];
  await nodes("down");
  for (const { id } of roster) {
    const dial = ["[dial]"];
    for (const peer of roster.filter((it) => (it.id === 0) !== (id === 0))) {
      links.push(await startRelay(t, () => peer.peer_address));
      dial.push(`${peer.id} = "${links.at(-1).address}"`);
    }
    await appendFile(join(folder, `demo/nodes/${id}/node.toml`), `\n${dial.join("\n")}\n`);
  }
  await nodes("up");

  const route = [0];
  const next = () => (route.length > 1 ? route.shift() : route[0]);
  const balancer = await startRelay(t, () => roster[next()].client_address);
  const [file, text] = ["balanced.toml", await readFile(join(folder, "demo/cluster.toml"), "utf8")];
  await save(file, text.replaceAll(/address = ".*"/g, `address = "${balancer.address}"`));
  return {
    ...fleet,
    file,
    balancer,
    balanced: await loadCluster(join(folder, file)),
    route: (...ids) => route.splice(0, route.length, ...ids),
    cutOffNode0: () => links.forEach((it) => it.cut()),
  };
}
