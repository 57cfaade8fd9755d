// The health of every node and shard, troubled ones first.

import { get } from "./api.js";
import { badge, card, div, el, fill, muted, short, table, tile } from "./dom.js";
import { count, number } from "./format.js";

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
  if (report.disk_low) return { tone: "warn", state: "disk low" };
  const sure = report.witness_sure && report.replicas.every((replica) => replica.sure);
  return sure ? { tone: "good", state: "up" } : { tone: "warn", state: "catching up" };
}

/**
 * @param {ReplicaReport[]} reports
 * @param {number} wanted Replicas.
 * @returns {Health}
 */
function shardHealth(reports, wanted) {
  const leader = reports.find((report) => report.leads && report.serving);
  const sure = reports.filter((report) => report.sure).length;
  if (!leader) {
    const awaited = [...new Set(reports.flatMap((report) => report.waiting_for))].join(", ");
    if (reports.some((report) => report.leads))
      return { tone: "bad", state: "waits for witnesses" };
    return { tone: "bad", state: awaited ? `waits for nodes ${awaited}` : "no leader" };
  }
  if (sure < wanted) return { tone: "warn", state: `${sure} of ${wanted} replicas sure` };
  return leader.moving ? { tone: "info", state: "moving" } : { tone: "good", state: "serving" };
}

/** @param {FleetView} fleet */
function overview({ network, reports }) {
  const byNode = new Map(reports.map((report) => [report.node, report]));
  const writtenOff = new Set(network.written_off);
  const nodes = network.nodes.map((node) => {
    const report = byNode.get(node.id);
    return { ...node, report, ...nodeHealth(report, writtenOff.has(node.id)) };
  });
  const byShard = Map.groupBy(
    reports.flatMap((report) => report.replicas),
    ({ shard }) => shard,
  );
  const shards = network.shards.map(({ replicas }, id) => ({
    id,
    replicas,
    ...shardHealth(byShard.get(id) ?? [], network.replicas),
  }));
  const troubled = shards.filter(({ tone }) => tone !== "good").sort(worstFirst);
  const serving = shards.filter(({ tone }) => tone !== "bad").length;
  const cells = shards.map(({ id, tone, state }) =>
    el("span", { className: tone, title: `Shard ${id}: ${state}` }, id),
  );
  const shardRows = troubled
    .slice(0, ROWS)
    .map(({ id, tone, state, replicas }) => [id, badge(tone, state), replicas.join(", ")]);
  const nodeRows = nodes
    .toSorted(worstFirst)
    .slice(0, ROWS)
    .map(({ id, tone, state, zone, client_address, report }) => [
      id,
      badge(tone, state),
      zone,
      el("code", {}, client_address),
      report?.replicas.length,
      report?.replicas.filter((replica) => replica.leads).length,
    ]);
  const zones = new Set(nodes.map(({ zone }) => zone)).size;
  return [
    div(
      "tiles",
      tile(
        "Nodes reporting",
        `${number(nodes.filter(({ report }) => report).length)} of ${number(nodes.length)}`,
        count(zones, "zone"),
      ),
      tile(
        "Shards serving",
        `${number(serving)} of ${number(shards.length)}`,
        `${count(network.replicas, "replica")} each`,
      ),
      tile(
        "Roster version",
        number(network.roster_version),
        el("a", { href: "#/committees/fleet" }, "The fleet committee"),
      ),
      tile("Written off", number(writtenOff.size), ["Network ", short(network.network)]),
    ),
    card(
      "Shards",
      null,
      div("cells", cells),
      troubled.length > 0 && div("tall", table(["Shard", "State", "Replicas"], shardRows)),
    ),
    card(
      "Nodes",
      nodes.length > ROWS && muted(`The first ${ROWS}, troubled ones first`),
      table(["Node", "State", "Zone", "Address", "Replicas", "Leads"], nodeRows),
    ),
  ];
}

/** @param {Visit} visit */
export function fleetPage({ signal }) {
  const body = div("column steady");
  const refresh = () => fill(body, async () => overview(await get("fleet", {}, signal)));
  // Each refresh asks every node, so a hidden tab does not.
  const timer = setInterval(() => document.hidden || body.ariaBusy || refresh(), REFRESH_MS);
  signal.addEventListener("abort", () => {
    clearInterval(timer);
  });
  return [
    div("title", el("h1", {}, "Fleet"), muted(`Refreshes every ${REFRESH_MS / 1000} s`)),
    refresh(),
  ];
}
