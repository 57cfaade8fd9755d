// The health of every node and shard, troubled ones first.

import { committeeAddress } from "./addresses.js";
import { get } from "./api.js";
import {
  badge,
  card,
  code,
  div,
  el,
  keyed,
  link,
  muted,
  notice,
  short,
  table,
  tile,
  title,
} from "./dom.js";
import { count, duration, number, numbered } from "./format.js";

const REFRESH_MS = 5000;
const ROWS = 100;
/** @type {Tone[]} */
const WORST_FIRST = ["bad", "warn", "info", "plain", "good"];

/** @typedef {{tone: Tone, state: string}} Health */

/** @type {(a: Health, b: Health) => number} */
const worstFirst = (a, b) => WORST_FIRST.indexOf(a.tone) - WORST_FIRST.indexOf(b.tone);

/**
 * @param {NodeReport | undefined} report
 * @param {boolean} writtenOff
 * @returns {Health}
 */
function nodeHealth(report, writtenOff) {
  if (writtenOff) return { tone: "plain", state: "written off" };
  if (!report) return { tone: "bad", state: "no report" };
  const { damaged, lacks, disk_low, witness_sure, replicas } = report;
  const troubles = [
    damaged > 0 && `${count(damaged, "damaged record")} to repair`,
    lacks.length > 0 && `lacks ${numbered("shard", lacks)}`,
    disk_low && "disk low",
    !(witness_sure && replicas.every(({ sure }) => sure)) && "catching up",
  ].filter(Boolean);
  return troubles.length > 0
    ? { tone: "warn", state: troubles.join("; ") }
    : { tone: "good", state: "up" };
}

/**
 * `serves` is null where the reports do not say: replicas that are silent here may hear each other.
 * @param {ShardView} shard
 * @param {(ReplicaReport & {node: number})[]} reports
 * @param {{wanted: number, reporting: Set<number>}} fleet `wanted` is a number of replicas.
 * @returns {Health & {serves: boolean | null}}
 */
function shardHealth({ lost, replicas }, reports, { wanted, reporting }) {
  if (lost) return { tone: "bad", state: "lost: needs a rebuild", serves: false };
  const heard = replicas.filter((node) => reporting.has(node)).length;
  if (2 * heard <= replicas.length) {
    const state = `not known: ${heard} of ${replicas.length} replicas report`;
    return { tone: "bad", state, serves: null };
  }
  const leader = reports.find((report) => report.leads && report.serving);
  if (!leader) {
    const awaited = [...new Set(reports.flatMap((report) => report.waiting_for))];
    if (reports.some((report) => report.leads))
      return { tone: "bad", state: "waits for witnesses", serves: false };
    const state =
      awaited.length > 0 ? `waits for ${numbered("node", awaited)}` : "no leader reports";
    return { tone: "bad", state, serves: heard === replicas.length ? false : null };
  }
  const sure = reports.filter(({ node, sure }) => sure && replicas.includes(node)).length;
  if (sure < wanted)
    return { tone: "warn", state: `${sure} of ${wanted} replicas sure`, serves: true };
  if (leader.waiting_for.length > 0) {
    const state = `its leader does not hear ${numbered("node", leader.waiting_for)}`;
    return { tone: "warn", state, serves: true };
  }
  return leader.moving
    ? { tone: "info", state: "moving", serves: true }
    : { tone: "good", state: "serving", serves: true };
}

/** @param {FleetView} fleet */
function nodesCard({ network, reports }) {
  const byNode = new Map(reports.map((report) => [report.node, report]));
  const nodes = network.nodes.map((node) => {
    const report = byNode.get(node.id);
    return { ...node, report, ...nodeHealth(report, network.written_off.includes(node.id)) };
  });
  const rows = nodes
    .sort(worstFirst)
    .slice(0, ROWS)
    .map(({ id, tone, state, zone, client_address, report }) => [
      `Node ${id}`,
      badge(tone, state),
      zone,
      code(client_address),
      report?.replicas.length ?? "?",
      report?.replicas.filter((replica) => replica.leads).length ?? "?",
    ]);
  return card(
    "Nodes",
    nodes.length > ROWS && muted(`The first ${ROWS}, troubled ones first`),
    table(["Node", "State", "Zone", "Address", "Replicas", "Leads"], rows),
  );
}

/** @param {Regions} regions */
function zonesCard({ leading_zones, advised_zones, zones }) {
  const rows = zones.slice(0, ROWS).map(({ name, nodes, leads, round_trips }) => [
    name,
    leading_zones.includes(name) ? badge("info", `choice ${leading_zones.indexOf(name) + 1}`) : "",
    nodes,
    leads,
    round_trips
      .filter(({ to }) => to !== name)
      .map(({ to, ms }) => `${number(ms)} ms to ${to}`)
      .join(", "),
  ]);
  return card(
    "Zones",
    null,
    table(["Zone", "Leading zone", "Nodes", "Leads", "Round trips"], rows),
    advised_zones.length > 0 &&
      notice(
        "info",
        `These zones are far apart. To answer sooner, name your clients' zone and its neighbour, as in: quorate fleet leading-zones ${advised_zones.join(" ")}`,
      ),
  );
}

/** @param {(Health & {id: number})[]} shards */
function shardsCard(shards) {
  const cells = shards.map(({ id, tone, state }) =>
    el("span", { className: tone, title: `Shard ${id}: ${state}` }, id),
  );
  // The shards of one cell fail alike, so they share a line.
  const troubled = shards.filter(({ tone }) => tone !== "good").sort(worstFirst);
  const lines = [...Map.groupBy(troubled, ({ state }) => state)].map(([state, alike]) => {
    const ids = alike.map(({ id }) => id);
    return div("item row", badge(alike[0]?.tone ?? "plain", state), numbered("shard", ids));
  });
  return card("Shards", null, lines, div("cells", cells));
}

/** @param {FleetView} fleet */
function overview(fleet) {
  const { network, reports } = fleet;
  const reporting = new Set(reports.map(({ node }) => node));
  const byShard = Map.groupBy(
    reports.flatMap(({ node, replicas }) => replicas.map((replica) => ({ ...replica, node }))),
    ({ shard }) => shard,
  );
  const shards = network.shards.map((shard, id) => ({
    id,
    ...shardHealth(shard, byShard.get(id) ?? [], { wanted: network.replicas, reporting }),
  }));
  const serving = shards.filter(({ serves }) => serves).length;
  const unknown = shards.filter(({ serves }) => serves === null).length;
  const heard = network.nodes.filter(({ id }) => reporting.has(id)).length;
  const zones = new Set(network.nodes.map(({ zone }) => zone)).size;
  const retention = network.retention_ms ? `for ${duration(network.retention_ms)}` : "for ever";
  return [
    2 * heard <= network.nodes.length &&
      notice("bad", "This node hears no majority of the fleet. It may be the one that is cut off."),
    fleet.on_hold &&
      notice(
        "warn",
        "This fleet was restored, and is on hold. It takes nothing new until its committee closes proving.",
      ),
    div(
      "tiles",
      tile(
        "Nodes reporting",
        `${number(heard)} of ${number(network.nodes.length)}`,
        `${count(zones, "zone")}; ${number(network.written_off.length)} written off`,
      ),
      tile(
        "Shards serving",
        unknown > 0 ? "Not known" : `${number(serving)} of ${number(shards.length)}`,
        unknown > 0
          ? `${number(serving)} of ${number(shards.length)} are known to`
          : `${count(network.replicas, "replica")} each`,
      ),
      tile(
        "Roster version",
        number(network.roster_version),
        link(committeeAddress("fleet"), "The fleet committee"),
      ),
      tile("Network", short(network.network), `Keeps history ${retention}`),
    ),
    keyed("nodes", nodesCard(fleet)),
    zones > 1 && fleet.regions && keyed("zones", zonesCard(fleet.regions)),
    keyed("shards", shardsCard(shards)),
  ];
}

/**
 * @param {Visit} visit
 * @returns {Page}
 */
export const fleetPage = ({ signal }) => ({
  name: "Fleet",
  perishes: true,
  refreshMs: () => REFRESH_MS,
  read: async () => [title("Fleet"), overview(await get("fleet", {}, signal))],
});
