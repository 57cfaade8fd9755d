// The parts of the HTTP API's replies that the console reads. /openapi.json describes them in full.

type Outcome =
  | "open"
  | "approved"
  | "rejected"
  | "withdrawn"
  | "expired"
  | "executed"
  | "stale"
  | "interrupted"
  | "vetoed"
  | "barred";

type Choice = "approve" | "reject" | "withdraw" | "veto";

interface Member {
  name: string;
  key: string;
  weight: number;
  may_open: boolean;
  /** Set by the console, which lists guardians among the members. */
  isGuardian?: boolean;
}

interface Safeguards {
  rotation_delay_ms: number;
  veto_threshold: number;
  recovery: {
    guardians: { name: string; key: string }[];
    threshold: number;
    delay_ms: number;
  } | null;
}

interface LockView {
  recovery: boolean;
  delay_ms: number;
  approved_ms: number | null;
  veto_weight: number;
  veto_needed: number;
}

interface Clause {
  need: number;
  members: string[];
  except_opener: boolean;
}

interface Rule {
  name: string;
  clauses: Clause[];
}

interface Config {
  members: Member[];
  threshold: number;
  rotation_threshold: number;
  max_life_ms: number;
  frozen: boolean;
  safeguards?: Safeguards;
  revoked?: string[];
  stop_threshold?: number;
  reported?: { key: string; by: string[] };
  pardon?: { epoch: number; keys: string[]; nonce?: string };
  rules?: Rule[];
  policy?: string;
  stoppers?: string[];
}

interface Reports {
  epoch: Epoch;
  stop_threshold: number;
  keys: { key: string; weight: number; by: string[]; implied_by: string[] }[];
}

interface Epoch {
  committee: string;
  number: number;
  parent: string;
  config: Config;
}

interface LiveEpoch extends Config {
  committee: string;
  epoch: number;
  hash: string;
  genesis: string;
  generation: number;
  generation_id?: string;
  /** If this is present, every approval of the committee is held. */
  revocation?: string;
}

interface CommitteeList {
  epochs: Epoch[];
  next: string | null;
  unreachable: number[];
}

interface SignedProposal {
  body: {
    next: Epoch;
    proposer: string;
    terms: { nonce: string; submit_by_ms: number; deadline_ms: number };
  };
}

type Link =
  | { stop: { epoch: Epoch; reports: { key: string }[]; activated_ms?: number } }
  | { genesis: { epoch: Epoch; founders: { key: string }[]; activated_ms?: number } }
  | {
      rotation: {
        proposal: SignedProposal;
        approvals: { key: string }[];
        wait?: { approved_ms: number; vetoes: { key: string }[] };
        activated_ms?: number;
      };
    };

interface Cast {
  voter: string;
  key: string;
  choice: Choice;
}

interface Open {
  payload: string;
  terms: object;
}

interface DecisionView {
  committee: string;
  id: string;
  tally: {
    epoch: number;
    outcome: Outcome;
    approvals: number;
    threshold: number;
    clearance?: string | null;
  };
  opener: string;
  reference?: string;
  rule?: string;
  opened_ms: number;
  deadline_ms: number;
  votes: Cast[];
}

interface ProposalView {
  id: string;
  proposal: SignedProposal;
  outcome: Outcome;
  tally: Record<
    "old_weight" | "old_needed" | "new_weight" | "new_needed" | "consents_missing",
    number
  >;
  votes: Cast[];
  lock: LockView | null;
}

interface Cursor {
  generation: number;
  sequence: number;
  hash?: number;
}

interface Items {
  decisions: DecisionView[];
  proposals: ProposalView[];
  next: string | null;
  gaps: Gap[];
}

interface Proposals {
  proposals: ProposalView[];
  next: string | null;
  unreachable?: number[];
}

type Item = DecisionView | ProposalView;

interface Gap {
  from_ms: number;
  until_ms: number;
  cause: string;
}

interface Ending {
  subject: string;
  id: string;
  outcome: Outcome;
}

interface Events {
  events: { cursor: Cursor; change: string | { item?: Ending } | null }[];
  alarms: unknown[];
  cursor: Cursor;
}

interface FleetNode {
  id: number;
  client_address: string;
  zone: string;
}

interface ReplicaReport {
  shard: number;
  sure: boolean;
  leads: boolean;
  serving: boolean;
  moving: boolean;
  waiting_for: number[];
}

interface NodeReport {
  node: number;
  disk_low: boolean;
  witness_sure: boolean;
  lacks: number[];
  damaged: number;
  replicas: ReplicaReport[];
}

interface ShardView {
  lost: boolean;
  replicas: number[];
}

interface Network {
  network: string;
  limits: { max_life_ms: number };
  retention_ms?: number | null;
  replicas: number;
  roster_version: number;
  nodes: FleetNode[];
  written_off: number[];
  shards: ShardView[];
}

interface FleetView {
  network: Network;
  reports: NodeReport[];
  on_hold: boolean;
  regions?: Regions | null;
}

interface Regions {
  leading_zones: string[];
  advised_zones: string[];
  zones: ZoneView[];
}

interface ZoneView {
  name: string;
  nodes: number;
  leads: number;
  round_trips: { to: string; ms: number }[];
}

// The console's own types.

/** Which open proposals to list. */
interface Among {
  committee?: string;
  key?: string;
  alarming?: boolean;
}

type Query = Record<string, boolean | string | number | null | undefined>;

type Tone = "good" | "warn" | "bad" | "info" | "plain";

/** What an element may hold. Strings always become text. */
type Content = Node | string | number | false | null | undefined | Content[];

/** A key under the name that some epoch gave it. */
interface Signer {
  name: string;
  key: string;
  /** What tells it from another key of that name, or what has become of it. */
  note?: string;
  /** It has no seat in the live epoch. */
  retired?: boolean;
  /** The live epoch lists it as stolen. */
  revoked?: boolean;
  /** It still has a seat in the live epoch, but without this right. */
  lostVote?: boolean;
  lostOpening?: boolean;
}

/** A key of a rotation, with its seats in the old epoch and the next. */
interface Party extends Signer {
  old?: Member;
  next?: Member;
}

/** What a page is given. The signal fires when the reader leaves it. */
interface Visit {
  query: URLSearchParams;
  signal: AbortSignal;
  /** Reads the page again now. */
  reread: () => void;
}

interface Page {
  name: string;
  /** Stands above a failure to read it, in place of its name. */
  heading?: () => Content;
  /** Reads all that the page shows. It is called again and again while the reader stays. */
  read: () => Promise<Content>;
  refreshMs?: () => number;
  /** The path of what it has found, if its own address names that in another way. */
  foundPath?: () => string | undefined;
  /** When the oldest part of what `read` gave was read, if it keeps any from before. */
  asOfMs?: () => number | undefined;
  /** Its events make the page be read again at once. */
  committee?: import("./api.js").Committee;
  /** What it showed is withdrawn, not just marked as old, once it cannot be read. */
  perishes?: boolean;
}
