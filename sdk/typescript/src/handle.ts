import type pg from "pg";

import { UsageError } from "./errors.js";
import { joinedCall } from "./fetch.js";
import type { Pool } from "./pg.js";
import { watchPrisma } from "./prisma.js";
import { type Ordinary, refusalUnlessOrdinary, Scope } from "./scope.js";

/** The only way into a transaction. It is given to each handler, and is good until that returns. */
export class Handle {
  readonly #place: Scope | Ordinary;
  readonly #scope?: Scope;
  readonly #pool?: Pool;
  readonly #fetch: typeof fetch;
  #db?: pg.Pool;

  /** @internal */
  constructor(place: Scope | Ordinary, using: { pool?: Pool; fetch?: typeof fetch }) {
    this.#place = place;
    this.#scope = place instanceof Scope ? place : undefined;
    if (this.#scope) watchPrisma();
    this.#pool = using.pool;
    this.#fetch = using.fetch ?? ((...args) => fetch(...args));
  }

  /** False for an HTTP request that carries no transaction. The statements of `db` and the calls of `fetch` are then ordinary ones. */
  get joined(): boolean {
    return this.#scope !== undefined;
  }

  /** The name in the credential of the client whose step, `exec` or joined call is being handled. */
  get client(): string | undefined {
    return this.#scope?.client;
  }

  /** A `pg.Pool` whose statements are part of the transaction. */
  get db(): pg.Pool {
    if (!this.#pool) {
      const error = new UsageError({ message: "this Keelwright has no database: give it { pool }" });
      throw this.#scope?.fail(error) ?? error;
    }
    return (this.#db ??= this.#pool.handleFor(this.#place));
  }

  /** Calls a service, which joins the transaction. The response is read whole, and no redirect is followed. */
  readonly fetch = (service: string, input: string | URL | Request, init?: RequestInit): Promise<Response> => {
    if (this.#place instanceof Scope) return joinedCall(this.#place, service, this.#fetch, input, init);
    const refusal = refusalUnlessOrdinary(this.#place);
    if (refusal) return Promise.reject(refusal);
    if (service.includes("#")) return Promise.reject(new UsageError({ message: "nothing was sent, since only a call in a transaction finds the shard of its key: make it inside run, or give it no key" }));
    return this.#fetch(input, init);
  };

  /**
   * Lets the handler succeed with no statement and no call. Otherwise that fails, since such a handler has usually written
   * by some other way, which no abort undoes. Call it where there is nothing to do. See journal/node-boundary.md.
   */
  readonly mayDoNothing = (): void => {
    if (this.#scope) this.#scope.mayDoNothing = true;
  };
}
