// Numbers, times and payloads as text.

/** @type {[string, number][]} */
const UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1000],
];
const PAYLOAD_CHARS = 4096;

/** @type {(value: number) => string} */
export const number = (value) => value.toLocaleString("en");

/** @type {(value: number, noun: string) => string} */
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} ms */
export function duration(ms) {
  const [unit, size] = UNITS.find(([, size]) => ms >= size) ?? ["ms", 1];
  return `${number(Math.round((10 * ms) / size) / 10)} ${unit}`;
}

/** @param {number} ms Since 1970. */
export function relative(ms) {
  const ahead = ms - Date.now();
  const [unit, size] = UNITS.find(([, size]) => Math.abs(ahead) >= 2 * size) ?? ["s", 1000];
  const span = `${number(Math.round(Math.abs(ahead) / size))} ${unit}`;
  return ahead > 0 ? `in ${span}` : `${span} ago`;
}

/**
 * Text if it is UTF-8, with escapes for characters that could hide or reorder others; else hex.
 * @param {string} hex
 */
export function payload(hex) {
  const bytes = Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  let [text, form] = [hex, "hex"];
  try {
    text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true })
      .decode(bytes)
      .replace(/\\|(?![\n\t ])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, (hidden) =>
        hidden === "\\" ? "\\\\" : `\\u{${(hidden.codePointAt(0) ?? 0).toString(16)}}`,
      );
    form = "text";
  } catch {
    // It is not UTF-8, so it stays hex.
  }
  const cut = text.length > PAYLOAD_CHARS ? "the start, " : "";
  return {
    text: text.slice(0, PAYLOAD_CHARS),
    note: `${count(bytes.length, "byte")}; ${cut}as ${form}`,
  };
}
