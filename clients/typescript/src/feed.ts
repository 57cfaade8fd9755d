/**
 * The certificates of decisions as they end, with no approval that must not be acted on.
 *
 * The core verifies each page, and says which approval may be paid when. This keeps its reads going.
 */

import type { Client } from "./client.js";
import type { Handle, Session } from "./core.js";
import { Held, Invalid } from "./errors.js";
import { checkFields } from "./input.js";
import { VerifiedCertificate, portable } from "./proofs.js";
import { type StreamOptions, pinsOf } from "./streams.js";
import { Mailbox, type Persistent, persistently, waitOut } from "./waiting.js";
import type * as wire from "./wire.js";

const LOOK_FOR_THAWS_EVERY_MS = 1000;

export interface FeedOptions extends StreamOptions {
  committee?: string;
  /** Only committees whose names start with this. */
  prefix?: string;
  /** The last `bookmark` of each shard. One that has none starts with the oldest that it keeps. */
  after?: Readonly<Record<number, string>>;
  /** Begins after the newest instead. Every shard must answer, and its first page be saved. */
  // It saves reading what was paid by other means. It is off because an unpaid approval is skipped too. Turn
  // it on when you take over from another payer. See `journal/clients/bookmarks.md`.
  fromNow?: boolean;
  shards?: readonly number[];
  /**
   * Each page costs a read of the committee, and no freeze stops a page that you hold. So raise this
   * from 1 only if you start a page's payments all at once, or make none. The feed then reads several
   * times as fast: see journal/rules/revocation.md.
   */
  approvalsPerPage?: number;
  /** Goes on past outcomes that are lost or past the retention. Otherwise the feed throws there. */
  // It carries on after a restore. It is off because an approval in the gap is never given. Turn it on once a
  // person has checked what was paid. See `journal/clients/bookmarks.md`.
  allowGaps?: boolean;
}

const OPTIONS = [
  ...(["pinned", "committee", "prefix", "after", "fromNow", "shards"] as const),
  ...(["approvalsPerPage", "allowGaps", "signal", "onOutage"] as const),
];

/** Some outcomes of one shard. */
export interface FeedPage {
  shard: number;
  /** Check each one's `outcome`: an approval here may be acted on now. */
  certificates: VerifiedCertificate[];
  /** Save it under `shard` once the certificates are dealt with. */
  bookmark: string;
  /** A `restart` took no outcome that was seen. The others come only with `allowGaps`. */
  gap: wire.GapCause | null;
  caughtUp: boolean;
  /** Approvals that must not be acted on. One that is `frozen` comes again after the thaw. */
  held: Held[];
  /** Decisions that only a newer release can verify. None is approved: the feed throws before that. */
  unrecognized: wire.Id[];
  /** Decisions that are passed over, since `pinned` lacks their committees. */
  unpinned: wire.Id[];
  /** Pinned names that the service has with another genesis. Those decisions are `unpinned`. */
  strangers: string[];
  /** A committee whose chain does not verify against its pin. Its approvals wait until it does. */
  contradicted: [committee: string, why: string][];
  /** Outcomes that a loss may have brought from before `fromNow`. An approval makes that a gap too. */
  withheld: [committee: string, id: wire.Id][];
}

type Page = Omit<FeedPage, "certificates" | "held" | "caughtUp"> & {
  caught_up: boolean;
  epochs: wire.Epoch[];
  rosters: wire.RosterHistory[];
  certificates: (Pick<wire.Certificate, "opened_ms" | "outcome"> & {
    proof: Omit<wire.Certificate, "opened_ms" | "outcome" | "epoch">;
    epoch: number;
    roster: number | null;
    held: "frozen" | "revoked" | null;
    /** Null unless it is held. */
    reason: wire.Held;
  })[];
};

export async function startFeed(client: Client, given: FeedOptions) {
  const pins = pinsOf(given);
  checkFields("a feed's options", given, ...OPTIONS);
  const lost = OPTIONS.find((it) => (given[it] as unknown) === null);
  if (lost) throw new Invalid(`\`${lost}\` is null; leave it out if you have none`);
  const { session } = client;
  const options = {
    shard_count: (await client.network(given)).shards.length,
    committee: given.committee,
    prefix: given.prefix === "" ? undefined : given.prefix,
    after: given.after ?? {},
    from_now: given.fromNow ?? false,
    shards: given.shards,
    approvals_per_page: Math.max(given.approvalsPerPage ?? 1, 1),
    allow_gaps: given.allowGaps ?? false,
  };
  type Started = { feed: number; shards: number[]; unmarked: number[] };
  const started = session.now<Started>("feed", { options, ...pins });
  const [feed, { shards, unmarked }] = [session.tie(started.feed), started];
  await Promise.all(unmarked.map((shard) => session.run("fetch_page", { feed, shard }, given)));
  return pages(session, feed, shards, new Set(unmarked), given);
}

async function* pages(
  session: Session,
  feed: Handle,
  shards: number[],
  haveFetched: Set<number>,
  options: Persistent,
): AsyncGenerator<FeedPage, void> {
  const [fetched, ending] = [new Mailbox<number | Error>(), new AbortController()];
  const fetching = { onOutage: options.onOutage, signal: ending.signal };
  const fetch = (shard: number) => {
    persistently(fetching, () => session.run("fetch_page", { feed, shard }, fetching)).then(
      () => fetched.put(shard),
      (error: unknown) => fetched.put(error as Error),
    );
  };
  try {
    for (const shard of shards) {
      if (haveFetched.has(shard)) fetched.put(shard);
      else fetch(shard);
    }
    let take: number | undefined;
    while (shards.length > 0) {
      const fields = { feed, now_ms: Math.floor(performance.now()), take };
      take = undefined;
      const page = await session
        .run<Page | null>("next_page", fields, options)
        .catch((error: unknown) => waitOut(error, options));
      if (page) {
        yield whole(page);
        continue;
      }
      const next = await fetched.take(options.signal, LOOK_FOR_THAWS_EVERY_MS);
      if (typeof next === "number") fetch((take = next));
      else if (next) throw next;
    }
  } finally {
    ending.abort();
  }
}

function whole({ epochs, rosters, certificates, caught_up, ...notes }: Page): FeedPage {
  const page: FeedPage = { ...notes, caughtUp: caught_up, certificates: [], held: [] };
  for (const { opened_ms, outcome, held, reason, ...it } of certificates) {
    const proof = { ...it.proof, opened_ms, outcome, epoch: epochs[it.epoch] as wire.Epoch };
    const certificate = new VerifiedCertificate(
      portable({ proof, roster: rosters[it.roster ?? -1] }),
    );
    if (held) page.held.push(new Held(certificate, held, reason));
    else page.certificates.push(certificate);
  }
  return page;
}
