import { type Cluster, trustOf } from "./cluster.js";
import { Committee } from "./committee.js";
import { Session, call } from "./core.js";
import { type Founding, firstConfig } from "./epochs.js";
import type { Failure } from "./errors.js";
import { type FeedOptions, type FeedPage, startFeed } from "./feed.js";
import { type InboxBatch, followInbox } from "./inbox.js";
import { checkDuration, checkFields, checkObject } from "./input.js";
import { type Signer, signatureBy } from "./keys.js";
import { type Pin, fieldsOf } from "./proofs.js";
import { reportAll } from "./reports.js";
import type { StreamOptions } from "./streams.js";
import { Transport } from "./transport.js";
import { Vetoable } from "./vetoes.js";
import type { Abortable, Persistent } from "./waiting.js";
import { type Pending, type Position, Watch } from "./watch.js";
import type {
  Committees,
  Epoch,
  Hash,
  NetworkView,
  ProposalView,
  PublicKey,
  Write,
} from "./wire.js";
import { type Reply, orThrow, submitAll, unsent } from "./writes.js";

export interface ClientOptions {
  /** How long each request is retried, from node to node. The default is 10 s. */
  timeoutMs?: number;
  /** An open or a proposal is void unless it is signed and arrives in this time. The default is 60 s. */
  submitWithinMs?: number;
  /** The one origin to send to. A page needs it, since nodes refuse other origins than their own. */
  gateway?: string;
}

/** Connections to one network. */
export class Client {
  readonly submitWithinMs: number;
  /** @internal */
  readonly session: Session;
  #network?: NetworkView;

  constructor(cluster: Cluster, options: ClientOptions = {}) {
    checkFields("the options", options, "timeoutMs", "submitWithinMs", "gateway");
    const { timeoutMs = 10_000, submitWithinMs = 60_000, gateway } = options;
    checkDuration("timeoutMs", timeoutMs);
    const trust = trustOf(cluster);
    this.session = new Session(new Transport(cluster, timeoutMs, gateway), trust);
    this.submitWithinMs = submitWithinMs;
  }

  close(): Promise<void> {
    return this.session.transport.close();
  }

  /** As it was first read. Its number of shards never changes, but its limits can. */
  async network(options?: Abortable): Promise<NetworkView> {
    return (this.#network ??= await this.session.transport.get<NetworkView>("/network", options));
  }

  /**
   * Checks a policy's document, and gives its hash for the field `policy`. Nobody can found, propose or
   * approve a new policy through a client that was not given it.
   */
  addPolicy(text: string): Hash {
    return this.session.now("add_policy", { text });
  }

  /** Founds a committee. Every member signs, those of weight 0 too, and every guardian. */
  async found(name: string, founding: Founding, signers: Iterable<Signer>, options?: Abortable) {
    const config = firstConfig(founding);
    const epoch = await this.session.run<Epoch>("first_epoch", { name, config }, options);
    call("check_new", { epoch });
    const message = call<string>("founding_message", { epoch });
    const founders = [];
    for (const signer of signers) {
      founders.push({ key: signer.publicKey, signature: await signatureBy(signer, message) });
    }
    await this.submit(unsent({ found: { genesis: { epoch, founders } } }), options);
    return new Committee(this, this.session.now("trusting", { epoch }));
  }

  /** Verifies a committee's chain up to its live epoch: all of it, or all after the trusted one. */
  async committee(name: string, pin: Pin, options?: Abortable): Promise<Committee> {
    const fields = { name, ...fieldsOf(pin) };
    return new Committee(this, await this.session.run("committee", fields, options));
  }

  /**
   * A committee's open proposals that have to wait. It reads no chain, so a veto is in time even while
   * the nodes' disks are slow.
   */
  async vetoable(name: string, genesis: Hash, options?: Abortable): Promise<Vetoable[]> {
    const all = await this.session.run<ProposalView[]>("vetoable", { name, genesis }, options);
    return all.map((seen) => new Vetoable(this, seen));
  }

  /**
   * What `keys` can vote on, through any outage: first what is waiting, and then whatever opens. An
   * item may come twice. An empty batch comes each second in which there is no other.
   *
   * An approval of such a decision is refused as `held_back`, and not sent, if the committee is frozen
   * by then, or a key that opened or approved it has lost that power. Unless that key is revoked, the
   * decision comes again with each new epoch.
   */
  inbox(keys: readonly PublicKey[], options: StreamOptions): AsyncGenerator<InboxBatch, void> {
    return followInbox(this, keys, options);
  }

  /** The certificates of decisions as they end, through any outage. */
  feed(options: FeedOptions): Promise<AsyncGenerator<FeedPage, void>> {
    return startFeed(this, options);
  }

  /** What is open in a committee, or what a key can vote on. Unless `partial`, every shard must answer. */
  async pending(
    of: { committee: string } | { key: PublicKey },
    options: Abortable & { partial?: boolean } = {},
  ): Promise<Pending> {
    checkObject("what to list", of);
    checkFields("the options", options, "partial", "signal");
    const shards = (await this.network(options)).shards.length;
    return this.session.run(
      "pending",
      { ...of, shards, partial: options.partial ?? false },
      options,
    );
  }

  /** Events after the `position` of a pending list, or of an earlier watch. Never pay on an event. */
  watch(position: Position, options: Persistent = {}): Watch {
    return new Watch(this.session, position, options);
  }

  /** Reports a stolen key in many committees, with one signature. Each result stands in its place. */
  report(stolen: PublicKey, committees: readonly Committee[], by: Signer, options?: Abortable) {
    return reportAll(this, stolen, committees, by, options);
  }

  /** Pages of live epochs, or of those that hold `key`, on the server's word. Check `unreachable`. */
  async *committees(
    options: Abortable & { key?: PublicKey } = {},
  ): AsyncGenerator<Committees, void> {
    checkFields("the options", options, "key", "signal");
    const query = new URLSearchParams({ limit: "1000" });
    if (options.key !== undefined) query.set("key", call("key_text", { key: options.key }));
    for (;;) {
      const path = `/committees?${query.toString()}`;
      const page = await this.session.transport.get<Committees>(path, options);
      yield page;
      if (!page.next) return;
      query.set("after", page.next);
    }
  }

  /** Sends a signed request. Sending it again is always safe. */
  async submit<Request extends Write>(request: Request, options?: Abortable) {
    return orThrow<Reply<Request>>((await this.batch([request], options))[0]);
  }

  /**
   * Sends any number of signed requests, and gives each one's reply or failure in its place. They run
   * in any order, so send a vote only after its open or proposal was answered.
   */
  async batch<Request extends Write>(requests: Iterable<Request>, options: Abortable = {}) {
    return (await submitAll(this.session, requests, options)) as (Reply<Request> | Failure)[];
  }
}
