/**
 * HTTP with failover.
 *
 * It stays with one node while that answers. The core says what each failure means, and unless one is
 * final the same bytes go to the next node.
 */

import { connector } from "#host";
import { createParser } from "eventsource-parser";
import { type Cluster, fleetOf } from "./cluster.js";
import type { Connector } from "./connector.js";
import { call } from "./core.js";
import { FollowedCredentials } from "./credentials.js";
import { type ErrorBody, Failure, Invalid, Refused, Unknown } from "./errors.js";
import { failureOf, messageOf } from "./errors.js";
import { Nodes } from "./nodes.js";
import { pollInTurn } from "./polls.js";
import { type Abortable, Attempts, LONGEST_PAUSE_MS, PATIENCE_MS, onAbort } from "./waiting.js";
import type { NetworkView } from "./wire.js";

const FOLLOW_NODES_EVERY_MS = 20_000;
const MAX_ANSWER_BYTES = 256 << 20;
const STREAMS = /^\/(inbox|outcomes)(\?|$)/;
/** A node sends something on a stream each second. */
const MISSED_BEAT_MS = 2000;

type Verdict = Record<"is_final" | "leaves_doubt" | "replaces_earlier", boolean>;

function judge(failure: Failure, is_write = false, earlier?: Failure): Verdict {
  return call("failed", { attempt: { failure, is_write, earlier } });
}

/** Whether no other node need be asked. */
export const isFinal = (failure: Failure, isWrite = false) => judge(failure, isWrite).is_final;

/** No connection opened, so nothing was sent. */
class Unreached extends Unknown {}

export interface Sending extends Abortable {
  /** It makes the request a POST. */
  body?: string;
  /** How long the node may hold its answer back. */
  waitMs?: number;
  attempts?: Attempts;
  /** Hears of each attempt that may yet take effect. */
  onDoubt?: () => void;
  /** Is given the header `Connection` of each answer. */
  onAnswer?: (connection: string) => void;
  /** In place of those of the cluster file. */
  headers?: Record<string, string>;
  /** In place of the one that all requests share. */
  connector?: Connector;
}

export class Transport {
  /** Its connections are its own, and its user closes it. */
  readonly newConnector: () => Connector;
  /** The nodes that it is to reach, whose attestations a payer takes. */
  readonly fleet: object;
  readonly #nodes: Nodes;
  readonly #connector: Connector;
  readonly #headers: Record<string, string>;
  readonly #credentials: FollowedCredentials;
  readonly #closing = new AbortController();
  readonly #followsRoster: boolean;
  #followAt = 0;
  #lastTookMs = 0;

  constructor(
    cluster: Cluster,
    readonly timeoutMs: number,
    gateway?: string,
  ) {
    if (cluster.ca_file ?? cluster.token_file) {
      throw new Invalid("the cluster file names other files, so read it with loadCluster");
    }
    this.#credentials = new FollowedCredentials(cluster);
    this.#headers = {
      "content-type": "application/json",
      "quorate-network": cluster.restore ?? cluster.network,
      "quorate-understands": "holds, reasons",
    };
    this.fleet = fleetOf(cluster);
    this.#nodes = new Nodes(cluster, gateway);
    this.#followsRoster = !gateway;
    this.newConnector = () => connector(() => this.#credentials.ca);
    this.#connector = this.newConnector();
  }

  close(): Promise<void> {
    this.#closing.abort(new Error("the client is closed"));
    return this.#connector.close();
  }

  moveOn(): void {
    this.#leave(this.#nodes.current);
  }

  /** A read that is the server's word. */
  async get<T>(path: string, { signal }: Abortable = {}): Promise<T> {
    return JSON.parse(await this.send(path, { signal })) as T;
  }

  /** The body of the answer to `/v1` and the path. */
  async send(path: string, sending: Sending): Promise<string> {
    const { body, signal, waitMs = 0, attempts = new Attempts(this.timeoutMs + waitMs) } = sending;
    const turnedAway = new Set<string>();
    let toReport: Failure | undefined;
    // A slow shard answers slowly, so an attempt that ran out of time gives the next one more.
    let patienceMs = Math.max(PATIENCE_MS, 2 * this.#lastTookMs);
    if (this.#connector.maySendTwice) sending.onDoubt?.();
    for (;;) {
      const [node, began] = [this.#nodes.current, performance.now()];
      const shown = this.#credentials.token;
      try {
        const limitMs = waitMs + Math.min(attempts.leftMs, patienceMs);
        const attempt = (path: string) => this.#attempt(node, path, limitMs, sending);
        const answer = await (waitMs && this.#connector.isScarce
          ? pollInTurn(path, attempt)
          : attempt(path));
        if (!waitMs) this.#lastTookMs = performance.now() - began;
        this.#followNodes(node);
        return answer;
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        const verdict = judge(error, Boolean(body), toReport);
        if (verdict.is_final) throw error;
        if (verdict.replaces_earlier) toReport = error;
        if (!(error instanceof Unreached)) {
          patienceMs = Math.max(patienceMs, 2 * (performance.now() - began - waitMs));
          if (verdict.leaves_doubt) sending.onDoubt?.();
        }
        if (error instanceof Refused) turnedAway.add(node);
        // It may have left the roster, so the next node to answer is asked for that.
        if (error.code === "disconnected") this.#followAt = 0;
        this.#leave(node);
        if (shown !== this.#credentials.token) turnedAway.clear();
        if (turnedAway.size >= this.#nodes.count || !(await attempts.again(signal))) {
          throw toReport ?? error;
        }
      }
    }
  }

  /**
   * The data of one node's server-sent events, as many at a time as have come. It ends by a failure,
   * and the next stream then goes to another node.
   */
  async *events(path: string, signal?: AbortSignal): AsyncGenerator<string[], never> {
    const [node, events, endings] = [this.#nodes.current, [] as string[], [] as string[]];
    const parser = createParser({
      onEvent: ({ event, data }) =>
        event ? event === "failure" && endings.push(data) : events.push(data),
    });
    try {
      for await (const text of this.#exchange(node, path, PATIENCE_MS, { signal })) {
        parser.feed(text);
        this.#followNodes(node);
        if (events.length > 0 || endings.length === 0) yield events.splice(0);
      }
      throw endings[0]
        ? failureIn(endings[0], node, 200)
        : new Unknown("disconnected", `${node}: the stream ended`);
    } catch (error) {
      if (error instanceof Failure) this.#leave(node);
      throw error;
    }
  }

  /** One attempt for a gateway's caller, who retries. The next goes elsewhere if another node may do better. */
  async *relay(path: string, sending: Sending): AsyncGenerator<string> {
    const node = this.#nodes.current;
    const waitMs = Number(/[?&]wait_ms=(\d+)/.exec(path)?.[1] ?? 0);
    let dueAt = performance.now() + waitMs;
    try {
      for await (const part of this.#exchange(node, path, this.timeoutMs, sending)) {
        this.#followNodes(node, sending);
        yield part;
        dueAt = performance.now() + MISSED_BEAT_MS;
      }
      // A node ends a stream when it cannot serve it, as when it is cut off from its peers.
      if (STREAMS.test(path)) this.#leave(node);
    } catch (error) {
      // Otherwise the caller has gone. That is the node's fault only if it had fallen silent.
      const isAtFault =
        error instanceof Failure
          ? !isFinal(error, Boolean(sending.body))
          : performance.now() > dueAt;
      if (isAtFault) this.#leave(node);
      throw error;
    }
  }

  /** What it now shows the nodes. */
  get token(): string | undefined {
    return this.#credentials.token;
  }

  #authorization(): Record<string, string> {
    const { token } = this;
    return token ? { authorization: `Bearer ${token}` } : {};
  }

  #leave(node: string): void {
    // The failure may come from a change of the token or of the authority.
    this.#credentials.follow();
    this.#nodes.leave(node);
    this.#connector.leave(node);
  }

  #followNodes(node: string, { headers }: Sending = {}): void {
    if (!this.#followsRoster || performance.now() < this.#followAt) return;
    this.#followAt = performance.now() + FOLLOW_NODES_EVERY_MS;
    this.#attempt(node, "/network", LONGEST_PAUSE_MS, { headers })
      .then((view) => this.#nodes.follow(JSON.parse(view) as NetworkView))
      // The list is only a hint.
      .catch(() => undefined);
  }

  async #attempt(node: string, path: string, limitMs: number, sending: Sending): Promise<string> {
    const answer = await whole(this.#exchange(node, path, limitMs, sending));
    if (!/^[[{]/.test(answer)) throw new Unknown("bad_answer", `${node}: the answer is not JSON`);
    return answer;
  }

  /** The parts of a successful answer, of which each must come within `limitMs`. */
  async *#exchange(origin: string, path: string, limitMs: number, sending: Sending) {
    const { body, signal, headers, connector = this.#connector } = sending;
    const ending = new AbortController();
    const end = () => ending.abort(new Error("no answer in time"));
    signal?.throwIfAborted();
    const forget = [onAbort(this.#closing.signal, end), onAbort(signal, end)];
    let [timer, isWhole] = [setTimeout(end, limitMs), false];
    try {
      const answer = await connector.send({
        origin,
        path: `/v1${path}`,
        method: body ? "POST" : "GET",
        headers: { ...this.#headers, ...this.#authorization(), ...headers },
        body: body ?? null,
        signal: ending.signal,
      });
      sending.onAnswer?.(answer.connection);
      const parts = decoded(answer.body);
      if (answer.status !== 200) throw failureIn(await whole(parts), origin, answer.status);
      for await (const part of parts) {
        clearTimeout(timer);
        yield part;
        timer = setTimeout(end, limitMs);
      }
      isWhole = true;
    } catch (error) {
      signal?.throwIfAborted();
      this.#closing.signal.throwIfAborted();
      if (error instanceof Failure) throw error;
      const kind = connector.isUnreached(error) ? Unreached : Unknown;
      throw new kind("disconnected", `${origin}: ${messageOf(error)}`);
    } finally {
      clearTimeout(timer);
      forget.forEach((each) => each());
      if (!isWhole) end();
    }
  }
}

async function* decoded(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<string> {
  const decoder = new TextDecoder();
  for await (const chunk of chunks) yield decoder.decode(chunk, { stream: true });
}

export async function whole(parts: AsyncIterable<string>): Promise<string> {
  let text = "";
  for await (const part of parts) {
    text += part;
    if (text.length > MAX_ANSWER_BYTES) throw new Unknown("bad_answer", "the answer is too large");
  }
  return text;
}

/** What is not the API's own may be a proxy's page, and the request may have run all the same. */
function failureIn(text: string, origin: string, status: number): Failure {
  try {
    const body = JSON.parse(text) as ErrorBody;
    if (typeof body.code === "string") return failureOf(body);
  } catch {
    // It is told below.
  }
  return new Unknown("bad_answer", `${origin} answered with the status ${status}`);
}
