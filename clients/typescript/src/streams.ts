import { Committee } from "./committee.js";
import type { Handle } from "./core.js";
import { Invalid } from "./errors.js";
import type { Persistent } from "./waiting.js";

export interface StreamOptions extends Persistent {
  /**
   * All other committees are passed over, since anyone can found one, and invite any key. With
   * `"any"`, each is trusted as the server first shows it, so do not pay from that.
   */
  pinned: readonly Committee[] | "any";
}

export function handlesOf({ pinned }: StreamOptions): Handle[] | null {
  if (pinned === "any") return null;
  if (!Array.isArray(pinned) || !pinned.length || !pinned.every((it) => it instanceof Committee)) {
    throw new Invalid('`pinned` is a list of committees, or "any"');
  }
  return pinned.map((it) => it.handle);
}
