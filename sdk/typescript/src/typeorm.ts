// TypeORM has one DataSource for the whole application, which knows its entities and has its pool.

import pg from "pg";

import { UsageError } from "./errors.js";
import type { Handle } from "./handle.js";
import { Pool } from "./pg.js";

/** What this needs of a `DataSource`, so that TypeORM's types are not a dependency. */
interface DataSource<Manager> {
  readonly driver: object;
  readonly subscribers: object[];
  createEntityManager(): Manager;
}

/** Is the option `driver` of a `DataSource`, which then uses the pool in place of one of its own. */
export function driverFor(pool: Pool): object {
  if (!(pool instanceof Pool)) throw new TypeError('driverFor needs the Pool of "keelwright/pg" that Keelwright is given');
  return { defaults: pg.defaults, Pool: function () { return pool; } };
}

/** Returns an `EntityManager` whose statements go through a handler's `tx.db`. It needs no release. */
export function managerFor<Manager>(shared: DataSource<Manager>, tx: Handle): Manager {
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
  if (tx.joined) view.queryResultCache = undefined; // it would miss this transaction's changes, or keep them after an abort
  return (view.manager = view.createEntityManager());
}

/** Returns an object that is like another but for some fields, even those that the other has only a getter for. */
function shadow(original: object, fields: object): object {
  return Object.create(original, Object.getOwnPropertyDescriptors(fields));
}
