/** Finds a policy's document by its hash. The page checks that hash again, so this is only a search. */

import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { call } from "../core.js";

export async function findPolicy(folder: string, hash: string): Promise<string | undefined> {
  for (const name of await readdir(folder)) {
    if (!name.endsWith(".toml")) continue;
    // A file that cannot be read, such as one that has just been removed, is not the one.
    const text = await readFile(join(folder, name), "utf8").catch(() => "");
    if (call("policy_hash", { text }) === hash) return text;
  }
  return undefined;
}
