// TypeORM has one DataSource for the whole application, which knows its entities and has its pool.

import pg from "pg";

import { UsageError } from "./errors.js";
import { Handle } from "./handle.js";
import { Pool } from "./pg.js";
import { refusal, running, transactionsOf } from "./scope.js";

/** What this needs of a `DataSource`, so that TypeORM's types are not a dependency. */
interface DataSource<Manager> {
  readonly driver: object;
  readonly subscribers: object[];
  createEntityManager(): Manager;
}

/** The parts of a `DataSource` that a transaction can reach without its view. */
interface SharedParts {
  relationLoader: { load(...args: unknown[]): unknown };
  queryResultCache?: Record<"getFromCache" | "storeInCache", (...args: ({ driver?: object } | undefined)[]) => unknown>;
}

const guarded = new WeakSet<object>();
const joinedDrivers = new WeakSet<object>();

/** Is the option `driver` of a `DataSource`, which then uses the pool in place of one of its own. */
export function driverFor(pool: Pool): object {
  if (!(pool instanceof Pool)) throw new TypeError('driverFor needs the Pool of "keelwright/pg" that Keelwright is given');
  return { defaults: pg.defaults, Pool: function () { return pool; } };
}

/** Returns an `EntityManager` whose statements go through a handler's `tx.db`. It needs no release. */
export function managerFor<Manager>(shared: DataSource<Manager>, tx: Handle): Manager {
  if (!(tx instanceof Handle)) throw new TypeError("managerFor needs a DataSource, and then the handler's tx");
  const { master, isReplicated } = shared.driver as { master?: unknown; isReplicated?: boolean };
  if (!(master instanceof Pool) || isReplicated) {
    throw new UsageError({ message: "managerFor needs a DataSource that is initialized, has the option driver: driverFor(pool), and has no replication" });
  }
  if (tx.joined && shared.subscribers.some((subscriber) => "afterTransactionCommit" in subscriber)) {
    throw new UsageError({ message: "a subscriber's afterTransactionCommit would run before the Keelwright transaction's outcome is known: move its effect to after run, or into a table" });
  }
  // This is a view of the DataSource. It has the same entities and subscribers, and its own copy of whatever leads to a connection.
  const view = Object.create(shared);
  const driver = shadow(shared.driver, { master: tx.db, connectedQueryRunners: [], connection: view, dataSource: view });
  const rebuilt = (part: { constructor: new (source: unknown) => unknown } | undefined) => part && new part.constructor(view);
  Object.assign(view, { driver, relationLoader: rebuilt(view.relationLoader), relationIdLoader: rebuilt(view.relationIdLoader) });
  if (tx.joined) {
    view.queryResultCache = undefined; // it would miss this transaction's changes, or keep them after an abort
    joinedDrivers.add(driver);
    guard(shared as unknown as SharedParts);
  }
  return (view.manager = view.createEntityManager());
}

function guard({ relationLoader: loader, queryResultCache: cache }: SharedParts): void {
  if (!guarded.has(loader)) {
    guarded.add(loader);
    const load = loader.load.bind(loader);
    loader.load = (...args) => { // it throws at once, since TypeORM leaves a lazy load's rejection unhandled, which ends the process
      const scopes = transactionsOf(running.getStore());
      if (scopes.length === 0) return load(...args);
      throw refusal(scopes, "a lazy relation is loaded by the shared DataSource, which is not in this Keelwright transaction: load it with the option relations of managerFor's manager");
    };
  }
  if (cache && !guarded.has(cache)) { // a shared query builder may be given a view's query runner, which is each method's last argument
    guarded.add(cache);
    for (const name of ["getFromCache", "storeInCache"] as const) {
      const method = cache[name].bind(cache);
      cache[name] = (...args) => (joinedDrivers.has(args.at(-1)?.driver ?? {}) ? undefined : method(...args));
    }
  }
}

/** Returns an object that is like another but for some fields, even those that the other has only a getter for. */
function shadow(original: object, fields: object): object {
  return Object.create(original, Object.getOwnPropertyDescriptors(fields));
}
