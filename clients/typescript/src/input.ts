/**
 * What a caller gives is refused if it would be misread, and is never taken for "not given".
 *
 * `JSON.stringify` writes `NaN` as `null` and a `Map` as `{}`, which would drop a time lock or a payer's
 * bookmarks without a word.
 */

import { Invalid } from "./errors.js";

/** Such as `Object`, `Array` or `Map`. An instance of a caller's own class is an `Object`. */
const kindOf = (value: unknown) => Object.prototype.toString.call(value).slice(8, -1);

/** The JSON of a value, which must hold nothing that JSON would change. */
export function encode(value: unknown): string {
  return JSON.stringify(value, function (this: Record<string, unknown>, name, written: unknown) {
    // By now `toJSON` has made `null` of an invalid `Date`.
    const flaw = flawOf(written ?? this[name]);
    if (flaw) throw new Invalid(`${name ? `\`${name}\`` : "the value"} cannot be ${flaw}`);
    return written;
  });
}

function flawOf(value: unknown): string | undefined {
  if (typeof value === "string" || typeof value === "boolean") return undefined;
  if (typeof value === "number") {
    return Number.isSafeInteger(value) ? undefined : `${value}, which is no exact whole number`;
  }
  const kind = kindOf(value);
  if (kind !== "Object") {
    return ["Array", "Null", "Undefined"].includes(kind) ? undefined : `a ${kind}`;
  }
  const hidden = hiddenFieldOf(value as object);
  return hidden && `an object whose \`${hidden}\` is inherited or not enumerable`;
}

/** A field that its owner can read, but that JSON and a spread leave out, such as a class's getter. */
function hiddenFieldOf(value: object): string | undefined {
  let holder: object | null = value;
  for (; holder && holder !== Object.prototype; holder = Reflect.getPrototypeOf(holder)) {
    for (const name of Object.getOwnPropertyNames(holder)) {
      if (Object.prototype.propertyIsEnumerable.call(value, name) || name === "__proto__") continue;
      if (typeof Object.getOwnPropertyDescriptor(holder, name)?.value !== "function") return name;
    }
  }
  return undefined;
}

/** Call it before an object is taken apart, since that finds nothing in a `Map` or a `Promise`. */
export function checkObject(what: string, value: unknown): void {
  if (kindOf(value) !== "Object") throw new Invalid(`${what} must be a plain object`);
  const flaw = flawOf(value);
  if (flaw) throw new Invalid(`${what} cannot be ${flaw}`);
}

/** Refuses a field that is not `known`, since it may be one of those, misspelt. */
export function checkFields<T extends object>(what: string, value: T, ...known: (keyof T)[]): void {
  checkObject(what, value);
  const unknown = Object.keys(value).find((it) => !known.includes(it as keyof T));
  if (unknown !== undefined) {
    throw new Invalid(`\`${unknown}\` is unknown in ${what}; there are ${known.join(", ")}`);
  }
}

export function checkDuration(name: string, ms: number): void {
  if (typeof ms !== "number" || !(ms >= 0)) throw new Invalid(`${name} must be a number of ms`);
}

/** `TextEncoder` would put U+FFFD in the place of half a surrogate pair. */
export function bytesOf(text: string): Uint8Array {
  if (/\p{Surrogate}/u.test(text)) throw new Invalid("the text has half of a surrogate pair");
  return new TextEncoder().encode(text);
}
