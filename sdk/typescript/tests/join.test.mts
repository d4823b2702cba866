// A route's part begins and ends with its wrapped handler, whatever surrounds that.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { connect } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import express from "express";
import fastify from "fastify";
import { by, Conflict, Decline, type Handle, Keelwright, ordinary } from "keelwright";

import { applied, billing, call, checkJoined, db, insert, kw, listen, notes, outcomeOf, plainly, ticketOf } from "./harness.mjs";

const post = { method: "POST" };
const app = () => express().set("env", "test");

/** Returns a route that writes a note, and then does something else. */
const noting = (note: string, then: (tx: Handle, request: express.Request) => Response | Promise<Response> = () => new Response("an invoice")) =>
  billing.join(async (request: express.Request, tx) => {
    await tx.db.query(insert, [note]);
    return then(tx, request);
  });

test("the same handler serves a request with no ticket as an ordinary one, on the same connection", async (t) => {
  const url = await listen(t, app().use(noting("a", (tx) => Response.json(tx.joined))));
  await checkJoined(async (tx) => assert.equal(await (await call(tx, url)).json(), true), ["a"]);
  for (let i = 0; i < 2; i++) assert.equal(await (await fetch(url)).json(), false);
  assert.deepEqual(await notes(), ["a", "a", "a"]);
});

test("a call with a key is refused outside a transaction", async (t) => {
  const url = await listen(t, app().use(noting("a", (tx) => tx.fetch(by("yard", "acme"), "data:,sent").catch((e: Error) => new Response(e.message)))));
  assert.match(await (await fetch(url)).text(), /finds the shard/);
});

test("a response arrives as it was made, under a mounted router, and the handler does not see the ticket", async (t) => {
  const url = await listen(t, app().use("/api", express.Router()
    .get("/:name", noting("a", (_, request) => {
      assert.doesNotMatch(JSON.stringify([request.headers, request.rawHeaders, request.headersDistinct]), /ticket|seal/i);
      return new Response(`${request.params.name}!`, { status: 201, headers: [["set-cookie", "a=1"], ["set-cookie", "b=2"]] });
    }))
    .delete("/", noting("b", () => new Response(null, { status: 204 })))));
  await checkJoined(async (tx) => {
    const response = await call(tx, `${url}/api/a b%2Fé?q=a b#fragment`);
    assert.deepEqual([response.status, response.headers.getSetCookie(), await response.text()], [201, ["a=1", "b=2"], "a b/é!"]);
    assert.equal(response.headers.get("keelwright-receipts"), null);
    assert.equal((await call(tx, new Request(`${url}/api?`, { method: "DELETE" }))).status, 204);
  }, ["a", "b"]);
});

test("a handler that throws commits nothing, whatever the framework answers", async (t) => {
  const answer: express.ErrorRequestHandler = (_error, request, response, _next) => void response.sendStatus(Number(request.path.slice(1)));
  const url = await listen(t, app().use(noting("half", () => Promise.reject(new Error("a bug"))), answer));
  for (const status of [200, 302, 404, 500]) {
    await assert.rejects(kw.run((tx) => call(tx, `${url}/${status}`).catch(() => {})), { name: "AbortedError", service: "billing", reason: "a bug" });
  }
  assert.deepEqual(await notes(), []);
});

test("a handler that returns a server error commits nothing, and one that returns a 404 keeps what it wrote", async (t) => {
  const url = await listen(t, app().use(noting("a", (_, request) => new Response("", { status: Number(request.path.slice(1)) }))));
  const outcomes = [];
  for (const status of [500, 408, 404]) outcomes.push(await outcomeOf((tx) => call(tx, `${url}/${status}`)));
  assert.deepEqual([outcomes, await notes()], [["aborted", "aborted", "committed"], ["a"]]);
});

for (const [Thrown, status, outcome, left] of [[Error, 500, "aborted", []], [Decline, 409, "committed", ["booking"]]] as const) {
  test(`under node:http a handler's ${Thrown.name} is answered with ${status}, and none of its work is kept`, async (t) => {
    const url = await listen(t, billing.join(async (_, tx) => {
      await tx.db.query(insert, ["charge"]);
      throw new Thrown("no credit");
    }));
    let got = 0;
    const ended = await outcomeOf(async (tx) => {
      ({ status: got } = await call(tx, url));
      await tx.db.query(insert, ["booking"]);
    });
    assert.deepEqual([got, ended, await notes()], [status, outcome, left]);
  });
}

test("a framework that hides its handler's promise commits all of the handler or none", async (t) => {
  const events = new EventEmitter();
  const route = noting("invoice", async (tx, request) => {
    if (request.path === "/early") request.res!.end();
    await sleep(50);
    await tx.db.query(insert, ["ledger"]).finally(() => events.emit("done"));
    return new Response("");
  });
  const url = await listen(t, app().use((request, response) => void route(request, response)));
  assert.deepEqual(await Promise.all([outcomeOf((tx) => call(tx, `${url}/early`)), once(events, "done")]), ["no receipt", []]);
  assert.deepEqual(await notes(), []);
  await checkJoined((tx) => call(tx, url), ["invoice", "ledger"]);
});

test("middleware that answers for a handler which is still running commits nothing", async (t) => {
  const events = new EventEmitter();
  const url = await listen(t, app().use((_, response, next) => {
    events.once("halfway", () => response.sendStatus(202));
    next();
  }, noting("half", () => (events.emit("halfway"), sleep(50, new Response(""))))));
  assert.equal(await outcomeOf((tx) => call(tx, url).catch(() => {})), "no receipt");
  assert.deepEqual(await notes(), []);
});

test("the code that makes a response's stream is part of the handler", async (t) => {
  const url = await listen(t, app().use(noting("a", (tx, request) => new Response(new ReadableStream({
    async pull(stream) {
      await tx.db.query(insert, ["b"]);
      if (request.path === "/broken") throw new Error("a bug");
      stream.close();
    },
  })))));
  assert.equal(await outcomeOf((tx) => call(tx, `${url}/broken`)), "aborted");
  await checkJoined((tx) => call(tx, url), ["a", "b"]);
});

for (const [how, first] of Object.entries({
  failed: () => Promise.reject(new Error("a deadlock")),
  declined: () => Promise.reject(new Decline("no credit")),
  succeeded: () => new Response(),
})) {
  test(`a request whose joined handler has ${how} runs no second one, and aborts even if that is ignored`, async (t) => {
    const [one, other] = [noting("first", first), noting("second")];
    let refusal: unknown;
    const server = fastify({ forceCloseConnections: true }).get("/", async (request, reply) => {
      const answer = await one(request as never, reply).catch(() => new Response());
      return other(request as never, reply).catch((error) => ((refusal = error), answer));
    });
    t.after(() => server.close());
    const url = await server.listen({ host: "127.0.0.1", port: 0 });
    assert.deepEqual([await outcomeOf((tx) => call(tx, url).catch(() => {})), await notes()], [how === "failed" ? "aborted" : "no receipt", []]);
    assert.match(String(refusal), /has run a joined handler already/);
  });
}

test("the wrapper cannot be used as middleware", async (t) => {
  const url = await listen(t, app().use((request, response, next) => billing.join(() => next() as never)(request, response, next), () => {}));
  await assert.rejects(kw.run((tx) => call(tx, url)), { name: "AbortedError", message: /must return a Response/ });
});

test("a ticket that reaches a route with no wrapper gets no receipt, and the error says what to add", async (t) => {
  const url = await listen(t, app().use((_, response) => void response.end()));
  await assert.rejects(kw.run((tx) => call(tx, url).catch(() => {})), { name: "CallError", message: /no receipt.*wrap/ });
});

test("a conflict is tried again though another call was under way", async (t) => {
  const events = new EventEmitter();
  const plain = await listen(t, app().use((_, response) => {
    events.once("returned", () => response.set("keelwright-refusal", "conflict").sendStatus(409));
    events.emit("arrived");
  }));
  const url = await listen(t, app().use("/lose", noting("lost", () => Promise.reject(new Conflict()))).use(noting("a")));
  let tries = 0;
  await checkJoined(async (tx) => {
    if (++tries > 1) return void (await call(tx, url));
    const slow = call(tx, plain);
    await once(events, "arrived");
    await Promise.all([slow, call(tx, `${url}/lose`).then(() => Promise.reject(new Error("status 500")))])
      .finally(() => setImmediate(() => events.emit("returned")));
  }, ["a"]);
});

test("a promise that was not waited for, and needs nothing from outside, aborts the try", async (t) => {
  const validate = async (depth: number): Promise<void> => void (depth > 0 && (await validate(depth - 1)));
  const transfer = (waits: boolean) => async (_: unknown, tx: Handle) => {
    await tx.db.query(insert, ["debit"]);
    const credit = validate(50).then(() => tx.db.query(insert, ["credit"])).catch(() => {});
    if (waits) await credit;
    return new Response("");
  };
  for (const waits of [false, true]) {
    const url = await listen(t, billing.join(transfer(waits)));
    for (const code of [(tx: Handle) => transfer(waits)(undefined, tx), (tx: Handle) => call(tx, url)]) {
      assert.deepEqual([await outcomeOf(code), await notes()], waits ? ["committed", ["credit", "debit"]] : ["aborted", []]);
      await plainly("DELETE FROM notes");
    }
  }
});

test("a promise that is left pending, and does not use its handle, aborts nothing", async () => {
  await checkJoined(async (tx) => {
    const events = new EventEmitter();
    void once(events, "flushed").then(() => {});
    await Promise.race([tx.db.query(insert, ["a"]), once(events, "timeout").then(() => Promise.reject(new Error("too slow")))]);
  }, ["a"]);
});

// The commit cannot wait for such a promise, and that is a limit (limit-7).
test("a promise that goes on after its function gets an error, and writes nothing", async () => {
  const events = new EventEmitter();
  let credit: Promise<unknown> = Promise.resolve();
  const outcome = await outcomeOf(async (tx) => {
    await tx.db.query(insert, ["debit"]);
    credit = once(events, "quote").then(() => tx.db.query(insert, ["credit"]));
  });
  events.emit("quote");
  await assert.rejects(credit, /outlived its part/);
  assert.deepEqual([outcome, await notes()], ["committed", ["debit"]]);
});

test("middleware that says so is outside the transaction", async (t) => {
  const log: express.RequestHandler = (_, __, next) => void plainly(insert, ["log"]).then(() => next());
  const url = await listen(t, app().use(ordinary, log, noting("invoice")));
  assert.equal(await outcomeOf((tx) => call(tx, url).then(() => Promise.reject(new Decline("no")))), "aborted");
  assert.deepEqual(await notes(), ["log"]);
});

for (const [what, write] of Object.entries({
  "write through the pool": () => db.query(insert, ["stray"]),
  "transaction of its own": () => kw.run((tx) => tx.db.query(insert, ["stray"]), applied),
})) {
  test(`middleware's ${what} is refused for a joined call, which aborts even if that is ignored`, async (t) => {
    const careless: express.RequestHandler = (_, __, next) => void write().catch(() => {}).then(() => next());
    const url = await listen(t, app().use(ordinary, careless, noting("invoice")));
    await assert.rejects(kw.run((tx) => call(tx, url), applied), { name: "AbortedError", message: /use outside\(\)/ });
    assert.deepEqual(await notes(), []);
    await fetch(url); // a control, with no ticket
    assert.deepEqual(await notes(), ["invoice", "stray"]);
  });

  test(`an unwrapped route's ${what} is refused for a joined call`, async (t) => {
    const server = fastify({ forceCloseConnections: true }).addHook("onRequest", ordinary);
    server.get("/", () => write().then(() => "done"));
    t.after(() => server.close());
    const urls = [
      await server.listen({ host: "127.0.0.1", port: 0 }),
      await listen(t, app().use(ordinary, (_, response) => write().then(() => response.end()))),
    ];
    for (const url of urls) await assert.rejects(kw.run((tx) => call(tx, url)), /no receipt.*UsageError|use outside/s);
    assert.deepEqual(await notes(), []);
    for (const url of urls) await fetch(url); // a control, with no ticket
    assert.deepEqual(await notes(), ["stray", "stray"]);
  });
}

test("a commit has every service's writes, after an earlier caller gave up inside a database transaction", async (t) => {
  const [gate, timeout] = [new EventEmitter(), new AbortController()];
  const url = await listen(t, app().post("/charges", noting("invoice")).post("/quotes", billing.join(async (_, tx) => {
    const client = await tx.db.connect();
    try { // a transaction as pg's own guide has it
      await client.query("BEGIN");
      timeout.abort();
      await sleep(100);
      await client.query(insert, ["quote"]);
      await client.query("COMMIT");
      return new Response("");
    } catch (error) {
      await client.query("ROLLBACK");
      throw error;
    } finally {
      client.release();
      gate.emit("released");
    }
  })));
  await Promise.all([once(gate, "released"), outcomeOf((tx) => call(tx, `${url}/quotes`, { ...post, signal: timeout.signal }))]);
  await kw.run((tx) => Promise.all([call(tx, `${url}/charges`, post), tx.db.query(insert, ["booking"])]), applied);
  assert.deepEqual(await notes(), ["booking", "invoice"]);
});

test("a joined reply in HTTP/1.0, which has no chunks, says how long it is", async (t) => {
  const url = await listen(t, app().use(noting("a")));
  let reply = "";
  const through = new Keelwright({
    async fetch(_, init) { // as nginx calls a service by default
      const socket = connect(Number(new URL(url).port), "127.0.0.1");
      const headers = [...new Headers(init!.headers)].map(([name, value]) => `${name}: ${value}\r\n`).join("");
      socket.write(`GET / HTTP/1.0\r\n${headers}\r\n`);
      for await (const data of socket) reply += data;
      return new Response("", { headers: { "content-length": "0", "keelwright-receipts": /keelwright-receipts: (.*)/i.exec(reply)![1] } });
    },
  });
  await through.run((tx) => call(tx, url), applied).finally(() => through.close());
  assert.match(reply, /content-length: 10\r/i);
});

const closing = "HTTP/1.1 200 OK\r\nconnection: close";
for (const [head, framing, body] of [
  [closing, "content-length: 10", "an in"],
  [closing, "transfer-encoding: chunked", "5\r\nan in\r\n"],
  ["HTTP/1.0 200 OK", "server: HTTP/1.0", "an in"],
]) {
  test(`a try does not commit if a reply with ${framing} is cut on a connection that was to close`, async (t) => {
    const url = await listen(t, app().use(noting("invoice")));
    const cutter = await listen(t, async (request) => {
      const { headers } = await fetch(url, { ...post, headers: ticketOf(request) });
      const passed = [...headers].filter(([name]) => name.startsWith("keelwright")).map(([name, value]) => `${name}: ${value}\r\n`).join("");
      request.socket.end(`${head}\r\n${passed}${framing}\r\n\r\n${body}`);
    });
    assert.equal(await outcomeOf((tx) => call(tx, cutter, post).catch(() => {})), "aborted");
  });
}

for (const [body, outcome] of [["an invoice", "committed"], ["an in", "aborted"]]) {
  test(`over TLS, a try is ${outcome} if a reply with no framing says "${body}"`, async (t) => {
    const url = await listen(t, app().use(noting("invoice")));
    const overTLS = new Keelwright({
      async fetch(to, init) { // this is all that fetch shows of HTTP/2, and of HTTP/1.0 from a proxy that has died
        const headers = [...(await fetch(to, init)).headers].filter(([name]) => name.startsWith("keelwright"));
        return Object.defineProperty(new Response(body, { headers }), "url", { value: "https://billing/" });
      },
    });
    t.after(() => overTLS.close());
    assert.equal(await outcomeOf((tx) => call(tx, url, post).catch(() => {}), overTLS), outcome);
    assert.deepEqual(await notes(), outcome === "committed" ? ["invoice"] : []);
  });
}
