import { existsSync } from "node:fs";

import { refusal, running } from "./scope.js";
import type { Message } from "./wire.js";

/** How long after a start ordinary statements wait for the agent. Later ones fail at once, or they would pile up. */
const verdictWaitMs = 30_000;

/** How long a client may be given out once it has been found to lead to the agent's primary. */
export const leaseMs = 100;

/** What an agent has said of the database whose pool it borrows. */
export class Store {
  /** Is pending until the agent's first answer, by when the acceptors have admitted the store, or for a while. */
  verdict?: Promise<void>;
  /** At a shard, is a statement that waits until any new table refuses the other shards' rows. */
  awaitGuard?: string;
  readonly #refusal: string; // a file, which the agent leaves if they refuse it
  readonly #checked = new WeakMap<object, number>(); // when each client was last asked where it leads
  #hello: Message = {}; // which its link keeps up to date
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
  greeted(hello: Message): void {
    this.#isShard = Boolean(hello.shard);
    this.awaitGuard = hello.awaitGuard;
    this.#hello = hello;
    this.#answered();
  }

  /** Has a client run the statement that fails unless it leads to the agent's primary, unless it has just done so. */
  async check(client: object, run: (statement: string) => Promise<void>): Promise<void> {
    const asked = performance.now();
    if (!this.#hello.checkStore || asked - (this.#checked.get(client) ?? -Infinity) < leaseMs) return;
    await run(this.#hello.checkStore);
    this.#checked.set(client, asked);
  }

  /** Is that statement, if the agent has given one. */
  get checkStore(): string | undefined {
    return this.#hello.checkStore;
  }

  /** Ends the wait for an agent that will not be asked again. */
  close(): void {
    this.#answered();
  }

  /** Returns the error for any ordinary statement at a store that may be the wrong one, where a write would be lost. */
  refusal(): Error | undefined {
    if (this.#isRefused()) {
      return refusal([], "this is not the service's store, so its agent has stopped, and nothing was done: " +
        `the agent's log says how to go on, and ${this.#refusal} stays until then`);
    }
    if (this.#isShard !== undefined) return;
    return refusal([], "nothing was done, since no agent has answered since this program started, and its database " +
      "could be a wrong one or a backup: see that the agent is running, and can reach the acceptors");
  }

  #isRefused(): boolean {
    return existsSync(this.#refusal);
  }

  /** Follows a failure to reach the agent. One that has been refused is not worth waiting for. */
  missed(): void {
    if (this.verdict && this.#isRefused()) this.#answered();
  }

  /** Returns the error for a request with no ticket at a shard. It has no key, so its rows may be another shard's. */
  refusalAtShard(): Error | undefined {
    if (!this.#isShard || running.getStore() === "outside") return;
    return refusal([], "this database is one shard of its service, and this request has no key to show that its rows " +
      "are here, so nothing was done: have the caller make it inside run, with by(); for a local table, or this " +
      "shard's rows alone, use outside()");
  }
}

/** Those of each lent pool, which services may share, and of each client that it has given out for ordinary use. */
export const storesOf = new WeakMap<object, Store[]>();

let lending = false;

/** Takes a client for the agent. That checks the client's server itself, and waits only so long for a busy application. */
export function forLoan<T>(connect: () => T): T {
  lending = true;
  try {
    return connect();
  } finally {
    lending = false;
  }
}

/** Is true only until the pool's `connect` first waits. */
export const isForLoan = (): boolean => lending;
