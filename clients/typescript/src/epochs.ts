/** Members, configurations and epochs. */

import { newNonce } from "./bytes.js";
import { call } from "./core.js";
import { checkObject } from "./input.js";
import type { Changes, Config, Epoch, Hash, Member, PublicKey, Suspect } from "./wire.js";

export function voter(name: string, key: PublicKey, weight = 1): Member {
  return { name, key, weight, may_open: true };
}

/** A member who opens decisions and has no vote. */
export function opener(name: string, key: PublicKey): Member {
  return voter(name, key, 0);
}

/** Who founds a committee, and whatever else should differ from the defaults. */
export interface Founding extends Changes {
  members: readonly Member[];
}

export function firstConfig(founding: Founding): Config {
  checkObject("a founding", founding);
  const { members, ...changes } = founding;
  const plain = call<Config>("new_config", { members, threshold: changes.threshold ?? 0 });
  return call<Config>("change", { config: plain, changes });
}

/** What is left out stays as it was, a freeze too. A threshold at its default follows the default. */
export interface Succession extends Changes {
  /** Reported keys that were not stolen. */
  pardon?: readonly Suspect[];
}

/** The epoch that these changes make of `epoch`. A key that leaves with or during a freeze must be revoked. */
export function successor(epoch: Epoch, succession: Succession): Epoch {
  checkObject("the changes", succession);
  const { pardon = [], ...changes } = succession;
  const config = call<Config>("change", { config: epoch.config, changes });
  return call("successor", { epoch, config, pardon, nonce: newNonce() });
}

export function hashOf(epoch: Epoch): Hash {
  return call("epoch_hash", { epoch });
}
