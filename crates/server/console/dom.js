// Builds elements. Nothing here parses markup, so whatever a node sends stays text.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<Omit<HTMLElementTagNameMap[Tag], "autocomplete">>} properties That one has more
 *   values than tsc can list.
 * @param {Content[]} content
 */
export function el(tag, properties, ...content) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...nodes(content));
  return element;
}

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
export function nodes(content) {
  if (Array.isArray(content)) return content.flatMap(nodes);
  if (content === false || content === null || content === undefined) return [];
  return [content instanceof Node ? content : String(content)];
}

/** @type {(className: string, ...content: Content[]) => HTMLElement} */
export const div = (className, ...content) => el("div", { className }, content);

/** @type {(...content: Content[]) => HTMLElement} */
export const muted = (...content) => el("span", { className: "muted" }, content);

/** @type {(tone: Tone, ...content: Content[]) => HTMLElement} */
export const badge = (tone, ...content) => el("span", { className: `badge ${tone}` }, content);

/** @type {(tone: Tone, ...content: Content[]) => HTMLElement} */
export const notice = (tone, ...content) =>
  el("p", { className: `notice ${tone}`, role: "status" }, content);

/** @type {(text: string) => HTMLElement} */
export const empty = (text) => el("p", { className: "empty" }, text);

/** @type {(label: string, onclick: () => void) => HTMLButtonElement} */
export const button = (label, onclick) => el("button", { type: "button", onclick }, label);

/** @type {(title: string, tools: Content, ...content: Content[]) => HTMLElement} */
export const card = (title, tools, ...content) =>
  el("section", { className: "card" }, div("card-head", el("h2", {}, title), tools), content);

/** @type {(label: string, value: Content, note: Content) => HTMLElement} */
export const tile = (label, value, note) =>
  div("tile", muted(label), el("strong", {}, value), muted(note));

/**
 * The start of a hash, id or key. Hovering shows all of it.
 * @type {(text: string) => HTMLElement}
 */
export const short = (text) => el("code", { title: text }, text.slice(0, text.indexOf(":") + 13));

/** @type {(label: string, value: number, needed: number) => HTMLElement} */
export const meter = (label, value, needed) =>
  div("meter", el("progress", { max: needed, value, ariaLabel: label }), `${value}/${needed}`);

/** @type {(headings: string[], rows: Content[][]) => HTMLElement} */
export function table(headings, rows) {
  /** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
  const row = (tag, cells) =>
    el(
      "tr",
      {},
      cells.map((cell) => el(tag, {}, cell)),
    );
  const body = el(
    "tbody",
    {},
    rows.map((cells) => row("td", cells)),
  );
  return div("scroll", el("table", {}, el("thead", {}, row("th", headings)), body));
}

/**
 * Fills `slot` with what `load` gives, or with why it failed. Only the latest call takes effect.
 * @param {HTMLElement} slot
 * @param {() => Promise<Content>} load
 */
export function fill(slot, load) {
  const turn = Symbol();
  latest.set(slot, turn);
  slot.ariaBusy = "true";
  /** @param {unknown} error */
  const failure = (error) => {
    const message = error instanceof Error ? error.message : String(error);
    return notice(
      "bad",
      message,
      button("Retry", () => fill(slot, load)),
    );
  };
  void load()
    .catch(failure)
    .then((content) => {
      if (latest.get(slot) !== turn) return;
      slot.replaceChildren(...nodes(content));
      slot.ariaBusy = null;
    });
  return slot;
}

/** @type {WeakMap<HTMLElement, symbol>} */
const latest = new WeakMap();
