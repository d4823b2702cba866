// What the tests share: two services in one process, whose agents verify/e2e/testbed has started.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { after, beforeEach, type TestContext } from "node:test";

import { AbortedError, CallError, Decline, type Handle, Keelwright, type Options, outside, type Transaction } from "keelwright";
import { Pool } from "keelwright/pg";
import type pg from "pg";

export const failures: unknown[] = [];
export const db = new Pool({ connectionString: process.env.DATABASE_URL, max: 40 });
export const kw = new Keelwright({ pool: db, onError: (thrown) => failures.push(thrown) });
export const billing = new Keelwright({ pool: db, socket: process.env.BILLING_AGENT, onError: (thrown) => failures.push(thrown) });

export const insert = "INSERT INTO notes VALUES ($1)";
/** Runs one of the test's own statements. */
export const plainly = (text: string, values?: unknown[], on: pg.Pool = db) => outside(() => on.query(text, values));
export const notes = async () => (await plainly("SELECT note FROM notes ORDER BY note")).rows.map((row) => row.note);
export const applied = { readYourWrites: true };
export const call = (tx: Handle, url: string | Request, init?: RequestInit) => tx.fetch("billing", url, init);
export const outcomeOf = (code: (tx: Transaction) => unknown, by = kw) =>
  by.run(code, applied).then(() => "committed", (error) => (error instanceof AbortedError ? "aborted" : error instanceof CallError ? "no receipt" : Promise.reject(error)));

await plainly("CREATE TABLE IF NOT EXISTS notes (note text)");
beforeEach(() => plainly("DELETE FROM notes"));
after(() => Promise.all([kw.close(), billing.close()]).then(() => db.end()));

/** Shows that some code is inside the transaction: it leaves nothing after an abort, and its notes after a commit. */
export async function checkJoined(code: (tx: Transaction) => Promise<unknown>, want: string[]): Promise<void> {
  await assert.rejects(kw.run((tx) => code(tx).then(() => Promise.reject(new Decline("no")))), { name: "AbortedError", reason: "no" });
  assert.deepEqual(await notes(), []);
  await kw.run(code, applied);
  assert.deepEqual(await notes(), want);
}

/** Returns the headers by which a request joins. */
export function ticketOf({ headers }: IncomingMessage): Record<string, string> {
  return Object.fromEntries(["keelwright-ticket", "keelwright-seal"].map((name) => [name, String(headers[name])]));
}

/** Serves until the test ends, and returns the URL. */
export async function listen(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns a Keelwright with a pool of its own, until the test ends. */
export function another(t: TestContext, config: pg.PoolConfig = {}, options: Options = {}): [Keelwright, Pool] {
  const pool = new Pool({ connectionString: process.env.DATABASE_URL, ...config });
  const made = new Keelwright({ pool, ...options });
  t.after(() => made.close().then(() => pool.end()));
  return [made, pool];
}
