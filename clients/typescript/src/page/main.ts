/** The page to approve on. It shows only what the core has verified against the pins of its own host. */

import { type ErrorBody, failureOf } from "../errors.js";
import { Client, type Committee, type Geneses, Invalid, Refused } from "../index.js";
import type { Settings } from "../node/site.js";
import { persistently } from "../waiting.js";
import { type Content, Desk, buttons, el, fill, heading, para, trouble } from "./dom.js";
import { LATE_AFTER_MS } from "./dom.js";
import { historyView } from "./history.js";
import { itemView } from "./item.js";
import { enrolView, keyView, savedSigner } from "./key.js";
import { planView } from "./plan.js";
import { theftView } from "./theft.js";
import type { Visit } from "./visit.js";
import { waitingView } from "./waiting.js";

const part = (tag: string) => document.querySelector(tag) as HTMLElement;

function show(...content: Content[]): void {
  fill(part("main"), el("div", {}, content));
  document.title = part("h1").textContent;
  part("h1").focus();
}

function showFailure(error: unknown): void {
  const again = el("button", { onclick: () => location.reload() }, "Try again");
  show(heading("This cannot be shown"), trouble(error), buttons(again));
}

function showOutage(failure: Error): void {
  if (document.title !== "Connecting…")
    show(heading("Connecting…"), trouble(failure), para("This page keeps trying."));
}

async function read<T>(path: string, token?: string, signal?: AbortSignal): Promise<T> {
  const headers = token ? { authorization: `Bearer ${token}` } : undefined;
  const answer = await fetch(path, { headers, signal });
  const body: unknown = await answer.json();
  if (!answer.ok) throw failureOf(body as ErrorBody);
  return body as T;
}

const WITHDRAWN = "the service no longer accepts your access token; try again with a new one";

const isWrongToken = (error: unknown) =>
  error instanceof Refused && error.code === "unauthenticated";

/** The pins, and the token that was needed for them. */
async function signIn(): Promise<[Geneses, string?]> {
  const saved = localStorage.getItem("token") ?? undefined;
  try {
    const pins = () => read<Geneses>("/pins.json", saved);
    return [await persistently({ onOutage: showOutage }, pins), saved];
  } catch (error) {
    if (!isWrongToken(error)) throw error;
  }
  return new Promise((resolve) => {
    const [desk, input] = [new Desk(), el("input", { type: "password", required: true })];
    const form = desk.form("Access token", input, "Continue", async () => {
      const token = input.value.trim();
      if (!/^[ -~]+$/.test(token))
        throw new Invalid("a token has only plain letters, digits and signs");
      const pins = await read<Geneses>("/pins.json", token).catch((error: unknown) => {
        throw isWrongToken(error) ? new Invalid("the service does not accept this token") : error;
      });
      resolve([pins, token]);
      localStorage.setItem("token", token);
    });
    const about = para(
      "Enter the token that your firm gave you. It lets you read, and signs nothing.",
    );
    show(heading("Sign in"), about, form, desk.status);
  });
}

function decoded(part: string): string {
  try {
    return decodeURIComponent(part);
  } catch {
    throw new Invalid("this link is damaged; ask for it again");
  }
}

function route(visit: Visit): Promise<void> | void {
  const signer = savedSigner();
  if (!signer) return enrolView(visit);
  const [place, name, kind, id] = location.hash.slice(2).split("/").map(decoded);
  const member = { ...visit, signer };
  if (place === "key") return keyView(member);
  if (place === "history") return historyView(member, name);
  if (place === "plan") return planView(member);
  if (place === "theft") return theftView(member);
  const isItem = place === "committees" && (kind === "decisions" || kind === "proposals");
  if (!isItem || !name || !id) return waitingView(member);
  return itemView(member, name, kind === "proposals" ? "rotation" : "decision", id);
}

async function start(): Promise<void> {
  const { origin, cluster } = await read<Settings>("/settings.json");
  // A passkey that was made under another name would be lost with that name.
  if (origin !== location.origin) throw new Invalid(`open this page as ${origin}`);
  const [pins, token] = await signIn();
  const client = new Client({ ...cluster, token }, { gateway: origin, timeoutMs: 30_000 });
  const verified = new Map<string, Committee>();
  const committee = async (name: string) => {
    if (!Object.hasOwn(pins, name)) throw new Invalid("that committee is not one of this firm's");
    const it = verified.get(name) ?? (await client.committee(name, { genesis: pins[name] ?? "" }));
    verified.set(name, it);
    return it;
  };

  const fetchPolicies = async (hashes: readonly string[]) => {
    // Without a document the review says what is missing, and a stop or a veto still works.
    const add = (hash: string) =>
      read<string>(`/policies/${hash}.json`, token, AbortSignal.timeout(LATE_AFTER_MS))
        .then((text) => client.addPolicy(text) === hash)
        .catch(() => false);
    return (await Promise.all(hashes.map(add))).includes(true);
  };

  let leaving = new AbortController();
  const go = (address?: string) => {
    if (address) history.pushState(null, "", address);
    leaving.abort();
    const { signal } = (leaving = new AbortController());
    part("nav").hidden = !savedSigner();
    for (const link of part("nav").querySelectorAll("a")) {
      link.ariaCurrent = link.hash === (location.hash || "#/") ? "page" : null;
    }
    const showHere = (...content: Content[]) => {
      if (!signal.aborted) show(content);
    };
    Promise.resolve({
      client,
      network: cluster.network,
      pins,
      committee,
      fetchPolicies,
      signal,
      show: showHere,
      go,
    })
      .then(route)
      .catch((error: unknown) => {
        if (!signal.aborted) showFailure(isWrongToken(error) ? new Invalid(WITHDRAWN) : error);
      });
  };
  addEventListener("hashchange", () => go());
  go();
}

start().catch(showFailure);
