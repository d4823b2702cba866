import { AsyncResource } from "node:async_hooks";

import pg from "pg";

import { UsageError } from "./errors.js";
import type { Link } from "./link.js";
import { lend } from "./loan.js";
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
      await client.query(`SET keelwright.scope = '${scope.token}'`);
      scope.checkOpen();
    } catch (error) {
      client?.release(true);
      scope.busy--;
      throw error;
    }
    return lend(client, scope);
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
  constructor(config?: pg.ClientConfig) {
    super(config);
    this.on("error", () => {}); // the loss of the agent fails the client's queries, and need not end the process
  }
}
