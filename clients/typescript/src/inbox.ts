/** Following what some keys can vote on. The core verifies each notice against its committee's chain. */

import type { Client } from "./client.js";
import { Committee } from "./committee.js";
import { type Handle, call } from "./core.js";
import { Failure, Invalid, Unknown } from "./errors.js";
import { checkFields } from "./input.js";
import { Decision, type DecisionItem, type ProposalItem, Rotation } from "./items.js";
import { Latecomers } from "./latecomers.js";
import { type StreamOptions, pinsOf } from "./streams.js";
import { isFinal } from "./transport.js";
import { persistently, sleep, tellOf, waitOut } from "./waiting.js";
import type { PublicKey } from "./wire.js";

/** They stand in the request's address, which a node limits. */
const MAX_KEYS = 200;

export interface InboxBatch {
  items: (Decision | Rotation)[];
  /** With this batch, all that was waiting when the stream began has come. */
  caughtUp: boolean;
  /** Why each notice that only a newer release can read is left out. */
  unrecognized: string[];
  /** Pinned names whose items are left out, since the service has them with another genesis. */
  strangers: string[];
  /** Committees whose items are left out, since they do not verify against their pins. */
  contradicted: [committee: string, why: string][];
}

/** As `crates/client-core/src/watch/outages.rs` has them. */
type Sign = "beat" | "news" | "caught_up" | "missed" | "end";

interface Heard {
  items: (DecisionItem | ProposalItem)[];
  caught_up: boolean;
  unrecognized: string[];
  strangers: string[];
  contradicted: InboxBatch["contradicted"];
  sign: Sign;
}

const CAUGHT_UP: Heard = {
  items: [],
  caught_up: true,
  unrecognized: [],
  strangers: [],
  contradicted: [],
  sign: "caught_up",
};

interface Verdict {
  behind: string | null;
  is_unserved: boolean;
  pause_ms: number;
  state: object;
}

/** It keeps the chains that it has verified, so it is cheap to follow again. */
export class Inbox {
  readonly #client: Client;
  readonly #options: StreamOptions;
  readonly #path: string;
  readonly #handle: Handle;
  readonly #committees = new Map<string, Committee>();

  constructor(client: Client, keys: readonly PublicKey[], options: StreamOptions) {
    if (!keys.length || keys.length > MAX_KEYS)
      throw new Invalid(`give from 1 to ${MAX_KEYS} keys`);
    checkFields("an inbox's options", options, "pinned", "signal", "onOutage");
    for (const key of keys) call("check_key", { key });
    [this.#client, this.#options] = [client, options];
    this.#path = `/inbox?keys=${keys.join()}&rejoin=true`;
    this.#handle = client.session.tie(client.session.now("inbox", pinsOf(options)));
  }

  /** It begins with what is waiting. */
  async *follow(): AsyncGenerator<InboxBatch, void> {
    const [{ session }, inbox] = [this.#client, this.#handle];
    const hear = (events: string[], signal: AbortSignal) => {
      const options = { ...this.#options, signal };
      return persistently(options, () => session.run<Heard>("notices", { inbox, events }, options));
    };
    let latecomers = new Latecomers(hear, this.#options.signal);
    // A new stream brings again what the old ones had.
    const forNewStream = () => {
      if (!latecomers.hasFailed) return latecomers;
      latecomers.close();
      return (latecomers = new Latecomers(hear, this.#options.signal));
    };
    try {
      yield* this.#follow(forNewStream);
    } finally {
      latecomers.close();
    }
  }

  async *#follow(forNewStream: () => Latecomers<Heard>): AsyncGenerator<InboxBatch, void> {
    const [{ session }, options] = [this.#client, this.#options];
    const timeout_ms = Math.min(Math.ceil(session.transport.timeoutMs), Number.MAX_SAFE_INTEGER);
    let [since, state]: [number, object?] = [performance.now()];
    const waitedMs = () => Math.ceil(performance.now() - since);
    const note = (sign: Sign, waited_ms: number) => {
      const verdict = call<Verdict>("outage", { state, sign, waited_ms, timeout_ms });
      [since, state] = [performance.now(), verdict.state];
      if (verdict.behind) tellOf(new Unknown("disconnected", verdict.behind), options);
      return verdict;
    };
    for (;;) {
      const latecomers = forNewStream();
      try {
        for await (const events of session.transport.events(this.#path, options.signal)) {
          const waited = waitedMs();
          const { late, prompt } = await latecomers.hear(events);
          note(prompt.sign === "beat" && events.length > 0 ? "news" : prompt.sign, waited);
          if (prompt.caught_up && latecomers.putLast(CAUGHT_UP)) prompt.caught_up = false;
          const all = [...late, prompt];
          yield {
            items: all.flatMap((it) => it.items).map((it) => this.#item(it)),
            caughtUp: all.some((it) => it.caught_up),
            unrecognized: all.flatMap((it) => it.unrecognized),
            strangers: all.flatMap((it) => it.strangers),
            contradicted: all.flatMap((it) => it.contradicted),
          };
          since = performance.now();
        }
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        const { is_unserved, pause_ms } = note("end", waitedMs());
        if (is_unserved || isFinal(error)) await waitOut(error, options);
        else await sleep((pause_ms * (1 + Math.random())) / 2, options.signal);
      }
    }
  }

  #item(it: DecisionItem | ProposalItem): Decision | Rotation {
    return it.subject === "decision"
      ? new Decision(this.#committee(it.request.committee), it, this.#handle)
      : new Rotation(this.#committee(it.seen.proposal.body.next.committee), it.seen);
  }

  #committee(name: string): Committee {
    const [client, inbox] = [this.#client, this.#handle];
    const known = this.#committees.get(name);
    const it =
      known ?? new Committee(client, client.session.now("inbox_committee", { inbox, name }));
    this.#committees.set(name, it);
    return it;
  }
}

export async function* followInbox(
  client: Client,
  keys: readonly PublicKey[],
  options: StreamOptions,
): AsyncGenerator<InboxBatch, void> {
  yield* new Inbox(client, keys, options).follow();
}
