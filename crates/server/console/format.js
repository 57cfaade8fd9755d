// Numbers and times as text. Nothing is rounded, so two values that differ never read the same.

/** @type {[string, number][]} */
const UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1000],
  ["ms", 1],
];
const TIME = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });

/** @type {(value: number) => string} */
export const number = (value) => value.toLocaleString("en");

/** @type {(value: number, noun: string) => string} */
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @type {(noun: string, values: number[]) => string} */
export const numbered = (noun, values) =>
  `${noun}${values.length === 1 ? "" : "s"} ${values.toSorted((a, b) => a - b).join(", ")}`;

/** @param {number} ms */
export function duration(ms) {
  // An epoch founded by 0.1.0 may hold a number that JavaScript has already rounded.
  if (!Number.isSafeInteger(ms)) return "over 285,000 years";
  const parts = [];
  for (const [unit, size] of UNITS) {
    if (ms >= size) parts.push(`${number(Math.floor(ms / size))} ${unit}`);
    ms %= size;
  }
  return parts.join(" ") || "0 s";
}

/**
 * A date, not "5 minutes ago", which would rest on the reader's clock.
 * @param {number} ms Since 1970.
 */
export const time = (ms) => (isNaN(new Date(ms).getTime()) ? "the far future" : TIME.format(ms));
