import { readFileSync } from "node:fs";
import { Pool, buildConnector } from "undici";
import type { Connector } from "../connector.js";
import { rememberingLookup } from "./names.js";

const CONNECT_MS = 2500;

export const compiled = new WebAssembly.Module(
  readFileSync(new URL("../core.wasm", import.meta.url)),
);

export function connector(authorities: () => string | undefined): Connector {
  const settings = { timeout: CONNECT_MS, lookup: rememberingLookup(), autoSelectFamily: true };
  const trusting = (ca: string | undefined) => ({ ca, dial: buildConnector({ ...settings, ca }) });
  let current = trusting(authorities());
  const unreached = new WeakSet<object>();
  const connect: buildConnector.connector = (options, done) => {
    if (current.ca !== authorities()) current = trusting(authorities());
    current.dial(options, (...result) => {
      if (result[0]) unreached.add(result[0]);
      done(...result);
    });
  };
  const pools = new Map<string, Pool>();
  return {
    maySendTwice: false,
    isScarce: false,
    async send({ origin, ...request }) {
      const pool = pools.get(origin) ?? new Pool(origin, { connect });
      pools.set(origin, pool);
      const { statusCode, headers, body } = await pool.request(request);
      return { status: statusCode, connection: String(headers.connection ?? ""), body };
    },
    isUnreached: (error) => unreached.has(error as object),
    leave(origin) {
      // Requests that are under way still get their answers.
      pools
        .get(origin)
        ?.close()
        .catch(() => undefined);
      pools.delete(origin);
    },
    async close() {
      await Promise.all(Array.from(pools.values(), (it) => it.destroy()));
    },
  };
}
