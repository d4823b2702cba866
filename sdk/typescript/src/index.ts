export type { Outcome, Payloads, RequestOptions, Result, Transaction, TransactionOptions } from "./client.js";
export {
  AbortedError, CallError, type Code, Conflict, Decline, EndedError, InvalidError,
  KeelwrightError, RefusedError, UnappliedError, UnknownOutcomeError, UsageError,
} from "./errors.js";
export { joinedFetch } from "./fetch.js";
export { type Handler, Keelwright, type Options, type Part } from "./keelwright.js";
export type { Middleware } from "./middleware.js";
export { clientName, inTransaction, outside } from "./scope.js";
export type { Bytes, Trace } from "./wire.js";
