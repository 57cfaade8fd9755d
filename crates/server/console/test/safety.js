// What a member must not miss: alarms, lost rights, and values from a later release.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { SLOW_TOKEN, as, read, run, write } from "./cluster.js";
import {
  DESK,
  PHONE,
  banner,
  browser,
  card,
  find,
  fitsAPhone,
  follow,
  isOnScreen,
  item,
  keyIn,
  linkTo,
  main,
  moveBy,
  page,
  screenshot,
  stranger,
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
      for (let at = 0; at < 201; at++) await as(who, "decision", "open", "flooded", `${who}-${at}`);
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

void test("behind a flood, a key's page has the most urgent first, every committee, and a true count", async () => {
  await as("bob", "decision", "open", "flooded", "Urgent", "--life", "1h");
  for (let n = 10; n < 30; n++) await as("alice", "decision", "open", `vault-${n}`, `Rent ${n}`);
  const key = await keyIn("alice.pub");
  const all = await run("quorate", "inbox", "--key", "alice.pub", "--json");
  const count = all.match(/"opened_ms"/g)?.length ?? 0;
  assert.ok(count > 1025, `${count}`);
  await visit(`?q=${key}`);
  const inbox = card("Decisions that it can vote on");
  assert.match(await textOf(inbox.locator(".item").first()), /^flooded: .* Urgent/);
  assert.ok((await textOf(inbox)).includes(`vote on ${count.toLocaleString("en")}, `));
  assert.equal(await inbox.getByRole("link", { name: /^vault-\d+ \(1\)$/ }).count(), 20);
  await fitsAPhone("key-flooded");
  await follow(linkTo("vault-29 (1)"));
  assert.deepEqual(await inbox.locator("samp").allInnerTexts(), ["Rent 29"]);
});

void test("an inbox too long to read says so, with a command that works", async () => {
  await visitAltered(
    `?q=${await keyIn("judy.pub")}`,
    /v1\/inbox\/[^/]+\/0\?/,
    (/** @type {Items} */ page) => {
      page.next = "0".repeat(80);
      page.decisions = [];
    },
  );
  const notice = card("Decisions that it can vote on").getByText("too many to read");
  await fitsAPhone("key-cut");
  const [program = "", ...args] = (await textOf(notice.locator("code"))).split(" ");
  assert.match(await run(program, ...args), /Pay the notary/);
});

void test("a shard that does not answer costs a key's page only its own decisions", async () => {
  const route = `?q=${await keyIn("alice.pub")}`;
  await visitAltered(route, /v1\/proposals\?key/, (/** @type {Proposals} */ all) => {
    all.unreachable = [3];
  });
  assert.match(
    await textOf(card("Decisions that it can vote on")),
    /At least \d.*Not known: .*shard 3 now.*: decision /,
  );
});

void test("of over a thousand open decisions the newest is first, and the older follow", async () => {
  await as("carol", "decision", "open", "flooded", "The newest");
  await visit("committees/flooded");
  const open = card("Open decisions");
  const ids = () => open.locator(".row code").allInnerTexts();
  assert.equal(await open.locator("samp").first().innerText(), "The newest");
  await fitsAPhone("newest");
  const first = await ids();
  await follow(open.getByRole("link", { name: "Older" }));
  assert.equal(new Set([...first, ...(await ids())]).size, 40);
});

void test("a new alarm is on the screen after Back, and while the reader is far down", async () => {
  await found("ambushed", "--rotation-delay", "30d");
  const alarm = banner.getByRole("link", { name: /ambushed/ });
  /** @param {() => Promise<void>} check */
  async function whileAlarmed(check) {
    const id = await propose("carol dana erin", "ambushed", "--remove", "alice");
    await alarm.waitFor();
    await check();
    await as("alice bob", "rotation", "veto", "ambushed", id);
    await alarm.waitFor({ state: "detached" });
  }
  await page.setViewportSize({ ...DESK, height: 500 });
  for (const name of ["board", "vault-20"]) {
    await visit("");
    await linkTo(name).scrollIntoViewIfNeeded();
    await follow(linkTo(name));
    await whileAlarmed(async () => {
      await moveBy(() => page.goBack());
      await screenshot(`back-${name}`, { fullPage: false });
      assert.ok(await isOnScreen(alarm), name);
    });
  }
  await page.setViewportSize(PHONE);
  await visit("committees/treasury");
  await item("Pay Acme").scrollIntoViewIfNeeded();
  await whileAlarmed(async () => {
    await screenshot("pinned-phone", { fullPage: false });
    assert.ok(await isOnScreen(alarm));
    // Once the reader has been up to it, it scrolls away like the rest.
    await page.evaluate(() => {
      scrollTo(0, 0);
    });
    await page.locator("#alarms:not(.pinned)").waitFor();
    await item("Pay Acme").scrollIntoViewIfNeeded();
    assert.ok(!(await isOnScreen(alarm)));
  });
  await page.setViewportSize(DESK);
});

void test("a held approval says so and why, wherever it shows, and an open page follows", async () => {
  await found("robbed");
  /** @type {(signers: string, text: string) => Promise<string>} */
  async function approved(signers, text) {
    const id = await as("alice", "decision", "open", "robbed", text, "--reference", text);
    await as(signers, "decision", "approve", "robbed", id);
    return id;
  }
  const ids = {
    Rent: await approved("alice carol dana", "Rent"),
    Loot: await approved("bob carol dana", "Loot"),
  };
  await as("bob", "decision", "open", "robbed", "More", "--approve");
  const FROZEN = /approved, but HELD.*Do not act on this approval: the committee is frozen/;
  const REVOKED = /approved, but HELD.*Do not act on this approval: it rests on a revoked key/;
  const CLEAR = /^(?!.*(HELD|Do not act)).* approved /;
  /** @type {(rent: RegExp, loot: RegExp) => Promise<void>} */
  async function shows(rent, loot) {
    /** @type {["Rent" | "Loot", RegExp][]} */
    const expected = [
      ["Rent", rent],
      ["Loot", loot],
    ];
    // The committee's page has been open since before the change.
    for (const [text, verdict] of expected)
      await item(text)
        .filter({ hasText: verdict === CLEAR ? /^(?!.*HELD)/ : verdict })
        .waitFor();
    for (const [text, verdict] of expected) {
      await visit("committees/robbed/history");
      assert.match(await textOf(item(text)), verdict);
      for (const route of [`decisions/${ids[text]}`, `references/${text}`]) {
        await visit(`committees/robbed/${route}`);
        assert.match(await textOf(main), verdict, route);
      }
    }
    await visit("committees/robbed");
  }
  await visit("committees/robbed");
  await propose("alice carol dana", "robbed", "--max-life", "2d");
  await shows(CLEAR, CLEAR);
  await propose("alice carol dana", "robbed", "--freeze");
  await shows(FROZEN, FROZEN);
  await propose("alice carol dana", "robbed", "--revoke", "bob.pub");
  await shows(FROZEN, REVOKED);
  await fitsAPhone("held");
  assert.match(await textOf(item("More")), /opened by a revoked key approved by a revoked key/);
  await propose("alice carol dana", "robbed", "--unfreeze");
  await shows(CLEAR, REVOKED);
  await follow(item("Loot").getByRole("link", { name: "Decision" }));
  await fitsAPhone("held-decision");
  assert.match(await textOf(card("Votes")), /bob revoked since 1 ✓ approved/);
  assert.match(await textOf(card("Request")), /Opened \d+.* Approved \d+/);
});

void test("a key that is revoked in another form is shown as revoked", async () => {
  await run("quorate", "key", "generate", "pia.key", "--algorithm", "p256");
  await as("alice pia", "committee", "found", "forms", "alice.pub", "pia.pub", "--threshold", "1");
  const id = await as("pia", "decision", "open", "forms", "Loot", "--approve");
  const point = (await run("quorate", "key", "show", "pia.pub")).trim().replace("p256:", "");
  const passkey = `passkey:${point}${"0".repeat(16)}`;
  await propose("alice pia", "forms", "--remove", "pia", "--revoke", passkey);
  await visit(`committees/forms/decisions/${id}`);
  assert.match(await textOf(card("Votes")), /pia revoked since/);
});

void test("only the service's word clears an approval", async () => {
  for (const [clearance, shown] of [
    ["revoked", "it rests on a revoked key"],
    ["sanctioned", 'its clearance is "sanctioned" (unknown to this console)'],
    [null, "the service did not say that it is clear"],
  ]) {
    const text = await visitAltered(
      "committees/robbed/references/Rent",
      /v1.*references/,
      (/** @type {DecisionView} */ view) => {
        view.tally.clearance = clearance;
      },
    );
    assert.ok(text.includes(`Do not act on this approval: ${String(shown)}`), text);
  }
});

void test("an epoch lists its revoked keys, and a proposal marks those that it adds", async () => {
  const [bob, erin, ivan] = [
    await keyIn("bob.pub"),
    await keyIn("erin.pub"),
    await keyIn("ivan.pub"),
  ];
  const revoked = () => card("Revoked keys").locator(".key").allInnerTexts();
  const id = await propose("alice", "robbed", "--revoke", "erin.pub", "--revoke", "ivan.pub");
  for (const [route, keys] of Object.entries({ "": [bob], "/epochs/3": [], "/epochs/4": [bob] })) {
    await visit(`committees/robbed${route}`);
    assert.deepEqual(await revoked(), keys, route);
    assert.doesNotMatch(await textOf(main), /unknown to this console/);
  }
  await fitsAPhone("revoked-epoch");
  assert.match(await textOf(card("How it was made")), /− bob .* REVOKES bob's key/);
  await visit(`committees/robbed/proposals/${id}`);
  await fitsAPhone("revoking");
  const changes = await textOf(card("Changes"));
  assert.ok(changes.includes(`REVOKES erin's key ${erin}`), changes);
  assert.ok(changes.includes(`REVOKES a key with no seat ${ivan}`), changes);
  assert.ok(!changes.includes(bob));
  assert.deepEqual((await revoked()).sort(), [bob, erin, ivan].sort());
  await visit(`?q=${erin}`);
  assert.match(await textOf(item("robbed: proposal")), /revokes this key/);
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

/** @param {string} route */
async function visitInALostGeneration(route) {
  const lost = await visitAltered(
    route,
    /v1\/committees\/\w+(\/chain)?(\?.*)?$/,
    (/** @type {object} */ answer) => {
      const renamed = JSON.stringify(answer).replaceAll('"erin"', '"forgotten"');
      Object.assign(answer, JSON.parse(renamed), { generation: -1 });
    },
  );
  assert.match(lost, /forgotten/);
}

void test("a stale proposal's page drops the winner that it read in an earlier generation", async () => {
  await found("outrun");
  const id = await propose("alice", "outrun", "--remove", "erin", "--remove", "dana");
  await propose("alice bob carol", "outrun", "--remove", "erin");
  await visitInALostGeneration(`committees/outrun/proposals/${id}`);
  await as("alice", "decision", "open", "outrun", "Pay afterwards");
  await main.getByText("forgotten").first().waitFor({ state: "detached", timeout: 30_000 });
});

void test("an open page drops the epochs that it read in an earlier generation", async () => {
  await found("rewound");
  await propose("alice bob carol", "rewound", "--remove", "erin");
  await visitInALostGeneration("committees/rewound");
  await as("alice", "decision", "open", "rewound", "Pay afterwards");
  await item("Pay afterwards").waitFor({ timeout: 20_000 });
  assert.doesNotMatch(await textOf(main), /forgotten/);
});

void test("a search by the start of an id finds a decision that opens after it", async () => {
  await found("sought");
  const id = await as("alice", "decision", "open", "sought", "Later");
  const before = await visitAltered(
    `committees/sought/decisions/${id.slice(0, 12)}`,
    /v1\/committees\/sought\/(pending|history)/,
    (/** @type {Items} */ list) => (list.decisions = []),
  );
  assert.match(before, /no id starts with/);
  await as("bob", "decision", "approve", "sought", id);
  await main.getByText("Later").waitFor({ timeout: 60_000 });
});

void test("the field finds a proposal, whatever the route for decisions says of its id", async () => {
  await found("sought");
  const ended = await propose("alice bob carol", "sought", "--drill");
  const open = await propose("alice", "sought", "--remove", "erin");
  for (const id of [ended, open]) {
    for (const text of [id, id.slice(0, 12)]) {
      await visit("committees/sought");
      assert.match(await find(text), new RegExp(`^sought / proposal .* Id ${id}`));
    }
  }
  await page.route(/\/decisions\/\w+$/, (request) =>
    request.fulfill({ status: 410, json: { code: "interrupted", message: "it may be lost" } }),
  );
  await visit("committees/sought");
  assert.match(await find("f".repeat(80)), /it may be lost/);
  assert.match(await find(ended), /^sought \/ proposal executed/);
  await page.unrouteAll({ behavior: "wait" });
});

void test("a key that has left is shown the proposal that would revoke it", async () => {
  await found("departed");
  await propose("alice bob carol", "departed", "--remove", "erin");
  await propose("alice", "departed", "--revoke", "erin.pub");
  await visit(`?q=${await keyIn("erin.pub")}&proposals=100`);
  assert.match(
    await textOf(card("Proposals that concern it")),
    /departed: proposal \w+ pending revokes this key/,
  );
});

void test("the history marks a held approval as soon as it hears of the freeze", async () => {
  await found("chilled");
  await as("alice bob carol", "decision", "open", "chilled", "Pay Yan", "--approve");
  // On this page no long timer ends and no time passes, so only the event can bring the news.
  await page.addInitScript(() => {
    if (!location.hash.includes("chilled")) return;
    const after = setTimeout;
    /** @type {(act: () => void, ms: number) => unknown} */
    const onlySoon = (act, ms) => ms <= 1000 && after(act, ms);
    Object.assign(window, { setTimeout: onlySoon });
    performance.now = () => 0;
  });
  await visit("committees/chilled/history");
  assert.doesNotMatch(await textOf(item("Pay Yan")), /HELD/);
  await propose("alice bob carol", "chilled", "--freeze");
  await item("approved, but HELD").waitFor();
});

void test("a private key that is pasted into the field goes nowhere", async () => {
  await visit("committees/treasury");
  for (const file of ["alice.key", "grace.key"]) {
    const pem = await read(file);
    for (const text of [pem, pem.split("\n")[1] ?? "", btoa(pem)]) {
      await page.getByRole("searchbox").fill(text);
      await page.keyboard.press("Enter");
      assert.equal(await page.evaluate(() => location.hash), "#/committees/treasury");
    }
  }
});

void test("reports, their freeze, a barred thaw and a pardon are shown", async () => {
  await run("quorate", "key", "generate", "zoe.key");
  const members = ["alice.pub", "bob.pub", "zoe.pub", "--threshold", "2", "--stop-threshold", "1"];
  await as("alice bob zoe", "committee", "found", "burgled", ...members);
  await as("alice", "key", "revoke", "zoe.pub", "--freeze");
  await visit("committees/burgled");
  await fitsAPhone("reported");
  assert.match(await textOf(card("Reported as stolen")), /zoe's key: 1 of 1 .*Reported by alice/);
  assert.match(await textOf(card("Epoch chain")), /zoe's key is REPORTED.*Frozen by reports/);
  assert.match(await textOf(main), /To freeze 1 of 3/i);

  const thaw = ["--unfreeze", "--pardon", "zoe.pub"];
  const id = await propose("alice", "burgled", ...thaw);
  await propose("zoe", "burgled", "--revoke", "bob.pub");
  await visit(`committees/burgled/proposals/${id}`);
  assert.match(await textOf(main), /barred.*PARDONS zoe's key/);
  assert.doesNotMatch(await textOf(main), /unknown to this console/);

  await propose("alice bob", "burgled", ...thaw, "--pardon", "bob.pub");
  await visit("committees/burgled");
  assert.doesNotMatch(await textOf(main), /Reported as stolen|unknown to this console/);
});

void test("an open page holds an approval while a revocation waits, and says why", async () => {
  await found("revoking", "--rotation-delay", "30d");
  const id = await as("alice", "decision", "open", "revoking", "Rent", "--reference", "Rent");
  await as("alice carol dana", "decision", "approve", "revoking", id);
  await visit("committees/revoking");
  assert.doesNotMatch(await textOf(item("Rent")), /HELD/);
  await assert.rejects(propose("alice carol dana", "revoking", "--revoke", "bob.pub"), /only part/);
  const revocation = await as("alice", "rotation", "alarms", "revoking");
  await item("Rent").filter({ hasText: "HELD" }).waitFor();
  assert.match(await textOf(item("Rent")), /neither revoked nor pardoned. A quorum has approved/);
  assert.doesNotMatch(await textOf(item("Rent")), /frozen/);

  await visit(`committees/revoking/decisions/${id}`);
  await banner.getByText("revoking: reported as stolen: bob's key").waitFor();
  await as("alice carol dana erin", "rotation", "veto", "revoking", revocation);
});

void test("an approval is held if one of its keys left in a freeze, as only an old chain shows", async () => {
  await found("leaving");
  const id = await as("alice", "decision", "open", "leaving", "Rent", "--reference", "Rent");
  await as("alice carol dana", "decision", "approve", "leaving", id);
  await propose("alice bob carol", "leaving", "--remove", "dana");
  const route = `committees/leaving/decisions/${id}`;
  await visit(route);
  assert.doesNotMatch(await textOf(main), /HELD/);
  await visit("");
  /** @param {{links: Link[]}} chain */
  const freezeTheFirst = ({ links }) => {
    for (const link of links) if ("genesis" in link) link.genesis.epoch.config.frozen = true;
  };
  assert.match(await visitAltered(route, /\/chain/, freezeTheFirst), /HELD.*left in a freeze/);
});

void test("rules, their clauses' counts and their changes are shown", async () => {
  const members = "alice.pub bob.pub carol.pub dana.pub --opener erin.pub".split(" ");
  const rule = "--rule=large=1 of erin; 1 of alice,bob except opener; 1 of carol,dana";
  await as("alice bob carol dana erin", "committee", "found", "ruled", ...members, rule);
  const id = await as("alice", "decision", "open", "ruled", "Pay Zed", "--rule", "large");
  await as("erin carol", "decision", "approve", "ruled", id);
  await propose("alice", "ruled", "--rule", "small=1 of erin");
  await visit("committees/ruled");
  await fitsAPhone("ruled");
  assert.match(await textOf(main), /Rule large 1 of erin; and 1 of alice, bob except the opener/i);
  assert.match(await textOf(item("Pay Zed")), /rule large.*Clause 1 1\/1.*Clause 2 0\/1/);
  assert.match(await textOf(card("Pending proposals")), /rule small from none to 1 of erin/);
  assert.doesNotMatch(await textOf(main), /unknown to this console/);
  await visit(`committees/ruled/decisions/${id}`);
  assert.match(await textOf(card("Votes")), /Key bob 1 may still vote.*erin 1 ✓ approved/i);
});

void test("a passkey and a wallet's address can be searched for", async () => {
  for (const [typed, key] of Object.entries({
    [`0x${"Ab".repeat(20)}`]: `ethereum:${"ab".repeat(20)}`,
    [`passkey:02${"CD".repeat(40)}`]: `passkey:02${"cd".repeat(40)}`,
  })) {
    const asked = page.waitForRequest((it) => it.url().includes(`key=${encodeURIComponent(key)}`));
    await visit(`?q=${typed}`);
    await asked;
  }
});

void test("a proposal's accusation is shown", async () => {
  const id = await propose("alice", "ruled", "--freeze");
  const hash = createHash("sha256")
    .update(await keyIn("bob.pub"))
    .digest("hex");
  await visitAltered(
    `committees/ruled/proposals/${id}`,
    /v1.*proposals\/\w+/,
    (/** @type {ProposalView} */ view) => {
      view.proposal.body.terms.nonce = Buffer.from("accuses:").toString("hex") + hash.slice(0, 16);
    },
  );
  assert.match(await textOf(card("Changes")), /ACCUSES bob's key/);
});

void test("after a link to the page itself an alarm sticks, covers no warning, and ends aloud", async () => {
  await found("halted", "--rotation-delay", "30d");
  await visit("committees/treasury/history");
  await page.setViewportSize({ ...DESK, height: 400 });
  await main.locator(".item").last().scrollIntoViewIfNeeded();
  await page.evaluate(() => {
    Object.assign(document.createElement("a"), { href: location.hash }).click();
  });
  await propose("carol dana erin", "halted", "--remove", "alice");
  const alarm = banner.getByRole("link", { name: /halted/ });
  await alarm.waitFor();
  assert.ok(await isOnScreen(alarm));
  assert.notEqual(await page.evaluate(() => JSON.stringify(history.state)), "null");

  await page.route(/v1\/committees\/treasury/, (request) => request.abort());
  await page.getByText("Out of date").waitFor();
  await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => setTimeout(done))));
  assert.ok((await isOnScreen(page.getByText("Out of date"))) && (await isOnScreen(alarm)));
  await page.unrouteAll({ behavior: "wait" });
  await page.setViewportSize(DESK);

  await propose("alice bob carol", "halted", "--freeze");
  await banner.getByText("will not execute, since another epoch came first").waitFor();
  await fitsAPhone("cancelled");
  await banner.getByRole("button", { name: "Dismiss" }).click();
  await alarm.waitFor({ state: "detached" });
});

void test("a gap that ended before the founding is not shown as the committee's", async () => {
  for (const until_ms of [1000, Date.now()]) {
    const text = await visitAltered(
      "committees/halted/history",
      /v1.*history/,
      (/** @type {Items} */ list) => {
        list.gaps = ["restart", "retention", "loss"].map((cause) => ({
          from_ms: 0,
          until_ms,
          cause,
        }));
      },
    );
    assert.equal(text.split("may be missing").length - 1, until_ms === 1000 ? 0 : 3);
  }
});

void test("a token of five requests a second loads a busy page", async () => {
  const httpCredentials = { username: "anyone", password: SLOW_TOKEN };
  const slow = await browser.newPage({ ...stranger, httpCredentials });
  await slow.goto("/#/committees/flooded");
  await slow.locator("#read-at", { hasText: /^Read / }).waitFor({ timeout: 180_000 });
  assert.match(await textOf(slow.locator("main")), /The newest/);
  await slow.close();
});

void test("a stop is named, and what Find has found is what the page to approve on is given", async () => {
  await found("stoppable", "--stopper", "erin");
  await as("alice", "decision", "open", "stoppable", "pay", "--reference", "w-1");
  await as("erin", "decision", "stop", "stoppable", "--reference", "w-1");
  await visit("committees/stoppable");
  assert.match(await textOf(main), /Stoppers erin/);
  await page.getByLabel("Your page").fill("https://approve.example/");
  assert.match(await find("w-1"), /stopped by erin/);
  const href = (await page.locator("footer a").getAttribute("href")) ?? "";
  assert.match(
    href,
    /^https:\/\/approve\.example\/#\/committees\/stoppable\/decisions\/[0-9a-f]{80}$/,
  );
  await page.getByLabel("Your page").clear();
});

void test("a stop of a decision that is interrupted is not taken for its outcome", async () => {
  await page.route(/\/stoppable\/(decisions|references)/, async (request) => {
    const response = await request.fetch();
    const body = (await response.text()).replace(/"withdrawn"/g, '"interrupted"');
    await request.fulfill({ response, body });
  });
  await visit("committees/stoppable");
  const shown = await find("w-1");
  assert.match(shown, /decision interrupted .* It may have been paid before/);
  assert.doesNotMatch(shown, /stopped by/);
  await page.unrouteAll({ behavior: "wait" });
});

void test("a held transfer is not told to be opened again", async () => {
  const policy = `chain = 1
max_fee = "0.005 ETH"
limits = [{ amount = "500 ETH", per = "24h" }]
assets.ETH = { decimals = 18 }
addresses.Acme = "0x${"a".repeat(40)}"
tiers.large = { up_to = ["40 ETH"] }
`;
  await write("vault.toml", policy);
  const members = ["alice.pub", "bob.pub", "carol.pub", "--rotation-threshold", "2"];
  const terms = ["--rule", "large=1 of bob; 1 of carol", "--policy", "vault.toml"];
  await as("alice bob carol", "committee", "found", "paying", ...members, ...terms);
  const transfer = ["--pay", "1 ETH", "--to", "Acme", "--rule", "large", "--reference", "w-1"];
  const id = await as("alice", "decision", "open", "paying", ...transfer);
  await as("bob carol", "decision", "approve", "paying", id);
  await propose("bob carol", "paying", "--revoke", "alice.pub");
  await visit(`committees/paying/decisions/${id}`);
  const shown = await textOf(main);
  assert.match(shown, /This hold never ends.* only if `quorate payment` verifies/);
  assert.doesNotMatch(shown, /new reference/);
});

// This test must fail, and only with the message that names its bug.
void test("a change of policy shows what changes", async () => {
  await write("loose.toml", (await read("vault.toml")).replace("500 ETH", "5000 ETH"));
  const members = ["alice.pub", "bob.pub", "carol.pub", "--rotation-threshold", "2"];
  const terms = ["--rule", "large=1 of bob; 1 of carol", "--policy", "vault.toml"];
  await as("alice bob carol", "committee", "found", "loosened", ...members, ...terms);
  await propose("alice", "loosened", "--policy", "loose.toml");
  await visit("committees/loosened");
  await follow(item("new policy").getByRole("link", { name: "Proposal" }));
  const shown = await textOf(main);
  assert.throws(() => {
    assert.match(shown, /5,?000 ETH/, "open bug Z61: it shows two hashes");
  }, /open bug Z61: /);
});
