/** Which key this person holds. The browser remembers only what is public of it. */

import { Invalid, Passkey, type Signer, walletSigner } from "../index.js";
import { Desk, buttons, card, code, el, heading, notice, para } from "./dom.js";
import type { MemberVisit, Visit } from "./visit.js";

type Saved = { publicKey: string; id?: string } | { address: string };

/** What EIP-1193 gives a page. */
const provider = () =>
  (window as { ethereum?: { request(call: object): Promise<unknown> } }).ethereum;

async function askWallet<T>(method: string, ...params: string[]): Promise<T> {
  const wallet = provider();
  if (!wallet) throw new Invalid("this browser has no wallet");
  return (await wallet.request({ method, params })) as T;
}

export function savedSigner(): Signer | undefined {
  const saved = JSON.parse(localStorage.getItem("key") ?? "null") as Saved | null;
  if (!saved) return undefined;
  if ("publicKey" in saved) return new Passkey(saved.publicKey, saved.id);
  return walletSigner({
    address: saved.address,
    async signTypedData(data) {
      // The wallet may have been locked since.
      await askWallet("eth_requestAccounts");
      return askWallet("eth_signTypedData_v4", saved.address, JSON.stringify(data));
    },
  });
}

async function* seatedPasskeys(visit: Visit): AsyncGenerator<string> {
  const told = new Set<string>();
  for await (const { epochs } of visit.client.committees({ signal: visit.signal })) {
    for (const { members, safeguards } of epochs.map((it) => it.config)) {
      for (const { key } of [...members, ...(safeguards?.recovery?.guardians ?? [])]) {
        if (key.startsWith("passkey:") && !told.has(key)) yield key;
        told.add(key);
      }
    }
  }
}

export function enrolView(visit: Visit): void {
  const [desk, name] = [new Desk(), el("input", { required: true })];
  const keep = (saved: Saved, address?: string) => {
    localStorage.setItem("key", JSON.stringify(saved));
    visit.go(address);
  };
  const find = async () => {
    const found = await Passkey.among(seatedPasskeys(visit));
    if (!found) throw new Invalid("that passkey has no seat in any committee that could be read");
    keep(found);
  };
  const connect = async () => {
    const [address = ""] = await askWallet<string[]>("eth_requestAccounts");
    if (!/^0x[\da-f]{40}$/i.test(address)) throw new Invalid("the wallet named no account");
    keep({ address }, "#/key");
  };
  const enrol = async () => keep(await Passkey.enrol(name.value), "#/key");
  visit.show(
    heading("Choose your key"),
    card("If you are new here", desk.form("Your name", name, "Create a passkey", enrol)),
    card(
      "If you have a key",
      buttons(
        desk.button("Use my passkey", "", find),
        provider() && desk.button("Use my wallet", "", connect),
      ),
    ),
    desk.status,
  );
}

export function keyView({ signer, show }: MemberVisit): void {
  const desk = new Desk();
  const copy = async () => {
    await navigator.clipboard.writeText(signer.publicKey);
    desk.tell(notice("good", "Copied."));
  };
  const signOut = () => {
    if (!confirm("A passkey that has no seat yet cannot be found again. Sign out?")) return;
    localStorage.clear();
    location.replace("/");
  };
  show(
    heading("My key"),
    para(
      "To join a committee, send this to one of its members. Their invitation then waits for your consent.",
    ),
    card("Public key", code(signer.publicKey)),
    buttons(desk.button("Copy", "main", copy), desk.button("Sign out", "", signOut)),
    desk.status,
  );
}
