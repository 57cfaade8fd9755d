import type { Client } from "./client.js";
import type { Committee } from "./committee.js";
import { call } from "./core.js";
import { hashOf } from "./epochs.js";
import { Failure, Invalid, Refused } from "./errors.js";
import { type Signer, signaturesBy } from "./keys.js";
import { type Abortable, inTurns } from "./waiting.js";
import type { Hash, PublicKey, Reports } from "./wire.js";
import { after, unsent } from "./writes.js";

interface Draft {
  since: number;
  pardon: Hash | null;
  message: string;
}

/** A committee that cannot be read or verified holds up no other's report. */
export async function reportAll(
  client: Client,
  stolen: PublicKey,
  committees: readonly Committee[],
  by: Signer,
  options?: Abortable,
): Promise<(Reports | Failure)[]> {
  const results = new Map<Committee, Reports | Failure>();
  const flaws: Invalid[] = [];
  const draft = async (committee: Committee) => {
    try {
      const epoch = await committee.refresh(options);
      return [{ committee, ...call<Draft>("report", { epoch, stolen }) }];
    } catch (error) {
      if (error instanceof Invalid) flaws.push(error);
      const failure = error instanceof Invalid ? new Refused("invalid", error.message) : error;
      if (!(failure instanceof Failure)) throw error;
      results.set(committee, failure);
      return [];
    }
  };
  const drafts = (await inTurns(committees, draft)).flat();
  if (flaws[0] && flaws.length === committees.length) throw flaws[0];
  const signatures = await signaturesBy(
    by,
    drafts.map((it) => it.message),
  );
  const signed = drafts.map(({ committee, since, pardon }, at) => {
    const about = { committee: committee.name, genesis: committee.genesis, since, pardon, stolen };
    const report = { ...about, reporter: by.publicKey, signature: signatures[at] ?? "" };
    return { committee, request: unsent({ report }) };
  });
  const replies = await client.batch(
    signed.map((it) => it.request),
    options,
  );
  await inTurns(signed, async ({ committee, request }, at) => {
    const reply = replies[at] as Reports | Failure;
    const result =
      reply instanceof Failure ? reply : after(request, checked(committee, reply, options));
    results.set(committee, await result);
  });
  return committees.map((it) => results.get(it) as Reports | Failure);
}

/** Only the epoch can be checked. The rest is the server's word. */
async function checked(of: Committee, reports: Reports, options?: Abortable) {
  const { epoch } = reports;
  await of.run("check_activated", { number: epoch.number, hash: hashOf(epoch) }, options);
  return reports;
}
