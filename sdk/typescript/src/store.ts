import { existsSync } from "node:fs";

import { refusal, running } from "./scope.js";

/** How long after a start ordinary statements wait for the agent. It is bounded, since they must run in an outage. */
const verdictWaitMs = 2_000;

/** Stands in for an agent that has yet to answer. No slot moves from or to a database before it has this function. */
export const findGuard = "SELECT FROM pg_catalog.pg_proc WHERE proname = 'keelwright_slot_guard'";

/** What an agent has said of the database whose pool it borrows. */
export class Store {
  /** Is pending until the agent's first answer, by when the acceptors have admitted the store, or for a short wait. */
  verdict?: Promise<void>;
  readonly #refusal: string; // a file, which the agent leaves if they refuse it
  #isShard?: boolean; // once the agent has answered
  #answered = (): void => {};

  constructor(socket: string) {
    this.#refusal = `${socket}.refused`;
    this.verdict = new Promise((resolve) => {
      const timer = setTimeout(() => this.#answered(), verdictWaitMs);
      this.#answered = () => {
        clearTimeout(timer);
        this.verdict = undefined;
        resolve();
      };
    });
  }

  /** Takes the agent's reply to hello. */
  greeted(isShard: boolean): void {
    this.#isShard = isShard;
    this.#answered();
  }

  /** Ends the wait for an agent that will not be asked again. */
  close(): void {
    this.#answered();
  }

  /** Returns the error for any ordinary statement at a refused store, where a write would be lost. */
  refusal(): Error | undefined {
    if (!existsSync(this.#refusal)) return;
    return refusal([], "this is not the service's store, so its agent has stopped, and nothing was done: " +
      `the agent's log says how to go on, and ${this.#refusal} stays until then`);
  }

  /** Whether the calling code must first find out by `findGuard` if this is a shard. */
  get isUnknown(): boolean {
    return this.#isShard === undefined && running.getStore() !== "outside";
  }

  /** Returns the error for a request with no ticket at a shard. It has no key, so its rows may be another shard's. */
  refusalAtShard(hasGuard = false): Error | undefined {
    if (!(this.#isShard ?? hasGuard) || running.getStore() === "outside") return;
    return refusal([], "this database is one shard of its service, and this request has no key to show that its rows " +
      "are here, so nothing was done: have the caller make it inside run, with by(); for a local table, or this " +
      "shard's rows alone, use outside()");
  }
}

/** Those of each lent pool, which services may share, and of each client that it has given out for ordinary use. */
export const storesOf = new WeakMap<object, Store[]>();
