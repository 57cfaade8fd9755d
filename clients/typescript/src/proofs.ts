/** Chains and certificates, and the offline verifier. Each check either returns or throws `Invalid`. */

import { fromHex, textOf } from "./bytes.js";
import { type Cluster, trustOf } from "./cluster.js";
import { call } from "./core.js";
import { Held, Invalid } from "./errors.js";
import { checkFields, encode } from "./input.js";
import type * as wire from "./wire.js";

/** A proof with what shows its receipt to be a node's, if that node is not a founder. */
export type Portable<Proof> = Proof & { readonly roster?: wire.RosterHistory };

export interface WithRoster<Proof> {
  proof: Proof;
  roster?: wire.RosterHistory | null;
}

export function portable<Proof extends object>(it: WithRoster<Proof>): Portable<Proof> {
  return it.roster ? { ...it.proof, roster: it.roster } : it.proof;
}

/**
 * Says which committee is meant, since anyone can found one under a free name: the `genesis` hash that
 * its members gave you, or an epoch that an earlier run verified. With `"any"`, the server chooses.
 */
export type Pin = { genesis: wire.Hash } | { trusted: wire.Epoch } | "any";

export function fieldsOf(pin: Pin): object {
  if (pin === "any") return {};
  const fields = Object(pin) as { genesis?: unknown; trusted?: unknown };
  const { genesis, trusted } = fields;
  // An unset variable of the environment must not turn the check off.
  if (!genesis && !trusted) throw new Invalid("give a genesis or a trusted epoch");
  checkFields("a pin", fields, "genesis", "trusted");
  return { genesis, trusted };
}

/** What a decision is about, as its opener signed it. */
export abstract class Question {
  constructor(readonly request: wire.Open) {}

  get payload(): Uint8Array {
    return fromHex(this.request.payload);
  }

  /** The payload, if that is UTF-8. */
  get text(): string | undefined {
    return textOf(this.payload);
  }

  /** The name of the rule that judges it. Check that this fits the payload. */
  get rule(): string | undefined {
    return this.request.rule ?? undefined;
  }

  get reference(): string | undefined {
    return this.request.reference ?? undefined;
  }
}

/** A certificate whose signatures support its `outcome`, which need not be an approval. */
export class VerifiedCertificate extends Question {
  readonly #proof: Portable<wire.Certificate>;

  /** @internal */
  constructor(proof: Portable<wire.Certificate>) {
    super(proof.open.body);
    this.#proof = proof;
  }

  get id(): wire.Id {
    return call<{ id: wire.Id }>("open", { open: this.request }).id;
  }

  get outcome(): wire.Outcome {
    return this.#proof.outcome;
  }

  /** The member who stopped it, if it was withdrawn by anyone but its opener. */
  get stopper(): string | undefined {
    return this.#remarks().stopper ?? undefined;
  }

  /** Why members rejected it, by their names. Escape the words before you show them. */
  get reasons(): Record<string, string> {
    return this.#remarks().reasons;
  }

  #remarks(): { stopper: string | null; reasons: Record<string, string> } {
    const certificate = { ...this.#proof, roster: undefined, clearance: undefined };
    return call("remarks", { certificate });
  }

  /** The whole proof, as `quorate verify` reads it. */
  toJSON(): Portable<wire.Certificate> {
    return this.#proof;
  }

  /** @internal */
  unlessHeld(clearance: wire.Clearance | null, reason: wire.Held | null): this {
    if (clearance && clearance !== "clear") throw new Held(this, clearance, reason as wire.Held);
    return this;
  }
}

/** A proof, or better the text of its file, since JavaScript rounds numbers above 2 ** 53. */
export type Saved<Proof> = string | Portable<Proof>;

/** Checks a chain that starts at epoch 1 or just after the trusted one. Gives its last epoch. */
export function verifyChain(chain: Saved<wire.Chain>, cluster: Cluster, pin: Pin): wire.Epoch {
  return verifySaved({ chain: asText(chain) }, cluster, pin).head;
}

export interface VerifyOptions {
  /**
   * Takes an approval whose receipt is by a node that has left. It is off because that key may be in
   * anyone's hands. Turn it on for old records, and never to pay. See
   * `journal/clients/bugs/m28-a-departed-nodes-receipt.md`.
   */
  allowDeparted?: boolean;
}

/**
 * Checks both. It throws `Held` for an approval that is held as of the chain's last epoch, and `Invalid`
 * if a key that could vote is revoked but the receipt does not say who voted. Then fetch it again.
 */
export function verifyCertificate(
  certificate: Saved<wire.Certificate>,
  chain: Saved<wire.Chain>,
  cluster: Cluster,
  pin: Pin,
  options: VerifyOptions = {},
): VerifiedCertificate {
  checkFields("the verifier's options", options, "allowDeparted");
  const departed = options.allowDeparted ? [] : cluster.retired_keys;
  const texts = { certificate: asText(certificate), chain: asText(chain), departed };
  const { clearance, held, certificate: verified } = verifySaved(texts, cluster, pin);
  return new VerifiedCertificate(verified).unlessHeld(clearance, held);
}

/** The trimming also takes off a byte order mark. */
const asText = (saved: unknown) =>
  typeof saved === "string" ? saved.trim() : encode(saved ?? null);

/** As the core read it. A second reading of the text could find what nobody signed. */
interface Verified {
  head: wire.Epoch;
  certificate: Portable<wire.Certificate>;
  clearance: wire.Clearance | null;
  held: wire.Held | null;
}

function verifySaved(texts: object, cluster: Cluster, pin: Pin) {
  const meant = pin === "any" ? { genesis: pin } : fieldsOf(pin);
  const fields = { ...texts, trust: trustOf(cluster), ...meant };
  return call<Verified>("verify_saved", fields);
}
