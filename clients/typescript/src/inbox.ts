/** Following what some keys can vote on. The core verifies each notice against its committee's chain. */

import type { Client } from "./client.js";
import { Committee } from "./committee.js";
import { call } from "./core.js";
import { Invalid } from "./errors.js";
import { checkFields } from "./input.js";
import { Decision, type DecisionItem, type ProposalItem, Rotation } from "./items.js";
import { type StreamOptions, pinsOf } from "./streams.js";
import { persistently, waitOut } from "./waiting.js";
import type { PublicKey } from "./wire.js";

/** They stand in the request's address, which a node limits. */
const MAX_KEYS = 200;

export interface InboxBatch {
  items: (Decision | Rotation)[];
  /** With this batch, all that was waiting when the stream began has come. */
  caughtUp: boolean;
  /** Why each notice that only a newer release can read is left out. */
  unrecognized: string[];
}

interface Heard {
  items: (DecisionItem | ProposalItem)[];
  caught_up: boolean;
  unrecognized: string[];
}

export async function* followInbox(
  client: Client,
  keys: readonly PublicKey[],
  options: StreamOptions,
): AsyncGenerator<InboxBatch, never> {
  if (!keys.length || keys.length > MAX_KEYS) throw new Invalid(`give from 1 to ${MAX_KEYS} keys`);
  checkFields("an inbox's options", options, "pinned", "signal", "onOutage");
  for (const key of keys) call("check_key", { key });
  const { session } = client;
  const inbox = session.tie(session.now("inbox", pinsOf(options)));
  const committees = new Map<string, Committee>();
  const committee = (name: string) => {
    const known = committees.get(name);
    const it = known ?? new Committee(client, session.now("inbox_committee", { inbox, name }));
    committees.set(name, it);
    return it;
  };
  const itemOf = (it: DecisionItem | ProposalItem) =>
    it.subject === "decision"
      ? new Decision(committee(it.request.committee), it, inbox)
      : new Rotation(committee(it.seen.proposal.body.next.committee), it.seen);

  const path = `/inbox?keys=${keys.join()}&rejoin=true`;
  for (;;) {
    try {
      for await (const events of session.transport.events(path, options.signal)) {
        const hear = () => session.run<Heard>("notices", { inbox, events }, options);
        const { items, caught_up, unrecognized } = await persistently(options, hear);
        yield { items: items.map(itemOf), caughtUp: caught_up, unrecognized };
      }
    } catch (error) {
      await waitOut(error, options);
    }
  }
}
