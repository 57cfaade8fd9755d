/**
 * Remembers the addresses of names, so that a slow name server does not pass for a silent node.
 *
 * With the first of two name servers down, each lookup takes five seconds, and a connection is given
 * up long before. So a lookup outlives the attempt that began it, and leaves its answer for the next.
 */

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** How long a fresh answer is awaited if an earlier one is known. */
const FRESH_MS = 100;

/** It always answers with all addresses, so the socket must have `autoSelectFamily`. */
export function rememberingLookup(): LookupFunction {
  const known = new Map<string, LookupAddress[]>();
  const asking = new Map<string, Promise<LookupAddress[]>>();
  return (host, options, done) => {
    const fresh =
      asking.get(host) ??
      dns.promises
        .lookup(host, { ...options, all: true })
        .then((addresses) => (known.set(host, addresses), addresses))
        .finally(() => asking.delete(host));
    asking.set(host, fresh);
    const last = known.get(host);
    (last ? Promise.any([fresh, sleep(FRESH_MS, last)]) : fresh).then(
      (addresses) => {
        done(null, addresses);
      },
      (error: unknown) => {
        done(error as Error, []);
      },
    );
  };
}
