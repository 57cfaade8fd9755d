/** What a vote would sign. It is drawn once, since nothing in it can change. */

import type { Decision, wire } from "../index.js";
import {
  type Content,
  card,
  code,
  count,
  el,
  facts,
  folded,
  list,
  notice,
  para,
  sentence,
  small,
  spaced,
} from "./dom.js";

type Of<Subject> = Extract<wire.Review, { subject: Subject }>;

const ESCAPE = /(\\u\{[\da-f]+\}|\\.)/;
const WORD = /([\p{N}\w.,']+)/u;
const RIGHT_TO_LEFT =
  /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

const MARKS: Record<string, [verb: string, tone: string]> = {
  "+": ["Adds ", "good"],
  "-": ["Removes ", "bad"],
  "~": ["Changes ", "warn"],
  "=": ["", ""],
};

/**
 * A row that ended inside an amount would show a smaller one. A browser breaks a word only in a row
 * that has no other place for a break, so this offers one before each word that has a digit.
 */
function unbroken(text: string): Content {
  const offered = (word: string) => (/\p{N}/u.test(word) ? [el("wbr", {}), word] : word);
  return text.split(WORD).map((part, at) => (at % 2 ? offered(part) : part));
}

/** It stands above the payload, which is still shown whole. */
export function paymentCard({ payment }: Of<"decision">): Content {
  return [
    payment?.words &&
      card("What it pays", para(el("strong", { translate: false }, unbroken(payment.words)))),
    payment?.warning && notice("bad", sentence(payment.warning)),
  ];
}

export function payloadCard({ lines, is_text }: Of<"decision">, { payload }: Decision): Content {
  const marked = (line: string) =>
    code(line.split(ESCAPE).map((part, at) => (at % 2 ? el("mark", {}, part) : unbroken(part))));
  const block = (className: string) => el("div", { className }, lines.map(marked));
  return card(
    `What you sign: ${count(payload.length, "byte")}${is_text ? "" : ", in hex"}`,
    block("payload"),
    lines.some((it) => ESCAPE.test(it)) &&
      small("A marked escape stands for a backslash, or for what cannot be seen."),
    lines.some((it) => RIGHT_TO_LEFT.test(it)) && [
      notice(
        "warn",
        "Right-to-left text can change the order of numbers. Here it is in the order of its bytes.",
      ),
      block("payload ordered"),
    ],
  );
}

export function changeList(changes: Of<"proposal">["changes"], own: wire.PublicKey): Content {
  const change = ([mark, what, detail]: readonly [string, string, string]) => {
    // A line of a policy has no subject.
    if (!what) return spaced(detail);
    if (what === "frozen") {
      return el(
        "strong",
        { className: "warn" },
        detail.endsWith("true") ? "Freezes it" : "Thaws it",
      );
    }
    const [verb, className] = MARKS[mark] ?? ["", "bad"];
    const [from, to] = detail.split(" -> ");
    const whose = detail.includes(own) && " (your key)";
    return [
      el("strong", { className }, verb, what, whose),
      to ? facts({ From: from && spaced(from), To: spaced(to) }) : small(code(detail)),
    ];
  };
  return list(changes.map(change));
}

export function changesCard(
  { changes, policy, seats }: Of<"proposal">,
  own: wire.PublicKey,
): Content {
  const seat = ([name, role, key]: readonly [string, string, string]) => [
    el("strong", {}, name, key === own && " (you)"),
    `, ${role}`,
    small(code(key)),
  ];
  return [
    card("What it changes", changes.length > 0 ? changeList(changes, own) : para("No change.")),
    policy.length > 0 && card("The policy", list(policy.map(spaced))),
    folded(`Afterwards it has ${count(seats.length, "key")}`, list(seats.map(seat))),
  ];
}
