// A transaction's connection leaves the pool before its handler runs, so the pool's listeners cannot see who it is for. They are
// called again in the handler's context, with a client that runs nothing. If they ask anything new of that, the try aborts.

import { AsyncLocalStorage } from "node:async_hooks";
import type { EventEmitter } from "node:events";

import pg from "pg";

import { Query } from "./query.js";
import { refusal, type Scope } from "./scope.js";

type Made = { query: Query; result: unknown }[];

/** What the listeners have run on each real client since it last left its pool. */
const setUp = new WeakMap<object, Made>();
const acquiring = new AsyncLocalStorage<Made>();
const noRows = { command: "", rowCount: 0, rows: [], fields: [] };

/** Calls the listeners of `acquire` for a real client, and notes their statements for as long as they go on. */
export function noting<T>(client: object, emit: () => T): T {
  const made: Made = [];
  setUp.set(client, made);
  return acquiring.run(made, emit);
}

/** Is told of every statement of a real client. */
export function note(client: object, config: unknown, rest: unknown[], result: unknown): void {
  const made = acquiring.getStore();
  if (made && made === setUp.get(client)) made.push({ query: new Query(config, rest), result });
}

/** Calls a pool's listeners for one of a scope's clients. The result calls those of `release`, so that a gauge comes out even. */
export function rehearse(pool: EventEmitter, scope: Scope): (() => void) | undefined {
  if (pool.listenerCount("acquire") === 0) return;
  let released = false;
  const client = Object.assign(new pg.Client(), {
    query(config: unknown, ...rest: unknown[]) {
      const query = new Query(config, rest);
      if (released) return query.answer(Promise.resolve(noRows));
      const result = replay(scope, query);
      scope.settling.add(result.catch(() => {}));
      return query.answer(result);
    },
  });
  pool.emit("acquire", client);
  return () => {
    released = true;
    pool.emit("release", undefined, client);
  };
}

async function replay(scope: Scope, query: Query): Promise<unknown> {
  const borrowed = await scope.link.request({ op: "borrow", scope: scope.token });
  const real = borrowed && scope.link.loans?.get(borrowed)?.client;
  const earlier = real && setUp.get(real)?.find((made) => query.repeats(made.query));
  if (earlier) return earlier.result;
  refusal([scope], borrowed?.error?.message ?? "a pool's listener of acquire made a statement that depends on its caller, " +
    "and a transaction's connection is taken before its handler runs: use SET LOCAL in the handler");
  return noRows;
}
