import { fromHex, toHex } from "./bytes.js";
import { call } from "./core.js";
import type { Signer } from "./keys.js";
import type { PublicKey } from "./wire.js";

const ES256 = -7;

/** The `response` that WebAuthn gives. */
export interface Assertion {
  authenticatorData: ArrayBuffer | Uint8Array;
  clientDataJSON: ArrayBuffer | Uint8Array;
  signature: ArrayBuffer | Uint8Array;
}

const hexOf = (bytes: ArrayBuffer | Uint8Array) => toHex(new Uint8Array(bytes));

/** Throws `Invalid`, with the reason, unless the service would take this as the key's signature. */
export function passkeySignature(key: PublicKey, message: Uint8Array, assertion: Assertion) {
  const signature = call<string>("passkey_signature", {
    key,
    message: toHex(message),
    authenticator_data: hexOf(assertion.authenticatorData),
    client_data: hexOf(assertion.clientDataJSON),
    signature: hexOf(assertion.signature),
  });
  return fromHex(signature);
}

/** A passkey or a security key, in a browser. It signs only at the origin where it was made. */
export class Passkey implements Signer {
  /** Both are public. Without `id`, in hex, the browser asks which passkey to use. */
  constructor(
    readonly publicKey: PublicKey,
    readonly id?: string,
  ) {}

  /** Makes a new one, which its holder's device lists under `name`. */
  static async enrol(name: string): Promise<Passkey> {
    const random = () => crypto.getRandomValues(new Uint8Array(32));
    const made = (await navigator.credentials.create({
      publicKey: {
        rp: { name: "Quorate" },
        // An id that the device already has would destroy that key.
        user: { id: random(), name, displayName: name },
        challenge: random(),
        pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
        authenticatorSelection: { userVerification: "required", residentKey: "required" },
      },
    })) as PublicKeyCredential;
    const spki = (made.response as AuthenticatorAttestationResponse).getPublicKey() as ArrayBuffer;
    const key = call<string>("passkey_key", { public_key: hexOf(spki), origin: location.origin });
    return new Passkey(key, hexOf(made.rawId));
  }

  /** Has its holder pick a passkey, and finds it among `keys`. A device never tells a public key twice. */
  static async among(keys: AsyncIterable<PublicKey>): Promise<Passkey | undefined> {
    // No message of the service begins so.
    const message = new TextEncoder().encode(`sign in ${crypto.randomUUID()}`);
    const { id, assertion } = await assert(message);
    for await (const key of keys) {
      try {
        passkeySignature(key, message, assertion);
        return new Passkey(key, id);
      } catch {
        // It is someone else's.
      }
    }
    return undefined;
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    return passkeySignature(this.publicKey, message, (await assert(message, this.id)).assertion);
  }
}

let lastInLine: Promise<unknown> | undefined;

/** A browser allows one request at a time. If the person cancels one, those behind it fail too. */
function assert(message: Uint8Array, id?: string) {
  const mine = lastInLine ? lastInLine.then(() => ask(message, id)) : ask(message, id);
  lastInLine = mine;
  return mine.finally(() => {
    if (lastInLine === mine) lastInLine = undefined;
  });
}

async function ask(message: Uint8Array, id?: string) {
  const { rawId, response } = (await navigator.credentials.get({
    publicKey: {
      challenge: fromHex(call("passkey_challenge", { message: toHex(message) })),
      allowCredentials: id ? [{ type: "public-key", id: fromHex(id) }] : [],
      userVerification: "required",
    },
  })) as PublicKeyCredential;
  return { id: hexOf(rawId), assertion: response as AuthenticatorAssertionResponse };
}
