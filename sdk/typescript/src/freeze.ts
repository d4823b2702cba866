// A freeze does not touch a statement or a transaction that has begun, and a client may stay out of its pool for long. So an ordinary
// statement's answer waits for a check if the server may have been frozen. The server reports that setting unasked, as each
// statement starts. A check inside every transaction could take its snapshot too early.

import pg from "pg";

import type { QueryMethod } from "./query.js";
import { leaseMs, type Store } from "./store.js";

const plainQuery = pg.Client.prototype.query as QueryMethod;

/** Has whether each client's session has turned read-only since its last check. The application may have done that itself. */
const turnedReadOnly = new WeakMap<object, boolean>();

export function watchForFreeze(client: pg.PoolClient): void {
  if (turnedReadOnly.has(client)) return;
  turnedReadOnly.set(client, false);
  (client as Partial<pg.Client>).connection?.on("parameterStatus", (status: { parameterName: string; parameterValue: string }) => {
    if (status.parameterName === "default_transaction_read_only") turnedReadOnly.set(client, status.parameterValue === "on");
  });
}

/** Follows a statement that was made at some time, and has succeeded. It returns nothing if its answer may be given at once. */
export function confirm(client: pg.Client, stores: Store[], made: number): Promise<void> | undefined {
  if (!turnedReadOnly.get(client) && performance.now() - made < leaseMs) return;
  return check(client, stores).catch((cause) => {
    throw new Error("keelwright: this statement has no answer, and what it wrote may or may not last, " +
      "since its server was not the agent's primary afterwards", { cause });
  });
}

async function check(client: pg.Client, stores: Store[]): Promise<void> {
  if (!turnedReadOnly.get(client)) await plainQuery.call(client, ""); // for the report, which a long statement had only as it began
  if (!turnedReadOnly.get(client)) return;
  for (const { checkStore } of stores) if (checkStore) await plainQuery.call(client, checkStore);
  turnedReadOnly.set(client, false);
}
