const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export function toHex(bytes: Uint8Array): string {
  const digits = new Uint8Array(2 * bytes.length);
  for (let at = 0; at < bytes.length; at++) {
    const byte = bytes[at] ?? 0;
    digits[2 * at] = "0123456789abcdef".charCodeAt(byte >> 4);
    digits[2 * at + 1] = "0123456789abcdef".charCodeAt(byte & 15);
  }
  return utf8.decode(digits);
}

/** Only for hex that the core has written. */
export function fromHex(hex: string): Uint8Array<ArrayBuffer> {
  const digit = (at: number) => (hex.charCodeAt(at) & 15) + 9 * (hex.charCodeAt(at) >> 6);
  return new Uint8Array(hex.length / 2).map((_, at) => 16 * digit(2 * at) + digit(2 * at + 1));
}

/** Gives nothing unless the bytes are UTF-8, so that no two payloads read alike. */
export function textOf(bytes: Uint8Array): string | undefined {
  try {
    return utf8.decode(bytes);
  } catch {
    return undefined;
  }
}

export function newNonce(): string {
  return toHex(crypto.getRandomValues(new Uint8Array(16)));
}
