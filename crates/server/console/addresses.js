// The console's own addresses. All that a page shows is named by its address, so each can be shared.

/** @type {(committee: string, ...parts: (string | number)[]) => string} */
export const committeeAddress = (committee, ...parts) =>
  ["#/committees", ...[committee, ...parts].map(encodeURIComponent)].join("/");

/** @type {(text: string) => string} */
export const searchAddress = (text) => (text ? `#/?q=${text}` : "#/");

/**
 * The present address, with one parameter changed.
 * @param {string} name
 * @param {string | number | null} value Null leaves it out.
 */
export function addressWith(name, value) {
  const { path, query } = presentAddress();
  if (value === null) query.delete(name);
  else query.set(name, String(value));
  return `#${path}${query.size > 0 ? "?" : ""}${query.toString()}`;
}

export function presentAddress() {
  const [path, query] = location.hash.slice(1).split("?");
  return { path: path || "/", query: new URLSearchParams(query) };
}

/**
 * A positive whole number from the address, if it has one by that name.
 * @param {URLSearchParams} query
 * @param {string} name
 */
export function numberIn(query, name) {
  const value = Number(query.get(name));
  return Number.isSafeInteger(value) && value > 0 ? value : undefined;
}

/** @type {(query: URLSearchParams, name: string) => string | null} */
export const idIn = (query, name) => /^[0-9a-f]{80}$/i.exec(query.get(name) ?? "")?.[0] ?? null;
