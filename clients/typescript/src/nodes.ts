import type { Cluster } from "./cluster.js";
import { Invalid } from "./errors.js";
import type { NetworkView } from "./wire.js";

const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Where the nodes are: those of the cluster file at first, and then those of the roster. */
export class Nodes {
  /** The origin that is tried next. */
  current: string;
  readonly #alwaysTls: boolean;
  #origins: Map<number, string>;
  /** The file's only origin may be a balancer's, until a node lists it as its own. */
  #balancer: string | undefined;
  readonly #isShared: boolean;
  #listed = new Map<number, string>();
  #rosterVersion = -1;

  constructor(cluster: Cluster, gateway: string | undefined) {
    this.#alwaysTls = Boolean(cluster.ca) || Boolean(cluster.tls);
    const origins = cluster.nodes.map(({ id, address }) => [id, this.#originOf(address)] as const);
    this.#origins = new Map(gateway === undefined ? origins : [[0, secureOrigin(gateway)]]);
    this.current = this.#any();
    this.#balancer = this.count === 1 ? this.current : undefined;
    this.#isShared = this.#origins.size > 1;
  }

  get count(): number {
    return new Set(this.#origins.values()).size;
  }

  /** Requests that fail on one node together must not each skip another. */
  leave(origin: string): void {
    const order = [...new Set(this.#origins.values())];
    if (origin !== this.current) return;
    this.current = order[(order.indexOf(origin) + strideOf(order.length)) % order.length] ?? origin;
  }

  /**
   * The file's address for a node stands until that node moves, since it may be a tunnel's. One that all its
   * nodes share is a balancer's, and serves for new nodes too. That of its only node may be, so it is kept.
   */
  follow({ nodes, roster_version, next_node }: NetworkView): void {
    const listed = new Map(nodes.map((it) => [it.id, it.client_address]));
    if (roster_version <= this.#rosterVersion || listed.size === 0) return;
    const isOwn = (address: string) => this.#originOf(address) === this.#balancer;
    if (this.#balancer && [...listed.values()].some(isOwn)) this.#balancer = undefined;
    if (this.#balancer && this.#isShared) return;
    // The file may name nodes that are newer than this view.
    const origins = new Map([...this.#origins].filter(([id]) => listed.has(id) || id >= next_node));
    for (const [id, address] of listed) {
      const hasMoved = (this.#listed.get(id) ?? address) !== address;
      if (hasMoved || !origins.has(id)) origins.set(id, this.#originOf(address));
    }
    if (this.#balancer) origins.set(-1, this.#balancer);
    [this.#origins, this.#listed, this.#rosterVersion] = [origins, listed, roster_version];
    if (![...origins.values()].includes(this.current)) this.current = this.#any();
  }

  #any(): string {
    return [...this.#origins.values()][Math.floor(Math.random() * this.#origins.size)] ?? "";
  }

  /** Nothing leaves this machine in clear text, whatever the file or a node's map says. */
  #originOf(address: string): string {
    const isPlain = !this.#alwaysTls && LOOPBACK.test(urlOf(`http://${address}`).hostname);
    return urlOf(`${isPlain ? "http" : "https"}://${address}`).origin;
  }
}

/**
 * How far on the next node is. Nodes with adjacent ids share a machine, and fail together. The golden
 * section keeps any few steps far apart, and with no common factor they reach every node.
 */
function strideOf(count: number): number {
  const gcd = (a: number, b: number): number => (b === 0 ? a : gcd(b, a % b));
  let stride = Math.max(1, Math.floor(0.382 * count));
  while (gcd(stride, count) !== 1) stride += 1;
  return stride;
}

export function secureOrigin(text: string): string {
  const { protocol, hostname, origin } = urlOf(text);
  if (protocol === "https:" || (protocol === "http:" && LOOPBACK.test(hostname))) return origin;
  throw new Invalid(`${text} must use https`);
}

function urlOf(text: string): URL {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url && url.href === `${url.origin}/`) return url;
  throw new Invalid(`${text} is not a scheme, a host and a port`);
}
