import { AsyncResource } from "node:async_hooks";

import pg from "pg";

import { UsageError } from "./errors.js";
import type { Link } from "./link.js";
import { current, outside, type Scope } from "./scope.js";

type Callback = (error: Error | undefined, client: pg.PoolClient | undefined, release: (error?: any) => void) => void;

/**
 * A `pg.Pool` whose queries are part of the caller's Keelwright transaction, if there is one. They then go to the
 * agent's database. Outside a transaction it is an ordinary pool, with the configuration that it was given.
 */
export class Pool extends pg.Pool {
  readonly #agents = new WeakMap<Link, pg.Pool>();

  override connect(): Promise<pg.PoolClient>;
  override connect(callback: Callback): void;
  override connect(callback?: Callback): Promise<pg.PoolClient> | void {
    const scope = current.getStore();
    // pg calls back in the context of whoever released a client, or opened its socket.
    const bound = callback && AsyncResource.bind(callback);
    if (!scope) return bound ? super.connect(bound) : super.connect();
    const connecting = this.#connect(scope);
    if (!bound) return connecting;
    connecting.then((client) => bound(undefined, client, client.release), (error) => bound(error, undefined, () => {}));
  }

  async #connect(scope: Scope): Promise<pg.PoolClient> {
    scope.checkOpen();
    scope.busy++;
    let client: pg.PoolClient | undefined;
    try {
      client = await outside(() => this.#agent(scope.link).connect());
      (client as unknown as AgentClient).scope = scope;
      await client.query(`SET keelwright.scope = '${scope.token}'`);
      scope.checkOpen();
    } catch (error) {
      client?.release(true);
      scope.busy--;
      throw error;
    }
    const release = client.release;
    let released = false;
    client.release = (error) => {
      if (!released) scope.busy--;
      released = true;
      release(error);
    };
    return client;
  }

  #agent(link: Link): pg.Pool {
    let pool = this.#agents.get(link);
    if (pool) return pool;
    if (!link.hello.database) throw new UsageError({ message: "the Keelwright agent has no database: start it with --service and --postgres" });
    const { name: database, ...address } = link.hello.database;
    // These connections cost the database nothing, and it is the agent that waits for room.
    pool = new pg.Pool({ ...address, database, ssl: false, max: 4096, types: this.options.types, Client: AgentClient });
    pool.on("error", () => {}); // an idle connection has closed, as they all do when the agent stops
    void link.closed.then(() => pool.end());
    this.#agents.set(link, pool);
    return pool;
  }
}

class AgentClient extends pg.Client {
  /** The last scope to have checked it out. */
  scope?: Scope;

  constructor(config?: pg.ClientConfig) {
    super(config);
    this.on("error", () => {}); // the loss of the agent fails the client's queries, and need not end the process
  }

  /**
   * Counts the query as the scope's until it ends, even if the client is released first. It also gives a callback
   * its caller's context, since a query that the callback made on the pool would otherwise commit by itself.
   */
  override query(...args: any[]): any {
    const query = super.query.bind(this) as (...args: unknown[]) => unknown;
    const { scope = { busy: 0 } } = this;
    if (typeof args.at(-1) === "function") {
      const callback = AsyncResource.bind(args.pop());
      const submitted = query(...args, (...results: unknown[]) => {
        scope.busy--;
        callback(...results);
      });
      scope.busy++;
      return submitted;
    }
    const result = query(...args);
    if (!(result instanceof Promise)) return result; // a cursor or a stream
    scope.busy++;
    return result.finally(() => scope.busy--);
  }
}
