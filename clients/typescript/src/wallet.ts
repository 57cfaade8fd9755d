import { fromHex, toHex } from "./bytes.js";
import { call } from "./core.js";
import type { Signer } from "./keys.js";

/** EIP-712's JSON. The service checks each field of `message`, which a wallet displays. */
export interface TypedData {
  types: Record<string, { name: string; type: string }[]>;
  primaryType: string;
  domain: { name: string; version: string };
  message: Record<string, string>;
}

/** An account of `viem` is one. */
export interface Wallet {
  address: string;
  signTypedData(data: TypedData): Promise<string>;
}

/** Signs with an Ethereum wallet. */
export function walletSigner(wallet: Wallet): Signer {
  const key = `ethereum:${wallet.address.toLowerCase().replace(/^0x/, "")}`;
  call("check_key", { key });
  return {
    publicKey: key,
    async sign(bytes, open) {
      const act = { message: toHex(bytes), open };
      const signature = await wallet.signTypedData(call("wallet_typed_data", act));
      return fromHex(call("wallet_signature", { ...act, key, signature }));
    },
  };
}
