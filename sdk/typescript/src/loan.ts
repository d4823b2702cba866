import { AsyncResource } from "node:async_hooks";

import type pg from "pg";

import { UsageError } from "./errors.js";
import type { Scope } from "./scope.js";

/** The methods by which pg hands a server's messages to a query object, such as a cursor or a stream. */
const handlers = [
  "handleRowDescription", "handleDataRow", "handlePortalSuspended", "handleCommandComplete", "handleEmptyQuery",
  "handleCopyInResponse", "handleCopyData", "handleReadyForQuery", "handleError",
];

/**
 * Returns a client for one scope, which has already counted it as busy. The object is new for each loan, and takes no
 * query once it is released, since that would run in the transaction of the next borrower.
 */
export function lend(client: pg.PoolClient, scope: Scope): pg.PoolClient {
  const giveBack = client.release; // the pool replaces this for each borrower
  let released = false;

  const release = (error?: Error | boolean) => {
    if (!released) scope.busy--;
    released = true;
    giveBack(error);
  };

  const query = (config: any, ...rest: any[]) => {
    const isObject = typeof config?.submit === "function";
    if (!isObject && typeof config?.callback === "function" && typeof rest.at(-1) !== "function") {
      rest = [rest[0], config.callback];
    }
    const callback = typeof rest.at(-1) === "function" ? rest.pop() : undefined;
    try {
      scope.checkOpen();
      if (released) throw new UsageError({ message: "this database client has been released: take another from the pool" });
    } catch (error) {
      if (isObject) throw error;
      return callback ? process.nextTick(callback, error) : Promise.reject(error);
    }
    // pg calls listeners in the socket's context, where a query on the pool would commit by itself.
    for (const name of isObject ? handlers : []) {
      if (config[name]) config[name] = AsyncResource.bind(config[name].bind(config));
    }
    return counted(scope, (...last) => (client.query as Function)(config, ...rest, ...last), callback);
  };

  return new Proxy(client, { get: (_, name) => (name === "query" ? query : name === "release" ? release : Reflect.get(client, name)) });
}

/** Counts a query as the scope's until it ends, even if the client is released first. A callback gets its caller's context. */
function counted(scope: Scope, submit: (...callback: Function[]) => unknown, callback?: (...results: unknown[]) => void): unknown {
  if (callback) {
    const submitted = submit(AsyncResource.bind((...results: unknown[]) => {
      scope.busy--;
      callback(...results);
    }));
    scope.busy++;
    return submitted;
  }
  const result = submit();
  if (!(result instanceof Promise)) return result; // a cursor or a stream
  scope.busy++;
  return result.finally(() => scope.busy--);
}
