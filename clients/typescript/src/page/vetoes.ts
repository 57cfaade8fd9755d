/** What the page can show of a waiting proposal while its committee's chain is slow to come. */

import { QuorateError, type Rotation, type Signer, type wire } from "../index.js";
import { Vetoable } from "../vetoes.js";
import { sleep } from "../waiting.js";
import type { MemberVisit } from "./visit.js";

/** How long the chain may take before the page looks without it, and between such looks. */
export const LOOK_EVERY_MS = 2000;

export type Proposal = Pick<Rotation, "subject" | "id" | "review" | "vote"> &
  Pick<Vetoable, "committee">;

interface Reviewed {
  seen: wire.ProposalView;
  review: wire.Review;
}

/** The read that verifies the chain tells the person of any failure. */
function passOver(error: unknown): undefined {
  if (!(error instanceof QuorateError)) throw error;
}

/** The pinned committees' proposals whose wait runs. It gives nothing if the service does not answer. */
export async function waitingProposals({ client, pins, signer, signal }: MemberVisit) {
  const fields = { geneses: pins, key: signer.publicKey };
  const read = client.session.run<wire.ProposalView[]>("waiting_proposals", fields, { signal });
  return (await read.catch(passOver))?.map((seen) => new Vetoable(client, seen));
}

/** Gives the rotation once it is `verified`, or sooner a stand-in that takes only a veto, if it waits. */
export async function orForAVeto(
  { client, pins, signer, signal }: MemberVisit,
  name: string,
  id: string,
  verified: Promise<Rotation>,
): Promise<Proposal> {
  let rotation: Rotation | undefined;
  const whole = verified.then((it) => (rotation = it));
  const fields = { name, genesis: pins[name], id, voter: signer.publicKey };
  const look = () => client.session.run<Reviewed | null>("review_veto", fields, { signal });

  function standIn(item: Vetoable): Proposal {
    const review: Proposal["review"] = async (voter, options) =>
      (!rotation && (await look())?.review) || (await whole).review(voter, options);
    const vote = async (choice: wire.Choice, by: Signer) =>
      choice === "veto" ? item.veto(by) : (await whole).vote(choice, by);
    return { subject: item.subject, id, committee: item.committee, review, vote };
  }

  for (;;) {
    await Promise.race([whole, sleep(LOOK_EVERY_MS, signal)]);
    if (rotation) return rotation;
    const found = await Promise.race([whole.then(() => null), look().catch(passOver)]);
    if (found?.seen.lock?.approved_ms) return standIn(new Vetoable(client, found.seen));
  }
}
