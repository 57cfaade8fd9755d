import { fromHex, newNonce, toHex } from "./bytes.js";
import type { Client } from "./client.js";
import { type Handle, call } from "./core.js";
import { hashOf } from "./epochs.js";
import { Failure, Invalid } from "./errors.js";
import { bytesOf, checkFields } from "./input.js";
import { Decision, type DecisionItem, type ProposalItem, Rotation, signed } from "./items.js";
import { type Signer, signatureBy } from "./keys.js";
import { type Portable, VerifiedCertificate, type WithRoster, portable } from "./proofs.js";
import type { Abortable } from "./waiting.js";
import type * as wire from "./wire.js";
import { after, orThrow, unsent } from "./writes.js";

/** What to decide. It needs a `reference`, which makes it safe to open again after a crash. */
export type Opening = Omit<wire.Open, "committee" | "genesis" | "opener" | "terms" | "payload"> & {
  payload: string | Uint8Array;
  /** Lets it have no `reference`. If it is then opened again, both decisions can be approved. */
  noReference?: boolean;
};

/** The payload that pays an amount, such as `"20 ETH"`, to an address. */
export function transfer(amount: string, to: string): Uint8Array {
  return fromHex(call("transfer", { amount, to }));
}

export interface Timed extends Abortable {
  /** How long it may stay open. The default is a day, or three for a proposal, if that is allowed. */
  lifeMs?: number;
}

interface Digest {
  id: wire.Id;
  message: string;
}

/**
 * A committee, pinned to its genesis and to the chain verified so far. The chain only grows, so no
 * answer can move it to a fork or back to an older epoch. Get one from a `Client`, and keep it.
 */
export class Committee {
  readonly name: string;
  readonly genesis: wire.Hash;
  readonly client: Client;
  /** @internal */
  readonly handle: Handle;

  /** @internal */
  constructor(client: Client, handle: number) {
    [this.client, this.handle] = [client, client.session.tie(handle)];
    const { epoch } = this;
    this.name = epoch.committee;
    this.genesis = epoch.number === 1 ? hashOf(epoch) : epoch.genesis;
  }

  /** The last verified epoch. Save it, and pass it as `trusted` on the next run. */
  get epoch(): wire.Epoch {
    return this.client.session.now("head", { committee: this.handle });
  }

  /** Verifies any newer epochs, and gives the live one. */
  async refresh(options?: Abortable): Promise<wire.Epoch> {
    await this.run("live", {}, options);
    return this.epoch;
  }

  epochAt(number: number, options?: Abortable): Promise<wire.Epoch> {
    return this.run("epoch", { number }, options);
  }

  /** The whole chain, for an offline verifier. With `times`, each link has its `activated_ms`. */
  async chain(options: Abortable & { times?: boolean } = {}): Promise<Portable<wire.Chain>> {
    checkFields("the options", options, "times", "signal");
    const fields = { times: options.times ?? false };
    return portable(await this.run<WithRoster<wire.Chain>>("chain", fields, options));
  }

  /**
   * Opens a decision. This is not a vote. If one that is open, approved or interrupted has the
   * reference, you are given that one, or the refusal `reference_taken` if it has another payload.
   * So you are if it was stopped, or if its opener withdrew the same payload and the committee has
   * not rotated since it opened.
   */
  async open(opening: Opening, opener: Signer, options?: Timed): Promise<Decision> {
    return orThrow((await this.openMany([opening], opener, options))[0]);
  }

  /** Opens decisions in batches, and gives each one's result in its place. */
  async openMany(
    openings: Iterable<Opening>,
    opener: Signer,
    options: Timed = {},
  ): Promise<(Decision | Failure)[]> {
    const terms = await this.#terms("decision", options);
    const by = { committee: this.name, genesis: this.genesis, opener: opener.publicKey };
    const sign = async (opening: Opening) => {
      checkFields("an opening", opening, "payload", "reference", "noReference", "rule");
      const { noReference: no_reference, ...asked } = opening;
      const opt_out = "`noReference: true`";
      call("check_opening", { reference: asked.reference, no_reference, opt_out });
      const body = { ...asked, ...by, terms: terms(), payload: payloadOf(opening) };
      const { id, message } = call<Digest>("open", { open: body });
      const signature = await signatureBy(opener, message, body);
      return { id, request: unsent({ open: { body, signature } }) };
    };
    // All are signed first, so that a bad payload cannot strand decisions already sent.
    const all = await Promise.all(Array.from(openings, sign));
    const requests = all.map((it) => it.request);
    const replies = await this.client.batch(requests, options);
    const results: (Decision | Failure)[] = [];
    let checked: DecisionItem | undefined;
    for (const [at, { id, request }] of all.entries()) {
      const [open, reply] = [request.open.body, replies[at] as wire.Opened | Failure];
      if (reply instanceof Failure) {
        results.push(reply);
      } else if (checked && (reply.id ?? id) === id && isUnder(checked, reply)) {
        // Nearly all open as they were sent, under an epoch that the core has just verified.
        results.push(new Decision(this, { ...checked, id, request: open }));
      } else {
        const opened = this.run<DecisionItem>("opened", { open, reply }, options);
        const item = await after(request, opened);
        results.push(item instanceof Failure ? item : new Decision(this, (checked = item)));
      }
    }
    return results;
  }

  /** Fetches and verifies a decision, to review and vote on. */
  async decision(id: wire.Id, options?: Abortable): Promise<Decision> {
    return new Decision(this, await this.run("decision", { id }, options));
  }

  /** Fetches and verifies the latest decision that has this reference. */
  async find(reference: string, options?: Abortable): Promise<Decision> {
    return new Decision(this, await this.run("find", { reference }, options));
  }

  /** Where a decision stands. Only `Decision.wait` says whether an approval may be acted on. */
  async certificate(id: wire.Id, options?: Abortable): Promise<VerifiedCertificate> {
    const fields = { id, portable: true };
    const proof = await this.run<WithRoster<wire.Certificate>>("certificate", fields, options);
    return new VerifiedCertificate(portable(proof));
  }

  /**
   * Proposes a `successor`. This is not a vote. It takes a whole epoch, so that a change which was
   * worked out before a rival rotation is refused as `stale`, and cannot undo that rotation.
   */
  async propose(next: wire.Epoch, proposer: Signer, options: Timed = {}): Promise<Rotation> {
    const { id, proposal } = await this.#signProposal(next, proposer, options);
    const seen = await this.client.submit(unsent({ propose: proposal }), options);
    return new Rotation(this, { ...seen, id, proposal });
  }

  /**
   * Sends a proposal by the first of `signers` with the approvals of them all, in one step. Nobody can
   * withdraw, reject or crowd it out. It executes, or begins its wait.
   */
  async enact(next: wire.Epoch, signers: Signer[], options: Timed = {}): Promise<Rotation> {
    if (!signers[0]) throw new Invalid("an enactment needs signers");
    const { id, proposal } = await this.#signProposal(next, signers[0], options);
    const [about, approvals] = [
      { committee: this.name, id, epoch_hash: next.parent },
      [] as wire.Endorsement[],
    ];
    for (const signer of signers) {
      const vote = await signed({ ...about, subject: "proposal", choice: "approve" }, signer);
      approvals.push({ key: vote.voter, signature: vote.signature });
    }
    const seen = await this.client.submit(unsent({ enact: { proposal, approvals } }), options);
    return new Rotation(this, { ...seen, id, proposal });
  }

  /** Fetches and verifies a proposal, to review and vote on. */
  async rotation(id: wire.Id, options?: Abortable): Promise<Rotation> {
    const { seen } = await this.run<ProposalItem>("rotation", { item: { id } }, options);
    return new Rotation(this, seen);
  }

  /** Reports that a key is stolen. If there are now enough, the reply's epoch is frozen. */
  async report(stolen: wire.PublicKey, by: Signer, options?: Abortable): Promise<wire.Reports> {
    return orThrow((await this.client.report(stolen, [this], by, options))[0]);
  }

  /** What a thaw must settle. Its epoch is verified, and the rest is the server's word. */
  reports(options?: Abortable): Promise<wire.Reports> {
    return this.run("reports", {}, options);
  }

  /** @internal */
  run<T>(operation: string, fields: object, options?: Abortable): Promise<T> {
    return this.client.session.run(operation, { committee: this.handle, ...fields }, options);
  }

  async #signProposal(next: wire.Epoch, proposer: Signer, options: Timed) {
    call("check_new", { epoch: next });
    await this.run("check_next", { next }, options);
    await this.run("check_added_keys", { next }, options);
    await this.run("check_policy", { next }, options);
    const terms = await this.#terms("proposal", options);
    const body = { next, proposer: proposer.publicKey, terms: terms() };
    const { id, message } = call<Digest>("proposal", { proposal: body });
    return { id, proposal: { body, signature: await signatureBy(proposer, message) } };
  }

  /** Each call of the result draws another nonce. */
  async #terms(subject: wire.Subject, options: Timed): Promise<() => wire.Terms> {
    checkFields("the options", options, "lifeMs", "signal");
    const { max_life_ms } = (await this.client.network(options)).limits;
    const wanted = { life_ms: options.lifeMs, submit_within_ms: this.client.submitWithinMs };
    const timing = { subject, now_ms: Date.now(), max_life_ms, ...wanted };
    const terms = await this.run<wire.Terms>("terms", { timing }, options);
    return () => ({ ...terms, nonce: newNonce() });
  }
}

function isUnder({ epoch, epoch_hash }: DecisionItem, reply: wire.Opened): boolean {
  return reply.tally.epoch === epoch && reply.epoch_hash === epoch_hash;
}

function payloadOf({ payload }: Opening): wire.Payload {
  if (typeof payload === "string") return toHex(bytesOf(payload));
  if (payload instanceof Uint8Array) return toHex(payload);
  throw new Invalid("an opening needs a payload, which is a string or a Uint8Array");
}
