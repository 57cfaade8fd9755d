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
  for (const node of nodes(content)) element.append(node);
  return element;
}

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
function nodes(content) {
  if (Array.isArray(content)) return content.flatMap(nodes);
  if (content === false || content === null || content === undefined) return [];
  return [content instanceof Node ? content : String(content)];
}

/** @type {(selector: string) => HTMLElement} */
export const part = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/**
 * Names an element, so that `patch` knows it again when others come and go around it.
 * @param {string} key
 * @param {HTMLElement} element
 */
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

/** @type {(className: string, ...content: Content[]) => HTMLElement} */
export const div = (className, ...content) => el("div", { className }, content);

/** @type {(...content: Content[]) => HTMLElement} */
export const muted = (...content) => el("span", { className: "muted" }, content);

/** @type {(href: string, ...content: Content[]) => HTMLElement} */
export const link = (href, ...content) => el("a", { href }, content);

/** @type {(tone: Tone, ...content: Content[]) => HTMLElement} */
export const badge = (tone, ...content) => el("span", { className: `badge ${tone}` }, content);

/** @type {(tone: Tone, ...content: Content[]) => HTMLElement} */
export const notice = (tone, ...content) =>
  el("p", { className: `notice ${tone}`, role: "status" }, content);

/** @type {(text: string) => HTMLElement} */
export const empty = (text) => el("p", { className: "empty" }, text);

/** @type {(heading: Content, ...beside: Content[]) => HTMLElement} */
export const title = (heading, ...beside) =>
  div("title", el("h1", { tabIndex: -1 }, heading), beside);

/** @type {(heading: string, tools: Content, ...content: Content[]) => HTMLElement} */
export const card = (heading, tools, ...content) =>
  el("section", { className: "card" }, div("card-head", el("h2", {}, heading), tools), content);

/** @type {(label: string, value: Content, note: Content) => HTMLElement} */
export const tile = (label, value, note) =>
  div("tile", muted(label), el("strong", {}, value), muted(note));

/** @type {(...content: Content[]) => HTMLElement} */
export const code = (...content) => el("code", {}, content);

/**
 * The start of a hash or id. Hovering shows all of it.
 * @type {(text: string) => HTMLElement}
 */
export const short = (text) => el("code", { title: text }, text.slice(0, 12));

/**
 * One element with its label, so that a narrow screen cannot wrap them apart.
 * @type {(label: string, value: number, needed: number) => HTMLElement}
 */
export const meter = (label, value, needed) =>
  div(
    "meter",
    muted(label),
    el("progress", { max: needed, value, ariaLabel: label }),
    `${value}/${needed}`,
  );

/**
 * A link to another part of a list. With nowhere to go it stays, so that it keeps the focus.
 * @type {(label: string, href: string | false | null) => HTMLElement}
 */
export const step = (label, href) =>
  el("a", { className: "button", ...(href ? { href } : { tabIndex: -1, ariaDisabled: "true" }) }, [
    label,
  ]);

/** @type {(position: Content, ...steps: Content[]) => HTMLElement} */
export const pager = (position, ...steps) => div("pager", muted(position), steps);

/** @type {(rows: [string, Content][]) => HTMLElement} */
export const fields = (rows) =>
  el(
    "dl",
    {},
    rows.map(([label, value]) => value !== false && [el("dt", {}, label), el("dd", {}, value)]),
  );

/**
 * On a narrow screen each row becomes a block, in which a cell carries its own heading.
 * @param {string[]} headings
 * @param {Content[][]} rows The first cell names its row.
 */
export function table(headings, rows) {
  /** @type {(content: Content, column: number) => HTMLElement} */
  const cell = (content, column) => {
    const element = el("td", {}, content);
    element.dataset.heading = headings[column];
    return element;
  };
  const head = headings.map((heading) => el("th", {}, heading));
  const body = rows.map((cells) => {
    const row = el("tr", {}, cells.map(cell));
    return keyed(row.firstChild?.textContent ?? "", row);
  });
  return el("table", {}, el("thead", {}, el("tr", {}, head)), el("tbody", {}, body));
}

/** @type {(error: unknown) => string} */
export const reason = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Stands for a part of a page that could not be read.
 * @param {string} why
 * @param {string} [what]
 */
export function notKnown(why, what) {
  const element = notice("warn", `${what ? `${what} are not` : "Not"} known: ${why}.`);
  element.classList.add("unread");
  return element;
}

/**
 * What `load` gives, or why that is not known. The rest of the page can still be shown.
 * @param {() => Promise<Content>} load
 * @returns {Promise<Content>}
 */
export const attempt = (load) =>
  load().catch((/** @type {unknown} */ error) => notKnown(reason(error)));
