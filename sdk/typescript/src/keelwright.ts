import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { Exchange, opsOf, resultOf } from "./client.js";
import type { Outcome, Payloads, RequestOptions, Result, Transaction, TransactionOptions } from "./client.js";
import { Conflict, Decline, describe, KeelwrightError, UsageError } from "./errors.js";
import { Handle } from "./handle.js";
import { deliver, type Raw, respond, type Route } from "./join.js";
import { Link } from "./link.js";
import type { Pool } from "./pg.js";
import { checkMayBegin, outside, Scope } from "./scope.js";
import { Store, storesOf } from "./store.js";
import { type Bytes, decode, encode, type Message, protocolVersion, type Request, type Trace, traceOf } from "./wire.js";

const reconnectPauseMs = 50;
const pollMs = 10;
const requestWaitMs = 2_000; // for an agent that is restarting
const startWaitMs = 30_000; // for one that is starting beside this process
const closeWaitMs = 5_000;

export interface Options {
  /** The path of the agent's socket. The default is the variable KEELWRIGHT_AGENT. */
  socket?: string;
  /** The service's database, as a `Pool` of keelwright/pg. Each open transaction takes one of its connections. */
  pool?: Pool;
  /** What `tx.fetch` sends its requests with. The default is the global `fetch`. */
  fetch?: typeof fetch;
  /** Returns the caller's trace context. It is called for each request and step that is not given one. */
  trace?: () => Trace;
  /** Is told what a handler threw, other than a `Decline` or a `Conflict`, unless a framework takes that. The default prints it. */
  onError?: (thrown: unknown, service: string) => void;
}

/** A service's part of a transaction. */
export interface Part {
  service: string;
  payload: Buffer;
  /** The transaction's id, except in a step. */
  tx?: string;
  /** The name in the client's credential, except under `commit`. */
  client?: string;
  trace: Trace;
}

/** Returning votes for the transaction, and throwing votes against it. It must change nothing but `tx.db`. */
export type Handler = (part: Part, tx: Handle) => Bytes | void | Promise<Bytes | void>;

/** A process's connection to its agent. It connects in the background, and again whenever it has to. */
export class Keelwright {
  readonly #options: Options & { socket: string };
  readonly #inProgress = new Set<Promise<unknown>>();
  readonly #store?: Store;
  #handlers = new Map<string, Handler>();
  #dialled?: Link;
  #ready?: Link;
  #problem = "it has not answered, which it does once it has reached the cluster";
  #lost = Infinity; // when the last connection that was ready ended, or fell silent
  #draining = false;
  #closing = false;

  constructor(options: Options = {}) {
    const socket = options.socket ?? process.env.KEELWRIGHT_AGENT;
    if (typeof options !== "object" || typeof socket !== "string" || !socket) {
      throw new TypeError("give the path of the Keelwright agent's socket as { socket }, or in the variable KEELWRIGHT_AGENT");
    }
    for (const name of Object.keys(options)) {
      if (!["socket", "pool", "fetch", "trace", "onError"].includes(name)) throw new TypeError(`Keelwright has no option "${name}"`);
    }
    if (options.pool && typeof options.pool.handleFor !== "function") {
      throw new TypeError('the pool must be a Pool of "keelwright/pg", which refuses statements that would miss their transaction');
    }
    this.#options = { ...options, socket };
    if (options.pool) {
      this.#store = new Store(socket);
      storesOf.set(options.pool, [...storesOf.get(options.pool) ?? [], this.#store]);
    }
    void outside(() => this.#stayConnected());
  }

  /** Whether the agent is connected, and is sending payloads to any handlers. For a readiness probe, use `ready`. */
  get connected(): boolean {
    return this.#ready !== undefined && !this.#ready.failure;
  }

  /** Throws the reason unless this replica of a service should be given work. It suits a readiness probe. */
  async ready(): Promise<void> {
    const { notReady = this.#draining ? "the replica is draining" : "" } = await (await this.#link(0)).ask({ op: "ready" });
    if (notReady) throw new KeelwrightError({ message: notReady });
  }

  /**
   * Begins a graceful stop. From now on `ready` fails, and other replicas are preferred. It returns once the work that is
   * open now has been prepared or given up. Whatever still arrives is served, so close your server next, and then call `close`.
   */
  async drain(): Promise<void> {
    this.#draining = true;
    await this.#ready?.request({ op: "drain" });
  }

  /** Commits one payload at each service, or none, and returns the transaction's id. */
  async commit(payloads: Payloads, options: RequestOptions = {}): Promise<string> {
    return (await this.#transact({ op: "commit", ops: opsOf(payloads) }, options)).tx!;
  }

  /** Is `commit` with each service's result, and with keys and read-your-writes. */
  async exec(payloads: Payloads, options: TransactionOptions = {}): Promise<Result> {
    return resultOf(await this.#transact({ op: "exec", ops: opsOf(payloads) }, options));
  }

  /**
   * Commits all the steps, joined calls and queries that the function makes, or none if it throws. The function
   * has 2.7 seconds, and may be called again or not at all, so take what you need from the result.
   */
  async run(code: (tx: Transaction) => unknown, options: TransactionOptions = {}): Promise<Result> {
    if (typeof code !== "function") throw new TypeError("run needs a function");
    return resultOf(await this.#transact({ op: "run" }, options, code));
  }

  /** Returns a transaction's outcome. It aborts one that nobody is driving. */
  async lookup(tx: string, options: RequestOptions = {}): Promise<Outcome> {
    return (await this.#transact({ op: "lookup", tx }, options)).outcome as Outcome;
  }

  /** Waits until a transaction has committed and the services have applied it, and returns their results. */
  async wait(tx: string, services: string[], options: RequestOptions = {}): Promise<Result> {
    return resultOf(await this.#transact({ op: "await", tx, services }, options));
  }

  /** Returns the names in the agent's service profile. */
  async services(): Promise<string[]> {
    return (await this.#link(startWaitMs)).hello.services ?? [];
  }

  /** Handles the payloads of these services from now on, in place of any earlier ones. */
  async serve(handlers: Record<string, Handler>): Promise<void> {
    if (typeof handlers !== "object" || Object.values(handlers).some((handler) => typeof handler !== "function")) {
      throw new TypeError("serve needs an object from services to functions");
    }
    const link = await this.#link(startWaitMs);
    const earlier = this.#handlers;
    this.#handlers = new Map(Object.entries(handlers));
    // If the agent is lost meanwhile, the next connection asks again.
    const reply = await link.request({ op: "serve", services: Object.keys(handlers) });
    if (reply?.error) {
      this.#handlers = earlier;
      throw new UsageError(reply.error);
    }
  }

  /**
   * Wraps a route's handler, for Express, Fastify or node:http. If a request carries a transaction, the service's part is what the
   * handler does through `tx`, and it counts only if the handler returns a response that is no server error.
   */
  join<R extends Raw<IncomingMessage>>(handler: (request: R, tx: Handle) => Response | Promise<Response>): Route<R> {
    if (typeof handler !== "function") throw new TypeError("join needs a function");
    return (request, response, next) => {
      const responding = respond(request, response, () => this.#link(requestWaitMs), (place) => handler(request, new Handle(place, this.#options)));
      return deliver(this.#track(responding), response, next, (thrown) => this.#failed(thrown, "a route"));
    };
  }

  /** Takes no more work, gives what is in progress five seconds, and disconnects. */
  async close(): Promise<void> {
    this.#closing = true;
    this.#store?.close();
    const link = this.#ready;
    this.#ready = undefined;
    const drain = async () => {
      if (this.#draining) await link?.request({ op: "drain" }); // for the later steps of work that has come since
      if (this.#handlers.size > 0) await link?.request({ op: "serve", services: [] });
      await Promise.allSettled(this.#inProgress);
      while (link?.loans?.any && !link.failure) await sleep(pollMs); // a handler's work is prepared on its connection, after it has returned
    };
    await Promise.race([drain(), sleep(closeWaitMs, undefined, { ref: false })]);
    await this.#dialled?.close();
  }

  async #transact(request: Request, options: TransactionOptions, code?: (tx: Transaction) => unknown): Promise<Message> {
    if (request.op !== "lookup" && request.op !== "await") checkMayBegin(request.op);
    const { key, readYourWrites, timeoutMs, trace, ...others } = options;
    for (const name in others) throw new TypeError(`${request.op} has no option "${name}"`); // it may be a misspelt key
    if (key !== undefined && (typeof key?.service !== "string" || typeof key.key !== "string" || typeof (key.fingerprint ?? "") !== "string")) {
      throw new TypeError("key must be { service, key }, both strings, and perhaps a string as its fingerprint");
    }
    if (timeoutMs !== undefined && !(Number.isInteger(timeoutMs) && timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be a whole number above 0, and it is ${timeoutMs}`);
    }
    const traceNow = () => traceOf(trace ?? this.#options.trace?.());
    const exchange = new Exchange({ ...request, key, readYourWrites, timeoutMs, ...traceNow() }, traceNow, (scope) => new Handle(scope, this.#options), code);
    const link = await this.#link(Math.min(requestWaitMs, timeoutMs ?? Infinity)).catch((error) => {
      throw exchange.lost(describe(error));
    });
    return this.#track(exchange.over(link));
  }

  #handle(link: Link, event: Message): void {
    const { service = "", tx, client } = event;
    const scope = new Scope(link, event.scope!, client);
    const code = async () => {
      const part = { service, payload: decode(event.payload), tx, client, trace: traceOf(event) };
      const result = await this.#handlers.get(service)!(part, new Handle(scope, this.#options));
      return { result: encode("a handler's result", result ?? "") };
    };
    void this.#track(scope.run(code, (thrown) => this.#failed(thrown, service)));
  }

  #failed(thrown: unknown, service: string): void {
    const { onError = () => console.error(`keelwright: the handler of ${service} failed:`, thrown) } = this.#options;
    if (!(thrown instanceof Decline || thrown instanceof Conflict)) onError(thrown, service);
  }

  async #track<T>(work: Promise<T>): Promise<T> {
    this.#inProgress.add(work);
    try {
      return await work;
    } finally {
      this.#inProgress.delete(work);
    }
  }

  async #link(waitMs: number): Promise<Link> {
    // If each request waited afresh for an agent that stays away, its callers would run out of threads.
    const latest = waitMs === startWaitMs ? Infinity : this.#lost + requestWaitMs;
    for (const giveUp = Math.min(performance.now() + waitMs, latest); !this.connected; await sleep(pollMs)) {
      if (this.#closing) throw new KeelwrightError({ message: "this Keelwright has been closed" });
      if (performance.now() >= giveUp) {
        throw new KeelwrightError({ message: `the Keelwright agent at ${this.#options.socket} is not ready: ${this.#problem}` });
      }
    }
    return this.#ready!;
  }

  async #stayConnected(): Promise<void> {
    while (!this.#closing) {
      const link: Link = (this.#dialled = new Link(this.#options.socket, this.#options.pool, (event) => this.#handle(link, event)));
      try {
        const { pool } = this.#options;
        const connections = pool && Math.min(pool.options.max, 1 << 20); // which may be Infinity
        link.hello = await link.ask({ op: "hello", version: protocolVersion, lends: Boolean(pool), connections });
        this.#store?.greeted(link.hello);
        if (this.#handlers.size > 0) await link.ask({ op: "serve", services: [...this.#handlers.keys()] });
        if (this.#draining) await link.ask({ op: "drain" });
        if (!this.#closing) this.#ready = link;
        this.#lost = Infinity;
        await link.closed;
        this.#lost = performance.now() - 1000 * link.silence;
        this.#problem = describe(link.failure);
      } catch (error) {
        this.#problem = describe(link.failure ?? error);
        await link.close();
        this.#store?.missed();
      }
      if (!this.#closing) await sleep(reconnectPauseMs);
    }
  }
}
