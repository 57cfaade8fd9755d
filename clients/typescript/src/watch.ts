/** Events, each once, through any outage or restart. The core works out what a watch has missed. */

import type { Handle, Session } from "./core.js";
import { Refused } from "./errors.js";
import { Mailbox, type Persistent, waitOut } from "./waiting.js";
import type * as wire from "./wire.js";

/** Where a watch stands. Save it as JSON. It works on any node, and in Python too. */
export interface Position {
  readonly checksum: wire.Hash;
}

/** What is still open, on the server's word. A watch from `position` misses nothing later. */
export interface Pending {
  decisions: wire.DecisionView[];
  proposals: wire.ProposalView[];
  position: Position;
  /** Shards that a partial list leaves out. */
  unreachable: number[];
  /** Items that only a newer release can read. */
  left_out: [committee: string | null, id: wire.Id | null, why: string][];
}

type Unread = { event: wire.Event } | { missed: { gaps: wire.Gap[]; ids: wire.Id[] } };

/**
 * It first gives the alarms that its position has not told, and while it is behind they come early.
 * If part of the history is gone it throws `cursor_expired`, once. Iterate again to go on.
 */
export class Watch implements AsyncIterable<wire.Event> {
  readonly #session: Session;
  readonly #options: Persistent;
  #handle: Handle;

  /** @internal */
  constructor(session: Session, position: Position, options: Persistent) {
    [this.#session, this.#options] = [session, options];
    this.#handle = this.#at(position);
  }

  /** Just after the last event that was given. Save it once that event is dealt with. */
  get position(): Position {
    return this.#session.now("position", { watch: this.#handle });
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<wire.Event, void> {
    // Two loops must not read into one queue.
    const watch = (this.#handle = this.#at(this.position));
    const [steps, ending] = [new Mailbox<Error | null>(), new AbortController()];
    let isNoted = false;
    const onStep = () => {
      if (!isNoted) steps.put(null);
      isNoted = true;
    };
    this.#session
      .run("follow", { watch }, { signal: ending.signal, onStep })
      .catch((error: unknown) => steps.put(error as Error));
    try {
      for (;;) {
        const next = await this.#next(watch);
        if (next && "event" in next) yield next.event;
        else if (next)
          throw new Refused("cursor_expired", "part of the history is gone", next.missed);
        else {
          const error = await steps.take(this.#options.signal);
          if (error) throw error;
          isNoted = false;
        }
      }
    } finally {
      ending.abort();
    }
  }

  #at(position: Position): Handle {
    return this.#session.tie(this.#session.now("watch", { position }));
  }

  async #next(watch: Handle): Promise<Unread | null> {
    this.#options.signal?.throwIfAborted();
    try {
      return this.#session.now<Unread | null>("next_event", {
        watch,
        now_ms: Math.floor(performance.now()),
      });
    } catch (error) {
      await waitOut(error, this.#options);
      return null;
    }
  }
}
