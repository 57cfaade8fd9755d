/** The committees of an inbox whose notices wait for a read, so that the others' need not. */

import pLimit from "p-limit";
import { onAbort, sleep } from "./waiting.js";

/** A batch that takes longer is split by committee, and a committee that does makes room for the next. */
const PATIENCE_MS = 1000;
const BEGUN_AT_ONCE = 8;
/** Past this, the stream waits. */
const MOST_WAITING = 10_000;

interface Notice {
  epoch?: { committee?: string };
  decision?: { open?: { body?: { committee?: string } } };
  proposal?: { proposal?: { body?: { next?: { committee?: string } } } };
}

/** It decides only where a notice waits. The core judges the notice, and reports one that is malformed. */
function committeeOf(event: string): string | undefined {
  try {
    const { epoch, decision, proposal } = JSON.parse(event) as Notice;
    return (epoch ?? decision?.open?.body ?? proposal?.proposal?.body?.next)?.committee;
  } catch {
    return undefined;
  }
}

/** Keeps each committee's notices in order. `T` is what `hear` makes of some. */
export class Latecomers<T> {
  readonly #hear: (events: string[], signal: AbortSignal) => Promise<T>;
  readonly #ending = new AbortController();
  readonly #forget: () => void;
  readonly #inTurn = pLimit(BEGUN_AT_ONCE);
  /** Each settles when all of that committee's notices so far are heard. */
  readonly #lines = new Map<string, Promise<void>>();
  readonly #heard: T[] = [];
  #waiting = 0;
  #failure?: { error: unknown };

  constructor(hear: (events: string[], signal: AbortSignal) => Promise<T>, signal?: AbortSignal) {
    this.#hear = hear;
    this.#forget = onAbort(signal, () => this.#ending.abort(signal?.reason));
  }

  /** A late read has failed. Its notices are lost, so every call from now on fails too. */
  get hasFailed(): boolean {
    return this.#failure !== undefined;
  }

  close(): void {
    this.#forget();
    this.#ending.abort();
  }

  /** What was heard late since the last call, and then what those of these events gave that need not wait. */
  async hear(events: string[]): Promise<{ late: T[]; prompt: T }> {
    while (this.#waiting > MOST_WAITING) await Promise.race(this.#lines.values());
    const rest = this.#lines.size ? this.#setAside(events, (it) => this.#lines.has(it)) : events;
    const { signal } = this.#ending;
    const attempt = new AbortController();
    const forget = onAbort(signal, () => attempt.abort(signal.reason));
    const timer = setTimeout(() => attempt.abort(), PATIENCE_MS);
    const prompt = await this.#hear(rest, attempt.signal)
      .finally(() => {
        clearTimeout(timer);
        forget();
      })
      .catch((error: unknown) => {
        if (signal.aborted || !attempt.signal.aborted) throw error;
        const nobodys = this.#setAside(rest, () => true);
        return this.#hear(nobodys, signal);
      });
    if (this.#failure) throw this.#failure.error;
    return { late: this.#heard.splice(0), prompt };
  }

  /** Has a later call give `last`, after all that waits now. False if nothing does. */
  putLast(last: T): boolean {
    if (this.#lines.size + this.#heard.length === 0) return false;
    void Promise.all(this.#lines.values()).then(() => this.#heard.push(last));
    return true;
  }

  /** Returns the other events. */
  #setAside(events: string[], isLate: (committee: string) => boolean): string[] {
    const [rest, late] = [[] as string[], new Map<string, string[]>()];
    for (const event of events) {
      const name = committeeOf(event);
      if (name === undefined || !isLate(name)) rest.push(event);
      else if (!late.get(name)?.push(event)) late.set(name, [event]);
    }
    for (const [name, own] of late) {
      this.#waiting += own.length;
      const line = (this.#lines.get(name) ?? Promise.resolve())
        .then(() => this.#hearInTurn(own))
        .catch((error: unknown) => void (this.#failure ??= { error }))
        .finally(() => {
          this.#waiting -= own.length;
          if (this.#lines.get(name) === line) this.#lines.delete(name);
        });
      this.#lines.set(name, line);
    }
    return rest;
  }

  async #hearInTurn(events: string[]): Promise<void> {
    const { signal } = this.#ending;
    const { hearing } = await this.#inTurn(async () => {
      const hearing = this.#hear(events, signal);
      await Promise.race([hearing, sleep(PATIENCE_MS, signal)]);
      return { hearing };
    });
    this.#heard.push(await hearing);
  }
}
