/** Pauses, retries and their cancellation. */

import pLimit from "p-limit";
import { Failure, Unknown } from "./errors.js";

const READS_AT_ONCE = 8;
const FIRST_PAUSE_MS = 20;
export const LONGEST_PAUSE_MS = 1000;
/** A node answers within about 2 s, plus any wait, and sends something on a stream each second. */
export const PATIENCE_MS = 3000;

export interface Abortable {
  signal?: AbortSignal | undefined;
}

export interface Persistent extends Abortable {
  /** Hears of each outage or limit that is being waited out. The default prints a warning. */
  onOutage?: ((failure: Failure) => void) | undefined;
}

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Returns a function that takes the listener off again. All share one of the signal's own, since
 * Node.js 20 warns of an eleventh.
 */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  signal?.throwIfAborted();
  const all = (signal && listeners.get(signal)) ?? new Set();
  if (signal && !listeners.has(signal)) {
    listeners.set(signal, all);
    signal.addEventListener("abort", () => all.forEach((each) => each()));
  }
  all.add(listener);
  return () => all.delete(listener);
}

/** Values that several tasks put, for one that takes them. */
export class Mailbox<T> {
  readonly #values: T[] = [];
  #wake?: () => void;

  put(value: T): void {
    this.#values.push(value);
    this.#wake?.();
  }

  /** Gives nothing if `ms` pass first. */
  async take(signal?: AbortSignal, ms?: number): Promise<T | undefined> {
    if (this.#values.length === 0) {
      const forget = onAbort(signal, () => this.#wake?.());
      const timer = ms === undefined ? undefined : setTimeout(() => this.#wake?.(), ms);
      await new Promise<void>((wake) => (this.#wake = wake));
      clearTimeout(timer);
      forget();
    }
    signal?.throwIfAborted();
    return this.#values.shift();
  }
}

export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  await new Mailbox().take(signal, ms);
}

/** The attempts at one request, with a longer pause before each. */
export class Attempts {
  readonly #deadline: number;
  #pause = FIRST_PAUSE_MS;

  constructor(withinMs: number) {
    this.#deadline = performance.now() + withinMs;
  }

  get leftMs(): number {
    return Math.max(this.#deadline - performance.now(), FIRST_PAUSE_MS);
  }

  /** Pauses, unless there is no time for another. */
  async again(signal?: AbortSignal): Promise<boolean> {
    const ms = (this.#pause * (1 + Math.random())) / 2;
    if (performance.now() + ms >= this.#deadline) return false;
    this.#pause = Math.min(2 * this.#pause, LONGEST_PAUSE_MS);
    await sleep(ms, signal);
    return true;
  }
}

export function tellOf(outage: Failure, { onOutage }: Persistent): void {
  if (onOutage) onOutage(outage);
  else console.warn(`quorate: still trying, after ${outage.code}: ${outage.message}`);
}

/** Throws `error` again, unless it may pass. Then it tells of it, and pauses. */
export async function waitOut(error: unknown, options: Persistent): Promise<void> {
  const mayPass = error instanceof Unknown || (error as Failure).code === "limit_reached";
  if (!(error instanceof Failure && mayPass)) throw error;
  tellOf(error, options);
  await sleep(LONGEST_PAUSE_MS, options.signal);
}

export async function persistently<T>(options: Persistent, read: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await read();
    } catch (error) {
      await waitOut(error, options);
    }
  }
}

/** Like `Promise.all` of a `map`, with a few under way at a time. */
export function inTurns<T, U>(
  all: Iterable<T>,
  work: (one: T, at: number) => Promise<U>,
): Promise<U[]> {
  return pLimit(READS_AT_ONCE).map(all, work);
}
