/**
 * Calls into the Rust core, which hashes and verifies everything, and has the rules of safe use.
 *
 * `crates/client-core/src/surface/` lists its operations. It does no I/O: a session sends its requests.
 */

import { compiled } from "#host";
import { type ErrorBody, Failure, Invalid, Refused, Unrecognized, failureOf } from "./errors.js";
import { encode } from "./input.js";
import type { Transport } from "./transport.js";
import {
  Attempts,
  LONGEST_PAUSE_MS,
  Mailbox,
  PATIENCE_MS,
  type Persistent,
  sleep,
} from "./waiting.js";

/** The exports of `binding/lib.rs`. */
interface Binding {
  memory: WebAssembly.Memory;
  reserve: (length: number) => number;
  output: () => number;
  call: Entry;
  open_session: Entry;
  start_task: Entry;
  resume_task: Entry;
  release: (number: number) => void;
}

type Entry = (length: number, ...rest: number[]) => number;

interface Ask {
  path: string;
  query: Record<string, string>;
  wait_ms: number;
  elsewhere: boolean;
  is_glance: boolean;
  wants_token: boolean;
  body: string | null;
  permit: object | null;
}

type Step = { word: "asks"; value: [number, Ask][] } | { word: "done"; value: unknown };
type Answer = { id: number; body: string } | { id: number; error: unknown };

const clock = { uptime_ms: () => performance.now(), wall_ms: () => Date.now() };
const random = { random_byte: () => crypto.getRandomValues(new Uint8Array(1))[0] };
const binding = new WebAssembly.Instance(compiled, { clock, random }).exports as unknown as Binding;
const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];
const unreachable = new FinalizationRegistry((release: () => void) => release());
let lastNumber = 0;

const view = (at: number, length: number) =>
  new Uint8Array(binding.memory.buffer, at >>> 0, length);

function enter(entry: Entry, input: string, ...numbers: number[]): Step {
  // A unit of UTF-16 takes three bytes at most.
  const room = view(binding.reserve(3 * input.length), 3 * input.length);
  const length = entry(encoder.encodeInto(input, room).written, ...numbers);
  const output = decoder.decode(view(binding.output(), length));
  const word = output.slice(0, output.indexOf(" "));
  const value: unknown = JSON.parse(output.slice(word.length));
  if (word === "failed") throw failureOf(value as ErrorBody);
  if (word !== "error") return { word, value } as Step;
  const { kind, message, details } = value as ErrorBody & { kind: string };
  if (kind === "gap") throw new Refused("cursor_expired", `${message}; allowGaps goes on`, details);
  throw new (kind === "unrecognized" ? Unrecognized : Invalid)(message);
}

/** An operation that needs no read. A check throws `Invalid`. */
export function call<T>(operation: string, fields: object): T {
  return enter(binding.call, `${operation} ${encode(fields)}`).value as T;
}

/** Names something that the core keeps while this lives. */
interface Posted {
  has_doubt: boolean;
  connections: string[];
  reply?: string;
  failure?: Failure;
}

export interface Handle {
  toJSON(): number;
}

interface Running extends Persistent {
  /** Hears of each time that the task has come to wait. */
  onStep?: () => void;
}

/** The attempts at all of a task's POSTs. */
class Posts extends Attempts {
  /** One has been made since the last pause. */
  mustPause = false;
  maySend = (): boolean => true;

  override async again(signal?: AbortSignal): Promise<boolean> {
    return (await super.again(signal)) && this.maySend();
  }
}

/** What one client has verified of its network. */
export class Session {
  readonly #number = ++lastNumber;

  constructor(
    readonly transport: Transport,
    trust: object,
  ) {
    enter(binding.open_session, encode([trust, transport.fleet]), this.#number);
    unreachable.register(this, binding.release.bind(null, this.#number));
  }

  tie(number: number): Handle {
    const handle = { toJSON: () => number };
    unreachable.register(handle, () => this.now("release", { handle: number }));
    return handle;
  }

  /** An operation that reads nothing. */
  now<T>(operation: string, fields: object): T {
    const task = ++lastNumber;
    try {
      return this.#start(task, operation, fields).value as T;
    } finally {
      binding.release(task);
    }
  }

  async run<T>(operation: string, fields: object, options: Running = {}): Promise<T> {
    const { signal, onStep, onOutage } = options;
    const [task, answers, ending] = [++lastNumber, new Mailbox<Answer>(), new AbortController()];
    let [underWay, posts]: [number, Posts?] = [0];
    let tellAt = 0;
    const onLimit = (limit: Failure) => {
      if (performance.now() < tellAt) return;
      tellAt = performance.now() + LONGEST_PAUSE_MS;
      onOutage?.(limit);
    };
    try {
      signal?.throwIfAborted();
      let step = this.#start(task, operation, fields);
      while (step.word === "asks") {
        for (const [id, ask] of step.value) {
          if (ask.elsewhere) this.transport.moveOn();
          const sent = ask.body
            ? this.#post(ask, (posts ??= new Posts(this.transport.timeoutMs)), ending.signal)
            : this.#get(ask, ending.signal, onLimit);
          sent.then(
            (body) => answers.put({ id, body }),
            (error: unknown) => answers.put({ id, error }),
          );
          underWay += 1;
        }
        onStep?.();
        const answer = (await answers.take(signal)) as Answer;
        underWay -= 1;
        if ("body" in answer) step = enter(binding.resume_task, answer.body, task, answer.id, 0);
        else if (!(answer.error instanceof Failure)) throw answer.error;
        else step = enter(binding.resume_task, JSON.stringify(answer.error), task, answer.id, 1);
      }
      return step.value as T;
    } finally {
      binding.release(task);
      if (underWay > 0) ending.abort();
    }
  }

  #start(task: number, operation: string, fields: object): Step {
    return enter(binding.start_task, `${operation} ${encode(fields)}`, this.#number, task);
  }

  /** It waits out a quota here, since a task that began again would spend it on the same reads. */
  async #get(ask: Ask, signal: AbortSignal, onLimit: (limit: Failure) => void): Promise<string> {
    const { path, query, wait_ms, is_glance } = ask;
    if (ask.wants_token) return this.transport.token ?? "";
    if (!path) return sleep(wait_ms, signal).then(() => "");
    const search = new URLSearchParams(wait_ms ? { ...query, wait_ms: `${wait_ms}` } : query);
    const target = search.size ? `${path}?${search.toString()}` : path;
    const attempts = new Attempts(is_glance ? PATIENCE_MS : this.transport.timeoutMs + wait_ms);
    for (;;) {
      try {
        return await this.transport.send(target, { waitMs: wait_ms, attempts, signal });
      } catch (error) {
        const isLimit = error instanceof Failure && error.code === "limit_reached";
        if (isLimit) onLimit(error);
        if (!isLimit || !(await attempts.again(signal))) throw error;
      }
    }
  }

  async #post(ask: Ask, attempts: Posts, signal: AbortSignal): Promise<string> {
    attempts.maySend = () => true;
    if (attempts.mustPause && !(await attempts.again(signal))) return "null";
    attempts.maySend = () => !ask.permit || this.now("is_good", { permit: ask.permit });
    const posted: Posted = { has_doubt: false, connections: [] };
    attempts.mustPause = attempts.maySend();
    if (!attempts.mustPause) return JSON.stringify(posted);
    const onDoubt = () => (posted.has_doubt = true);
    const onAnswer = (connection: string) => posted.connections.push(connection);
    try {
      const sending = { body: ask.body ?? "", attempts, signal, onDoubt, onAnswer };
      posted.reply = await this.transport.send(ask.path, sending);
    } catch (error) {
      if (!(error instanceof Failure)) throw error;
      posted.failure = error;
    }
    return JSON.stringify(posted);
  }
}
