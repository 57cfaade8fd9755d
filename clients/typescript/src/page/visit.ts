import type { Client, Committee, Geneses, Signer } from "../index.js";
import type { Content } from "./dom.js";

/** What a view is given. */
export interface Visit {
  client: Client;
  network: string;
  pins: Geneses;
  /** It is verified against its pin. One that has none is refused. */
  committee: (name: string) => Promise<Committee>;
  /** Asks the page's server for these policies, and says whether it had any of them. */
  fetchPolicies: (hashes: readonly string[]) => Promise<boolean>;
  /** It aborts when the person leaves the view. */
  signal: AbortSignal;
  show: (...content: Content[]) => void;
  /** Draws the view afresh, at another address if one is given. */
  go: (address?: string) => void;
}

export interface MemberVisit extends Visit {
  signer: Signer;
}
