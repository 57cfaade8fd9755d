// Stands between a client and a real node, and can lose, delay or alter things.

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Client } from "quorate";

export const failure = (error, code, details = {}) => ({ error, code, message: code, details });
export const honest = (send) => send();
export const lost = async (send) => void (await send());

/** It stands for the wire to one node, unless it `isBalancer`. */
export async function startProxy(t, cluster, { isBalancer = false } = {}) {
  let [route, steps] = ["", [honest]];
  const server = createServer(async (request, answer) => {
    const { url, method } = request;
    const [body, headers] = [(await text(request)) || null, { "content-type": "application/json" }];
    const target = `http://${cluster.nodes[0].address}${url}`;
    const send = async () => (await fetch(target, { method, body, headers })).json();
    const isScripted = url.split("?")[0].endsWith(route);
    const step = isScripted ? (steps.length > 1 ? steps.shift() : steps[0]) : honest;
    const given = typeof step === "function" ? await step(send).catch(() => undefined) : step;
    if (!given) return answer.destroy();
    answer.writeHead(
      given.error ? 400 : 200,
      isBalancer ? {} : { connection: "keep-alive, direct" },
    );
    answer.end(typeof given === "string" ? given : JSON.stringify(given));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const gateway = `http://127.0.0.1:${server.address().port}`;
  const client = new Client(cluster, { gateway, timeoutMs: 60_000 });
  t.after(async () => {
    await client.close();
    server.close().closeAllConnections();
  });
  /** Each step is the next answer on that route, or makes it. The last repeats. */
  const script = (...all) => ([route, ...steps] = all);
  return { client, script };
}
