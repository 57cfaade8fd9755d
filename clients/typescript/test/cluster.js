// A real cluster for one file of tests, started with the binary that QUORATE_BIN names.

import { execFile } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { Client, PrivateKey, voter } from "quorate";
import { loadCluster } from "quorate/node";

const NODES = 5;

async function isFree(port) {
  const server = createServer().listen(port, "127.0.0.1");
  const [{ status }] = await Promise.allSettled([once(server, "listening")]);
  await once(server.close(), "close");
  return status === "fulfilled";
}

/** Whether these ports are now ours. Other files of tests run at once, and bind theirs only later. */
async function claim(first) {
  // The kernel frees an abstract socket's name when this process ends.
  const lock = createServer().listen(`\0quorate-test-ports-${first}`).unref();
  const [{ status }] = await Promise.allSettled([once(lock, "listening")]);
  return status === "fulfilled";
}

/** The first of enough free ports, in a range where browsers refuse none. */
export async function freePorts() {
  const count = 2 * NODES;
  const first = 6_700 + count * randomInt(3_200 / count);
  if (!(await claim(first))) return freePorts();
  const free = await Promise.all(Array.from({ length: count }, (_, at) => isFree(first + at)));
  return free.every(Boolean) ? first : freePorts();
}

/** With `isGuarded` it is set up as in production, behind TLS and a token. */
export async function startCluster({ isGuarded = false, size = { nodes: NODES, shards: 4 } } = {}) {
  const folder = await mkdtemp(join(tmpdir(), "quorate-typescript-"));
  const env = { ...process.env, QUORATE_CLUSTER: "demo/cluster.toml", QUORATE_HOME: "home" };
  const run = async (program, ...rest) =>
    (await promisify(execFile)(program, rest.map(String), { cwd: folder, env })).stdout;
  const cli = (...rest) => run(resolve(process.env.QUORATE_BIN), ...rest);
  const directory = isGuarded ? "demo/machines/127.0.0.1" : "demo";
  const nodes = (command, ...rest) => cli("cluster", command, "--dir", directory, ...rest);
  const save = (name, text) => writeFile(join(folder, name), text);
  if (isGuarded) {
    const machine = `host = "127.0.0.1"\nzone = "here"\nnodes = ${NODES}`;
    await save(
      "fleet.toml",
      `threads = 1\n[[machine]]\n${machine}\nbase_port = ${await freePorts()}`,
    );
    await cli("cluster", "found", "fleet.toml", "--out", "demo");
  }
  const options = Object.entries({ ...size, threads: 1 }).map(([name, it]) => `--${name}=${it}`);
  await nodes("up", ...(isGuarded ? [] : options));
  const cluster = await loadCluster(join(folder, "demo/cluster.toml"));
  const client = new Client(cluster, { timeoutMs: 60_000 });
  after(async () => {
    await client.close();
    await nodes("down");
    await rm(folder, { recursive: true });
  });
  return { folder, run, cli, nodes, save, cluster, client };
}

export const alice = await PrivateKey.generate();
export const bob = await PrivateKey.generate("p256");
export const carol = await PrivateKey.generate();

/** Founds a committee of two of those three, under a new name. */
export function foundOn(client, more = {}, signers = []) {
  const keys = { alice, bob, carol };
  const members = Object.entries(keys).map(([name, key]) => voter(name, key.publicKey));
  const founders = [...Object.values(keys), ...signers];
  return client.found(`c${randomUUID().slice(-12)}`, { members, threshold: 2, ...more }, founders);
}

export async function approved(committee, payload, ...voters) {
  const decision = await committee.open({ payload, noReference: true }, voters[0]);
  for (const each of voters) await decision.vote("approve", each);
  return decision;
}

/** The next value of a stream that is wanted. The stream stays open. */
export async function first(stream, isWanted) {
  for (;;) {
    const { value } = await stream.next();
    if (isWanted(value)) return value;
  }
}
