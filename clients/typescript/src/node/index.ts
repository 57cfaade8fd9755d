/** What needs files, and so Node.js. */

import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import {
  type Cluster,
  type Credentials,
  READ_FILES,
  checkCluster,
  parseCluster,
} from "../cluster.js";
import { call } from "../core.js";
import { Invalid, messageOf } from "../errors.js";
import { PrivateKey } from "../keys.js";
import type { Geneses } from "../streams.js";

/** Reads `cluster.toml`, and the authorities and the token that it names. A client follows changes of those two. */
export async function loadCluster(path: string): Promise<Cluster> {
  const { ca_file, token_file, ...cluster } = parseCluster(await readFile(path, "utf8"));
  const folder = resolve(dirname(path));
  const again = () => {
    const found: Credentials = {};
    if (ca_file) found.ca = readFileSync(resolve(folder, ca_file), "utf8");
    if (token_file) found.token = readToken(resolve(folder, token_file));
    checkCluster({ ...cluster, ...found });
    return found;
  };
  const first = again();
  return {
    ...cluster,
    ...first,
    ...((ca_file ?? token_file) && { [READ_FILES]: { first, again } }),
  };
}

/** A node's file has several while its token is being changed, and may have comments. */
function readToken(path: string): string {
  const lines = readFileSync(path, "utf8")
    .split("\n")
    .map((it) => it.replace(/\s#.*/, "").trim());
  const token = lines.find((it) => /[a-z\d]/i.test(it) && !/^(#|;|\/\/)/.test(it));
  if (!token) throw new Invalid(`${path} holds no token`);
  return token;
}

/** Reads `{"NAME": "GENESIS"}`, as `quorate committee pin --json` prints it. */
export async function loadPins(path: string): Promise<Geneses> {
  try {
    return call<Geneses>("read_pins", { text: (await readFile(path, "utf8")).trim() });
  } catch (cause) {
    throw new Invalid(`cannot read pins from ${path}: ${messageOf(cause)}`);
  }
}

/** Reads a PKCS#8 or SEC1 file in PEM, such as `quorate key generate` writes. */
export async function loadKey(path: string, passphrase = ""): Promise<PrivateKey> {
  // The error of a missing file would print it.
  if (path.includes("PRIVATE KEY")) throw new Invalid("give the path of the key, not its text");
  const key = (await readFile(path, "utf8")).trim();
  try {
    if (key.includes("OPENSSH")) throw new Error("this client does not read OpenSSH's format");
    if (!key.includes("PRIVATE KEY")) throw new Error("it holds no private key in PEM");
    if (key.includes("ENCRYPTED") && !passphrase) throw new Error("it needs a passphrase");
    const der = createPrivateKey({ key, passphrase }).export({ type: "pkcs8", format: "der" });
    return await PrivateKey.fromPkcs8(der);
  } catch (cause) {
    throw new Invalid(`cannot read a private key from ${path}: ${messageOf(cause)}`, { cause });
  }
}
