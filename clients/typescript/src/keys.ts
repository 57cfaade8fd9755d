import { fromHex, toHex } from "./bytes.js";
import { call } from "./core.js";
import { Invalid } from "./errors.js";
import type { Open, PublicKey, Signature } from "./wire.js";

/** Anything that holds a key: a `PrivateKey`, or your own front for an HSM or a KMS. */
export interface Signer {
  /** Such as `ed25519:HEX` or `p256:HEX`. */
  readonly publicKey: PublicKey;
  /**
   * P-256 hashes `message` with SHA-256, and gives r and s in 64 bytes. `open` is the decision that
   * is opened or voted on, if there is one.
   */
  sign(message: Uint8Array<ArrayBuffer>, open?: Open): Uint8Array | Promise<Uint8Array>;
}

const ALGORITHMS = {
  ed25519: { name: "Ed25519" },
  p256: { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" },
};
type Algorithm = keyof typeof ALGORITHMS;

/** An Ed25519 or P-256 key in memory. */
export class PrivateKey implements Signer {
  readonly #key: CryptoKey;

  private constructor(
    readonly algorithm: Algorithm,
    readonly publicKey: PublicKey,
    key: CryptoKey,
  ) {
    this.#key = key;
  }

  static async generate(algorithm: Algorithm = "ed25519"): Promise<PrivateKey> {
    if (!(algorithm in ALGORITHMS)) throw new Invalid(`${algorithm} is neither ed25519 nor p256`);
    const pair = await crypto.subtle.generateKey(ALGORITHMS[algorithm], true, ["sign"]);
    return PrivateKey.#of(algorithm, (pair as CryptoKeyPair).privateKey);
  }

  static async fromPkcs8(der: Uint8Array): Promise<PrivateKey> {
    const [bytes, { subtle }] = [new Uint8Array(der), crypto];
    const readAs = async (it: Algorithm) =>
      PrivateKey.#of(it, await subtle.importKey("pkcs8", bytes, ALGORITHMS[it], true, ["sign"]));
    return Promise.any([readAs("ed25519"), readAs("p256")]).catch(() => {
      throw new Invalid("the key is neither Ed25519 nor P-256");
    });
  }

  static async #of(algorithm: Algorithm, key: CryptoKey): Promise<PrivateKey> {
    const { x = "", y } = await crypto.subtle.exportKey("jwk", key);
    const parity = y ? `0${2 + ((fromBase64url(y).at(-1) ?? 0) % 2)}` : "";
    return new PrivateKey(algorithm, `${algorithm}:${parity}${toHex(fromBase64url(x))}`, key);
  }

  /** It is not encrypted. */
  async toPkcs8(): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.exportKey("pkcs8", this.#key));
  }

  async sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign(ALGORITHMS[this.algorithm], this.#key, message));
  }
}

function fromBase64url(text: string): Uint8Array {
  const binary = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(binary, (it) => it.charCodeAt(0));
}

/** Signs a message in hex, and checks what an outside signer gave before anything relies on it. */
export async function signatureBy(
  signer: Signer,
  message: string,
  open?: Open,
): Promise<Signature> {
  const signature = toHex(await signer.sign(fromHex(message), open));
  if (!(signer instanceof PrivateKey)) {
    call("check_signature", { key: signer.publicKey, message, signature });
  }
  return signature;
}

/** One signature stands for all. The service allows that only in governance. */
export async function signaturesBy(signer: Signer, messages: string[]): Promise<Signature[]> {
  if (messages.length < 2) return Promise.all(messages.map((it) => signatureBy(signer, it)));
  const signature = await signatureBy(signer, call("batch_message", { messages }));
  return call("batch_signatures", { messages, signature });
}
