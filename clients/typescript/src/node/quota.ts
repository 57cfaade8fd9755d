/**
 * Gets a member's requests past a quota that a thief with the same token has used up.
 *
 * A node still gives each connection an allowance, which begins empty. The thief can spend that of
 * the pooled connections through this server. So what is refused goes again on a connection of its own.
 */

import { type ErrorBody, Refused } from "../errors.js";
import { type Sending, type Transport, whole } from "../transport.js";
import { sleep } from "../waiting.js";
import type { Vote, Write } from "../wire.js";

/** Together they earn one request at the lowest rate. */
const PAUSES_MS = [0, 120, 400, 600];

export async function* relayPastQuota(
  nodes: Transport,
  path: string,
  sending: Sending,
): AsyncGenerator<string, void, void> {
  const own = nodes.newConnector();
  try {
    if (path === "/batch" && sending.body) {
      const first = await whole(nodes.relay(path, sending));
      return yield await withStopsResent(nodes, first, { ...sending, connector: own });
    }
    for (let nth = 0; ; nth++) {
      try {
        yield* nodes.relay(path, nth ? { ...sending, connector: own } : sending);
        return;
      } catch (error) {
        const pauseMs = PAUSES_MS[nth];
        const isDue = error instanceof Refused && isQuota(error) && mayGoAgain(path, sending);
        if (!isDue || pauseMs === undefined) throw error;
        await sleep(pauseMs, sending.signal);
      }
    }
  } finally {
    await own.close();
  }
}

export function isQuota(answer: Partial<ErrorBody> | undefined): boolean {
  const name = answer?.code === "limit_reached" && answer.details?.name;
  return name === "requests_per_s" || name === "memory_mib";
}

/** An approval of a decision must follow its last check at once, so none is sent late. */
function servesARemoval(write: Write): boolean {
  if ("vote" in write) return write.vote.subject === "proposal" || write.vote.choice !== "approve";
  return "report" in write || "propose" in write || "enact" in write;
}

function mayGoAgain(path: string, { body }: Sending): boolean {
  if (path === "/votes" && body) return servesARemoval({ vote: JSON.parse(body) as Vote });
  return !body || ["/reports", "/proposals", "/rotations"].includes(path);
}

/** The answer to a batch, once what a removal needs of it has gone through, or has stopped moving. */
async function withStopsResent(nodes: Transport, first: string, sending: Sending) {
  if (!first.includes('"limit_reached"')) return first;
  const answers = JSON.parse(first) as (Partial<ErrorBody> | undefined)[];
  const writes = [...(JSON.parse(sending.body ?? "") as Write[]).entries()];
  const left = () => writes.filter(([at, it]) => isQuota(answers[at]) && servesARemoval(it));
  for (let [due, idle] = [left(), 0]; due.length > 0 && idle < PAUSES_MS.length; due = left()) {
    await sleep(PAUSES_MS[idle] ?? 0, sending.signal);
    const body = JSON.stringify(due.map(([, it]) => it));
    const reply = await whole(nodes.relay("/batch", { ...sending, body })).catch(unlessRefused);
    if (!reply) break;
    const later = JSON.parse(reply) as typeof answers;
    for (const [nth, [at]] of due.entries()) answers[at] = later[nth];
    idle = left().length < due.length ? 1 : idle + 1;
  }
  return JSON.stringify(answers);
}

/** A refusal of a whole later call must not pass for that of the requests that have run. */
function unlessRefused(error: unknown): undefined {
  if (!(error instanceof Refused)) throw error;
}
