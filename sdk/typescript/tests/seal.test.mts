// A ticket is good for one body, whoever reads that and whenever. The conformance suite has Express, and callers in Go.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type IncomingMessage, request as send } from "node:http";
import { connect } from "node:http2";
import { buffer, text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";

import express from "express";
import fastify, { type FastifyRequest } from "fastify";
import { Keelwright, ordinary } from "keelwright";

import { applied, billing, call, insert, kw, listen, notes, ticketOf } from "./harness.mjs";

/** Returns a route that notes how long its request's body is, and how that ends. */
const noting = <R extends IncomingMessage | { raw: IncomingMessage }>(read: (request: R) => unknown) =>
  billing.join(async (request: R, tx) => {
    await tx.db.query(insert, [summary(String(await read(request)))]);
    return new Response();
  });
const summary = (body: string) => `${body.length} ${body.slice(-5)}`;
const plain = { "content-type": "text/plain" };

const servers: Record<string, (t: TestContext) => Promise<string>> = {
  "node:http": (t) => listen(t, noting<IncomingMessage>(text)),
  "Express, after middleware that waits": (t) =>
    listen(t, express().use((_, __, next) => void sleep(20).then(next), noting<express.Request>(text))),
  Fastify(t) {
    const app = fastify({ forceCloseConnections: true });
    app.post("/", noting((request: FastifyRequest) => request.body));
    t.after(() => app.close());
    return app.listen({ host: "127.0.0.1", port: 0 });
  },
};

/** Returns a caller that first sends each ticket with another body, and notes the status of that. */
function forging(t: TestContext, statuses: number[], transport: typeof fetch = fetch): Keelwright {
  const caller = new Keelwright({
    async fetch(to, init) {
      const body = `${Buffer.from(init!.body as ArrayBuffer).toString().slice(0, -1)}!`;
      statuses.push((await transport(to, { ...init, body })).status);
      return transport(to, init);
    },
  });
  t.after(() => caller.close());
  return caller;
}

for (const [name, serve] of Object.entries(servers)) {
  test(`under ${name}, a handler gets the body that was sealed and no other`, async (t) => {
    const statuses: number[] = [];
    const [url, caller] = [await serve(t), forging(t, statuses)];
    const bodies = ["", "é and €", "a".repeat(20_000), "b".repeat(900_000)];
    for (const body of bodies) await caller.run((tx) => call(tx, url, { method: "POST", headers: plain, body }), applied);
    assert.deepEqual([statuses, (await notes()).sort()], [[403, 403, 403, 403], bodies.map(summary).sort()]);
  });
}

test("a seal is of the bytes that were sent, and not of what a parser has made of them", async (t) => {
  const url = await listen(t, express().use(express.text(), noting((request: express.Request) => request.body)));
  const headers = { ...plain, "content-encoding": "gzip" };
  await kw.run((tx) => call(tx, url, { method: "POST", headers, body: gzipSync("a charge") }), applied);
  assert.deepEqual(await notes(), [summary("a charge")]);
});

test("a large body is not waited for, or kept, unless its ticket is good", async (t) => {
  const url = await listen(t, noting<IncomingMessage>(text));
  const statuses: number[] = [];
  const claimant = await listen(t, async (request, response) => {
    for (const ticket of ["forged", ticketOf(request)["keelwright-ticket"]]) {
      const seal = `${"s".repeat(16)} 900000000 ${"0".repeat(64)}`;
      const endless = send(url, { method: "POST", headers: { "keelwright-ticket": ticket, "keelwright-seal": seal } });
      endless.write("it begins");
      statuses.push((await once(endless, "response"))[0].statusCode);
      endless.destroy();
    }
    response.end();
  });
  await assert.rejects(kw.run((tx) => call(tx, claimant)), /no receipt/);
  assert.deepEqual(statuses, [403, 403]);
});

/** Stands for a proxy that calls its service in HTTP/2. */
const overHTTP2: typeof fetch = async (to, init) => {
  const session = connect(to as URL);
  const stream = session.request({ ":method": "POST", ...Object.fromEntries(new Headers(init!.headers)) });
  const body = typeof init!.body === "string" ? init!.body : Buffer.from(init!.body as ArrayBuffer);
  const [{ ":status": status, ...headers }] = await once(stream.end(body), "response");
  const content = await buffer(stream).finally(() => session.close());
  return new Response(content, { status, headers: Object.entries(headers) });
};

test("in HTTP/2 the body is checked from the middleware on, and a call is refused if it was read before", async (t) => {
  const app = fastify({ http2: true });
  const route = noting((request: FastifyRequest) => request.body) as never;
  app.post("/", { onRequest: ordinary as never }, route);
  t.after(() => app.close());
  const bare = fastify({ http2: true }).post("/", route);
  t.after(() => bare.close());
  const statuses: number[] = [];
  const caller = forging(t, statuses, overHTTP2);
  const charge = (url: string) => caller.run((tx) => call(tx, url, { method: "POST", headers: plain, body: "a charge" }), applied);
  await charge(await app.listen({ host: "127.0.0.1", port: 0 }));
  await assert.rejects(charge(await bare.listen({ host: "127.0.0.1", port: 0 })), /put the middleware `ordinary` first/);
  assert.deepEqual([statuses, await notes()], [[403, 403], [summary("a charge")]]);
});
