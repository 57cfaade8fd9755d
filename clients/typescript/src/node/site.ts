/**
 * Serves the page to approve on, and forwards its requests to the nodes.
 *
 * It holds no secret. Each person brings a token, so the nodes decide who may read what.
 */

import { readFileSync } from "node:fs";
import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { createHash } from "node:crypto";
import { gzipSync } from "node:zlib";
import type { Cluster } from "../cluster.js";
import { Failure, Refused } from "../errors.js";
import type { Geneses } from "../streams.js";
import type { Transport } from "../transport.js";
import { findPolicy } from "./policies.js";
import { isQuota, relayPastQuota } from "./quota.js";

const MAX_BODY_BYTES = 4 << 20;

const GUARDS = {
  "content-security-policy": [
    "default-src 'none'",
    "script-src 'self' 'wasm-unsafe-eval'",
    "style-src 'self'",
    "connect-src 'self'",
    "img-src data:",
    "base-uri 'none'",
    "form-action 'none'",
    "frame-ancestors 'none'",
    "require-trusted-types-for 'script'",
  ].join("; "),
  "cross-origin-opener-policy": "same-origin",
  "referrer-policy": "same-origin",
  "x-content-type-options": "nosniff",
};

/** What the page trusts. It is served to anyone, as the script is. */
export interface Settings {
  origin: string;
  cluster: Cluster;
}

export function site(
  origin: string,
  cluster: Cluster,
  pins: Geneses,
  nodes: Transport,
  policies?: string,
): RequestListener {
  const { network, fleet_genesis, restore, retired_keys, distrusted_keys } = cluster;
  const keys = cluster.nodes.map((it) => ({ ...it, address: new URL(origin).host }));
  const trusted = { network, fleet_genesis, restore, retired_keys, distrusted_keys, nodes: keys };
  const settings: Settings = { origin, cluster: { version: 1, ...trusted } };
  const built = (name: string) => readFileSync(new URL(`../${name}`, import.meta.url));
  const files = new Map([
    ["/", file("text/html; charset=utf-8", built("page.html"))],
    ["/page.css", file("text/css", built("page.css"))],
    ["/page.js", file("text/javascript", built("page.js"))],
    ["/core.wasm", file("application/wasm", built("core.wasm"))],
    ["/settings.json", file("application/json", JSON.stringify(settings))],
    ["/pins.json", file("application/json", JSON.stringify(pins))],
  ]);

  async function serve(request: IncomingMessage, answer: ServerResponse): Promise<void> {
    const { url = "", headers } = request;
    // A hostile page can post here, or rebind its own name to a port of this machine.
    const isRebound = origin.startsWith("http:") && headers.host !== new URL(origin).host;
    if (isRebound || (headers.origin ?? origin) !== origin) {
      throw new Refused("foreign_origin", `this page is served only as ${origin}`);
    }
    const gone = new AbortController();
    answer.once("close", () => gone.abort());
    const { authorization } = headers;
    const asCaller = {
      signal: gone.signal,
      headers: authorization ? { authorization } : undefined,
    };
    if (url.startsWith("/v1/")) {
      const sending = { ...asCaller, body: await bodyOf(request) };
      return forward(relayPastQuota(nodes, url.slice(3), sending), answer);
    }
    // The committees' names and policies are only for those whom the nodes let in.
    const path = url.split("?")[0] ?? "";
    const hash = /^\/policies\/([\da-f]{64})\.json$/.exec(path)?.[1];
    if (hash || path === "/pins.json") await nodes.send("/network", asCaller).catch(unlessQuota);
    const policy = hash && policies && (await findPolicy(policies, hash));
    const found = policy ? file("application/json", JSON.stringify(policy)) : files.get(path);
    if (!found) throw new Refused("no_such_route", "there is no such file");
    found(request, answer);
  }

  return (request, answer) => {
    answer.setHeaders(new Map(Object.entries(GUARDS)));
    serve(request, answer).catch((error: unknown) => fail(error, answer));
  };
}

/** Only a token that the nodes let in has a quota to use up. */
function unlessQuota(error: unknown): void {
  if (!(error instanceof Refused && isQuota(error))) throw error;
}

function file(type: string, content: Buffer | string): RequestListener {
  const [zipped, etag] = [
    gzipSync(content),
    `W/"${createHash("sha256").update(content).digest("hex")}"`,
  ];
  const headers = { "content-type": type, "cache-control": "private, no-cache", etag };
  return ({ headers: asked }, answer) => {
    if (asked["if-none-match"] === etag) answer.writeHead(304, headers).end();
    else if (!asked["accept-encoding"]?.includes("gzip"))
      answer.writeHead(200, headers).end(content);
    else answer.writeHead(200, { ...headers, "content-encoding": "gzip" }).end(zipped);
  };
}

async function bodyOf(request: IncomingMessage): Promise<string | undefined> {
  if (request.method !== "POST") return undefined;
  if (Number(request.headers["content-length"]) <= MAX_BODY_BYTES) return text(request);
  throw new Refused("too_large", `a body needs a length, of at most ${MAX_BODY_BYTES} bytes`);
}

async function forward(parts: AsyncGenerator<string>, answer: ServerResponse): Promise<void> {
  const first = await parts.next();
  // Without the last, nginx holds events back until they fill a buffer.
  answer.writeHead(200, {
    "content-type": "text/plain",
    "cache-control": "no-store",
    "x-accel-buffering": "no",
  });
  answer.write(first.value ?? "");
  await pipeline(parts, answer);
}

function fail(error: unknown, answer: ServerResponse): void {
  if (answer.headersSent || !(error instanceof Failure)) return void answer.destroy();
  const statuses: Record<string, number> = {
    unauthenticated: 401,
    foreign_origin: 403,
    no_such_route: 404,
  };
  const status = error instanceof Refused ? (statuses[error.code] ?? 400) : 503;
  answer.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(error));
}
