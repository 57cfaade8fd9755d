/** Hands signed requests to the core, which sends them and judges the answers. */

import type { Handle, Session } from "./core.js";
import { type ErrorBody, Failure, Invalid, Unknown, failureOf, messageOf } from "./errors.js";
import { encode } from "./input.js";
import type { Abortable } from "./waiting.js";
import type * as wire from "./wire.js";

// Well under the service's limits, so that a batch is answered within the transport's patience.
const BATCH_REQUESTS = 512;
const BATCH_BYTES = 1 << 20;

/** What a request of that kind is answered with. */
export type Reply<Request extends wire.Write> = Request extends { open: unknown }
  ? wire.Opened
  : Request extends { vote: unknown }
    ? wire.Tally | wire.ProposalView
    : Request extends { report: unknown }
      ? wire.Reports
      : Request extends { found: unknown }
        ? { committee: string; epoch: number; hash: wire.Hash; genesis: wire.Hash }
        : wire.ProposalView;

/** Has the core check an approval against the live epoch, just before it is sent. */
export interface Guard {
  inbox: Handle;
  committee: Handle;
  epoch: number;
}

const onlyCopies = new WeakSet<wire.Write>();
const guards = new WeakMap<wire.Write, Guard>();

/** Notes that no copy of a request is on its way. Of one that was read from a file, nobody knows. */
export function unsent<Request extends wire.Write>(request: Request, guard?: Guard): Request {
  onlyCopies.add(request);
  if (guard) guards.set(request, guard);
  return request;
}

export async function submitAll(session: Session, all: Iterable<wire.Write>, options: Abortable) {
  const results: unknown[] = [];
  for (const batch of batches(all)) results.push(...(await submit(session, batch, options)));
  return results;
}

export function orThrow<T>(result: T | Failure | undefined): T {
  if (result instanceof Failure) throw result;
  return result as T;
}

function* batches(requests: Iterable<wire.Write>): Generator<wire.Write[]> {
  let [batch, size] = [[] as wire.Write[], 0];
  for (const request of requests) {
    batch.push(request);
    size += encode(request).length;
    if (batch.length === BATCH_REQUESTS || size >= BATCH_BYTES) {
      yield batch;
      [batch, size] = [[], 0];
    }
  }
  if (batch.length > 0) yield batch;
}

interface Sent {
  in_doubt: boolean;
  reply: unknown;
  failure: ErrorBody | null;
}

async function submit(session: Session, requests: wire.Write[], options: Abortable) {
  const writes = requests.map((write) => ({
    write,
    is_only_copy: onlyCopies.delete(write),
    guard: guards.get(write),
  }));
  try {
    const sent = await session.run<Sent[]>("submit", { writes }, options);
    return requests.map((request, at) => {
      const { in_doubt, reply, failure } = sent[at] as Sent;
      if (!in_doubt) onlyCopies.add(request);
      if (!failure) return reply;
      return failure.error === "refused" ? failureOf(failure) : Unknown.about(request, failure);
    });
  } catch (error) {
    // The core finds that before it sends anything.
    if (error instanceof Invalid) throw error;
    // The caller has aborted, or closed the client, and must not lose a request that may yet run.
    const aborted = new Unknown("aborted", messageOf(error));
    return requests.map((request) => Unknown.about(request, aborted));
  }
}

/** Runs the reads that follow a write. It has had its effect, so no failure may pass for a refusal. */
export async function after<T>(request: wire.Write, reads: Promise<T>): Promise<T | Unknown> {
  try {
    return await reads;
  } catch (error) {
    const code = error instanceof Invalid ? "bad_answer" : "aborted";
    const cause = error instanceof Failure ? error : new Unknown(code, messageOf(error));
    return Unknown.about(request, cause);
  }
}
