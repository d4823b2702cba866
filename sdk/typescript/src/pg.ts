import { AsyncResource } from "node:async_hooks";

import pg from "pg";

import { UsageError } from "./errors.js";
import type { Link } from "./link.js";
import { guard, heeded, lend } from "./loan.js";
import { currentScope, outside, type Scope } from "./scope.js";

type Callback = (error: Error | undefined, client: pg.PoolClient | undefined, release: (error?: any) => void) => void;

/**
 * A `pg.Pool` whose queries are part of the caller's Keelwright transaction, if there is one. They then go to the
 * agent's database, with this pool's settings. Outside a transaction it is an ordinary pool, with the configuration that it was given.
 */
export class Pool extends pg.Pool {
  readonly #routes = new WeakMap<Link, Route>();

  override connect(): Promise<pg.PoolClient>;
  override connect(callback: Callback): void;
  override connect(callback?: Callback): Promise<pg.PoolClient> | void {
    // pg calls back in the context of whoever released a client, or opened its socket.
    const bound = callback && AsyncResource.bind(callback);
    let connecting: Promise<pg.PoolClient>;
    try {
      const scope = currentScope();
      if (!scope && bound) return super.connect((error, client, release) => bound(error, client && guard(client), client?.release ?? release));
      connecting = scope ? this.#connect(scope) : super.connect().then(guard);
    } catch (error) {
      connecting = Promise.reject(error);
    }
    if (!bound) return connecting;
    connecting.then((client) => bound(undefined, client, client.release), (error) => bound(error, undefined, () => {}));
  }

  async #connect(scope: Scope): Promise<pg.PoolClient> {
    scope.checkOpen();
    scope.busy++;
    let client: pg.PoolClient | undefined;
    try {
      client = await outside(async () => {
        const pool = await this.#agent(scope.link);
        scope.checkOpen(); // the agent may have been lost during a probe
        return pool.connect();
      });
      await client.query(`SET keelwright.scope = '${scope.token}'`);
      scope.checkOpen();
    } catch (error) {
      client?.release(true);
      scope.busy--;
      throw error;
    }
    const lent = lend(client, scope, (error) => this.emit("release", error, listeners));
    const listeners = heeded(lent, scope);
    this.emit("acquire", listeners); // a listener may make settings for each borrower, which the agent refuses
    return lent;
  }

  #agent(link: Link): Promise<pg.Pool> {
    const route = this.#routes.get(link) ?? newRoute(link);
    this.#routes.set(link, route);
    if (route.probed && performance.now() < route.freshUntil) return route.probed;
    route.freshUntil = performance.now() + sharedMs;
    const probed = (route.probed = this.#open(link, route));
    const keepFor = (ms: number) => () => {
      if (route.probed === probed) route.freshUntil = performance.now() + ms;
    };
    probed.then(keepFor(freshMs), keepFor(0));
    return probed;
  }

  async #open(link: Link, route: Route): Promise<pg.Pool> {
    if (!link.hello.database) throw new UsageError({ message: "the Keelwright agent has no database: start it with --service and --postgres" });
    const { name: database, probe, ...address } = link.hello.database;
    const { options, types } = await this.#settings(probe);
    if (route.pool && route.options === options) return route.pool;
    class Client extends pg.Client {
      constructor(config?: pg.ClientConfig) {
        super(config);
        this.on("error", () => {}); // the loss of the agent fails the client's queries, and need not end the process
        route.clients.add(this.on("end", () => route.clients.delete(this)));
      }
    }
    // These connections cost the database nothing, and it is the agent that waits for room.
    // A pool that this replaces may still have borrowers, and closes its connections once they are idle.
    route.options = options;
    route.pool = new pg.Pool({ ...address, database, options, ssl: false, max: 4096, types, Client });
    return route.pool.on("error", () => {}); // an idle connection has closed, as they all do when the agent stops
  }

  /** Returns the settings and the type parsers that a new connection of this pool has, once its listeners have set it up. */
  async #settings(probe: string): Promise<Pick<pg.PoolConfig, "options" | "types">> {
    const listeners = this.listeners("connect") as ((client: pg.PoolClient) => unknown)[];
    const config: Record<string, unknown> = { ...this.options, password: this.options.password }; // that one is hidden
    if (listeners.length === 0 && !configuring.some((name) => config[name] || process.env[name]) && !namedByDefaults()) return { types: this.options.types };
    const names = new Set<string>(); // PostgreSQL cannot list made-up settings, so any that a statement names may be one
    const statements: string[] = [];
    config.Client = class extends ((config.Client as typeof pg.Client | undefined) ?? pg.Client) {
      constructor(config?: pg.ClientConfig) {
        super(config);
        this.on("error", () => {}); // the loss of the connection fails the probe, and need not end the process
        const limit = setTimeout(() => this.connection?.stream.destroy(), maxProbeMs).unref(); // pg has none by default
        this.once("end", () => clearTimeout(limit));
      }
      override query(query: any, ...rest: any[]): any {
        statements.push(String(query?.text ?? query));
        const said = [query?.text ?? query, query?.values, rest[0]].flat().filter((part) => typeof part === "string");
        for (const name of said.join(" ").replaceAll('"', "").match(/\w+(\.\w+)+/g) ?? []) names.add(name);
        return (super.query as Function)(query, ...rest);
      }
    };
    const twin = new pg.Pool(config).on("error", () => {}); // this pool may have no connection to spare
    const setUp: unknown[] = [];
    twin.on("connect", (client) => setUp.push(...listeners.map((listener) => listener.call(this, client))));
    try {
      const client = await twin.connect();
      try {
        await Promise.all(setUp);
        // A listener need not return its promise. Its next statement comes as its last one ends, so ahead of a second empty one.
        for (let i = 0, before = NaN; i < maxSetUp && statements.length !== before + 2; i++) {
          before = statements.length;
          await client.query("");
          await client.query("");
        }
        const said = statements.join(";").replaceAll('"', "");
        const text = probe.replace("{names}", [...names].join(" "));
        const { rows } = await client.query({ text, rowMode: "array", types: { getTypeParser: () => String } });
        if (computesName.test(said) || (rows[0][0].includes("keelwright.sets_computed=") && callsRoutine.test(said))) {
          throw new UsageError({
            message: "this pool's set-up may make a setting whose name it computes, and that would be missing inside a Keelwright transaction: " +
              "make each with SET or set_config, with its name spelt out or as a parameter",
          });
        }
        return {
          options: `${(client as { connectionParameters?: { options?: string } }).connectionParameters?.options ?? ""} ${rows[0][0]}`,
          types: { getTypeParser: client.getTypeParser.bind(client) },
        };
      } finally {
        client.release();
      }
    } finally {
      await twin.end();
    }
  }
}

/** A pool's connections through one agent. */
interface Route {
  probed?: Promise<pg.Pool>;
  freshUntil: number;
  pool?: pg.Pool;
  options?: string;
  clients: Set<pg.Client>;
}

function newRoute(link: Link): Route {
  const route: Route = { freshUntil: 0, clients: new Set() };
  void link.closed.then(async () => {
    for (const client of route.clients) client.connection.stream.destroy(); // an agent that is paused does not
    await route.probed?.catch(() => {}); // it may be about to make a pool
    return route.pool?.end();
  });
  return route;
}

const freshMs = 1_000; // ALTER ROLE and the like change what a new connection has
const sharedMs = 2_000; // a probe that has taken longer may never end, so the next borrower starts another
const maxProbeMs = 10_000;
const maxSetUp = 100; // rounds of statements

const computesName = /set_config(?!\s*\(\s*('[\w.]+'|\$\d+)(::\w+)?\s*,)|\bexecute\b/i;
const callsRoutine = /\b(?!set_config\b)\w+\s*\(/i;

/** A pool with none of these options and variables names no database, and has the agent's settings. */
const configuring = ["connectionString", "host", "port", "user", "database", "options", "onConnect", "PGHOST", "PGPORT", "PGUSER", "PGDATABASE"];

/** Reports whether the application has changed where pg connects by default. */
function namedByDefaults(): boolean {
  const { host, port, user, database } = pg.defaults;
  return host !== "localhost" || port !== 5432 || user !== process.env[process.platform === "win32" ? "USERNAME" : "USER"] || Boolean(database);
}
