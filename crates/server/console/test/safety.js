// What a member must not miss: alarms, lost rights, and values from a later release.

import assert from "node:assert/strict";
import { test } from "node:test";
import { as } from "./cluster.js";
import {
  banner,
  card,
  follow,
  item,
  keyIn,
  main,
  page,
  screenshot,
  textOf,
  visit,
  visitAltered,
} from "./page.js";

/** @type {(signers: string, committee: string, ...edits: string[]) => Promise<string>} */
const propose = (signers, committee, ...edits) =>
  as(signers, "rotation", "propose", committee, ...edits, "--approve");

/** @type {(name: string, ...options: string[]) => Promise<string>} */
const found = (name, ...options) =>
  as(
    "alice bob carol dana erin",
    "committee",
    "found",
    name,
    ..."alice.pub bob.pub carol.pub dana.pub erin.pub --threshold 3".split(" "),
    ...options,
  );

void test("alarms stand first on every page", async () => {
  const pages = ["", "fleet", "alarms", "nowhere", "committees/absent", "committees/treasury"];
  for (const route of [...pages, "committees/board/history", "committees/board/epochs/1"]) {
    await visit(route);
    assert.match(
      await textOf(page.locator("body")),
      /UTC Alarm warden: an approved rotation executes from .* Vetoes: 1 of 2\. Alarm warden: a proposed recovery/,
      route,
    );
  }
});

void test("a waiting proposal names who can veto, also those who have voted", async () => {
  await visit("committees/warden");
  const waiting = item("approved, and waiting");
  assert.match(await textOf(waiting), /Vetoed ivan \w+ Can veto frank \w+ judy \w+$/);
  await follow(item("− judy").getByRole("link", { name: "Proposal" }));
  assert.match(await textOf(card("Votes")), /judy 1 → – can veto/);
  assert.doesNotMatch(await textOf(card("Votes")), /no vote/);
});

void test("a key's page shows payloads, changes, a recovery and a lacking consent, and keeps up", async () => {
  await visit(`?q=${await keyIn("judy.pub")}`);
  assert.match(await textOf(item("RECOVERY")), /removes this key this key can veto.*− judy/);
  await visit(`?q=${await keyIn("frank.pub")}`);
  assert.match(await textOf(item("treasury: proposal")), /lacks this key's consent.*\+ frank/);
  await as("judy", "decision", "open", "warden", "Pay the notary");
  await item("Pay the notary").waitFor({ timeout: 20_000 });
  await screenshot("key-proposals");
});

void test("a key that kept its seat but lost a right is marked on older decisions", async () => {
  await found("demoted");
  const id = await as("bob", "decision", "open", "demoted", "Pay Bob");
  await as("carol", "decision", "approve", "demoted", id);
  await propose("alice dana erin", "demoted", "--weight", "carol=0", "--deny-open", "bob");
  for (const route of ["committees/demoted", `committees/demoted/decisions/${id}`]) {
    await visit(route);
    const text = await textOf(main);
    assert.match(text, /opened by a key that may no longer open/, route);
    assert.match(text, /approved by a key that has lost its vote/, route);
  }
  await screenshot("demoted");
});

void test("no flood of decisions hides a takeover, and an open page hears of it", async () => {
  await found("flooded", "--rotation-delay", "30d");
  const openers = ["alice", "bob", "carol", "dana", "erin"];
  await Promise.all(
    openers.map(async (who) => {
      for (let at = 0; at < 201; at++) await as(who, "decision", "open", "flooded", `${at}`);
    }),
  );
  const id = await propose("carol dana erin", "flooded", "--remove", "alice");
  await visit("committees/flooded");
  await screenshot("flooded");
  assert.match(await textOf(card("Pending proposals")), /approved, and waiting.*− alice/);
  assert.match(await textOf(banner), /^Alarm flooded: an approved rotation/);
  await visit(`?q=${await keyIn("alice.pub")}`);
  assert.match(await textOf(main.locator(".item").first()), /^flooded: .*removes this key/);

  await visit("fleet");
  await as("alice", "rotation", "veto", "flooded", id);
  await banner.getByText(/flooded.*Vetoes: 1 of 2/).waitFor();
  await as("bob", "rotation", "veto", "flooded", id);
  await banner.getByText("flooded").waitFor({ state: "detached" });
});

void test("a flood of alarms does not hide those of the committee on show", async () => {
  await visitAltered("committees/warden", /v1\/proposals/, (/** @type {Proposals} */ all) => {
    const [first] = all.proposals;
    assert.ok(first);
    first.proposal.body.next.committee = "noise";
    all.proposals = ["a", "b", "c", "d"].map((digit) => ({ ...first, id: digit.repeat(80) }));
    all.next = "d".repeat(80);
  });
  assert.match(await textOf(banner), /^Alarm warden: an approved.* Alarm warden: .* and more/);
});

void test("an empty list from some of the shards is not taken for no alarms", async () => {
  const text = await visitAltered("alarms", /v1\/proposals/, (/** @type {Proposals} */ all) => {
    Object.assign(all, { proposals: [], unreachable: [3] });
  });
  await screenshot("alarms-unknown");
  assert.match(await textOf(banner), /^Alarms are not known: .*shard 3/);
  assert.doesNotMatch(text, /No alarms/);
});

/**
 * Changes every object within a reply.
 * @param {(object: Record<string, unknown>) => void} alter
 * @returns {(value: unknown) => void}
 */
const everywhere = (alter) =>
  function walk(value) {
    if (typeof value !== "object" || value === null) return;
    Object.values(value).forEach(walk);
    alter(/** @type {Record<string, unknown>} */ (value));
  };

void test("a rule that the console does not know is shown, and never as no change", async () => {
  const id = await propose("alice bob carol", "flooded", "--max-life", "1h");
  /** @type {Record<string, (next: Epoch) => object | undefined>} */
  const places = {
    "daily_cap none → 5": (next) => next.config,
    "safeguards.daily_cap none → 5": (next) => next.config.safeguards,
    "alice: daily_cap none → 5": (next) => next.config.members.find((it) => it.name === "alice"),
    "next.daily_cap = 5": (next) => next,
  };
  for (const [shown, place] of Object.entries(places)) {
    const route = `committees/flooded/proposals/${id}`;
    await visitAltered(route, /v1.*proposals\/\w+$/, (/** @type {ProposalView} */ view) => {
      const { next } = view.proposal.body;
      next.config.max_life_ms = 7 * 86_400_000;
      Object.assign(place(next) ?? {}, { daily_cap: 5 });
    });
    const changes = await textOf(card("Changes").locator(".changes"));
    assert.equal(changes, `${shown} (unknown to this console)`);
  }
});

void test("outcomes, votes, events and fields that the console does not know fail no page", async () => {
  const later = everywhere((it) => {
    if (it.outcome === "approved") it.outcome = "escrowed";
    if (it.change === "epoch_activated") it.change = { paused: { by: "court" } };
    if (it.subject === "proposal") it.subject = "audit";
    if (it.choice === "reject") it.choice = "abstain";
    if ("payload" in it) it.fee = "<b>9</b>";
    if ("rotation_threshold" in it) it.curfew = true;
    if ("gaps" in it) it.gaps = [{ from_ms: 0, until_ms: 1, cause: "sealed" }];
  });
  const text = await visitAltered("committees/treasury", /v1\/committees(?!.*wait_ms)/, later);
  await screenshot("unknown");
  assert.doesNotMatch(text, /Not known|undefined/);
  for (const shown of [
    'outcome "escrowed"',
    'fee = "<b>9</b>"',
    "curfew = true",
    'bob: vote = "abstain"',
  ])
    assert.ok(text.includes(`${shown} (unknown to this console)`), shown);
  assert.match(text, /"sealed", is unknown/);
  const address = await item("dana: new key").getByRole("link").first().getAttribute("href");
  const votes = await visitAltered(String(address).slice(2), /v1.*proposals\/\w+$/, later);
  assert.match(votes, /bob 1 → 1 "abstain" \(unknown to this console\)/);
});
