// A Prisma client sends all the batches of a tick in the context of whoever made the first, so a shared one could take a transaction's
// writes past the pool's guard. A transaction's operations therefore start in a turn of the event loop of their own, where they come first.
// Prisma 7's hook for tracing is the only place where they can be held back. It does not say which client they use, so it refuses nothing.

import { setImmediate as nextTurn } from "node:timers/promises";

import { placeInTransaction } from "./scope.js";

interface Helper {
  isEnabled(): boolean;
  getTraceParent(context?: unknown): string;
  getActiveContext(): unknown;
  dispatchEngineSpans(spans: unknown, events: unknown[], emit: (event: unknown) => void): void;
  runInChildSpan(span: string | { name: string }, code: () => unknown): unknown;
}

const hook = "V7_PRISMA_INSTRUMENTATION";
const globals = globalThis as unknown as Record<string, { helper?: Helper } | undefined>;

/** What the application's own tracing has put in the hook, before or after this library was loaded. */
let installed = globals[hook];
const tracer = () => installed?.helper ?? globals.PRISMA_INSTRUMENTATION?.helper;

/** The operations that one place makes together share a turn, so that Prisma still merges them. */
const turns = new WeakMap<object, Promise<unknown>>();

function turnOf(place: object): Promise<unknown> {
  const turn = turns.get(place) ?? nextTurn().then(() => turns.delete(place));
  turns.set(place, turn);
  return turn;
}

const helper: Helper = {
  isEnabled: () => tracer()?.isEnabled() ?? false,
  getTraceParent: (context) => tracer()?.getTraceParent(context) ?? "00-10-10-00", // Prisma's value for a trace that is not sampled
  getActiveContext: () => tracer()?.getActiveContext(),
  dispatchEngineSpans(spans, events, emit) {
    const other = tracer();
    if (other) other.dispatchEngineSpans(spans, events, emit);
    else for (const event of events) emit(event);
  },
  runInChildSpan(span, code) {
    const other = tracer();
    const start = () => (other ? other.runInChildSpan(span, code) : code());
    const place = typeof span === "object" && span.name === "operation" && placeInTransaction();
    return place ? turnOf(place).then(start) : start();
  },
};

Object.defineProperty(globals, hook, {
  configurable: true,
  get: () => ({ helper }),
  set: (value: typeof installed) => void (value?.helper === helper || (installed = value)),
});
