/** Signing a file of `quorate plan`, once for all of its committees. */

import { call } from "../core.js";
import type { wire } from "../index.js";
import { signatureBy } from "../keys.js";
import { Desk, buttons, card, code, count, el, facts, fill, folded, heading } from "./dom.js";
import { list, notice, para, small, time } from "./dom.js";
import { changeList } from "./matter.js";
import type { MemberVisit } from "./visit.js";

/** These are the types of `crates/client-core/src/plan/review.rs`. */
type Founder = [name: string, key: wire.PublicKey, seats: number];

interface Group {
  is_new: boolean;
  changes: [string, string, string][];
  committees: [name: string, seats: string][];
}

interface Reviewed {
  review: { founders: Founder[]; groups: Group[]; submit_by_ms: number | null };
  message: string;
}

/** A longer list of committees is folded, so that it cannot bury the exceptions below it. */
const MOST_UNFOLDED = 10;

export function planView(visit: MemberVisit): void {
  const [desk, input] = [new Desk(), el("input", { type: "file", required: true })];
  const form = desk.form("The plan's file", input, "Review", async () => {
    const file = input.files?.[0];
    if (file) reviewView(visit, file.name, await file.text());
  });
  const about = para("A plan founds or changes many committees. You read it, and sign once.");
  visit.show(heading("Sign a plan"), about, form, desk.status);
}

function foundersCard(founders: Founder[], own: wire.PublicKey) {
  const row = ([name, key, seats]: Founder) => [
    el("strong", {}, name, key === own && " (you)"),
    `, in ${seats}`,
    small(code(key)),
    founders.filter((it) => it[0] === name || it[1] === key).length > 1 &&
      notice("bad", "This name or key is listed twice."),
  ];
  return founders.length > 0 && card("Who sits in the new committees", list(founders.map(row)));
}

function groupCard({ is_new, changes, committees }: Group, largest: number, own: wire.PublicKey) {
  const names = committees.some(([, seats]) => seats)
    ? list(committees.map(([name, seats]) => [code(name), small(seats)]))
    : para(code(committees.map(([name]) => name).join(", ")));
  const mark = 4 * committees.length <= largest ? "EXCEPTION: " : "";
  return card(
    `${mark}${is_new ? "Founds" : "Changes"} ${count(committees.length, "committee")}`,
    committees.length > MOST_UNFOLDED ? folded("Which ones", names) : names,
    changeList(changes, own),
  );
}

function reviewView({ network, pins, signer, show, go }: MemberVisit, name: string, plan: string) {
  const [desk, key] = [new Desk(), signer.publicKey];
  const { review, message } = call<Reviewed>("plan_review", { plan, key, network, pins });
  const sign = async () => {
    const signature = await signatureBy(signer, message);
    const href = URL.createObjectURL(new Blob([call("plan_signed", { plan, key, signature })]));
    fill(choices, el("a", { href, download: `signed-${name}` }, "Save the signed copy"));
    desk.tell(notice("good", "You signed. Save the copy, and send it to whoever made the plan."));
  };
  const choices = buttons(desk.button("Sign", "main", sign), desk.button("Cancel", "", go));
  const sizes = review.groups.map((it) => it.committees.length);
  const total = sizes.reduce((sum, size) => sum + size);
  show(
    heading(`A plan for ${count(total, "committee")}`),
    foundersCard(review.founders, key),
    review.groups.map((it) => groupCard(it, sizes[0] ?? 0, key)),
    facts({ "Submit by": review.submit_by_ms !== null && time(review.submit_by_ms) }),
    choices,
    desk.status,
  );
}
