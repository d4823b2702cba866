export { by } from "./client.js";
export type { Outcome, Payloads, RequestOptions, Result, Transaction, TransactionOptions } from "./client.js";
export {
  AbortedError, CallError, type Code, Conflict, Decline, EndedError, InvalidError,
  KeelwrightError, RefusedError, UnappliedError, UnknownOutcomeError, UsageError,
} from "./errors.js";
export type { Handle } from "./handle.js";
export { ordinary, type Route } from "./join.js";
export { type Handler, Keelwright, type Options, type Part } from "./keelwright.js";
export { outside } from "./scope.js";
export type { Bytes, Trace } from "./wire.js";
