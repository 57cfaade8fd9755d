// The parts of the HTTP API's replies that the console reads. /openapi.json describes them in full.

type Outcome = "open" | "approved" | "rejected" | "withdrawn" | "expired" | "executed" | "stale";

interface Member {
  name: string;
  key: string;
  weight: number;
  may_open: boolean;
}

interface Config {
  members: Member[];
  threshold: number;
  rotation_threshold: number;
  max_life_ms: number;
  frozen: boolean;
}

interface Epoch {
  committee: string;
  number: number;
  config: Config;
}

interface LiveEpoch extends Config {
  committee: string;
  epoch: number;
  hash: string;
  genesis: string;
  generation: number;
}

interface Committees {
  epochs: Epoch[];
  next: string | null;
  unreachable: number[];
}

interface SignedProposal {
  body: { next: Epoch; proposer: string; terms: { deadline_ms: number } };
}

type Link =
  | { genesis: { epoch: Epoch } }
  | { rotation: { proposal: SignedProposal; approvals: { key: string }[] } };

interface Cast {
  voter: string;
  choice: "approve" | "reject" | "withdraw";
}

interface DecisionView {
  committee: string;
  id: string;
  tally: { epoch: number; outcome: Outcome; approvals: number; threshold: number };
  opener: string;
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
}

interface Cursor {
  generation: number;
  sequence: number;
}

interface Items {
  decisions: DecisionView[];
  proposals: ProposalView[];
  next: string | null;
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
  replicas: ReplicaReport[];
}

interface FleetView {
  network: {
    network: string;
    replicas: number;
    roster_version: number;
    nodes: FleetNode[];
    written_off: number[];
    shards: { replicas: number[] }[];
  };
  reports: NodeReport[];
}

type Tone = "good" | "warn" | "bad" | "info" | "plain";

/** What an element may hold. Strings always become text. */
type Content = Node | string | number | false | null | undefined | Content[];

/** One showing of a page. The signal fires when the reader leaves it. */
interface Visit {
  query: URLSearchParams;
  signal: AbortSignal;
}
