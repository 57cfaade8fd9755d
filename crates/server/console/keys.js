// Reads a public key in any form that `quorate` takes, and gives it as the API writes it.

/** What comes before the key's own bytes, in an OpenSSH blob and in a SubjectPublicKeyInfo. */
const ED25519 = /^(?:0000000b7373682d6564323535313900000020|302a300506032b6570032100)(.{64})$/;
const P256 = new RegExp(
  "^(?:0000001365636473612d736861322d6e69737470323536000000086e69737470323536000000[24]1" +
    "|30[35]9301306072a8648ce3d020106082a8648ce3d03010703[24]200)(0[23].{64}|04.{128})$",
);

/** @param {string} point In SEC1 form. */
function compressed(point) {
  if (!point.startsWith("04")) return point;
  return `0${2 + (parseInt(point.slice(-1), 16) % 2)}${point.slice(2, 66)}`;
}

/** @param {string} base64 */
function hexOf(base64) {
  try {
    return Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0"));
  } catch {
    return [];
  }
}

/**
 * Null unless `text` holds exactly one public key.
 * @param {string} text
 */
export function publicKey(text) {
  const native = /^(ed25519:[0-9a-f]{64}|p256:0[23][0-9a-f]{64}|passkey:0[23][0-9a-f]{80})$/i.exec(
    text,
  );
  if (native) return native[0].toLowerCase();
  const wallet = /^(?:ethereum:(?:0x)?|0x)([0-9a-f]{40})$/i.exec(text)?.[1];
  if (wallet) return `ethereum:${wallet.toLowerCase()}`;
  const pem = /^-----BEGIN PUBLIC KEY-----([^-]*)-----END PUBLIC KEY-----$/.exec(text);
  const [openssh, another] = text.match(/(?<=^|\s)AAAA\S+/g) ?? [];
  if (!pem && another) return null;
  const bytes = hexOf(pem?.[1] ?? openssh ?? text).join("");
  const [ed25519, p256] = [ED25519.exec(bytes)?.[1], P256.exec(bytes)?.[1]];
  if (ed25519) return `ed25519:${ed25519}`;
  return p256 ? `p256:${compressed(p256)}` : null;
}
