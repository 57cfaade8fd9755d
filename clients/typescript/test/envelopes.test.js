// Passkeys and wallets, against the libraries that others judge and make them with.

import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { test } from "node:test";
import { verifyAuthenticationResponse } from "@simplewebauthn/server";
import { isoCBOR } from "@simplewebauthn/server/helpers";
import { passkeySignature, voter, walletSigner } from "quorate";
import { parseSignature, serializeCompactSignature, signatureToCompactSignature } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { call } from "../dist/core.js";
import { phone, servePage } from "./browser.js";
import { alice, foundOn, startCluster } from "./cluster.js";

const fleet = await startCluster();
const { client } = fleet;
const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
const passes = async (check) =>
  Promise.resolve()
    .then(check)
    .then(Boolean, () => false);

const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
const spki = publicKey.export({ type: "spki", format: "der" }).toString("hex");
const keyAt = (origin) => call("passkey_key", { public_key: spki, origin });

async function theirVerdict(origin, message, assertion) {
  const { x, y } = publicKey.export({ format: "jwk" });
  const point = [x, y].map((it, at) => [-2 - at, new Uint8Array(Buffer.from(it, "base64url"))]);
  const cose = isoCBOR.encode(new Map([[1, 2], [3, -7], [-1, 1], ...point]));
  const parts = Object.entries(assertion).map(([name, it]) => [name, it.toString("base64url")]);
  const { verified } = await verifyAuthenticationResponse({
    response: { id: "AA", rawId: "AA", type: "public-key", response: Object.fromEntries(parts) },
    expectedChallenge: sha256(message).toString("base64url"),
    expectedOrigin: origin,
    expectedRPID: new URL(origin).hostname,
    credential: { id: "AA", publicKey: cose, counter: 0 },
  });
  return verified;
}

const verdicts = async (origin, message, assertion) => [
  await passes(() => passkeySignature(keyAt(origin), message, assertion)),
  await passes(() => theirVerdict(origin, message, assertion)),
];

test("@simplewebauthn/server agrees on what Chromium signs", async (t) => {
  const origin = await servePage(t, fleet, [await foundOn(client)]);
  const { page, authenticator } = await phone(t, origin);
  await page.goto("/");
  const secret = privateKey.export({ type: "pkcs8", format: "der" }).toString("base64");
  const resident = { isResidentCredential: true, userHandle: "AA==", rpId: "localhost" };
  const credential = { credentialId: "AA==", privateKey: secret, signCount: 0, ...resident };
  await authenticator("addCredential", { credential });
  const get = async (challenge) => {
    const publicKey = { challenge: new Uint8Array(challenge), userVerification: "required" };
    const { authenticatorData, clientDataJSON, signature } = (
      await navigator.credentials.get({ publicKey })
    ).toJSON().response;
    return Object.entries({ authenticatorData, clientDataJSON, signature });
  };
  // Chromium adds a field to one in five, and half have a high S.
  for (const [at, flaw] of [...Array(30), "isBadUV", "isBadUP", "isBogusSignature"].entries()) {
    await authenticator("setResponseOverrideBits", flaw && { [flaw]: true });
    const message = Buffer.from(`message ${at}`);
    const parts = await page.evaluate(get, [...sha256(message)]);
    const assertion = Object.fromEntries(
      parts.map(([name, it]) => [name, Buffer.from(it, "base64url")]),
    );
    assert.deepEqual(await verdicts(origin, message, assertion), [!flaw, !flaw], flaw);
    assert.deepEqual(await verdicts(origin, Buffer.from("other"), assertion), [false, false]);
    assert.deepEqual(await verdicts("http://localhost:1", message, assertion), [false, false]);
  }
});

test("the service refuses a wrong origin, challenge or flag, and so do both verifiers", async () => {
  const origin = "https://approve.firm.example";
  function assertion(message, { host = "approve.firm.example", flags = 0x05, ...fields } = {}) {
    const challenge = sha256(message).toString("base64url");
    const clientDataJSON = Buffer.from(
      JSON.stringify({ type: "webauthn.get", challenge, origin, ...fields }),
    );
    const authenticatorData = Buffer.concat([sha256(host), Buffer.of(flags, 0, 0, 0, 1)]);
    const signature = sign(
      "sha256",
      Buffer.concat([authenticatorData, sha256(clientDataJSON)]),
      privateKey,
    );
    return { authenticatorData, clientDataJSON, signature };
  }
  /** As docs/signed-bytes.md spells it, since the client makes no flawed one. */
  function enveloped({ authenticatorData, clientDataJSON }) {
    const sized = (it) => it.length.toString(16).padStart(16, "0") + it.toString("hex");
    const covered = Buffer.concat([authenticatorData, sha256(clientDataJSON)]);
    const bare = sign("sha256", covered, { key: privateKey, dsaEncoding: "ieee-p1363" });
    return `${bare.toString("hex")}01${sized(authenticatorData)}${sized(clientDataJSON)}`;
  }
  let message;
  const dana = {
    publicKey: keyAt(origin),
    sign: (it) => passkeySignature(keyAt(origin), (message = it), assertion(it)),
  };
  const committee = await foundOn(client, { add: [voter("dana", dana.publicKey)] }, [dana]);
  const sound = [{}, { flags: 0x1d }, { crossOrigin: false, more: "to come" }];
  const flawed = [
    ...["https://firm.example", `${origin}:444`, `${origin}.evil.example`].map((it) => ({
      origin: it,
    })),
    ...[0x00, 0x01, 0x04, 0x15].map((flags) => ({ flags })),
    { challenge: sha256("other").toString("base64url") },
    { type: "webauthn.create" },
    { host: "firm.example" },
    { crossOrigin: true, topOrigin: "https://evil.example" },
  ];
  for (const change of [...sound, ...flawed]) {
    const { vote } = await (
      await committee.open({ payload: "pay", noReference: true }, alice)
    ).signVote("approve", dana);
    const [made, isSound] = [assertion(message, change), sound.includes(change)];
    const [answer] = await client.batch([{ vote: { ...vote, signature: enveloped(made) } }]);
    assert.deepEqual(
      [answer.code ?? answer.approvals, ...(await verdicts(origin, message, made))],
      [isSound ? 1 : "bad_signature", isSound, isSound],
      JSON.stringify(change),
    );
  }
});

test("a wallet's vote is refused if any field that it displayed differs from the open", async () => {
  const account = privateKeyToAccount(generatePrivateKey());
  let typed;
  const erik = walletSigner({
    ...account,
    signTypedData: (it) => account.signTypedData((typed = it)),
  });
  const committee = await foundOn(client, { add: [voter("erik", erik.publicKey)] }, [erik]);
  const decision = await committee.open({ payload: "pay 1000000", reference: "w-1" }, erik);
  const { vote } = await decision.signVote("approve", erik);
  const send = async (lie) => {
    const whole = await account.signTypedData({ ...typed, message: { ...typed.message, ...lie } });
    const bare = serializeCompactSignature(signatureToCompactSignature(parseSignature(whole)));
    return client.submit({
      vote: { ...vote, signature: bare.slice(2) + vote.signature.slice(128) },
    });
  };
  for (const field of ["action", "committee", "reference", "rule", "payload"]) {
    await assert.rejects(send({ [field]: "pay 1" }), { code: "bad_signature" }, field);
  }
  assert.equal((await send({})).approvals, 1);
});
