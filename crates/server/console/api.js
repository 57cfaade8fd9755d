// Reads from the node that served this page.

/** A vote makes no event, so a page is read again this often even without one. */
export const REFRESH_MS = 4000;
/** A node answers within about 2 s, plus any `wait_ms`. One that takes this long is not answering. */
const PATIENCE_MS = 6000;
/** The node's own words ask for a retry, which the console does by itself. */
const BUSY = "this node is overloaded, or too few of the others answer it";
const RATE = "requests_per_s";
/** Each refusal adds another, so the turns slow down to any rate. */
const TURN_MS = 100;
const PROPOSAL_PAGE = 200;
const PROPOSAL_PAGES = 25;

/** @type {(ms: number) => Promise<void>} */
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A read that gave no reply. */
export class Failure extends Error {
  /**
   * @param {string} message
   * @param {string} code The API's code, or "no_answer".
   */
  constructor(message, code) {
    super(message);
    this.code = code;
  }
}

/** @type {(error: unknown, ...codes: string[]) => boolean} */
export const failedWith = (error, ...codes) =>
  error instanceof Failure && codes.includes(error.code);

/**
 * @template T
 * @param {string} path Under /v1.
 * @param {Query} parameters Null ones are left out.
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function get(path, parameters, signal) {
  for (;;) {
    if (nextTurnMs > Date.now()) await takeTurn();
    try {
      return await getOnce(path, parameters, signal);
    } catch (error) {
      if (!failedWith(error, RATE)) throw error;
      nextTurnMs = Math.max(nextTurnMs, Date.now()) + TURN_MS;
    }
  }
}

/** Once the credential's rate has refused a read, reads take turns until none is left waiting. */
let nextTurnMs = 0;

function takeTurn() {
  nextTurnMs += TURN_MS;
  return pause(nextTurnMs - TURN_MS - Date.now());
}

/**
 * @template T
 * @param {string} path
 * @param {Query} parameters
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
async function getOnce(path, parameters, signal) {
  // The origin leaves out any password in the page's address, which `fetch` would reject.
  const url = new URL(`/v1/${path}`, location.origin);
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== null && value !== undefined) url.searchParams.set(name, String(value));
  }
  const timeout = AbortSignal.timeout(PATIENCE_MS + Number(parameters.wait_ms ?? 0));
  /** @type {Response | undefined} */
  let response;
  /** @type {unknown} */
  let body;
  try {
    response = await fetch(url, {
      signal: AbortSignal.any([signal, timeout]),
      cache: "no-store",
      headers: { "quorate-understands": "holds, reasons" },
    });
    body = await response.json();
  } catch {
    const status = response?.ok === false ? ` (HTTP ${response.status})` : "";
    throw new Failure(`this node does not answer${status}`, "no_answer");
  }
  if (response.ok) return /** @type {T} */ (body);
  const { message, code, details } =
    /** @type {{message: string, code: string, details?: {name?: string}}} */ (body);
  if (details?.name === RATE) throw new Failure(message, RATE);
  throw new Failure(["busy", "not_admitted"].includes(code) ? BUSY : message, code);
}

/**
 * Open proposals: of one committee, or of all that the credential may read.
 * @param {Among & {pages?: number}} among
 * @param {AbortSignal} signal
 */
export async function openProposals({ committee, key, alarming, pages = PROPOSAL_PAGES }, signal) {
  const path = committee ? `committees/${encodeURIComponent(committee)}/proposals` : "proposals";
  /** @type {ProposalView[]} */
  const proposals = [];
  /** @type {Set<number>} */
  const unreachable = new Set();
  /** @type {string | null} */
  let after = null;
  do {
    /** @type {Proposals} */
    const page = await get(path, { key, alarming, after, limit: PROPOSAL_PAGE }, signal);
    proposals.push(...page.proposals);
    page.unreachable?.forEach((shard) => unreachable.add(shard));
    after = page.next;
  } while (after !== null && (pages -= 1) > 0);
  return { proposals, unreachable, isCut: after !== null };
}

/** @param {Link} link */
export function epochOf(link) {
  if ("genesis" in link) return link.genesis.epoch;
  if ("stop" in link) return link.stop.epoch;
  if ("rotation" in link) return link.rotation.proposal.body.next;
  throw new Error("an epoch was made in a way that is unknown to this console");
}

/** @type {(items: Items) => Item[]} */
export const itemsOf = ({ proposals, decisions }) => [...proposals, ...decisions];

/** @type {(item: Item) => Outcome} */
export const outcomeOf = (item) => ("proposal" in item ? item.outcome : item.tally.outcome);

/**
 * The earliest time at which a proposal executes, while it waits out its delay.
 * @type {(view: ProposalView) => number | null}
 */
export const executesAt = ({ outcome, lock }) =>
  outcome === "open" && lock?.approved_ms ? lock.approved_ms + lock.delay_ms : null;

/**
 * All that decides the clearance of an approval. A hold can begin and end within one epoch.
 * @type {(live: LiveEpoch) => string}
 */
export const standingOf = (live) => `${live.generation_id} ${live.epoch} ${live.revocation}`;

/** One committee's routes. */
export class Committee {
  /** @type {Map<string, Promise<unknown>>} */
  #unchanging = new Map();
  /** @type {Cursor | null} */
  #cursor = null;
  /** @type {string | null} */
  #generation = null;

  /**
   * @param {string} name
   * @param {AbortSignal} signal
   */
  constructor(name, signal) {
    this.name = name;
    this.signal = signal;
  }

  /**
   * @template T
   * @param {string} path
   * @param {Query} parameters
   * @returns {Promise<T>}
   */
  get(path, parameters = {}) {
    return get(`committees/${encodeURIComponent(this.name)}${path}`, parameters, this.signal);
  }

  async live() {
    /** @type {LiveEpoch} */
    const live = await this.get("");
    // A shard that has gone back may give an epoch's number out again.
    const generation = `${live.generation} ${live.generation_id}`;
    if (generation !== (this.#generation ?? generation)) this.#unchanging.clear();
    this.#generation = generation;
    return live;
  }

  /**
   * Reads something that never changes, once in each generation.
   * @template T
   * @param {string} label
   * @param {() => Promise<T>} read
   */
  once(label, read) {
    const value = /** @type {Promise<T>} */ (this.#unchanging.get(label) ?? read());
    this.#unchanging.set(label, value);
    value.catch(() => this.#unchanging.delete(label));
    return value;
  }

  /**
   * The links of epochs `first` to `last`. A node may cut a page short.
   * @param {number} first
   * @param {number} last
   * @param {string} hash That of the last, on a page that does not read the live epoch.
   */
  links(first, last, hash = "") {
    return this.once(`links ${first} ${last} ${hash}`, async () => {
      /** @type {Link[]} */
      const links = [];
      for (let from = first; from <= last; from = first + links.length) {
        /** @type {{links: Link[]}} */
        const page = await this.get("/chain", { from, limit: last - from + 1, times: "true" });
        links.push(...page.links);
      }
      return links;
    });
  }

  /**
   * @param {number} number
   * @param {string} [hash]
   */
  async epoch(number, hash) {
    return epochOf(/** @type {Link} */ ((await this.links(number, number, hash))[0]));
  }

  /**
   * What a decision's opener signed.
   * @param {string} id
   */
  request(id) {
    return this.once(`request ${id}`, async () => {
      /** @type {{open: {body: Open}}} */
      const certificate = await this.get(`/decisions/${id}/certificate`);
      return certificate.open.body;
    });
  }

  /**
   * When the shard logged the last vote on a decision that has ended.
   * @param {string} id
   */
  lastVoteMs(id) {
    return this.once(`last vote ${id}`, async () => {
      /** @type {{voted_ms?: number[]}} */
      const { voted_ms } = await this.get(`/decisions/${id}/certificate`, { times: "true" });
      return voted_ms && Math.max(...voted_ms);
    });
  }

  /**
   * Returns at the committee's next event, or when the time is up.
   * @param {number} waitMs
   */
  async nextEvent(waitMs) {
    const after = this.#cursor;
    this.#cursor = null;
    /** @type {Events} */
    const page = await this.get("/events", { ...after, wait_ms: waitMs });
    this.#cursor = page.cursor;
    return page;
  }
}

/** The committees that one page meets, so that each reads what never changes once. */
export class Committees {
  /** @type {Map<string, Committee>} */
  #met = new Map();

  /** @param {AbortSignal} signal */
  constructor(signal) {
    this.signal = signal;
  }

  /** @param {string} name */
  named(name) {
    const committee = this.#met.get(name) ?? new Committee(name, this.signal);
    this.#met.set(name, committee);
    return committee;
  }
}
