import { TomlError, parse } from "smol-toml";
import { Invalid } from "./errors.js";
import { checkObject } from "./input.js";
import type { Hash, PublicKey } from "./wire.js";

/** The key under which `loadCluster` leaves a way to read the authorities and the token again. */
export const READ_FILES = Symbol("readFiles");

export type Credentials = Pick<Cluster, "ca" | "token">;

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
  [READ_FILES]?: { first: Credentials; again(): Credentials };
}

type Fields = Record<string, unknown>;
type Checks<T> = Record<keyof T & string, (value: unknown) => boolean>;

const isText = (it: unknown) => typeof it === "string" && it !== "";
const isHash = (it: unknown) => typeof it === "string" && /^[\da-f]{64}$/i.test(it);

// The core checks the keys.
const NODE_FIELDS: Checks<Cluster["nodes"][number]> = {
  id: Number.isInteger,
  key: isText,
  address: isText,
};

const FIELDS: Checks<Cluster> = {
  version: (it) => it === 1,
  network: isHash,
  fleet_genesis: isHash,
  nodes: (it) => Array.isArray(it) && it.length > 0,
  tls: (it) => typeof it === "boolean",
  // Node.js takes an empty one for none, and trusts all of its own authorities.
  ca: (it) => typeof it === "string" && it.includes("-----BEGIN CERTIFICATE-----"),
  ca_file: isText,
  token: isText,
  token_file: isText,
  retired_keys: Array.isArray,
  distrusted_keys: Array.isArray,
  restore: isHash,
  orders_for: isHash,
};

function check(what: string, value: unknown, checks: Checks<Fields>, required: string[]): void {
  checkObject(what, value);
  const fields = value as Fields;
  const given = Object.keys(fields).filter((name) => fields[name] !== undefined);
  for (const name of [...given, ...required]) {
    if (!Object.hasOwn(checks, name)) throw new Invalid(`${what} has an unknown field, ${name}`);
    if (!checks[name]?.(fields[name])) throw new Invalid(`${what} has no valid ${name}`);
  }
}

/** One that a program has put together is held to the same rules as a file. */
export function checkCluster(value: unknown): Cluster {
  check("the cluster file", value, FIELDS, ["version", "network", "fleet_genesis", "nodes"]);
  const cluster = value as Cluster;
  // In TOML, a line at the file's end belongs to the last node.
  for (const node of cluster.nodes) {
    check("a node of the cluster file", node, NODE_FIELDS, Object.keys(NODE_FIELDS));
  }
  if (cluster.token && cluster.token_file) {
    throw new Invalid("the cluster file has both token and token_file");
  }
  return cluster;
}

/** It does not open the files that the text names, which an offline verifier may lack. */
export function parseCluster(toml: string): Cluster {
  return checkCluster(parseToml(toml));
}

/** What a verifier knows beforehand. */
export function trustOf(cluster: Cluster): object {
  const { network, fleet_genesis, retired_keys = [], distrusted_keys = [] } = checkCluster(cluster);
  const nodes = [...cluster.nodes.map((it) => it.key), ...retired_keys];
  return { network, fleet_genesis, nodes, distrusted: distrusted_keys };
}

/** Whose attestations a payer takes. */
export function fleetOf({ network, restore, nodes, retired_keys = [] }: Cluster): object {
  const keys = nodes.map((it) => [it.id, it.key]);
  return { id: restore ?? network, nodes: keys, retired: retired_keys };
}

function parseToml(toml: string): Fields {
  try {
    return parse(toml.replace(/^\uFEFF/, ""));
  } catch (error) {
    // The parser's own message quotes the file, which may hold a token.
    throw error instanceof TomlError
      ? new Invalid(`the cluster file is not TOML at line ${error.line}`)
      : error;
  }
}
