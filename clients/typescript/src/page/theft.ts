/** Reporting a stolen key, in every committee that it shares with this person. */

import { type Committee, Failure, type wire } from "../index.js";
import { inTurns } from "../waiting.js";
import { type Content, Desk, buttons, card, code, count, el, fill, heading } from "./dom.js";
import { list, notice, para, small } from "./dom.js";
import type { MemberVisit } from "./visit.js";

interface Holder {
  key: wire.PublicKey;
  names: Set<string>;
  committees: Committee[];
}

const namesOf = (committees: { name: string }[]) => committees.map((it) => it.name).join(", ");

/** A person picks a key by its name, so the names come only from verified epochs. */
async function colleagues({ client, pins, committee, signer, signal }: MemberVisit) {
  const [holders, names, unread] = [new Map<string, Holder>(), [] as string[], new Set<string>()];
  for await (const page of client.committees({ key: signer.publicKey, signal })) {
    names.push(...page.epochs.map((it) => it.committee).filter((it) => Object.hasOwn(pins, it)));
    for (const shard of page.unreachable) unread.add(`the committees of shard ${shard}`);
  }
  const add = async (name: string) => {
    const it = await committee(name);
    const { members, safeguards } = (await it.refresh({ signal })).config;
    for (const { key, name } of [...members, ...(safeguards?.recovery?.guardians ?? [])]) {
      const holder = holders.get(key) ?? { key, names: new Set(), committees: [] };
      holder.names.add(key === signer.publicKey ? `${name} (you)` : name);
      holder.committees.push(it);
      holders.set(key, holder);
    }
  };
  await inTurns(names, async (name) => {
    signal.throwIfAborted();
    await add(name).catch(() => unread.add(name));
  });
  return { holders: [...holders.values()], unread: [...unread] };
}

const labelOf = (holder: Holder) => [...holder.names].sort().join(", ");

export async function theftView(visit: MemberVisit): Promise<void> {
  visit.show(heading("Report a theft"), para("Verifying your committees…"));
  const { holders, unread } = await colleagues(visit);
  const lacking = () =>
    unread.length > 0 &&
    notice("bad", `This leaves out what could not be read: ${unread.join(", ")}.`);
  const row = (holder: Holder) => {
    const onclick = () => {
      confirmView(visit, holder, lacking());
      return false;
    };
    const about = [el("strong", { translate: false }, labelOf(holder)), small(code(holder.key))];
    return el("a", { className: "card", href: "#/theft", onclick }, about);
  };
  visit.show(
    heading("Report a theft"),
    lacking(),
    para(
      holders.length > 0
        ? "Whose key is stolen?"
        : "No committee was found in which you have a seat.",
    ),
    holders.sort((a, b) => labelOf(a).localeCompare(labelOf(b))).map(row),
  );
}

function confirmView({ client, signer, show, go }: MemberVisit, holder: Holder, lacking: Content) {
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
    card("Key", code(key)),
    card(`In ${count(committees.length, "committee")}`, code(namesOf(committees))),
    choices,
    desk.status,
  );
}
