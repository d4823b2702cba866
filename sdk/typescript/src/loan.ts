import { AsyncResource } from "node:async_hooks";

import type pg from "pg";

import { UsageError } from "./errors.js";
import { currentScope, outside, type Scope } from "./scope.js";

/** The methods by which pg hands a server's messages to a query object, such as a cursor or a stream. */
const handlers = [
  "handleRowDescription", "handleDataRow", "handlePortalSuspended", "handleCommandComplete", "handleEmptyQuery",
  "handleCopyInResponse", "handleCopyData", "handleReadyForQuery", "handleError",
];

/**
 * Returns a client for one scope, which has already counted it as busy. The object is new for each loan, and takes no
 * query once it is released, since that would run in the transaction of the next borrower.
 */
export function lend(client: pg.PoolClient, scope: Scope, onRelease: (error?: Error | boolean) => void): pg.PoolClient {
  const giveBack = client.release; // the pool replaces this for each borrower
  let released = false;
  let began = false; // whether a query may have begun a database transaction, even one that is still running

  const release = (error?: Error | boolean) => {
    if (!released) scope.busy--;
    released = true;
    giveBack(error);
    if (error) noteClosing(client, scope);
    if (began && wasCutOff(client)) scope.cutOff = true;
    onRelease(error);
  };

  const end = (...callback: unknown[]) => {
    const ended = (client as unknown as { end: Function }).end(...callback);
    if (began && wasCutOff(client)) scope.cutOff = true;
    return ended;
  };

  const query = (config: any, ...given: any[]) => {
    const { isObject, rest, callback } = argumentsOf(config, given);
    try {
      scope.checkOpen();
      if (released) throw new UsageError({ message: "this database client has been released: take another from the pool" });
      checkCaller(scope);
      checkNoneCutOff(scope);
    } catch (error) {
      return refuse(error, config, given);
    }
    // pg calls listeners in the socket's context, where a query on the pool would commit by itself.
    for (const name of isObject ? handlers : []) {
      if (config[name]) config[name] = AsyncResource.bind(config[name].bind(config));
    }
    began ||= /\b(begin|start\s+transaction)\b/i.test(typeof config === "string" ? config : config?.text ?? "");
    if (scope.closing.size > 0) holdQueries(client, Promise.all(scope.closing));
    return counted(scope, (...last) => (client.query as Function)(config, ...rest, ...last), callback);
  };

  return new Proxy(client, { get: (_, name) => (name === "query" ? query : name === "release" ? release : name === "end" ? end : Reflect.get(client, name)) });
}

/** The agent closes its end once it has rolled back. Until then, a read on another connection would see this one's changes. */
function noteClosing(client: pg.PoolClient, scope: Scope): void {
  const { stream } = (client as unknown as pg.Client).connection;
  if (stream.destroyed) return;
  const closed: Promise<unknown> = new Promise((resolve) => stream.once("close", resolve)).then(() => scope.closing.delete(closed));
  scope.closing.add(closed);
}

/** With a query in progress, pg destroys the socket without waiting for the agent to close its end. */
function wasCutOff(client: pg.PoolClient): boolean {
  const { stream } = (client as unknown as pg.Client).connection;
  return stream.destroyed && !stream.readableEnded;
}

/** Nothing tells when the agent has rolled back a client that was cut off, so a later query might see its changes. */
function checkNoneCutOff(scope: Scope): void {
  if (!scope.cutOff) return;
  throw scope.fail(new UsageError({
    message: "a database client was destroyed in the middle of a query, so this one might see what that rolls back: " +
      "wait for the query and roll back before you release the client",
  }));
}

/** Has a client's later queries wait, behind an empty one that is sent late. */
function holdQueries(client: pg.PoolClient, until: Promise<unknown>): void {
  const submit = (connection: pg.Connection) => void until.then(() => connection.query(""));
  client.query({ submit, handleEmptyQuery() {}, handleReadyForQuery() {}, handleError() {} });
}

/** Returns a client for a listener, whose queries nobody awaits. One that fails ends the scope, and not the process. */
export function heeded(client: pg.PoolClient, scope: Scope): pg.PoolClient {
  const query = (...args: unknown[]) => {
    const result = (client.query as Function)(...args);
    return result instanceof Promise ? result.catch((error) => void scope.fail(error)) : result;
  };
  return new Proxy(client, { get: (_, name) => (name === "query" ? query : Reflect.get(client, name)) });
}

const guarded = new WeakSet<pg.PoolClient>();

/** Keeps a client of the database itself from being used inside a transaction, where no abort would undo its changes. */
export function guard(client: pg.PoolClient): pg.PoolClient {
  // A release may open a connection for whoever is waiting, which must not inherit the releaser's scope.
  const release = client.release;
  client.release = (error) => outside(() => release(error));
  if (guarded.has(client)) return client;
  guarded.add(client);
  const query: Function = client.query;
  client.query = (config: any, ...given: any[]) => {
    try {
      checkCaller(undefined);
    } catch (error) {
      return refuse(error, config, given);
    }
    return query.call(client, config, ...given);
  };
  return client;
}

function checkCaller(lender: Scope | undefined): void {
  const caller = currentScope();
  if (!caller || caller === lender) return;
  throw caller.fail(new UsageError({
    message: "this database client was checked out before the Keelwright transaction, so its queries would not be part of it: take one from the pool inside the transaction",
  }));
}

function argumentsOf(config: any, given: any[]): { isObject: boolean; rest: any[]; callback?: (...results: unknown[]) => void } {
  const isObject = typeof config?.submit === "function";
  if (typeof given.at(-1) === "function") return { isObject, rest: given.slice(0, -1), callback: given.at(-1) };
  if (!isObject && typeof config?.callback === "function") return { isObject, rest: [given[0]], callback: config.callback };
  return { isObject, rest: given };
}

/** Fails a query in the way that its caller expects. */
function refuse(error: unknown, config: any, given: any[]): any {
  const { isObject, callback } = argumentsOf(config, given);
  if (isObject) throw error;
  return callback ? process.nextTick(callback, error) : Promise.reject(error);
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
