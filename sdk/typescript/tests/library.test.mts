// What the conformance suite cannot see: JavaScript's own ways of losing a transaction's context, and bad input.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import type { AddressInfo } from "node:net";
import { after, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import express from "express";
import { AbortedError, Decline, joinedFetch, Keelwright, outside } from "keelwright";
import { Pool } from "keelwright/pg";
import pg from "pg";

const failures: unknown[] = [];
const kw = new Keelwright({ onError: (thrown) => failures.push(thrown) });
const billing = new Keelwright({ socket: process.env.BILLING_AGENT });
const db = new Pool({ connectionString: process.env.DATABASE_URL });
const call = joinedFetch("billing");

const insert = "INSERT INTO notes VALUES ($1)";
const notes = async () => (await db.query("SELECT note FROM notes ORDER BY note")).rows.map((row) => row.note);
const applied = { readYourWrites: true };

let routes = express.Router();
const server = express().set("env", "test").use("/api", billing.middleware(), express.json(), (...args) => routes(...args)).listen(0, "127.0.0.1");
await once(server, "listening");
const api = `http://127.0.0.1:${(server.address() as AddressInfo).port}/api`;

await db.query("CREATE TABLE notes (note text)");
beforeEach(async () => {
  routes = express.Router();
  await db.query("DELETE FROM notes");
});
after(async () => {
  server.closeAllConnections();
  server.close();
  await Promise.all([kw.close(), billing.close(), db.end()]);
});

/** Shows that some code is inside the transaction: it leaves nothing after an abort, and its notes after a commit. */
async function checkJoined(code: () => Promise<unknown>, want: string[]): Promise<void> {
  await assert.rejects(kw.run(() => code().then(() => Promise.reject(new Decline("no")))), { name: "AbortedError", reason: "no" });
  assert.deepEqual(await notes(), []);
  await kw.run(code, applied);
  assert.deepEqual(await notes(), want);
}

test("a query that is made in another's callback is in the transaction", async () => {
  await checkJoined(() => new Promise((resolve, reject) => {
    db.query(insert, ["a"], () => db.connect((_, client, release) => client!.query(insert, ["b"], () => {
      release();
      db.query(insert, ["c"]).then(resolve, reject);
    })));
  }), ["a", "b", "c"]);
});

test("a query that is made in the listener or the callback of a query object is in the transaction", async () => {
  await checkJoined(async () => {
    const client = await db.connect();
    const inserted = (note: string, resolve: (value: unknown) => void) => () => resolve(db.query(insert, [note]));
    await new Promise((resolve) => client.query(new pg.Query("SELECT 1")).on("row", inserted("a", resolve)));
    await new Promise((resolve) => client.query({ text: "SELECT 1", callback: inserted("b", resolve) } as pg.QueryConfig));
    client.release();
  }, ["a", "b"]);
});

test("a query that is made in a request's listener is in the transaction", async () => {
  routes.post("/", (request, response) => request.resume().on("end", () => db.query(insert, ["a"]).then(() => response.end())));
  await checkJoined(() => call(api, { method: "POST", body: "x".repeat(1 << 20) }), ["a"]);
});

test("a handler may commit after it has responded", async () => {
  routes.get("/", async (_, response) => {
    const client = await db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["a"]);
    response.end();
    await sleep(20);
    await client.query("COMMIT");
    client.release();
  });
  await checkJoined(() => call(api), ["a"]);
});

test("a request with no ticket is outside the transaction of the last one on its connection", async () => {
  routes.post("/", async (request, response) => response.json((await db.query(insert, [request.body.note])).rowCount));
  const post = (note: string) => ({ method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify({ note }) });
  await checkJoined(() => call(api, post("a")), ["a"]);
  for (const note of ["b", "c"]) assert.equal(await (await call(api, post(note))).json(), 1);
  assert.deepEqual(await notes(), ["a", "b", "c"]);
});

test("a response arrives as it was written, and the handler does not see the ticket", async () => {
  routes.get("/:name", (request, response) => {
    assert.doesNotMatch(JSON.stringify([request.headers, request.rawHeaders, request.headersDistinct]), /ticket/i);
    response.writeHead(201, ["set-cookie", "a=1", "set-cookie", "b=2"]).write(request.params.name);
    response.end("21", "hex");
  });
  routes.delete("/", (_, response) => response.sendStatus(204));
  await kw.run(async () => {
    const response = await call(`${api}/a b%2Fé?q=a b#fragment`);
    assert.deepEqual([response.status, response.headers.getSetCookie(), await response.text()], [201, ["a=1", "b=2"], "a b/é!"]);
    assert.equal(response.headers.get("keelwright-receipts"), null);
    assert.equal((await call(new Request(`${api}?`, { method: "DELETE" }))).status, 204);
  });
});

test("a handler that fails halfway through its response aborts the transaction", async () => {
  routes.get("/", async (_, response) => {
    await db.query(insert, ["a"]);
    response.write("half");
    throw new Error("broken");
  });
  await assert.rejects(kw.run(() => call(api).catch(() => {})), AbortedError);
  assert.deepEqual(await notes(), []);
});

test("a forgotten await aborts the transaction", async () => {
  routes.post("/", (_, response) => response.end());
  for (const start of [() => db.query(insert, ["a"]), () => call(api, { method: "POST", body: "x" })]) {
    await assert.rejects(kw.run(() => void start().catch(() => {})), { name: "AbortedError", message: /await each one/ });
  }
  await assert.rejects(kw.run(async () => {
    const client = await db.connect();
    client.query(insert, ["a"]).catch(() => {});
    client.release();
  }), { name: "AbortedError", message: /await each one/ });
  assert.deepEqual(await notes(), []);
});

test("a client's next borrower does not keep the last one from finishing", async () => {
  const gate = new EventEmitter();
  const second = kw.run(async () => {
    gate.emit("waiting");
    await once(gate, "released");
    await db.query(insert, ["b"]);
  }, applied);
  await once(gate, "waiting");
  const first = kw.run(async () => {
    await db.query(insert, ["a"]);
    gate.emit("released");
    for (let i = 0; i < 10; i++) await new Promise(process.nextTick); // the second sends its first statement, and gets no answer yet
  }, applied);
  await Promise.all([first, second]);
  assert.deepEqual(await notes(), ["a", "b"]);
});

test("a client that is kept cannot reach the next transaction", async () => {
  let kept!: pg.PoolClient;
  await assert.rejects(kw.run(async () => {
    (kept = await db.connect()).release();
    throw new Decline("no");
  }), AbortedError);
  let late: unknown;
  await kw.run(async () => {
    const client = await db.connect();
    late = await kept.query(insert, ["aborted"]).catch((error) => error.name);
    await client.query(insert, ["a"]);
    client.release();
  }, applied);
  assert.deepEqual([await notes(), late], [["a"], "EndedError"]);
});

test("a database transaction that is left open aborts the transaction, even if its client has a new borrower", async () => {
  await assert.rejects(kw.run(async () => {
    await db.query(insert, ["a"]);
    const client = await db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["b"]);
    client.release();
    await outside(() => kw.run(() => db.query("SELECT 1")));
  }), { name: "AbortedError", message: /commit it or roll it back/ });
});

test("a database transaction that is left open aborts the transaction", async () => {
  await assert.rejects(kw.run(async () => {
    const client = await db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["a"]);
    client.release();
  }), { name: "AbortedError", message: /commit it or roll it back/ });
});

test("work that outlives its transaction fails, unless it was started outside", async () => {
  const later = (note: string) => sleep(50).then(() => db.query(insert, [note])).then(() => "done", (error) => error.name);
  let work!: Promise<string>[];
  await kw.run(() => void (work = [later("a"), outside(() => later("b"))]));
  assert.deepEqual(await Promise.all(work), ["EndedError", "done"]);
  assert.deepEqual(await notes(), ["b"]);
});

test("an abort has what the function threw as its cause, however odd that is", async () => {
  for (const thrown of [new RangeError("\ud800"), new Error("x".repeat(7 << 20)), undefined, Object.create(null)]) {
    await assert.rejects(kw.run(() => Promise.reject(thrown)), (error) => error instanceof AbortedError && error.cause === thrown);
  }
});

test("the trace option is asked in the caller's context, for each step", async () => {
  const traceparent = (span: number) => `00-${"1".repeat(32)}-${String(span).repeat(16)}-01`;
  let span = 1;
  const traced = new Keelwright({ trace: () => ({ traceparent: traceparent(span), baggage: "ignored" }) });
  await kw.serve({ vessel: ({ trace }) => trace.traceparent });
  const { values } = await traced.run((tx) => ((span = 2), tx.step("vessel", ""))).finally(() => traced.close());
  assert.equal(String(values.vessel), traceparent(2));
});

test("close lets a request in progress finish", async () => {
  const closing = new Keelwright();
  let closed!: Promise<void>;
  await closing.run(async () => {
    closed = closing.close();
    await db.query(insert, ["a"]);
  }, applied);
  await closed;
  assert.deepEqual(await notes(), ["a"]);
  await assert.rejects(closing.commit({ vessel: "" }), { name: "RefusedError", message: /closed/ });
});

test("bad input gets a clear error, and the connection survives it", async () => {
  const bad = (value: unknown) => value as never;
  await kw.serve({ vessel: ({ payload }) => (payload.length > 0 ? bad({}) : "fine") });
  const cases: [() => unknown, RegExp][] = [
    [() => new Keelwright({ socket: "" }), /KEELWRIGHT_AGENT/],
    [() => kw.commit(bad("vessel")), /object from services to payloads/],
    [() => kw.commit({ vessel: bad({ slots: 3 }) }), /payload for vessel must be a string/],
    [() => kw.commit({ vessel: Buffer.alloc(7 << 20) }), /larger than 6 MiB/],
    [() => kw.commit({ vessel: "" }, bad({ key: { service: "vessel", key: "k" } })), /only exec and run take/],
    [() => kw.exec({ vessel: "" }, bad({ idempotencyKey: "k" })), /no option "idempotencyKey"/],
    [() => kw.exec({ vessel: "" }, { key: bad("k") }), /key must be/],
    [() => kw.exec({ vessel: "" }, { key: { service: "vessel", key: "\ud800" } }), /malformed/],
    [() => kw.exec({ vessel: "" }, { timeoutMs: 0.5 }), /whole number/],
    [() => kw.exec({ vessel: "an object" }), /result must be a string/],
    [() => kw.run(() => kw.commit({ vessel: "" })), /cannot be part of another transaction/],
    [() => kw.run((tx) => tx.setResult("big", Buffer.alloc(7 << 20))), /larger than 6 MiB/],
    [() => kw.serve({ yard: () => {} }), /not for "yard"/],
  ];
  for (const [code, message] of cases) await assert.rejects(async () => code(), { message });
  assert.match(String(failures), /result must be a string/);
  assert.equal(String((await kw.exec({ vessel: "" })).values.vessel), "fine");

  const lost = new Keelwright({ socket: "/no/such.sock" });
  await assert.rejects(lost.commit({ vessel: "" }, { timeoutMs: 200 }).finally(() => lost.close()), { name: "RefusedError", message: /\/no\/such.sock/ });
});
