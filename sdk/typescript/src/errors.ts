import { inspect } from "node:util";

import type { Result } from "./client.js";
import type { WireError } from "./wire.js";

/** Why a transaction or a call failed. docs/concepts/guarantees.md calls this the cause. */
export type Code =
  | "declined" | "conflict" | "contended" | "failed" | "timeout"
  | "unreachable" | "busy" | "no-quorum" | "stale" | "abandoned";

/** The base of every error that comes from Keelwright. */
export class KeelwrightError extends Error {
  readonly code?: Code;
  /** The service that caused the error, if one did. */
  readonly service?: string;
  /** What that service said. */
  readonly reason?: string;
  /** The transaction's id, if it had one. */
  readonly tx?: string;

  /** @internal */
  constructor(wire: WireError, options?: ErrorOptions) {
    super(wire.message, options);
    this.name = new.target.name;
    this.code = wire.cause as Code | undefined;
    this.service = wire.service;
    this.reason = wire.reason;
    this.tx = wire.tx;
  }
}

/** No service applies its part. If your function threw, `cause` is what it threw. */
export class AbortedError extends KeelwrightError {
  /** A service from which a joined call got no answer. If a server without Keelwright ran that call, its work stays. */
  unanswered?: string;
}

/** Nothing happened, and nothing will. Try again later. */
export class RefusedError extends KeelwrightError {
  retryAfterMs = 0;
}

/** Nothing happened, and trying again will not help. */
export class InvalidError extends KeelwrightError {}

/** The transaction may have committed, or may still. Look `tx` up, or try again with the same key. */
export class UnknownOutcomeError extends KeelwrightError {
  /** The outcome is no longer kept. */
  expired = false;
  /** Another request has committed under this key, so trying again will not help. */
  keyReused = false;
}

/** The transaction has committed, but some services did not confirm that, or give their results, in time. */
export class UnappliedError extends KeelwrightError {
  services: string[] = [];
  /** Each of those services has none of the changes, as after a restore. Make them again in those alone. */
  lost = false;
  /** One of them may or may not have the changes. Look at its data before you make them again. */
  cannotTell = false;
  /** What is known of the result. */
  result!: Result;
}

/** A step or a joined call has failed. From `run` itself: a server answered a call without joining, so what it did stays, though the try has not committed. */
export class CallError extends KeelwrightError {}

/** The code has outlived its part in the transaction, and none of what it does now is kept. */
export class EndedError extends KeelwrightError {}

/** The library or the agent was used wrongly. The request was not carried out, and this says nothing of its key. */
export class UsageError extends KeelwrightError {}

/** Throw this to vote against the transaction. The client is given the reason. */
export class Decline extends Error {
  override name = "Decline";
}

/** Throw this on losing a race. The transaction is then tried again. */
export class Conflict extends Error {
  override name = "Conflict";
}

export function errorOf(wire: WireError, options?: ErrorOptions): KeelwrightError {
  switch (wire.kind) {
    case "aborted":
      return Object.assign(new AbortedError(wire, options), { unanswered: wire.unanswered });
    case "refused":
      return Object.assign(new RefusedError(wire), { retryAfterMs: wire.retryAfterMs ?? 0 });
    case "invalid":
      return new InvalidError(wire);
    case "unapplied":
      return Object.assign(new UnappliedError(wire), {
        services: wire.services ?? [], lost: wire.lost ?? false, cannotTell: wire.cannotTell ?? false,
      });
    case "call":
      return new CallError(wire, options);
    case "ended":
      return new EndedError(wire);
    case "protocol":
      return new UsageError(wire);
    default:
      return Object.assign(new UnknownOutcomeError(wire), { expired: wire.expired ?? false, keyReused: wire.keyReused ?? false });
  }
}

/** Words what the application threw for the agent. */
export function report(thrown: unknown): WireError {
  const reason = describe(thrown);
  if (thrown instanceof CallError) {
    return { kind: "call", message: reason, cause: thrown.code, service: thrown.service, reason: thrown.reason };
  }
  return { reason, cause: thrown instanceof Decline ? "declined" : thrown instanceof Conflict ? "conflict" : undefined };
}

/** Returns a message that is short, and is valid Unicode, so that the agent cannot refuse it. */
export function describe(thrown: unknown): string {
  const text = thrown instanceof Error ? thrown.message || thrown.name : typeof thrown === "string" ? thrown : inspect(thrown);
  return Buffer.from(String(text).slice(0, 4096)).toString();
}
