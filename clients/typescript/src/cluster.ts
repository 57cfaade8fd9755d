import { TomlError, parse } from "smol-toml";
import { Invalid } from "./errors.js";
import type { Hash, PublicKey } from "./wire.js";

/** `cluster.toml`: what a client trusts, and where it starts. */
export interface Cluster {
  version: 1;
  network: Hash;
  fleet_genesis: Hash;
  nodes: { id: number; key: PublicKey; address: string }[];
  tls?: boolean;
  /** The only authorities to trust, in PEM. A browser uses its own. */
  ca?: string;
  ca_file?: string;
  token?: string;
  token_file?: string;
  retired_keys?: PublicKey[];
  distrusted_keys?: PublicKey[];
  restore?: Hash;
  orders_for?: Hash;
}

const isText = (it: unknown) => typeof it === "string";
const isNode = (it: Record<string, unknown>) => Number.isInteger(it.id) && isText(it.address);

// The core checks the keys and the hashes.
const FIELDS: Record<keyof Cluster, (value: unknown) => boolean> = {
  version: (it) => it === 1,
  network: isText,
  fleet_genesis: isText,
  nodes: (it) => Array.isArray(it) && it.length > 0 && it.every(isNode),
  tls: (it) => typeof it === "boolean",
  ca: isText,
  ca_file: isText,
  token: isText,
  token_file: isText,
  retired_keys: Array.isArray,
  distrusted_keys: Array.isArray,
  restore: isText,
  orders_for: isText,
};

/** It does not open the files that the text names, which an offline verifier may lack. */
export function parseCluster(toml: string): Cluster {
  const flawed = (why: string) => new Invalid(`the cluster file ${why}`);
  const fields = parseToml(toml);
  for (const name of ["version", "network", "fleet_genesis", "nodes", ...Object.keys(fields)]) {
    if (!Object.hasOwn(FIELDS, name)) throw flawed(`has an unknown field, ${name}`);
    if (!FIELDS[name as keyof Cluster](fields[name])) throw flawed(`has no valid ${name}`);
  }
  if (fields.token && fields.token_file) throw flawed("has both token and token_file");
  return fields as unknown as Cluster;
}

/** What a verifier knows beforehand. */
export function trustOf(cluster: Cluster): object {
  const { network, fleet_genesis, retired_keys = [], distrusted_keys = [] } = cluster;
  const nodes = [...cluster.nodes.map((it) => it.key), ...retired_keys];
  return { network, fleet_genesis, nodes, distrusted: distrusted_keys };
}

function parseToml(toml: string): Record<string, unknown> {
  try {
    return parse(toml.replace(/^\uFEFF/, ""));
  } catch (error) {
    // The parser's own message quotes the file, which may hold a token.
    throw error instanceof TomlError
      ? new Invalid(`the cluster file is not TOML at line ${error.line}`)
      : error;
  }
}
