// What the conformance suite cannot see: JavaScript's own ways of losing a transaction's context, and bad input.

import assert from "node:assert/strict";
import { channel } from "node:diagnostics_channel";
import { EventEmitter, once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer as createHttpServer, type RequestListener, type ServerResponse } from "node:http";
import { createRequire } from "node:module";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { after, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runInThisContext } from "node:vm";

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
const outcomeOf = (code: Parameters<Keelwright["run"]>[0]) =>
  kw.run(code, applied).then(() => "committed", (error) => (error instanceof AbortedError ? "aborted" : Promise.reject(error)));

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

for (const givesUp of [false, true]) {
  test(`a commit has every service's writes, after an earlier caller ${givesUp ? "gave up" : "waited (control)"}`, async () => {
    const gate = new EventEmitter();
    routes.post("/quotes", async (_, response) => { // a transaction as pg's own guide has it
      const client = await db.connect();
      try {
        await client.query("BEGIN");
        gate.emit("begun");
        await sleep(100); // it asks something else first
        await client.query("SELECT 1");
        await client.query("COMMIT");
        response.end();
      } catch (error) {
        await client.query("ROLLBACK");
        throw error;
      } finally {
        client.release();
        gate.emit("released");
      }
    });
    routes.post("/charges", async (_, response) => {
      await db.query(insert, ["invoice"]);
      response.sendStatus(201);
    });

    const released = once(gate, "released");
    const timeout = new AbortController();
    if (givesUp) gate.once("begun", () => timeout.abort());
    await outcomeOf(() => call(`${api}/quotes`, { method: "POST", signal: timeout.signal }));
    await released;

    const outcome = await outcomeOf(async () => {
      assert.equal((await call(`${api}/charges`, { method: "POST" })).status, 201);
      await db.query(insert, ["booking"]);
    });
    assert.deepEqual([outcome, await notes()], ["committed", ["booking", "invoice"]]);
  });
}

for (const twice of [false, true]) {
  test(`an abort leaves nothing of a request that passed the middleware ${twice ? "twice" : "once (control)"}`, async () => {
    if (twice) routes.use(billing.middleware()); // the router has it, as well as the application
    routes.post("/", async (_, response) => {
      await db.query(insert, ["invoice"]);
      response.sendStatus(201);
    });
    const outcome = await outcomeOf(async () => {
      await call(api, { method: "POST" });
      throw new Decline("no");
    });
    assert.deepEqual([outcome, await notes()], ["aborted", []]);
  });
}

test("a handler that writes within a second of responding has all of its writes committed, or none", async () => {
  let handled!: Promise<unknown>;
  const middleware = billing.middleware();
  const bare = createHttpServer((request, response) => middleware(request, response, async () => {
    await db.query(insert, ["invoice"]);
    response.end();
    await (handled = sleep(20).then(() => db.query(insert, ["ledger"])));
  })).listen(0, "127.0.0.1");
  await once(bare, "listening");
  const outcome = await outcomeOf(() => call(`http://127.0.0.1:${(bare.address() as AddressInfo).port}`, { method: "POST" }));
  await handled.catch(() => {});
  bare.close().closeAllConnections();
  assert.deepEqual(await notes(), outcome === "committed" ? ["invoice", "ledger"] : [], `it ${outcome}`);
});

test("an abort leaves nothing of what a handler writes in the callback of end", async () => {
  const gate = new EventEmitter();
  routes.post("/", (_, response) => void response.end(() => void db.query(insert, ["invoice"]).catch(() => {}).then(() => gate.emit("done"))));
  const done = once(gate, "done");
  const outcome = await outcomeOf(async () => {
    await call(api, { method: "POST" });
    throw new Decline("no");
  });
  await done;
  assert.deepEqual([outcome, await notes()], ["aborted", []]);
});

test("a step that fails ends the try, even if the function ignores the error", async () => {
  const outcome = await outcomeOf(async (tx) => {
    await Promise.allSettled([db.query(insert, ["booking"]), tx.step("billing", { amount: 3600 } as never)]);
  });
  assert.deepEqual([outcome, await notes()], ["aborted", []]);
});

test("a request ends soon after its timeout while the agent is paused", async () => {
  const dir = await mkdtemp(`${tmpdir()}/keelwright-`);
  const sockets: Socket[] = [];
  const relay = createServer((library) => {
    const agent = connect(process.env.KEELWRIGHT_AGENT!);
    sockets.push(library, agent);
    library.on("error", () => {}).pipe(agent).on("error", () => {}).pipe(library);
  }).listen(`${dir}/agent`);
  await once(relay, "listening");
  const paused = new Keelwright({ socket: `${dir}/agent` });
  await paused.services();
  for (const socket of sockets) socket.unpipe(); // what the library sees of an agent that has been stopped

  const answer = paused.commit({ vessel: "" }, { timeoutMs: 200 }).then(() => "ended", () => "ended");
  const got = await Promise.race([answer, sleep(8_000, "still waiting after 8 s", { ref: false })]);
  relay.close();
  for (const socket of sockets) socket.destroy();
  await Promise.all([paused.close(), rm(dir, { recursive: true, force: true })]);
  assert.equal(got, "ended");
});

test("a query ends soon while the agent is paused", async () => {
  const dir = await mkdtemp(`${tmpdir()}/keelwright-`);
  const sockets: Socket[] = [];
  let paused = false;
  let port = 0; // the agent's, for drivers
  const relay = (dial: () => Socket, edit = (data: Buffer): Buffer | string => data) => createServer((library) => {
    const agent = dial();
    sockets.push(library, agent);
    library.on("error", () => {}).on("data", (data) => paused || agent.write(data));
    agent.on("error", () => {}).on("data", (data) => paused || library.write(edit(data)));
  });
  const drivers = relay(() => connect(port, "127.0.0.1")).listen(0, "127.0.0.1");
  await once(drivers, "listening");
  const lines = relay(() => connect(process.env.KEELWRIGHT_AGENT!), (data) => data.toString("latin1").replace(/"port":(\d+)/, (_, given) => {
    port = Number(given);
    return `"port":${(drivers.address() as AddressInfo).port}`;
  })).listen(`${dir}/agent`);
  const behind = new Keelwright({ socket: `${dir}/agent` });
  let query!: Promise<string>;
  await behind.run(async () => {
    await db.query("SELECT 1");
    paused = true;
    await (query = db.query("SELECT 1").then(() => "answered", () => "ended"));
  }).catch(() => {});
  const got = await Promise.race([query, sleep(3_000, "still waiting", { ref: false })]);
  for (const server of [drivers, lines]) server.close();
  for (const socket of sockets) socket.destroy();
  await Promise.all([behind.close(), rm(dir, { recursive: true, force: true })]);
  assert.equal(got, "ended");
});

test("what a route of Express writes after it has responded is in the transaction", async () => {
  routes.post("/", async (_, response) => {
    response.on("finish", () => void db.query(insert, ["a"]).catch(() => {}));
    await pipeline(Readable.from(["an invoice"]), response);
    await sleep(20);
    await db.query(insert, ["b"]);
  });
  await checkJoined(async () => assert.equal(await (await call(api, { method: "POST" })).text(), "an invoice"), ["a", "b"]);
});

test("a route of Express that goes on for long after it has responded aborts the transaction", async () => {
  const gate = new EventEmitter();
  routes.post("/", async (_, response) => {
    await db.query(insert, ["a"]);
    response.end();
    await once(gate, "over");
  });
  await assert.rejects(kw.run(() => call(api, { method: "POST" })), { name: "AbortedError", message: /still running/ });
  gate.emit("over");
  assert.deepEqual(await notes(), []);
});

test("a route of Express that throws halfway commits nothing, unless it is answered with a status such as 404", async () => {
  const bug = () => { throw new Error("a bug"); };
  routes.use((_, __, next) => void db.query(insert, ["half"]).then(() => next(), next));
  routes.post("/before", async () => bug());
  routes.post("/after", (_, response) => (response.end(), bug()));
  routes.post("/later", async (_, response) => (response.end(), await sleep(1), bug()));
  routes.post("/missing", async () => bug());
  routes.use(((_, request, response, __) => {
    if (!response.headersSent) response.sendStatus(request.path === "/missing" ? 404 : 500);
  }) satisfies express.ErrorRequestHandler);
  const outcomes = [];
  for (const path of ["before", "after", "later", "missing"]) outcomes.push(await outcomeOf(() => call(`${api}/${path}`, { method: "POST" })));
  assert.deepEqual(outcomes, ["aborted", "aborted", "aborted", "committed"]);
  assert.deepEqual(await notes(), ["half"]);
});

test("a route of Express that passes an error to next once it has responded commits nothing", async () => {
  const bug = new Error("a bug");
  routes.use((_, __, next) => void db.query(insert, ["half"]).then(() => next(), next));
  routes.post("/after", (_, response, next) => (response.end(), next(bug)));
  routes.post("/later", (_, response, next) => void (response.end(), db.query("SELECT 1 / 0").catch(next)));
  routes.post("/onward", (_, response, next) => (response.end(), next("route")));
  routes.post("/onward", () => {});
  routes.use(((_, __, ___, ____) => {}) satisfies express.ErrorRequestHandler);
  const outcomes = [];
  for (const path of ["after", "later", "onward"]) outcomes.push(await outcomeOf(() => call(`${api}/${path}`, { method: "POST" })));
  assert.deepEqual(outcomes, ["aborted", "aborted", "committed"]);
  assert.deepEqual(await notes(), ["half"]);
});

test("an error that Express has answered with 404 aborts nothing, though it is then passed on to be logged", async () => {
  routes.post("/", (_, __, next) => next(new Error("no such voyage")));
  routes.use(((error, _, response, next) => (response.sendStatus(404), next(error))) satisfies express.ErrorRequestHandler);
  routes.use(((error, _, __, ___) => { throw error; }) satisfies express.ErrorRequestHandler);
  routes.use(((_, __, ___, ____) => {}) satisfies express.ErrorRequestHandler);
  assert.equal(await outcomeOf(() => call(api, { method: "POST" })), "committed");
});

test("an error that reaches Express by another way than the route's own next or promise commits nothing", async () => {
  const bug = new Error("a bug");
  routes.use((_, __, next) => void db.query(insert, ["half"]).then(() => next(), next));
  routes.post("/render", (_, response) => (response.write("a"), response.format({})));
  routes.post("/thenable", (_, response) => (response.end(), { then: (_: unknown, reject: (error: Error) => void) => reject(bug) }));
  routes.use(((_, __, response, ___) => void response.end()) satisfies express.ErrorRequestHandler);
  for (const path of ["render", "thenable"]) assert.equal(await outcomeOf(() => call(`${api}/${path}`, { method: "POST" })), "aborted", path);
  assert.deepEqual(await notes(), []);
});

test("an error that is overtaken by a good response commits nothing, unless a handler of errors has dismissed it", async () => {
  const events = new EventEmitter();
  routes.post("/overtaken", async (_, response) => {
    await db.query(insert, ["half"]);
    events.once("logging", () => response.end()); // as a pipe or a callback would
    throw new Error("a bug");
  });
  routes.use("/dismissed", (_, __, next) => next(new Error("not signed in")));
  routes.use("/dismissed", ((_, __, ___, next) => next()) satisfies express.ErrorRequestHandler);
  routes.post("/dismissed", async (_, response) => response.json((await db.query(insert, ["guest"])).rowCount));
  routes.use(((_, __, ___, ____) => void events.emit("logging")) satisfies express.ErrorRequestHandler);
  assert.equal(await outcomeOf(() => call(`${api}/overtaken`, { method: "POST" })), "aborted");
  assert.equal(await outcomeOf(() => call(`${api}/dismissed`, { method: "POST" })), "committed");
  assert.deepEqual(await notes(), ["guest"]);
});

test("a redirect or a 404 that overtakes an error is not taken for its answer", async () => {
  const events = new EventEmitter();
  const missing = Object.assign(new Error("no such voyage"), { status: 404 });
  routes.post("/overtaken/:status", async (request, response) => {
    const status = Number(request.params.status);
    await db.query(insert, ["half"]);
    void once(events, "logging").then(() => response.sendStatus(status));
    throw new Error("a bug");
  });
  routes.use("/overtaken", ((_, __, ___, ____) => void events.emit("logging")) satisfies express.ErrorRequestHandler);
  routes.post("/answered", () => Promise.reject(missing));
  routes.use("/answered", ((_, __, response, ___) => void db.query(insert, ["logged"], () => response.redirect("/"))) satisfies express.ErrorRequestHandler);
  routes.post("/thrown", () => Promise.reject(missing)); // Express answers these two itself
  routes.post("/passed", (_, __, next) => next(missing));
  const outcomes = [];
  for (const path of ["overtaken/302", "overtaken/404", "answered", "thrown", "passed"]) {
    outcomes.push(await outcomeOf(() => call(`${api}/${path}`, { method: "POST", body: "x".repeat(1 << 17) })));
  }
  assert.deepEqual(outcomes, ["aborted", "aborted", "committed", "committed", "committed"]);
  assert.deepEqual(await notes(), ["logged"]);
});

test("a server error aborts the try, though another status is set too late", async () => {
  routes.use((_, __, next) => void db.query(insert, ["half"]).then(() => next(), next));
  routes.post("/begun", (_, response) => (response.status(500).write("sorry"), response.status(200).end()));
  routes.post("/ended", (_, response) => (response.status(408).end(), response.status(409)));
  routes.post("/control", (_, response) => response.status(500).status(200).end());
  const outcomes = [];
  for (const path of ["begun", "ended", "control"]) outcomes.push(await outcomeOf(() => call(`${api}/${path}`, { method: "POST" })));
  assert.deepEqual(outcomes, ["aborted", "aborted", "committed"]);
  assert.deepEqual(await notes(), ["half"]);
});

/** Makes one joined call to a server of its own, and returns why the transaction aborted. */
async function abortsUnder(listener: RequestListener): Promise<string> {
  const own = createHttpServer(listener).listen(0, "127.0.0.1");
  await once(own, "listening");
  const ran = kw.run(() => call(`http://127.0.0.1:${(own.address() as AddressInfo).port}`), applied);
  return ran.then(() => "it committed", (error) => error.message).finally(() => own.close());
}

test("a rejection that Express 4 never hears of commits nothing, whatever the response", async () => {
  class Layer { // as in version 4
    constructor(readonly handle: Function) {}
    handle_request(...args: unknown[]) {
      this.handle(...args);
    }
  }
  const layer = new Layer(async (_: unknown, response: ServerResponse) => {
    await db.query(insert, ["half"]);
    setImmediate(() => response.writeHead(302, { location: "/done" }).end());
    throw new Error("a bug");
  });
  const app = Object.assign(() => {}, { _router: { stack: [layer] } });
  assert.match(await abortsUnder((request, response) => {
    billing.middleware()(Object.assign(request, { app }), response, () => layer.handle_request(request, response, () => {}));
  }), /a bug/);
  assert.deepEqual(await notes(), []);
});

/** Loads Express again, as a package that has its own copy does. */
function anotherExpress(): typeof express {
  const require = createRequire(import.meta.url);
  for (const file of Object.keys(require.cache)) if (/node_modules.(express|router)\b/.test(file)) delete require.cache[file];
  return require("express");
}

const behind = (app: Function): RequestListener => (request, response) => billing.middleware()(request, response, () => app(request, response, () => {}));
const layouts: Record<string, (handler: express.RequestHandler) => RequestListener> = {
  "an application that is wholly behind the middleware": (handler) => behind(anotherExpress()().use(handler)),
  "a router with no application": (handler) => behind(anotherExpress().Router().get("/", handler)),
  "a router of another copy of Express": (handler) => express().use(billing.middleware(), anotherExpress().Router().use(handler)),
  "an application of another copy of Express": (handler) => express().use(billing.middleware(), express(), anotherExpress()().use(handler)),
  "another copy, after a rewrite has deleted the parsed URL": (handler) =>
    express().use(billing.middleware(), (request, _, next) => (Reflect.deleteProperty(request, "_parsedUrl"), next()), anotherExpress()().use(handler)),
  "a callback of param": (handler) => express().use(billing.middleware(), (request, _, next) => ((request.url = "/7"), next())).param("id", handler).get("/:id", () => {}),
};
for (const [name, layout] of Object.entries(layouts)) {
  test(`a handler may go on after its response in ${name}`, async () => {
    assert.equal(await abortsUnder(layout(async (_, response) => {
      await db.query(insert, ["invoice"]);
      response.end();
      await sleep(20);
      await db.query(insert, ["ledger"]);
    })), "it committed");
    assert.deepEqual(await notes(), ["invoice", "ledger"]);
  });
}

test("a validator may define the request's params anew, as celebrate does", async () => {
  const validator: express.RequestHandler = (request, _, next) => {
    Object.defineProperty(request, "params", { value: { id: Number(request.params.id) } });
    next();
  };
  routes.get("/:id", validator);
  routes.get("/:id", async (request, response) => response.json((await db.query(insert, [request.params.id])).rowCount));
  await checkJoined(() => call(`${api}/7`), ["7"]);
});

test("middleware that defines the parsed URL for good fails its request, and not the process", async () => {
  let thrown: unknown;
  const outcome = await abortsUnder(express().use(billing.middleware(), async (request, response, next) => {
    await db.query(insert, ["half"]);
    Reflect.deleteProperty(request, "_parsedUrl");
    Object.defineProperty(request, "_parsedUrl", { writable: true });
    try {
      next();
    } catch (error) {
      thrown = error;
      response.end();
    }
  }).use((_, response) => void response.end()));
  assert.equal(thrown, undefined);
  assert.match(outcome, /leave it configurable/);
  assert.deepEqual(await notes(), []);
});

test("Fastify, which hides a handler that goes on after its response, cannot join", async () => {
  const fastify: (code: () => unknown) => void = runInThisContext("(code) => void code()", "/node_modules/fastify/lib/reply.js");
  const route = (response: ServerResponse) => () => void db.query(insert, ["half"]).then(() => fastify(() => response.end()));
  assert.match(await abortsUnder((request, response) => fastify(() => billing.middleware()(request, response, () => response.end()))), /Fastify/);
  assert.match(await abortsUnder((request, response) => billing.middleware()(request, response, route(response))), /Fastify/);
  assert.deepEqual(await notes(), []);
});

test("a bundled Fastify cannot join either", async () => {
  let onRequest: Function | undefined;
  channel("fastify.initialization").publish({ fastify: { addHook: (_: string, hook: Function) => (onRequest = hook) } });
  const hooked = (raw: object) => onRequest?.({ raw }, {}, () => {});
  const traced = (raw: object) => channel("tracing:fastify.request.handler:start").publish({ request: { raw } });
  for (const fastify of [hooked, traced]) {
    assert.match(await abortsUnder((request, response) => billing.middleware()(request, response, () => {
      fastify(request);
      void db.query(insert, ["half"]).then(() => response.end());
    })), /Fastify/);
  }
  assert.match(await abortsUnder((request, response) => (hooked(request), billing.middleware()(request, response, () => response.end()))), /Fastify/);
  assert.deepEqual(await notes(), []);
});

test("a route of Express may respond to a parser that is published under Fastify's name", async () => {
  const busboy: (code: () => unknown) => void = runInThisContext("(code) => void code()", "/node_modules/@fastify/busboy/lib/main.js");
  routes.post("/", async (_, response) => (await db.query(insert, ["upload"]), busboy(() => response.writeHead(201).end())));
  await checkJoined(() => call(api, { method: "POST" }), ["upload"]);
});

test("under Koa, a handler that ends Node's response itself commits nothing", async () => {
  const koa: (response: ServerResponse) => void = runInThisContext("(function respond(response) { response.end(); })", "/node_modules/koa/lib/application.js");
  const route = (note: string, respond: typeof koa): RequestListener => (request, response) => {
    Object.assign(response, { statusCode: 404, __onFinished: {} }); // as Koa leaves it for its middleware
    billing.middleware()(request, response, () => void db.query(insert, [note]).then(() => ((response.statusCode = 200), respond(response))));
  };
  assert.match(await abortsUnder(route("half", (response) => response.end())), /Koa/);
  const compose: (code: () => unknown) => void = runInThisContext("(code) => void code()", "/node_modules/koa-compose/index.js");
  assert.match(await abortsUnder((request, response) => compose(() => { // middleware in front has set a status
    billing.middleware()(request, Object.assign(response, { __onFinished: {} }), () => void db.query(insert, ["half"]).then(() => response.end()));
  })), /Koa/);
  assert.equal(await abortsUnder(route("control", koa)), "it committed");
  assert.deepEqual(await notes(), ["control"]);
});

test("a framework that hides its handler's promise commits all of the handler or none", async () => {
  let handled!: Promise<unknown>;
  const handler = async (response: ServerResponse) => {
    await db.query(insert, ["invoice"]);
    response.end();
    await answered;
    await db.query(insert, ["ledger"]);
  };
  const answered = abortsUnder((request, response) => billing.middleware()(request, response, () => void (handled = handler(response).catch(() => {}))));
  await answered.then(() => handled);
  const written = await notes();
  assert.throws(() => assert.notDeepEqual(written, ["invoice"]), "known bug join-79 no longer shows: remove this mark");
});

test("a call that cannot be sent ends the try, even if the function ignores the error", async () => {
  assert.equal(await outcomeOf(() => Promise.allSettled([db.query(insert, ["booking"]), call("no URL")])), "aborted");
  assert.deepEqual(await notes(), []);
});

test("a client from before the transaction cannot escape it", async () => {
  const escape = (client: pg.PoolClient) => assert.rejects(
    outside(() => kw.run(() => client.query(insert, ["escaped"]).catch(() => {}))), { name: "AbortedError", message: /checked out before/ });
  const earlier = await db.connect();
  await escape(earlier).finally(() => earlier.release());
  await kw.run(async () => {
    const anothers = await db.connect();
    await escape(anothers).finally(() => anothers.release());
  }, applied);
  assert.deepEqual(await notes(), []);
});

test("a pool's settings are obeyed or refused", async (t) => {
  const pool = (options: string, url = process.env.DATABASE_URL) => {
    const made = new Pool({ connectionString: url, options, max: 1 });
    t.after(() => made.end());
    return made;
  };
  await db.query("CREATE ROLE clerk; CREATE SCHEMA tenant AUTHORIZATION clerk");
  const tenant = pool("-c search_path=tenant -c app.region=north");
  tenant.on("connect", (client) => void client.query("SET timezone = 'Asia/Tokyo'; SET ROLE clerk"));
  const query = "SELECT concat_ws(' ', current_schema, current_user, current_setting('timezone'), current_setting('app.region', true)) AS it";
  const { values } = await kw.run(async (tx) => tx.setResult("it", (await tenant.query(query)).rows[0].it));
  assert.equal(String(values.it), "tenant clerk Asia/Tokyo north");

  await assert.rejects(kw.run(() => pool("-c default_transaction_isolation=serializable").query(insert, ["a"])), { message: /READ COMMITTED/ });
  const elsewhere = process.env.DATABASE_URL!.replace(/\/\w*\?/, "/template1?");
  await assert.rejects(kw.run(() => pool("", elsewhere).query(insert, ["a"])), { message: /for the database "template1"/ });
  assert.deepEqual(await notes(), []);
});

test("a pool that only PGPORT or pg.defaults names is not taken for the agent's database", async () => {
  const namings: [object, object][] = [[process.env, { PGPORT: "1" }], [pg.defaults, { port: 1 }], [pg.defaults, { database: "elsewhere" }]];
  for (const [settings, naming] of namings) {
    const pool = new Pool();
    const before = { ...settings };
    Object.assign(settings, naming);
    try {
      assert.equal(await outcomeOf(() => pool.query(insert, ["a"])), "aborted");
    } finally {
      for (const name of Object.keys(naming)) Reflect.deleteProperty(settings, name);
      Object.assign(settings, before);
      await pool.end();
    }
  }
  assert.deepEqual(await notes(), []);
});

test("what destroying a client rolls back is not read afterwards", async () => {
  const seen = new Set<number | null>();
  routes.get("/", (_, response, next) => void (async () => {
    const [client, other] = [await db.connect(), await db.connect()];
    await client.query("BEGIN");
    await client.query(insert, ["a"]);
    client.release(true);
    seen.add((await other.query("SELECT FROM notes")).rowCount);
    other.release();
    response.end();
  })().catch(next));
  for (let i = 0; i < 100; i++) await kw.run(() => call(api)); // the read would have to overtake the closing
  assert.deepEqual([...seen], [0]);
});

test("a read is refused after a client is destroyed in mid-query with its transaction open", async () => {
  let begin = false;
  let read: Promise<unknown> | undefined;
  routes.get("/", (_, response, next) => void (async () => {
    const [client, other] = [await db.connect(), await db.connect()];
    if (begin) await client.query("BEGIN").then(() => client.query(insert, ["a"]));
    const running = client.query("SELECT 1").catch(() => {});
    client.release(new Error("as after a query_timeout"));
    read = other.query("SELECT FROM notes").then((result) => result.rowCount, (error) => error.name);
    await Promise.all([running, read]);
    other.release();
    response.end();
  })().catch(next));
  await outcomeOf(() => call(api));
  assert.notEqual(await read, "UsageError"); // a control
  begin = true;
  assert.equal(await outcomeOf(() => call(api)), "aborted");
  assert.equal(await read, "UsageError");
});

test("a read is refused after a client is ended in mid-query with its transaction open", async () => {
  let running = false;
  let read: Promise<unknown> | undefined;
  routes.get("/", (_, response, next) => void (async () => {
    const [client, other] = [await db.connect(), await db.connect()];
    client.on("error", () => {});
    await client.query("BEGIN").then(() => client.query(insert, ["a"]));
    const last = running && client.query("SELECT 1").catch(() => {});
    await (client as unknown as pg.Client).end();
    read = other.query("SELECT FROM notes").then((result) => result.rowCount, (error) => error.name);
    await Promise.all([last, read]);
    client.release();
    other.release();
    response.end();
  })().catch(next));
  await outcomeOf(() => call(api));
  assert.equal(await read, 0); // a control
  running = true;
  assert.equal(await outcomeOf(() => call(api)), "aborted");
  assert.equal(await read, "UsageError");
});

test("a write is not dropped because its client is destroyed while another is closing", async (t) => {
  routes.get("/", (_, response, next) => void (async () => {
    const [client, other] = [await db.connect(), await db.connect()];
    client.release(true);
    const write = other.query(insert, ["a"]).catch(() => {});
    other.release(true);
    await write;
    await db.query(insert, ["b"]);
    response.end();
  })().catch(next));
  const outcome = await outcomeOf(() => call(api)).catch(String);
  t.skip(`known bug lang-125, which depends on timing: ${outcome} with [${await notes()}], where the handler alone writes [a,b]`);
});

test("a value has the type that a pool's listener gives it", async (t) => {
  const pool = new Pool({ connectionString: process.env.DATABASE_URL });
  t.after(() => pool.end());
  pool.on("connect", (client) => client.setTypeParser(pg.types.builtins.INT8, Number));
  const deposit = async () => pool.query(insert, [(await pool.query("SELECT 100::bigint AS balance")).rows[0].balance + 10]);
  await deposit(); // a control
  await kw.run(deposit, applied);
  assert.deepEqual(await notes(), ["110", "110"]);
});

test("a made-up setting that a pool's listener makes is obeyed or refused", async (t) => {
  const [atConnect, atAcquire] = [0, 1].map(() => new Pool({ connectionString: process.env.DATABASE_URL }));
  t.after(() => Promise.all([atConnect.end(), atAcquire.end()]));
  atConnect.on("connect", (client) => void client.query(`SET "app"."region" = 'north'`).then(() => client.query("SELECT set_config($1, 'front', false)", ["app.desk"])));
  atAcquire.on("acquire", (client) => void client.query("SET app.region = 'south'"));
  const note = "INSERT INTO notes VALUES (concat(current_setting('app.region', true), current_setting('app.desk', true)))";
  await kw.run(() => atConnect.query(note), applied);
  await assert.rejects(kw.run(() => atAcquire.query(note), applied), { name: "AbortedError", message: /SET LOCAL/ });
  assert.deepEqual(await notes(), ["northfront"]);
});

test("a joined reply in HTTP/1.0, which has no chunks, says how long it is", async () => {
  routes.get("/", (_, response) => void response.end("an invoice"));
  let reply = "";
  const through = joinedFetch("billing", async (url, init) => { // as nginx calls a service by default
    const socket = connect((server.address() as AddressInfo).port, "127.0.0.1");
    socket.write(`GET /api HTTP/1.0\r\nkeelwright-ticket: ${new Headers(init!.headers).get("keelwright-ticket")}\r\n\r\n`);
    for await (const data of socket) reply += data;
    return new Response("", { headers: { "content-length": "0", "keelwright-receipts": /keelwright-receipts: (.*)/i.exec(reply)![1] } });
  });
  await kw.run(() => through(api));
  assert.match(reply, /content-length: 10\r/i);
});

const closing = "HTTP/1.1 200 OK\r\nconnection: close";
for (const [head, framing, body] of [
  [closing, "content-length: 10", "an in"],
  [closing, "transfer-encoding: chunked", "5\r\nan in\r\n"],
  ["HTTP/1.0 200 OK", "server: HTTP/1.0", "an in"],
]) {
  test(`a try does not commit if a reply with ${framing} is cut on a connection that was to close`, async (t) => {
    routes.post("/", async (_, response) => response.json((await db.query(insert, ["invoice"])).rowCount));
    const cutter = createHttpServer(async (request) => {
      const { headers } = await fetch(api, { method: "POST", headers: { "keelwright-ticket": String(request.headers["keelwright-ticket"]) } });
      const passed = [...headers].filter(([name]) => name.startsWith("keelwright")).map(([name, value]) => `${name}: ${value}\r\n`).join("");
      request.socket.end(`${head}\r\n${passed}${framing}\r\n\r\n${body}`);
    }).listen(0, "127.0.0.1");
    await once(cutter, "listening");
    t.after(() => cutter.close());
    assert.equal(await outcomeOf(() => call(`http://127.0.0.1:${(cutter.address() as AddressInfo).port}/api`, { method: "POST" }).catch(() => {})), "aborted");
  });
}

for (const [body, outcome] of [["an invoice", "committed"], ["an in", "aborted"]]) {
  test(`over TLS, a try is ${outcome} if a reply with no framing says "${body}"`, async () => {
    routes.post("/", async (_, response) => (await db.query(insert, ["invoice"]), response.end("an invoice")));
    // This is all that fetch shows of HTTP/2, and of HTTP/1.0 from a proxy that has died.
    const overTLS = joinedFetch("billing", async (url, init) => {
      const headers = [...(await fetch(url, init)).headers].filter(([name]) => name.startsWith("keelwright"));
      return Object.defineProperty(new Response(body, { headers }), "url", { value: "https://billing/" });
    });
    assert.equal(await outcomeOf(() => overTLS(api, { method: "POST" }).catch(() => {})), outcome);
    assert.deepEqual(await notes(), outcome === "committed" ? ["invoice"] : []);
  });
}

test("what middleware in front of ours writes does not survive an abort", async (t) => {
  const refusals: string[] = [];
  const front = express().use(async (_, __, next) => {
    await db.query(insert, ["quota"]).catch((error) => refusals.push(error.message));
    await outside(() => db.query(insert, ["log"]));
    next();
  }, billing.middleware(), (_, response) => void response.end()).listen(0, "127.0.0.1");
  await once(front, "listening");
  t.after(() => (front.closeAllConnections(), front.close()));
  const url = `http://127.0.0.1:${(front.address() as AddressInfo).port}/`;
  assert.equal(await outcomeOf(() => call(url).then(() => Promise.reject(new Decline("no")))), "aborted");
  assert.deepEqual(await notes(), ["log"]);
  assert.match(refusals.join(), /add kw.middleware\(\) before any other/);
  for (let i = 0; i < 3; i++) await (await call(url)).text(); // with no transaction, and on the same connection
  assert.deepEqual(await notes(), ["log", "log", "log", "log", "quota", "quota", "quota"]);
});

for (const setUp of ["SELECT set_config('app.' || 'region', 'north', false)", "SELECT choose('region')"]) {
  test(`a made-up setting that a pool makes by ${setUp} is refused`, async (t) => {
    await db.query("CREATE FUNCTION choose(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || name, 'north', false)$$");
    const pool = new Pool({ connectionString: process.env.DATABASE_URL }).on("connect", (client) => void client.query(setUp));
    t.after(() => Promise.all([pool.end(), db.query("DROP FUNCTION choose")]));
    await assert.rejects(kw.run(() => pool.query("INSERT INTO notes VALUES (current_setting('app.region', true))")), /whose name it computes/);
  });
}

for (const Thrown of [Error, Decline]) {
  test(`a plain handler's ${Thrown.name} is answered with 500, and so aborts the try`, async (t) => {
    const middleware = billing.middleware();
    const plain = createHttpServer((request, response) => middleware(request, response, async () => {
      await db.query(insert, ["charge"]);
      throw new Thrown("no credit");
    })).listen(0, "127.0.0.1");
    await once(plain, "listening");
    t.after(() => (plain.closeAllConnections(), plain.close()));
    let status = 0;
    const outcome = await outcomeOf(async () => {
      ({ status } = await call(`http://127.0.0.1:${(plain.address() as AddressInfo).port}/`));
      await db.query(insert, ["booking"]);
    });
    assert.deepEqual([status, outcome, await notes()], [500, "aborted", []]);
  });
}

test("a transaction follows a change to what the pool's new connections have", async (t) => {
  const pool = new Pool({ connectionString: process.env.DATABASE_URL });
  t.after(() => Promise.all([pool.end(), db.query("ALTER ROLE CURRENT_USER RESET app.release")]));
  for (const release of ["v1", "v2"]) {
    await db.query(`ALTER ROLE CURRENT_USER SET app.release = '${release}'`);
    if (release === "v2") await sleep(1_100);
    await kw.run(() => pool.query("INSERT INTO notes VALUES (current_setting('app.release'))"), applied);
  }
  assert.deepEqual(await notes(), ["v1", "v2"]);
});

test("a probe that gets no answer does not stop the pool's later transactions, and is closed", async (t) => {
  const { host, port, user, database, password } = new pg.Client({ connectionString: process.env.DATABASE_URL });
  let lost: Promise<unknown> | undefined;
  const balancer = createServer((near) => {
    near.on("error", () => {});
    if (!lost) return void (lost = new Promise((closed) => near.resume().on("close", closed)));
    const far = host.startsWith("/") ? connect(`${host}/.s.PGSQL.${port}`) : connect(port, host);
    near.pipe(far.on("error", () => near.destroy())).pipe(near);
  }).listen(0, "127.0.0.1");
  await once(balancer, "listening");
  const pool = new Pool({ host: "127.0.0.1", port: (balancer.address() as AddressInfo).port, user, database, password });
  t.after(() => (balancer.close(), pool.end()));
  const first = outcomeOf(() => pool.query("SELECT 1"));
  await once(balancer, "connection");
  await sleep(2_100);
  assert.equal(await outcomeOf(() => pool.query(insert, ["later"])), "committed");
  await Promise.all([first, lost]);
  assert.deepEqual(await notes(), ["later"]);
});
