// The client's requests, with bad input and with an agent that stops answering.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { AbortedError, Keelwright } from "keelwright";
import pg from "pg";

import { another, applied, call, db, failures, insert, kw, notes, outcomeOf } from "./harness.mjs";

test("an abort has what the function threw as its cause, however odd that is", async () => {
  for (const thrown of [new RangeError("\ud800"), new Error("x".repeat(7 << 20)), undefined, Object.create(null)]) {
    await assert.rejects(kw.run(() => Promise.reject(thrown)), (error) => error instanceof AbortedError && error.cause === thrown);
  }
});

test("the trace option is asked in the caller's context, for each step", async () => {
  const traceparent = (span: number) => `00-${"1".repeat(32)}-${String(span).repeat(16)}-01`;
  let span = 1;
  const traced = new Keelwright({ trace: () => ({ traceparent: traceparent(span), baggage: "ignored" }) });
  await kw.serve({ vessel: ({ trace }, tx) => (tx.mayDoNothing(), trace.traceparent) });
  const { values } = await traced.run((tx) => ((span = 2), tx.step("vessel", ""))).finally(() => traced.close());
  assert.equal(String(values.vessel), traceparent(2));
});

test("another request under a used key says that trying again will not help", async () => {
  await kw.serve({ vessel: (_, tx) => tx.mayDoNothing() });
  const options = { key: { service: "vessel", key: "one for two" } };
  await kw.exec({ vessel: "a" }, options);
  await assert.rejects(kw.exec({ vessel: "b" }, options), { name: "UnknownOutcomeError", keyReused: true });
});

test("a fingerprint tells a run's retry from another request", async () => {
  await kw.serve({ vessel: (_, tx) => tx.mayDoNothing() });
  const book = (fingerprint: string) => kw.run((tx) => tx.step("vessel", ""), { key: { service: "vessel", key: "printed", fingerprint } });
  await book("ann");
  assert.equal((await book("ann")).repeated, true);
  await assert.rejects(book("bob"), { name: "UnknownOutcomeError", keyReused: true });
});

test("close lets a request in progress finish", async () => {
  const closing = new Keelwright({ pool: db });
  let closed!: Promise<void>;
  await closing.run(async (tx) => {
    closed = closing.close();
    await tx.db.query(insert, ["a"]);
  }, applied);
  await closed;
  assert.deepEqual(await notes(), ["a"]);
  await assert.rejects(closing.commit({ vessel: "" }), { name: "RefusedError", message: /closed/ });
});

test("close lets a handler's work reach its vote", async (t) => {
  const [closing] = another(t, {}, { socket: process.env.BILLING_AGENT });
  await closing.serve({
    async billing(_, tx) {
      void closing.close();
      await tx.db.query(insert, ["a"]);
    },
  });
  await kw.run((tx) => tx.step("billing", "").then(() => sleep(50)), applied);
  assert.deepEqual(await notes(), ["a"]);
});

test("bad input gets a clear error, and the connection survives it", async () => {
  const bad = (value: unknown) => value as never;
  await kw.serve({ vessel: ({ payload }, tx) => (tx.mayDoNothing(), payload.length > 0 ? bad({}) : "fine") });
  const cases: [() => unknown, RegExp][] = [
    [() => new Keelwright({ socket: "" }), /KEELWRIGHT_AGENT/],
    [() => new Keelwright(bad({ sockets: "/run/other.sock" })).close(), /no option "sockets"/],
    [() => new Keelwright({ pool: bad(new pg.Pool()) }), /must be a Pool of "keelwright\/pg"/],
    [() => kw.run((tx) => tx.fetch("http://billing/", bad(undefined))), /name of a service/],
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

test("a step that fails ends the try, even if the function ignores the error", async () => {
  const outcome = await outcomeOf(async (tx) => {
    await Promise.allSettled([tx.db.query(insert, ["booking"]), tx.step("billing", { amount: 3600 } as never)]);
  });
  assert.deepEqual([outcome, await notes()], ["aborted", []]);
});

test("a call that cannot be sent ends the try, even if the function ignores the error", async () => {
  assert.equal(await outcomeOf((tx) => Promise.allSettled([tx.db.query(insert, ["booking"]), call(tx, "no URL")])), "aborted");
  assert.deepEqual(await notes(), []);
});

/** Returns a Keelwright, and a function after which it hears nothing, as from an agent that has been stopped. */
async function behindRelay(t: TestContext): Promise<[Keelwright, () => void]> {
  const dir = await mkdtemp(`${tmpdir()}/keelwright-`);
  const sockets: Socket[] = [];
  const relay = createServer((library) => {
    const agent = connect(process.env.KEELWRIGHT_AGENT!);
    sockets.push(library, agent);
    library.on("error", () => {}).pipe(agent).on("error", () => {}).pipe(library);
  }).listen(`${dir}/agent`);
  await once(relay, "listening");
  t.after(async () => {
    relay.close();
    for (const socket of sockets) socket.destroy();
    await rm(dir, { recursive: true, force: true });
  });
  const [behind] = another(t, {}, { socket: `${dir}/agent` });
  await behind.services();
  return [behind, () => sockets.forEach((socket) => socket.unpipe())];
}

test("a request ends soon after its timeout while the agent is paused", async (t) => {
  const [paused, pause] = await behindRelay(t);
  pause();
  const answer = paused.commit({ vessel: "" }, { timeoutMs: 200 }).then(() => "ended", () => "ended");
  assert.equal(await Promise.race([answer, sleep(8_000, "still waiting after 8 s", { ref: false })]), "ended");
});

test("a request keeps its time limit while the agent is paused", { todo: "known bug lang-10" }, async (t) => {
  const [paused, pause] = await behindRelay(t);
  pause();
  const answer = paused.commit({ vessel: "" }, { timeoutMs: 200 }).catch(() => "ended");
  assert.equal(await Promise.race([answer, sleep(2_000, "still waiting after 2 s")]), "ended");
});

test("a query ends soon while the agent is paused", async (t) => {
  const [paused, pause] = await behindRelay(t);
  let query!: Promise<string>;
  await paused.run(async (tx) => {
    await tx.db.query("SELECT 1");
    pause();
    await (query = tx.db.query("SELECT 1").then(() => "answered", () => "ended"));
  }).catch(() => {});
  assert.equal(await Promise.race([query, sleep(3_000, "still waiting", { ref: false })]), "ended");
});
