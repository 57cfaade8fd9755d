import { Committee } from "./committee.js";
import { Invalid } from "./errors.js";
import type { Persistent } from "./waiting.js";
import type { Hash } from "./wire.js";

/** The genesis hash of each committee, by its name. A chain is read only once it is needed. */
export type Geneses = Readonly<Record<string, Hash>>;

export interface StreamOptions extends Persistent {
  /**
   * All other committees are passed over, since anyone can found one, and invite any key. With
   * `"any"`, each is trusted as the server first shows it, so do not pay from that.
   */
  pinned: readonly Committee[] | Geneses | "any";
}

/** As the core takes them. */
export function pinsOf({ pinned }: StreamOptions): object {
  if (pinned === "any") return {};
  const all: unknown[] = Object.values(Object(pinned) as object);
  if (all.length > 0 && all.every((it) => it instanceof Committee)) {
    return { pinned: all.map((it) => it.handle) };
  }
  if (all.length === 1 && Object.hasOwn(pinned, "genesis")) {
    throw new Invalid("`pinned` takes each genesis under its committee's name, as { NAME: HASH }");
  }
  // JSON would leave out a genesis that is `undefined`, and so unpin its committee.
  const areGeneses = !Array.isArray(pinned) && all.every((it) => typeof it === "string");
  if (all.length > 0 && areGeneses) return { geneses: pinned };
  throw new Invalid('`pinned` is a list of committees, their geneses by name, or "any"');
}
