/** The split that matters is `Refused`, which had no effect, against `Unknown`, which may have. */

import type { VerifiedCertificate } from "./proofs.js";
import type { Held as Reason, Write } from "./wire.js";

/** The base of every error that this package defines. */
export class QuorateError extends Error {
  override name = this.constructor.name;
}

/** An argument, a file or a proof is malformed, or does not verify. */
export class Invalid extends QuorateError {}

/** An answer holds something that a member would sign, and that only a newer release knows. */
export class Unrecognized extends Invalid {}

/** An approval must not be acted on: for now if it is `frozen`, or ever if it is `revoked`. */
export class Held extends QuorateError {
  constructor(
    readonly certificate: VerifiedCertificate,
    readonly clearance: "frozen" | "revoked",
    /** The cause and the remedy. */
    readonly reason: Reason,
  ) {
    super(`do not act on the approval ${certificate.id}: ${reason.why}. ${reason.remedy}`);
  }
}

/** A request was not answered with a result. `code` and `details` are the HTTP API's. */
export abstract class Failure extends QuorateError {
  abstract readonly error: "refused" | "unknown";

  constructor(
    readonly code: string,
    message: string,
    readonly details: Readonly<Record<string, unknown>> = {},
  ) {
    // A server chose this text, and it is likely to reach a terminal.
    super(message.replace(/[\p{Cc}\p{Cf}]/gu, "\uFFFD"));
  }

  toJSON(): ErrorBody {
    return { error: this.error, code: this.code, message: this.message, details: this.details };
  }
}

/** The request does not take effect, now or later, unless it is sent again. */
export class Refused extends Failure {
  readonly error = "refused";
}

/** The service has no record of the request, but it may have run. Let a person decide. */
export class Interrupted extends Refused {}

/** The request may or may not have had an effect. */
export class Unknown extends Failure {
  readonly error = "unknown";
  /** Pass this to `Client.submit`. To sign afresh would make a second request. */
  request?: Write;

  /** @internal */
  static about(request: Write, { code, message, details }: ErrorBody): Unknown {
    return Object.assign(new Unknown(code, message, details), { request });
  }
}

export type ErrorBody = Pick<Failure, "error" | "code" | "message" | "details">;

export function failureOf({ error, code, message, details }: ErrorBody): Refused | Unknown {
  const refusal = ["interrupted", "past_retention"].includes(code) ? Interrupted : Refused;
  return new (error === "refused" ? refusal : Unknown)(code, message, details);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
