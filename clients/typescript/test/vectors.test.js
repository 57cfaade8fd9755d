// The published vectors: the bytes that are signed, and the verdict on each proof. Ledgers are the nodes'.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Invalid, PrivateKey, hashOf, verifyChain } from "quorate";
import { call } from "../dist/core.js";

const load = (name) =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url)));
const messages = load("messages");

function each(lists, check) {
  for (const list of lists.split(" ")) {
    const [name, field] = list.split(".");
    test(list, async () => {
      const file = load(name);
      for (const vector of [file[field]].flat()) await check(vector, file);
    });
  }
}

function judged(isValid, check, what) {
  if (isValid) assert.doesNotThrow(check, what);
  else assert.throws(check, Invalid, what);
}

const clusterOf = ({ nodes, ...rest }) => ({
  version: 1,
  ...rest,
  nodes: nodes.map((key, id) => ({ id, key, address: "localhost:1" })),
});

const PKCS8_HEADS = {
  ed25519: "302e020100300506032b657004220420",
  p256: "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420",
};

async function assertSigns(vector, message) {
  assert.equal(message, vector.message);
  const { public: key, secret } = messages.keys.find((it) => it.name === vector.signer);
  const ours = await PrivateKey.fromPkcs8(
    Buffer.from(PKCS8_HEADS[key.split(":")[0]] + secret, "hex"),
  );
  assert.equal(ours.publicKey, key);
  const again = Buffer.from(await ours.sign(Buffer.from(message, "hex"))).toString("hex");
  for (const signature of [vector.signature, again]) {
    call("check_signature", { key, message, signature });
  }
}

each(
  "messages.epochs safeguards.epochs revocations.epochs reports.epochs rules.epochs foundings.epochs payments.epochs",
  ({ epoch, hash }) => assert.equal(hashOf(epoch), hash),
);

each(
  "invalid-epochs.cases safeguards.invalid_epochs revocations.invalid_epochs reports.invalid_epochs rules.invalid_epochs envelopes.invalid_epochs payments.invalid_epochs",
  ({ epoch, what }) => judged(false, () => hashOf(epoch), what),
);

for (const kind of ["open", "proposal"]) {
  const digest = (body) => call(kind, { [kind]: body });
  each(`messages.${kind}`, (it) => assertSigns(it, digest(it.body).message));
  each(`generations.${kind}`, (it) => assert.equal(digest(it.signed.body).id, it.id));
}

each("references.opens rules.opens", (it) =>
  assert.equal(call("open", { open: it.signed.body }).id, it.id),
);
each("references.invalid", (reference) =>
  judged(false, () => call("open", { open: { ...messages.open.body, reference } }), reference),
);

const epochOf = (vector) => messages.epochs.find((it) => it.hash === vector.epoch_hash).epoch;
each("messages.found", (it) => assertSigns(it, call("founding_message", { epoch: epochOf(it) })));
each("messages.epoch_receipt", (it) =>
  assertSigns(it, call("epoch_receipt_message", { epoch: epochOf(it) })),
);

each("messages.votes", (it) => {
  const { subject, epoch_hash, id, choice } = it.vote;
  return assertSigns(it, call("vote_message", { subject, epoch_hash, id, choice }));
});

each("reports.reports", ({ message, report: { stolen, since, pardon = null } }, { epochs }) => {
  const all = epochs.map(({ epoch }) => call("report", { epoch, stolen }));
  assert.ok(all.some((it) => it.since === since && it.pardon === pardon && it.message === message));
});

each("messages.shards", ({ name, shards, shard }) =>
  assert.equal(call("shard_of", { committee: name, shards }), shard),
);

each("signatures.keys", ({ key, enrollable, what }) =>
  judged(enrollable, () => call("check_key", { key }), what),
);

each(
  "signatures.signatures envelopes.signatures payments.signatures",
  ({ key, message, signature, valid, what }) => {
    const check = () =>
      call("check_key", { key }) && call("check_signature", { key, message, signature });
    judged(valid, check, what);
  },
);

each(
  "chains.cases safeguards.cases revocations.cases reports.cases generations.chains rules.chains foundings.chains envelopes.chains payments.chains",
  ({ chain, trusted, valid, what }, { trust }) =>
    judged(valid, () => verifyChain(chain, clusterOf(trust), trusted ? { trusted } : "any"), what),
);

each(
  "certificates.cases references.cases rules.cases envelopes.certificates generations.certificates payments.cases",
  ({ certificate, valid, what }, { trust, captured }) => {
    const activated = hashOf(captured);
    judged(valid, () => call("verify_certificate", { certificate, trust, activated }), what);
  },
);

each(
  "revocations.clearances rules.clearances",
  ({ certificate, live, clearance, provable, what }, { epochs }) => {
    const judge = () => call("clearance", { certificate, live: epochs[live]?.epoch ?? live });
    judged(provable, judge, what);
    if (provable) assert.equal(judge(), clearance, what);
  },
);

each("rosters.cases", ({ trust, history, nodes, valid, what }) => {
  const extend = () => call("extend_trust", { trust, roster: history }).nodes;
  judged(valid, extend, what);
  if (valid) assert.deepEqual(new Set(extend()), new Set(nodes), what);
});
