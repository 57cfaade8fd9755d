import { readFileSync } from "node:fs";
import { Agent, buildConnector } from "undici";
import type { Connector } from "../connector.js";

const CONNECT_MS = 2500;

export const compiled = new WebAssembly.Module(
  readFileSync(new URL("../core.wasm", import.meta.url)),
);

export function connector(ca: string | undefined): Connector {
  const dial = buildConnector({ ca, timeout: CONNECT_MS });
  const unreached = new WeakSet<object>();
  const agent = new Agent({
    connect(options, done) {
      dial(options, (...result) => {
        if (result[0]) unreached.add(result[0]);
        done(...result);
      });
    },
  });
  return {
    maySendTwice: false,
    async send(request) {
      const { statusCode, body } = await agent.request(request);
      return { status: statusCode, body };
    },
    isUnreached: (error) => unreached.has(error as object),
    close: () => agent.destroy(),
  };
}
