/** A client of Quorate, and an offline verifier. Values have the JSON form of the HTTP API. */

export { Client, type ClientOptions } from "./client.js";
export { type Cluster, parseCluster } from "./cluster.js";
export { type Committee, type Opening, type Timed, transfer } from "./committee.js";
export { type Founding, type Succession, hashOf, opener, successor, voter } from "./epochs.js";
export { Failure, Held, Interrupted, Invalid, QuorateError } from "./errors.js";
export { Refused, Unknown, Unrecognized } from "./errors.js";
export type { FeedOptions, FeedPage } from "./feed.js";
export type { InboxBatch } from "./inbox.js";
export type { Decision, Rotation } from "./items.js";
export { PrivateKey, type Signer } from "./keys.js";
export { type Assertion, Passkey, passkeySignature } from "./passkey.js";
export type { Pin, Portable, Saved, VerifiedCertificate } from "./proofs.js";
export { verifyCertificate, verifyChain } from "./proofs.js";
export type { Geneses, StreamOptions } from "./streams.js";
export type { Vetoable } from "./vetoes.js";
export type { Abortable, Persistent } from "./waiting.js";
export { type TypedData, type Wallet, walletSigner } from "./wallet.js";
export type { Pending, Position, Watch } from "./watch.js";
export type * as wire from "./wire.js";
export type { Reply } from "./writes.js";
