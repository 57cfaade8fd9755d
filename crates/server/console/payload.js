// A payload as its signer must see it: all of it, and nothing invisible.

import { el } from "./dom.js";

const NEEDS_ESCAPE = new RegExp(
  [
    // Controls, direction marks, fillers, unassigned code points, and every space but the plain one.
    String.raw`(?![\n ])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]`,
    // Letters, marks and symbols whose glyph is blank.
    String.raw`[\u2800\ufffc\u{13441}\u{13442}\u{16fe4}\u{1d159}]`,
    // A mark with no letter to sit on, or on a pile that could cover other lines.
    String.raw`(?<=^|[\p{C}\p{Z}]|\p{M}{4})\p{M}`,
    // Space at the end of a line, and line breaks that leave nothing to see.
    String.raw` (?=\n|$)|\n$|(?<=^|\n\n)\n`,
    // Text that only looks like an escape.
    String.raw`\\(?=u\{)`,
  ]
    .map((pattern) => `(?:${pattern})`)
    .join("|"),
  "gu",
);
const RIGHT_TO_LEFT =
  /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

/** @type {(hex: string) => Uint8Array} */
const bytesOf = (hex) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/**
 * Null if the payload is not UTF-8.
 * @param {string} hex
 */
export function textOf(hex) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytesOf(hex));
  } catch {
    return null;
  }
}

/**
 * A row that ended inside an amount would show a smaller one. A browser breaks a word only in a row that
 * has no other place for a break, so this offers one before each word that has a digit.
 * @type {(text: string) => Content}
 */
const unbroken = (text) =>
  text
    .split(/([\p{N}\w.,']+)/u)
    .map((part, at) => (at % 2 && /\p{N}/u.test(part) ? [el("wbr", {}), part] : part));

/**
 * The text, with a marked escape in place of each character that would not be seen.
 * @param {string} text
 */
export function visible(text) {
  /** @type {Content[]} */
  const parts = [];
  let shown = 0;
  for (const { 0: hidden, index } of text.matchAll(NEEDS_ESCAPE)) {
    const escape = `\\u{${(hidden.codePointAt(0) ?? 0).toString(16)}}`;
    parts.push(unbroken(text.slice(shown, index)), el("mark", {}, escape));
    shown = index + hidden.length;
  }
  return [parts, unbroken(text.slice(shown))];
}

/**
 * Whether a browser draws some of the text in another order than that of its bytes.
 * @param {string} text
 */
export const isReordered = (text) => RIGHT_TO_LEFT.test(text);
