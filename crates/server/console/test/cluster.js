// A real cluster of five nodes, set up as in production: behind TLS and a token.

import { execFile } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const NODES = 5;
const MACHINE = "net/machines/127.0.0.1";
/** It may read `treasury`, and nothing else. */
export const SCOPED_TOKEN = randomUUID();
/** It may read everything, five times a second. */
export const SLOW_TOKEN = randomUUID();

const directory = await mkdtemp(join(tmpdir(), "quorate-console-"));
const env = {
  PATH: process.env.PATH,
  LC_ALL: "C.UTF-8",
  QUORATE_CLUSTER: "net/cluster.toml",
  QUORATE_HOME: "home",
  QUORATE_NO_REFERENCE: "1",
};

/** @type {(program: string, ...args: string[]) => Promise<string>} */
export const run = async (program, ...args) =>
  (await promisify(execFile)(program, args, { cwd: directory, env })).stdout;

/** @type {(name: string) => Promise<string>} */
export const read = async (name) => (await readFile(join(directory, name), "utf8")).trim();

/** @type {(name: string, text: string) => Promise<void>} */
export const write = (name, text) => writeFile(join(directory, name), text);

/** @type {(command: string, ...args: string[]) => Promise<string>} */
export const cluster = (command, ...args) =>
  run("quorate", "cluster", command, "--dir", MACHINE, ...args);

/**
 * Signs with the keys of everyone in `signers`, and returns the id that the command printed.
 * @param {string} signers
 * @param {string[]} args
 */
export async function as(signers, ...args) {
  const keys = signers.split(" ").flatMap((who) => ["--key", `${who}.key`]);
  const printed = await run("quorate", ...args, ...keys, "--yes", "--json");
  return /\b[0-9a-f]{80}\b/.exec(printed)?.[0] ?? "";
}

/** @param {number} port */
async function isFree(port) {
  const server = createServer().listen(port);
  const free = await once(server, "listening").then(
    () => true,
    () => false,
  );
  await once(server.close(), "close");
  return free;
}

/** @returns {Promise<number>} The first of enough free ports, below the ephemeral range. */
async function freePorts() {
  const first = randomInt(10_000, 20_000);
  const free = await Promise.all(Array.from({ length: 2 * NODES }, (_, at) => isFree(first + at)));
  return free.every(Boolean) ? first : freePorts();
}

/** Returns node 0's address. */
export async function start() {
  const port = await freePorts();
  const machine = `host = "127.0.0.1"\nzone = "here"\nnodes = ${NODES}\nbase_port = ${port}`;
  await writeFile(join(directory, "fleet.toml"), `threads = 1\n[[machine]]\n${machine}\n`);
  await run("quorate", "cluster", "found", "fleet.toml", "--out", "net");
  const credentials = join(directory, "credentials.toml");
  const slow = `[slow]\ntokens = ["${SLOW_TOKEN}"]\nread = ["*"]\nquota = { requests_per_s = 5 }\n`;
  await writeFile(
    credentials,
    `[auditor]\ntokens = ["${SCOPED_TOKEN}"]\nread = ["treasury"]\n${slow}`,
  );
  for (let node = 0; node < NODES; node++) {
    const file = `${MACHINE}/nodes/${node}/node.toml`;
    await writeFile(
      join(directory, file),
      `credentials_file = "${credentials}"\n${await read(file)}\n`,
    );
  }
  await cluster("up");
  await run(join(import.meta.dirname, "seed.sh"));
  return `https://127.0.0.1:${port + 1}`;
}

export async function stop() {
  await cluster("down");
  await rm(directory, { recursive: true });
}

/**
 * Runs `during` while node 0 is frozen, with its connections left open.
 * @param {() => Promise<void>} during
 */
export async function whileHung(during) {
  const pid = Number(/"pid":\s*(\d+)/.exec(await cluster("status", "--json"))?.[1]);
  process.kill(pid, "SIGSTOP");
  await during().finally(() => process.kill(pid, "SIGCONT"));
}
