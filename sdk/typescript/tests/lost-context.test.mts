// Work that has lost its handler's context is refused by the lent pool, and so cannot outlast an abort.

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { test, type TestContext } from "node:test";

import express from "express";
import fastify from "fastify";
import { ordinary, outside } from "keelwright";

import { another, applied, billing, call, checkJoined, db, insert, kw, listen, notes, outcomeOf, plainly } from "./harness.mjs";

const nobodys = /in no request/;
const json = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify({ note: "a".repeat(90_000) }) };

/** Returns a queue whose jobs run in the context in which it was made. */
function queue(t: TestContext): (job: () => Promise<unknown>) => Promise<unknown> {
  const jobs: (() => void)[] = [];
  const worker = setInterval(() => jobs.shift()?.(), 1);
  t.after(() => clearInterval(worker));
  return (job) => new Promise((resolve) => jobs.push(() => resolve(job())));
}

test("a queue that was made at start-up cannot write for a handler through the pool itself", async (t) => {
  const [later, earlier] = [queue(t), await outside(() => db.connect())];
  t.after(() => earlier.release());
  for (const on of [db, earlier]) {
    const both = kw.run((tx) => tx.db.query(insert, ["joined"]).then(() => later(() => on.query(insert, ["escaped"]))), applied);
    await assert.rejects(both, { name: "AbortedError", message: nobodys });
  }
  await later(() => plainly(insert, ["meant"]));
  assert.deepEqual(await notes(), ["meant"]);
});

test("a queue that an ordinary request made is refused once that has ended, and so is its handle", async (t) => {
  const escapes: (() => Promise<unknown>)[] = [];
  const url = await listen(t, billing.join(async (_, tx) => {
    await new Promise((resolve) => db.query(insert, ["ordinary"], () => resolve(escapes.push(AsyncResource.bind(() => db.query(insert, ["escaped"]))))));
    escapes.push(() => tx.db.query(insert, ["escaped"]));
    return new Response();
  }));
  assert.equal((await fetch(url)).status, 200);
  for (const escape of escapes) await assert.rejects(escape(), nobodys);
  assert.deepEqual([escapes.length, await notes()], [2, ["ordinary"]]);
});

test("a queue that middleware made is refused while the joined handler runs", async (t) => {
  let later!: ReturnType<typeof queue>;
  const url = await listen(t, express().set("env", "test").use(ordinary, (_, __, next) => ((later = queue(t)), next()), billing.join(async (_, tx) => {
    await later(() => tx.db.query(insert, ["joined"]));
    await later(() => db.query(insert, ["escaped"])).catch(() => {});
    return new Response();
  })));
  await assert.rejects(kw.run((tx) => call(tx, url), applied), { name: "AbortedError", message: /inside a Keelwright transaction/ });
  assert.deepEqual(await notes(), []);
});

test("a request's own handle and context are refused in the middle of its run, which then aborts", async (t) => {
  const older = queue(t);
  const charges = await listen(t, billing.join((_, tx) => tx.db.query(insert, ["invoice"]).then(() => new Response())));
  const outcomes: string[] = [];
  const url = await listen(t, kw.join(async (_, route) => {
    const own = queue(t);
    for (const slip of [
      () => call(route, charges),
      () => older(() => call(route, charges)),
      () => older(() => route.db.query(insert, ["escaped"])),
      () => own(() => db.query(insert, ["escaped"])),
      () => kw.run(() => {}),
    ]) outcomes.push(await outcomeOf((tx) => tx.db.query(insert, ["half"]).then<unknown>(slip).catch(() => {})));
    outcomes.push(await outcomeOf((tx) => own(() => tx.db.query(insert, ["joined"])).then(() => outside(() => route.db.query(insert, ["meant"])))));
    return call(route, charges);
  }));
  assert.equal((await fetch(url)).status, 200);
  assert.deepEqual([outcomes, await notes()], [[...Array(5).fill("aborted"), "committed"], ["invoice", "joined", "meant"]]);
});

test("a handle works from any queue, with a ticket or without", async (t) => {
  const later = queue(t);
  const url = await listen(t, billing.join((_, tx) => later(() => tx.db.query(insert, ["a"])).then(() => new Response())));
  await checkJoined((tx) => call(tx, url), ["a"]);
  assert.deepEqual([(await fetch(url)).status, await notes()], [200, ["a", "a"]]);
});

test("a route with no wrapper may use the pool after the middleware, and after its body has been read", async (t) => {
  const note = (name: string) => db.query(insert, [name]).then(() => "done", (error) => error.message);
  const route: express.RequestHandler = async (_, response) => void response.send(await note("Express"));
  const url = await listen(t, express().post("/bare", route).use(ordinary, express.json()).post("/", route));
  const app = fastify({ forceCloseConnections: true }).addHook("onRequest", ordinary).post("/", () => note("Fastify"));
  t.after(() => app.close());
  for (const to of [url, await app.listen({ host: "127.0.0.1", port: 0 })]) assert.equal(await (await fetch(to, json)).text(), "done");
  assert.match(await (await fetch(`${url}/bare`, json)).text(), nobodys);
  assert.deepEqual(await notes(), ["Express", "Fastify"]);
});

test("a query that is made just before the response is not refused for outlasting it", async (t) => {
  let logged!: Promise<unknown>;
  const url = await listen(t, (request, response) => ordinary(request, response, () => {
    logged = db.query(insert, ["log"]).catch(() => {});
    response.end();
  }));
  await fetch(url).then(() => logged);
  assert.deepEqual(await notes(), ["log"]);
});

test("a client whose ROLLBACK was refused does not leave its writes for the next borrower to commit", async (t) => {
  const [own, pool] = another(t, { max: 1 });
  const client = await outside(() => pool.connect());
  await outside(() => client.query("BEGIN; INSERT INTO notes VALUES ('rolled back')"));
  await assert.rejects(own.run(() => client.query("ROLLBACK").finally(() => client.release())), { name: "AbortedError" });
  await plainly("BEGIN; INSERT INTO notes VALUES ('next'); COMMIT", [], pool);
  assert.deepEqual(await notes(), ["next"]);
});
