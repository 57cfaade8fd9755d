/**
 * Decisions and rotations that are ready to be voted on.
 *
 * The core has recomputed each one's id, and found its epoch in the verified chain. So a vote binds
 * exactly what the object shows, whatever the server said.
 */

import type { Committee } from "./committee.js";
import { type Handle, call } from "./core.js";
import { type Signer, signatureBy } from "./keys.js";
import { Question, VerifiedCertificate, type WithRoster, portable } from "./proofs.js";
import { type Abortable, type Persistent, persistently } from "./waiting.js";
import type * as wire from "./wire.js";
import { unsent } from "./writes.js";

const LONG_POLL_MS = 10_000;

export interface DecisionItem {
  subject: "decision";
  id: wire.Id;
  epoch: number;
  epoch_hash: wire.Hash;
  request: wire.Open;
}

export interface ProposalItem {
  subject: "proposal";
  seen: wire.ProposalView;
}

export type Ballot = Omit<wire.Vote, "voter" | "signature">;

export async function signed(
  ballot: Ballot,
  signer: Signer,
  open?: wire.Open,
  reason?: string,
): Promise<wire.Vote> {
  let message = call<string>("vote_message", { ...ballot, committee: undefined });
  if (reason !== undefined) message = call("reasoned_message", { message, reason });
  let signature = await signatureBy(signer, message, open);
  if (reason !== undefined) signature = call("with_reason", { signature, reason });
  return { ...ballot, voter: signer.publicKey, signature };
}

export interface Reasoned {
  /** Why you reject, in one line of up to 280 bytes. It is signed, and all who read the decision see it. */
  reason?: string;
}

function awaited(id: wire.Id, { generation_id }: wire.Terms): object {
  return { item: { id, generation_id, wait_ms: LONG_POLL_MS } };
}

export class Decision extends Question {
  readonly subject = "decision" as const;
  readonly id: wire.Id;
  /** The number of the epoch that judges it. */
  readonly epoch: number;
  readonly committee: Committee;
  readonly #epochHash: wire.Hash;
  readonly #inbox: Handle | undefined;

  /** @internal */
  constructor(committee: Committee, item: DecisionItem, inbox?: Handle) {
    super(item.request);
    [this.committee, this.#inbox] = [committee, inbox];
    [this.id, this.epoch, this.#epochHash] = [item.id, item.epoch, item.epoch_hash];
  }

  /** Signs without sending, for `Client.batch`. */
  async signVote(choice: wire.Choice, signer: Signer, { reason }: Reasoned = {}) {
    const [{ subject, id, epoch, committee }, inbox] = [this, this.#inbox];
    const ballot = { committee: committee.name, subject, id, epoch_hash: this.#epochHash, choice };
    const vote = await signed(ballot, signer, this.request, reason);
    const isGuarded = inbox && choice === "approve";
    return unsent({ vote }, isGuarded ? { inbox, committee: committee.handle, epoch } : undefined);
  }

  async vote(choice: wire.Choice, signer: Signer, options: Abortable & Reasoned = {}) {
    const { reason, ...rest } = options;
    const request = await this.signVote(choice, signer, { reason });
    return (await this.committee.client.submit(request, rest)) as wire.Tally;
  }

  /**
   * Ends it for good, even after this key's approval. Its reference then stays taken. If the stopper
   * opened it, this is a plain withdrawal, which lets it be opened again.
   */
  stop(stopper: Signer, options?: Abortable) {
    return this.vote("withdraw", stopper, options);
  }

  /** All that a person should see before `voter` votes, as it stands now. */
  review(voter: wire.PublicKey, options?: Abortable): Promise<wire.Review> {
    return this.committee.run(
      "review",
      { subject: this.subject, item: { id: this.id }, voter },
      options,
    );
  }

  /** The votes so far, on the server's word. */
  status(options?: Abortable): Promise<wire.DecisionView> {
    const item = { id: this.id, generation_id: this.request.terms.generation_id };
    return this.committee.run("status", { subject: this.subject, item }, options);
  }

  /**
   * Waits for the end, through any outage, and gives its certificate. Check the `outcome`. It throws
   * `Held` for an approval that must not be acted on now.
   */
  async wait(options: Persistent = {}): Promise<VerifiedCertificate> {
    type Ending = WithRoster<wire.Certificate> & {
      clearance: wire.Clearance | null;
      held: wire.Held | null;
    };
    const fields = awaited(this.id, this.request.terms);
    const read = () => this.committee.run<Ending | null>("ending", fields, options);
    for (;;) {
      const ending = await persistently(options, read);
      if (!ending) continue;
      const certificate = new VerifiedCertificate(portable(ending));
      return certificate.unlessHeld(ending.clearance, ending.held);
    }
  }
}

export class Rotation {
  readonly subject = "proposal" as const;
  readonly id: wire.Id;
  /** The epoch that it would activate. */
  readonly next: wire.Epoch;
  readonly committee: Committee;
  /** How it stood when it was read. Its votes and its lock are the server's word. */
  readonly seen: wire.ProposalView;

  /** @internal */
  constructor(committee: Committee, seen: wire.ProposalView) {
    [this.committee, this.seen] = [committee, seen];
    [this.id, this.next] = [seen.id, seen.proposal.body.next];
  }

  /** Signs without sending, for `Client.batch`. */
  async signVote(choice: wire.Choice, signer: Signer) {
    const { subject, id, next } = this;
    if (choice === "approve") await this.committee.run("check_policy", { next });
    const ballot = { committee: next.committee, subject, id, epoch_hash: next.parent, choice };
    return unsent({ vote: await signed(ballot, signer) });
  }

  /** From a key that the rotation adds, `approve` is its consent. A `veto` stops one that waits. */
  async vote(choice: wire.Choice, signer: Signer, options?: Abortable) {
    const request = await this.signVote(choice, signer);
    return (await this.committee.client.submit(request, options)) as wire.ProposalView;
  }

  /** All that a person should see before `voter` votes, as it stands now. */
  review(voter: wire.PublicKey, options?: Abortable): Promise<wire.Review> {
    return this.committee.run(
      "review",
      { subject: this.subject, item: { id: this.id }, voter },
      options,
    );
  }

  /** The epoch that it would replace, to compare with `next`. */
  parent(options?: Abortable): Promise<wire.Epoch> {
    return this.committee.epochAt(this.next.number - 1, options);
  }

  /** Waits for the end, through any outage. If it is `executed`, `next` is in the verified chain. */
  async wait(options: Persistent = {}): Promise<wire.ProposalView> {
    const fields = awaited(this.id, this.seen.proposal.body.terms);
    const read = () => this.committee.run<ProposalItem>("rotation", fields, options);
    for (;;) {
      const { seen } = await persistently(options, read);
      if (seen.outcome !== "open") return seen;
    }
  }
}
