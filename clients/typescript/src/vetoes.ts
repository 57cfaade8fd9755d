/** Vetoes that wait for no chain. Nodes read chains from their disks, and a time lock runs on meanwhile. */

import type { Client } from "./client.js";
import { signed } from "./items.js";
import type { Signer } from "./keys.js";
import type { Abortable } from "./waiting.js";
import type * as wire from "./wire.js";
import { unsent } from "./writes.js";

/**
 * A proposal that has to wait. Its id was recomputed, and it names the genesis that you gave. No chain
 * was read, so it takes only a veto, which counts nowhere if the proposal is false.
 */
export class Vetoable {
  readonly subject = "proposal" as const;
  readonly id: wire.Id;
  /** The epoch that it would activate. */
  readonly next: wire.Epoch;
  readonly committee: { name: string; genesis: wire.Hash };
  /** How it stood when it was read. Its votes and its lock are the server's word. */
  readonly seen: wire.ProposalView;
  readonly #client: Client;

  /** @internal */
  constructor(client: Client, seen: wire.ProposalView) {
    [this.#client, this.seen] = [client, seen];
    [this.id, this.next] = [seen.id, seen.proposal.body.next];
    this.committee = { name: this.next.committee, genesis: this.next.genesis };
  }

  /** Signs without sending, for `Client.batch`. */
  async signVeto(signer: Signer) {
    const { subject, id, next } = this;
    const about = { committee: next.committee, subject, id, epoch_hash: next.parent };
    return unsent({ vote: await signed({ ...about, choice: "veto" }, signer) });
  }

  async veto(signer: Signer, options?: Abortable) {
    return (await this.#client.submit(await this.signVeto(signer), options)) as wire.ProposalView;
  }
}
