/** Reporting a stolen key, in every committee that it shares with this person. */

import { type Committee, Failure, type wire } from "../index.js";
import { inTurns, persistently, sleep } from "../waiting.js";
import { type Content, Desk, buttons, card, code, count, el, fill, heading } from "./dom.js";
import { LATE_AFTER_MS, list, notice, para, small } from "./dom.js";
import type { MemberVisit } from "./visit.js";

interface Holder {
  key: wire.PublicKey;
  names: Set<string>;
  committees: Committee[];
  /** Whether it has a seat in any live epoch. */
  sits: boolean;
}

const namesOf = (committees: { name: string }[]) => committees.map((it) => it.name).join(", ");

function epochOf(link: wire.Link): wire.Epoch {
  if ("rotation" in link) return link.rotation.proposal.body.next;
  return "genesis" in link ? link.genesis.epoch : link.stop.epoch;
}

const holdersOf = ({ config }: wire.Epoch) => [
  ...config.members,
  ...(config.safeguards?.recovery?.guardians ?? []),
];

/** A P-256 point is one key, whether it is written plainly or as a passkey at any origin. */
const identityOf = (key: wire.PublicKey) => key.replace(/^passkey:(.{66}).*/, "p256:$1");

/** Past seats count too, since an unpaid approval may rest on a key that has left. */
async function seatsOf(committee: Committee, signal: AbortSignal) {
  const live = await committee.refresh({ signal });
  const all = live.number > 1 ? (await committee.chain({ signal })).links.map(epochOf) : [live];
  const revoked = new Set(live.config.revoked?.map(identityOf));
  const present = new Set(holdersOf(live).map((it) => identityOf(it.key)));
  return all
    .flatMap(holdersOf)
    .filter((it) => !revoked.has(identityOf(it.key)))
    .map((it) => ({ ...it, sits: present.has(identityOf(it.key)) }));
}

/** The pinned committees in which `key` has a seat. Each shard that is away is added to `unread`. */
async function seatedIn(visit: MemberVisit, key: wire.PublicKey, unread: Set<string>) {
  const [{ client, pins, signal }, names] = [visit, [] as string[]];
  for await (const page of client.committees({ key, signal })) {
    names.push(...page.epochs.map((it) => it.committee).filter((it) => Object.hasOwn(pins, it)));
    for (const shard of page.unreachable) unread.add(`the committees of shard ${shard}`);
  }
  return names;
}

/** A person picks a key by its name, so the names come only from verified epochs. */
async function colleagues(visit: MemberVisit) {
  const { committee, signer, signal } = visit;
  const [holders, unread] = [new Map<string, Holder>(), new Set<string>()];
  const names = await seatedIn(visit, signer.publicKey, unread);
  const add = async (name: string) => {
    const it = await committee(name);
    for (const { key, name, sits } of await seatsOf(it, signal)) {
      const identity = identityOf(key);
      const holder = holders.get(identity) ?? { key, names: new Set(), committees: [], sits };
      // The seats come oldest first, so this leaves its present spelling.
      if (sits) Object.assign(holder, { key, sits });
      holder.names.add(identity === identityOf(signer.publicKey) ? `${name} (you)` : name);
      if (holder.committees.at(-1) !== it) holder.committees.push(it);
      holders.set(identity, holder);
    }
  };
  await inTurns(names, async (name) => {
    signal.throwIfAborted();
    await add(name).catch(() => unread.add(name));
  });
  return { holders: [...holders.values()], unread: [...unread] };
}

const labelOf = (holder: Holder) =>
  [...holder.names].sort().join(", ") + (holder.sits ? "" : " (a FORMER key)");

export async function theftView(visit: MemberVisit): Promise<void> {
  const { signal, show } = visit;
  show(heading("Report a theft"), para("Verifying your committees…"));
  const chosen = new AbortController();
  let drawn = "";

  function draw(holders: Holder[], unread: string[]) {
    const basis = JSON.stringify([
      holders.map((it) => [it.key, namesOf(it.committees)]).sort(),
      unread,
    ]);
    if (chosen.signal.aborted || basis === drawn) return;
    drawn = basis;
    const lacking = (more?: string) =>
      unread.length > 0 &&
      notice("bad", `This leaves out what could not be read: ${unread.join(", ")}.`, more);
    const row = (holder: Holder) => {
      const onclick = () => {
        chosen.abort();
        confirmView(visit, holder, lacking());
        return false;
      };
      const about = [el("strong", { translate: false }, labelOf(holder)), small(code(holder.key))];
      return el("a", { className: "card", href: "#/theft", onclick }, about);
    };
    show(
      heading("Report a theft"),
      lacking(" This page keeps trying."),
      holders.length > 0
        ? para("Whose key is stolen?")
        : unread.length === 0 && para("No committee was found in which you have a seat."),
      holders
        .sort((a, b) => Number(b.sits) - Number(a.sits) || labelOf(a).localeCompare(labelOf(b)))
        .map(row),
    );
  }

  const onOutage = () => drawn || draw([], ["your committees"]);
  while (!chosen.signal.aborted) {
    const { holders, unread } = await persistently({ signal, onOutage }, () => colleagues(visit));
    draw(holders, unread.sort());
    if (unread.length === 0) return;
    await sleep(LATE_AFTER_MS, signal);
  }
}

/** Where the key sits and this person cannot report it. */
async function beyondReach(visit: MemberVisit, { key, committees }: Holder): Promise<Content> {
  const [unread, reached] = [new Set<string>(), new Set(committees.map((it) => it.name))];
  const seats = await seatedIn(visit, key, unread).catch(() => ["any other committee of that key"]);
  const rest = [...seats.filter((it) => !reached.has(it)), ...unread];
  return rest.length > 0 && notice("bad", `NOT reported, so ask a member: ${rest.join(", ")}.`);
}

function confirmView(visit: MemberVisit, holder: Holder, lacking: Content) {
  const [{ client, signer, show, go }, elsewhere] = [visit, el("div", {})];
  void beyondReach(visit, holder).then((it) => fill(elsewhere, it));
  const [desk, { key, committees }] = [new Desk(), holder];
  const report = async () => {
    const results = await client.report(key, committees, signer);
    const [frozen, counted, failed] = [[] as Committee[], [] as Committee[], [] as Content[]];
    for (const [at, committee] of committees.entries()) {
      const result = results[at];
      if (result instanceof Failure) failed.push([committee.name, small(result.message)]);
      else (result?.epoch.config.frozen ? frozen : counted).push(committee);
    }
    if (failed.length === 0) fill(choices);
    desk.tell(
      frozen.length > 0 && notice("good", `Frozen: ${namesOf(frozen)}.`),
      counted.length > 0 &&
        notice(
          "warn",
          `Reported, but NOT frozen until more members report it: ${namesOf(counted)}.`,
        ),
      failed.length > 0 && [
        notice("bad", "These may not have the report. Try again."),
        list(failed),
      ],
    );
  };
  const choices = buttons(
    desk.button("Report as stolen", "bad", report),
    desk.button("Cancel", "", go),
  );
  committees.sort((a, b) => a.name.localeCompare(b.name));
  show(
    heading(`Report the key of ${labelOf(holder)}`),
    para("Enough reports freeze a committee, and none can be taken back."),
    lacking,
    elsewhere,
    card("Key", code(key)),
    card(`In ${count(committees.length, "committee")}`, code(namesOf(committees))),
    choices,
    desk.status,
  );
}
