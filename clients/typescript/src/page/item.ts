/** One decision or proposal, with the buttons that vote on it. */

import { Invalid, Unknown } from "../errors.js";
import type { Committee, Decision, wire } from "../index.js";
import { persistently, sleep } from "../waiting.js";
import { type Content, Desk, type Tone, buttons, card, code, el, facts, fill } from "./dom.js";
import {
  LATE_AFTER_MS,
  folded,
  heading,
  notice,
  para,
  sentence,
  small,
  spaced,
  time,
} from "./dom.js";
import { changesCard, payloadCard, paymentCard } from "./matter.js";
import { type Proposal, orForAVeto } from "./vetoes.js";
import type { MemberVisit } from "./visit.js";

const REFRESH_EVERY_MS = 4000;
const [SHOWN_DIGITS, ID_DIGITS] = [12, 80];

const DEEDS = { approve: "approved", reject: "rejected", veto: "vetoed", withdraw: "withdrew" };
/** Those of a proposal. The core words a decision's. */
const ENDINGS: Partial<Record<wire.Outcome, [Tone, string]>> = {
  executed: ["good", "It has taken effect."],
  expired: ["warn", "It has expired."],
  stale: ["warn", "Another change took effect first."],
  barred: ["warn", "It has ended, since a report of theft or a revocation stood in its way."],
};

/** A change of policy can change what a review says of a transfer. */
const paymentOf = (it: wire.Review) => JSON.stringify(it.subject === "decision" && it.payment);

function meter({ of, has, needs }: wire.Condition): Content {
  const bar = el("progress", { max: needs, value: has, ariaLabel: of });
  return el(
    "div",
    { className: "condition" },
    el("span", {}, of),
    el("span", {}, has > needs ? `${has}, and needs ${needs}` : `${has} of ${needs}`),
    bar,
  );
}

function standing(review: wire.Review): Content {
  const who = (choice: wire.Choice) =>
    review.votes.flatMap((it) => (it.choice === choice ? [it.voter] : [])).join(", ");
  const delay = review.subject === "proposal" && review.delay;
  const canExpire = review.outcome === "open" && !(delay && delay.ends_ms);
  return card(
    "Votes",
    review.conditions.map(meter),
    delay && meter(delay.vetoes),
    facts({
      Approved: who("approve"),
      Rejected: who("reject"),
      Vetoed: who("veto"),
      "Can veto": review.outcome === "open" && delay && delay.vetoers.join(", "),
      Expires: canExpire && time(review.deadline_ms),
    }),
    review.subject === "decision" &&
      review.reasons.map(([name, why]) =>
        para(el("strong", {}, name), " says: ", el("bdi", {}, why)),
      ),
    delay &&
      small(
        `Once approved it waits ${spaced(delay.length)}. Then only vetoes stop it, and no rejection does.`,
      ),
  );
}

function news(review: wire.Review, own: wire.PublicKey): Content {
  const deeds = review.votes.flatMap((it) => (it.key === own ? [DEEDS[it.choice]] : []));
  const yours = deeds.length > 0 && `You ${deeds.join(" and ")} this. `;
  if (review.subject === "decision" && review.held) {
    const { why, remedy } = review.held;
    const tone = review.clearance === "revoked" ? "bad" : "warn";
    return notice(tone, yours, `It is approved, but HELD, since ${why}. `, small(remedy));
  }
  if (review.subject === "decision" && review.outcome !== "open") {
    return notice(review.clearance === "clear" ? "good" : "warn", yours, review.standing);
  }
  if (review.outcome !== "open") {
    const [tone, text] = ENDINGS[review.outcome] ?? ["warn", `It was ${review.outcome}.`];
    return notice(tone, yours, text);
  }
  const due = review.subject === "proposal" && review.delay?.ends_ms;
  return [
    yours && notice("good", yours),
    due
      ? notice("bad", `It is approved, and takes effect ${time(due)} unless it is vetoed.`)
      : null,
    review.warnings.map((it) => notice("bad", sentence(it))),
  ];
}

/** The command line prints only the start of an id, which is enough among what is open. */
async function wholeId({ client, signal }: MemberVisit, name: string, kind: string, start: string) {
  if (start.length < SHOWN_DIGITS || start.length >= ID_DIGITS) return start;
  const { decisions, proposals } = await client.pending({ committee: name }, { signal });
  const ids = (kind === "decision" ? decisions : proposals).map((it) => it.id);
  const [found, another] = ids.filter((it) => it.startsWith(start));
  if (found && !another) return found;
  throw new Invalid(
    "no single open item has an id that starts so; ask for a link with the whole id",
  );
}

export async function itemView(
  visit: MemberVisit,
  name: string,
  kind: "decision" | "rotation",
  linked: string,
) {
  const outage = el("div", { role: "status" });
  visit.show(heading("Verifying…"), outage);
  const late = notice("bad", "The service has not answered. This page keeps trying.");
  setTimeout(() => fill(outage, late), LATE_AFTER_MS);
  const id = await persistently({ signal: visit.signal }, () => wholeId(visit, name, kind, linked));
  const verify = <T>(read: (of: Committee) => Promise<T>) =>
    persistently({ signal: visit.signal }, async () => read(await visit.committee(name)));
  if (kind === "decision") return follow(visit, await verify((of) => of.decision(id, visit)));
  const verified = verify((of) => of.rotation(id, visit));
  // A chain that does not verify is told of, even if the proposal is already shown.
  await Promise.all([
    verified,
    orForAVeto(visit, name, id, verified).then((it) => follow(visit, it)),
  ]);
}

async function follow(visit: MemberVisit, item: Decision | Proposal) {
  const { signer, signal, show } = visit;
  const [own, desk, matter] = [signer.publicKey, new Desk(), el("div", {})];
  const reason = el("input", { type: "text" });
  const [votes, controls] = [el("div", {}), el("div", {})];
  const [said, outage] = [el("div", { role: "status" }), el("div", { role: "status" })];
  const drawn = new Map<Element, string>();
  let review = await persistently({ signal }, reviewed);
  /** Whether the desk tells of a vote that the service has not answered. */
  let isInDoubt = false;

  async function reviewed() {
    const first = await item.review(own, { signal });
    return (await visit.fetchPolicies(first.missing_policies))
      ? item.review(own, { signal })
      : first;
  }

  /** A part that has not changed keeps its focus and its tick. */
  function redraw(part: Element, basis: unknown, content: () => Content) {
    if (drawn.get(part) !== JSON.stringify(basis)) fill(part, content());
    drawn.set(part, JSON.stringify(basis));
  }

  function draw(latest: wire.Review) {
    review = latest;
    if (isInDoubt && outage.hasChildNodes()) {
      const recovery = "The service answers again. If your vote is not shown, try again.";
      fill(desk.status, notice("warn", recovery));
      isInDoubt = false;
    }
    fill(outage);
    redraw(matter, [review.missing_policies, paymentOf(review)], () =>
      review.subject === "proposal"
        ? changesCard(review, own)
        : item.subject === "decision" && [paymentCard(review), payloadCard(review, item)],
    );
    redraw(votes, review, () => standing(review));
    redraw(said, review, () => news(review, own));
    redraw(controls, [review.choices, review.warnings], ballot);
  }

  async function vote(choice: wire.Choice, warned: readonly string[]) {
    if (choice === "approve") {
      // The person may have read for minutes.
      const read = paymentOf(review);
      draw(await reviewed());
      const isNews =
        paymentOf(review) !== read || review.warnings.some((it) => !warned.includes(it));
      if (review.outcome !== "open" || isNews) {
        desk.tell(notice("warn", "Nothing was signed, because this has just changed."));
        return;
      }
    }
    const why = choice === "reject" && item.subject === "decision" && reason.value.trim();
    await item.vote(choice, signer, why ? { reason: why } : {});
    draw(await latest());
    desk.tell();
  }

  function ballot(): Content {
    const { choices, warnings } = review;
    const cast = (choice: wire.Choice) => {
      isInDoubt = false;
      return vote(choice, warnings).catch((error: unknown) => {
        isInDoubt = error instanceof Unknown;
        throw error;
      });
    };
    const button = (choice: wire.Choice, label: string, look: string) =>
      choices.includes(choice) && desk.button(label, look, () => cast(choice));
    const isConsent = review.subject === "proposal" && review.is_consent;
    const approve = button("approve", isConsent ? "Consent and join" : "Approve", "main");
    const [reject, stop] = [button("reject", "Reject", "bad"), button("withdraw", "Stop", "bad")];
    const all = [
      buttons(approve, reject, button("veto", "Veto", "bad"), stop),
      reject && small("Votes are final."),
      stop &&
        small("A stop ends it for good, even after your approval, and no retry opens it again."),
      reject &&
        item.subject === "decision" &&
        el("label", {}, "If you reject it, you may say why", reason),
    ];
    if (!approve || warnings.length === 0) return all;
    const tick = el("input", {
      type: "checkbox",
      onchange: () => void (approve.disabled = !tick.checked),
    });
    approve.disabled = true;
    return [el("label", {}, tick, "I have read the warnings"), all];
  }

  function latest() {
    const onOutage = (failure?: Error) => {
      const doubt = "The service has not answered. What is shown may be out of date.";
      fill(outage, notice("bad", doubt, failure && small(failure.message)));
    };
    const timer = setTimeout(onOutage, LATE_AFTER_MS);
    return persistently({ signal, onOutage }, reviewed).finally(() => clearTimeout(timer));
  }

  const { name, genesis } = item.committee;
  const decision = item.subject === "decision" ? item : undefined;
  draw(review);
  show(
    heading(decision ? "Decision in " : "Change of ", el("span", { translate: false }, name)),
    facts({
      Reference: review.subject === "decision" && review.reference,
      Rule: decision?.rule,
      [decision ? "Opened by" : "Proposed by"]: review.author ?? "a key with no seat",
    }),
    matter,
    votes,
    said,
    controls,
    desk.status,
    outage,
    folded("Identifiers", facts({ Id: code(item.id), Genesis: code(genesis) })),
  );
  // A freeze can hold even an approval that has ended.
  for (;;) {
    await sleep(REFRESH_EVERY_MS, signal);
    draw(await latest());
  }
}
