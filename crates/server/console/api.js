// Reads from the node that served this page.

/**
 * @template T
 * @param {string} path Under /v1.
 * @param {Record<string, string | number | null>} parameters Null ones are left out.
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function get(path, parameters, signal) {
  // The origin leaves out any password in the page's address, which `fetch` would reject.
  const url = new URL(`/v1/${path}`, location.origin);
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== null) url.searchParams.set(name, String(value));
  }
  const response = await fetch(url, { signal });
  /** @type {unknown} */
  const body = await response.json();
  if (!response.ok) throw new Error(/** @type {{message: string}} */ (body).message);
  return /** @type {T} */ (body);
}

/** @type {(link: Link) => Epoch} */
export const epochOf = (link) =>
  "genesis" in link ? link.genesis.epoch : link.rotation.proposal.body.next;

/** One committee's routes. */
export class Committee {
  /** @type {Map<number, Promise<Epoch>>} */
  #epochs = new Map();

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
   * @param {Record<string, string | number | null>} parameters
   * @returns {Promise<T>}
   */
  get(path, parameters = {}) {
    return get(`committees/${encodeURIComponent(this.name)}${path}`, parameters, this.signal);
  }

  /**
   * The links of epochs `first` to `last`. A node may cut a page short.
   * @param {number} first
   * @param {number} last
   */
  async links(first, last) {
    /** @type {Link[]} */
    const links = [];
    for (let from = first; from <= last; from = first + links.length) {
      /** @type {{links: Link[]}} */
      const page = await this.get("/chain", { from, limit: last - from + 1 });
      links.push(...page.links);
    }
    return links;
  }

  /**
   * Epochs never change, so each is fetched once.
   * @param {number} number
   */
  epoch(number) {
    const fetched = async () =>
      epochOf(/** @type {Link} */ ((await this.links(number, number))[0]));
    const epoch = this.#epochs.get(number) ?? fetched();
    this.#epochs.set(number, epoch);
    epoch.catch(() => this.#epochs.delete(number));
    return epoch;
  }
}
