import { AsyncResource } from "node:async_hooks";
import { EventEmitter } from "node:events";

import pg from "pg";

import { EndedError, UsageError } from "./errors.js";
import { Query, type QueryMethod } from "./query.js";
import type { Scope } from "./scope.js";
import type { Message, Request } from "./wire.js";

/** The methods by which pg hands a server's messages to a query object. */
const objectHandlers = [
  "handleRowDescription", "handleDataRow", "handlePortalSuspended", "handleCommandComplete", "handleEmptyQuery",
  "handleCopyInResponse", "handleCopyData", "handleReadyForQuery", "handleError",
];

let count = 0;

/** What `tx.db.connect()` gives. All of a transaction's clients share one connection, so each statement asks the agent for its turn. */
export class JoinedClient extends EventEmitter {
  readonly escapeIdentifier = pg.Client.prototype.escapeIdentifier;
  readonly escapeLiteral = pg.Client.prototype.escapeLiteral;
  readonly #scope: Scope;
  readonly #onRelease?: () => void;
  readonly #number = ++count;
  #last: Promise<unknown> = Promise.resolve();
  #state = "I";
  #quiet = false; // a COMMIT needs no reply
  #released = false;
  #closed = false;

  constructor(scope: Scope, onRelease?: () => void) {
    super();
    this.#scope = scope;
    this.#onRelease = onRelease;
    scope.busy++;
  }

  query(config: unknown, ...rest: unknown[]): unknown {
    const query = new Query(config, rest);
    const scope = this.#scope;
    try {
      scope.checkUse();
      if (this.#released || this.#closed) throw scope.fail(new UsageError({ message: "this database client has been released or ended: take another from tx.db" }));
      query.encode();
    } catch (error) {
      return query.refuse(error);
    }
    if (query.isObject) return this.#submit(query, config as Record<string, unknown>);
    scope.busy++;
    return query.answer(this.#inTurn(() => this.#send(query)).finally(() => scope.busy--));
  }

  readonly release = (destroy?: Error | boolean): void => {
    if (this.#released) throw new Error("Release called on client which has already been released to the pool.");
    this.#onRelease?.();
    this.#released = true;
    this.#scope.busy--;
    if (destroy) void this.end();
  };

  /** Nothing is closed, since the connection is the whole transaction's. What closing would roll back is rolled back, after the client's last query. */
  async end(): Promise<void> {
    if (this.#closed || this.#scope.ended) return;
    this.#closed = true;
    await this.#follow(this.#scope.closing, this.#inTurn(async () => this.#state === "I" || this.#send(new Query("ROLLBACK", []))));
  }

  #submit(query: Query, object: Record<string, unknown>): unknown {
    // pg calls these in the socket's context, where the pool itself would not be refused.
    for (const name of objectHandlers) {
      const handler = object[name];
      if (typeof handler === "function") object[name] = AsyncResource.bind(handler.bind(object));
    }
    void this.#follow(this.#scope.settling, this.#inTurn(() => this.#send(query)));
    return object;
  }

  /** Has the scope wait for something that the application cannot, and fail if that does. */
  async #follow(among: Set<Promise<unknown>>, work: Promise<unknown>): Promise<void> {
    const followed = work.catch((error) => this.#scope.fail(error));
    among.add(followed);
    await followed;
    among.delete(followed);
  }

  #inTurn(work: () => Promise<unknown>): Promise<unknown> {
    return (this.#last = Promise.allSettled([this.#last, ...this.#scope.closing]).then(work));
  }

  async #send(query: Query): Promise<unknown> {
    const { link, token } = this.#scope;
    let runs = 0;
    let result: unknown;
    let failure: { code?: string } | undefined;
    const onRun = (event: Message) => {
      const loan = link.loans?.get(event);
      loan?.run(event, async (client) => {
        const send = () => (client.query as QueryMethod)(...query.args);
        failure = undefined;
        try {
          if (!query.isObject) result = await send();
          else if (++runs === 1) await loan.submit(client, send);
          else throw this.#scope.fail(new UsageError({ message: "a cursor or a query object that writes cannot run beside another client's open transaction" }));
        } catch (thrown) {
          throw (failure = thrown as Error & { code?: string });
        }
        return undefined;
      });
    };
    const request = { op: "query", scope: token, conn: this.#number, text: query.text, strings: query.strings };
    const reply = await (this.#tell(query, request) ?? link.request(request, onRun).catch((error) => Promise.reject(this.#scope.fail(error))));
    this.#state = reply?.state ?? this.#state;
    this.#quiet = reply?.quiet ?? false;
    const tag = reply?.text && { command: reply.text.split(" ")[0], rowCount: null, oid: null, rows: [], fields: [] };
    const stands = reply && !reply.error;
    if (stands && !failure && !(query.isObject && tag)) return tag || result;
    if (failure && (stands || (failure.code ?? "") === (reply?.error?.cause ?? ""))) {
      if (query.isObject) return; // it has had the error
      throw failure;
    }
    const error = tag ? new UsageError({ message: `${tag.command} cannot be sent as a query object: send its text` }) : errorIn(reply);
    if (query.isObject && runs === 0) tell(query.args[0], error);
    throw error;
  }

  /** Sends a statement whose reply is known beforehand, and returns that reply. It does nothing with any other. */
  #tell(query: Query, request: Request): Message | undefined {
    const known = !this.#scope.hasQueried ? { text: "BEGIN", state: "T" } : this.#quiet ? { text: "COMMIT", state: "I" } : undefined;
    this.#scope.hasQueried = true;
    if (!known || query.isObject || /^(\w+);?$/.exec(query.text)?.[1]?.toUpperCase() !== known.text) return;
    this.#scope.link.send(request);
    return known;
  }
}

function errorIn(reply: Message | undefined): Error {
  const { kind, message, cause } = reply?.error ?? { message: "the Keelwright agent was lost" };
  if (kind === "database") return Object.assign(new pg.DatabaseError(message ?? "", 0, "error"), { severity: "ERROR", code: cause });
  return kind === "protocol" ? new UsageError({ message }) : new EndedError({ message });
}

/** Fails a query object that was never submitted, as pg does when its connection has gone. */
function tell(object: unknown, error: Error): void {
  (object as { handleError(error: Error): void }).handleError(error);
}
