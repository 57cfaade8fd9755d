#!/usr/bin/env node

import { once } from "node:events";
import { readdir } from "node:fs/promises";
import { createServer } from "node:http";
import { isIP } from "node:net";
import { parseArgs } from "node:util";
import { Invalid, Refused, messageOf } from "../errors.js";
import { secureOrigin } from "../nodes.js";
import { Transport } from "../transport.js";
import { loadCluster, loadPins } from "./index.js";
import { site } from "./site.js";

const USAGE = `Serves the page on which people approve with passkeys and wallets

Usage: quorate-page --cluster FILE --pins FILE --origin URL [--policies FOLDER] [--port PORT] [--host ADDRESS]

  --cluster FILE     The cluster's cluster.toml. Its token is not used
  --pins FILE        The committees to show, as JSON: {"NAME": "GENESIS"}
  --origin URL       Where people open the page. Their passkeys work nowhere else
  --policies FOLDER  The committees' policy documents. A file that is added is served at once
  --port PORT        Where to listen, in plain HTTP [default: 8080]
  --host ADDRESS     [default: 127.0.0.1]`;

/** Longer than any wait that a node allows. */
const SILENCE_MS = 60_000;

async function main(): Promise<void> {
  const { values } = parseArgs({
    options: {
      cluster: { type: "string" },
      pins: { type: "string" },
      origin: { type: "string" },
      policies: { type: "string" },
      port: { type: "string", default: "8080" },
      host: { type: "string", default: "127.0.0.1" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) {
    console.log(USAGE);
    return;
  }
  if (!values.cluster || !values.pins || !values.origin) {
    throw new Invalid("give --cluster, --pins and --origin; --help explains them");
  }
  const origin = secureOrigin(values.origin);
  const { hostname } = new URL(origin);
  if (isIP(hostname.replace(/^\[|\]$/g, ""))) {
    throw new Invalid("passkeys need an origin with a name, such as localhost, and not an address");
  }
  if (!/^\d+$/.test(values.port)) throw new Invalid(`${values.port} is not a port`);
  const [cluster, pins] = [await loadCluster(values.cluster), await loadPins(values.pins)];
  if (values.policies) await readdir(values.policies);
  const nodes = new Transport({ ...cluster, token: undefined }, SILENCE_MS);
  if (origin.startsWith("https:") || values.host !== "127.0.0.1") await insistOnTokens(nodes);
  const server = createServer(site(origin, cluster, pins, nodes, values.policies));
  await once(server.listen(Number(values.port), values.host), "listening");
  console.log(`serving ${origin} on ${values.host}:${values.port}`);
}

/** Nodes with no token rely on loopback to keep strangers out. */
async function insistOnTokens(nodes: Transport): Promise<void> {
  try {
    await nodes.get("/network");
  } catch (error) {
    if (error instanceof Refused && error.code === "unauthenticated") return;
    throw error;
  }
  throw new Invalid("these nodes ask for no token, so their page may be served only to localhost");
}

main().catch((error: unknown) => {
  console.error(`error: ${messageOf(error)}`);
  process.exit(1);
});
