// Prisma sends all the batches of one tick in the context of whoever made the first.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { PrismaPg } from "@prisma/adapter-pg";
import { drizzle } from "drizzle-orm/node-postgres";
import { Decline, outside } from "keelwright";
import knex from "knex";

import { applied, db, kw, plainly } from "./harness.mjs";
import { PrismaClient } from "./prisma/client.js";

await plainly("CREATE TABLE IF NOT EXISTS counts (k text PRIMARY KEY, n integer NOT NULL)");
const stored = async () => {
  const { rows } = await plainly("DELETE FROM counts RETURNING k, n");
  return Object.fromEntries(rows.map(({ k, n }) => [k, n]));
};

type Work = (prisma: PrismaClient) => Promise<unknown>;

const create = (prisma: PrismaClient, k: string) => prisma.counts.create({ data: { k, n: 1 } });
const lookUp: Work = (prisma) => prisma.counts.findUnique({ where: { k: "other" } }).then(() => {});
const works: Record<string, Work> = {
  "batch": (prisma) => prisma.$transaction([create(prisma, "a"), create(prisma, "b")]),
  "batch of one": (prisma) => prisma.$transaction([create(prisma, "a")]),
  "batch of raw SQL": (prisma) => prisma.$transaction([prisma.$executeRaw`INSERT INTO counts VALUES ('a', 1)`]),
  "batch behind an extension that waits": (prisma) => {
    const slow = prisma.$extends({ query: { $allOperations: async ({ args, query }) => query(await args) } });
    return slow.$transaction(["a", "b"].map((k) => slow.counts.create({ data: { k, n: 1 } })));
  },
  "lookup": lookUp,
};

/** Runs a transaction's work, with a shared client or its own, just after any other code's lookup with the shared one. */
async function beside(t: TestContext, work: Work, { shares = true, neighbour = true, declines = false } = {}) {
  const shared = new PrismaClient({ adapter: new PrismaPg(db) });
  t.after(() => shared.$disconnect());
  await outside(() => lookUp(shared));
  let wake = () => {};
  const woken = new Promise<void>((resolve) => (wake = resolve)); // as by a value that both wait for
  const other = outside(() => woken.then(() => neighbour && lookUp(shared)));
  const outcome = await kw.run(async (tx) => {
    const prisma = shares ? shared : new PrismaClient({ adapter: new PrismaPg(tx.db) });
    await tx.db.query("SELECT 1");
    wake();
    await woken;
    await work(prisma).catch(() => {});
    if (declines) throw new Decline("no");
  }, applied).then(() => "committed", (error) => error.reason);
  await other; // which is not harmed
  return outcome;
}

// The queries of Prisma, Knex and Drizzle run only once they are awaited, which is after outside has returned.
test("a lazy query that outside returns is outside", async (t) => {
  const shared = new PrismaClient({ adapter: new PrismaPg(db) });
  t.after(() => shared.$disconnect());
  const builder = knex({ client: "pg", connectionPool: db });
  const outcome = await kw.run(async () => {
    await outside(() => create(shared, "prisma"));
    assert.equal((await outside(() => shared.counts.findUnique({ where: { k: "prisma" } })))?.n, 1);
    await outside(() => builder("counts").insert({ k: "knex", n: 1 }));
    await outside(() => drizzle(db).execute("INSERT INTO counts VALUES ('drizzle', 1)"));
    throw new Decline("no");
  }).catch((error) => error.reason);
  assert.equal(outcome, "no");
  assert.deepEqual(await stored(), { prisma: 1, knex: 1, drizzle: 1 });
});

test("what follows such a query is not outside", async () => {
  const builder = knex({ client: "pg", connectionPool: db });
  const outcome = await kw.run(async () => {
    await outside(() => builder("counts").select()).then(() => db.query("INSERT INTO counts VALUES ('a', 1)"));
  }).catch((error) => error.reason);
  assert.match(outcome, /the handler's tx.db/);
  assert.deepEqual(await stored(), {});
});

for (const [name, work] of Object.entries(works)) {
  for (const [when, neighbour] of [["by itself", false], ["in the tick of other code's lookup", true]] as const) {
    test(`a shared Prisma client's ${name} is refused ${when}`, async (t) => {
      const outcome = await beside(t, work, { neighbour });
      assert.deepEqual(await stored(), {});
      assert.match(outcome, /the handler's tx.db/);
    });
  }

  test(`a handler's own Prisma client's ${name} is part of its transaction`, async (t) => {
    assert.deepEqual([await beside(t, work, { shares: false, declines: true }), await stored()], ["no", {}]);
    assert.equal(await beside(t, work, { shares: false }), "committed");
    assert.equal((await stored()).a, work === lookUp ? undefined : 1);
  });
}

test("the application's own tracing of Prisma works, and the refusal outlasts it", async (t) => {
  const [globals, hook] = [globalThis as Record<string, unknown>, "V7_PRISMA_INSTRUMENTATION"];
  const spans = new Set<string>();
  globals[hook] = { // as @prisma/instrumentation does when it is turned on
    helper: {
      isEnabled: () => true,
      getTraceParent: () => "00-10-10-01",
      getActiveContext() {},
      dispatchEngineSpans() {},
      runInChildSpan: (span: { name: string }, code: () => unknown) => (spans.add(span.name), code()),
    },
  };
  assert.equal(await beside(t, works.batch, { shares: false }), "committed");
  assert.deepEqual(await stored(), { a: 1, b: 1 });
  assert.deepEqual(["transaction", "operation", "serialize", "db_query"].filter((name) => !spans.has(name)), []);
  assert.match(await beside(t, works.batch), /the handler's tx.db/);

  delete globals[hook]; // and when it is turned off
  spans.clear();
  assert.match(await beside(t, works.batch), /the handler's tx.db/);
  assert.deepEqual([spans.size, await stored()], [0, {}]);
});

test("the refusal outlasts tracing that is turned off in the middle of a transaction", async (t) => {
  const [globals, hook] = [globalThis as Record<string, unknown>, "V7_PRISMA_INSTRUMENTATION"];
  globals[hook] = {};
  const outcome = await beside(t, (prisma) => {
    delete globals[hook];
    return works.batch(prisma);
  });
  assert.deepEqual(await stored(), {});
  assert.match(outcome, /the handler's tx.db/);
});

test("Prisma's arguments are read when an operation begins", async () => {
  await kw.run(async (tx) => {
    const prisma = new PrismaClient({ adapter: new PrismaPg(tx.db) });
    const buffer = [{ k: "a", n: 1 }];
    const sent = prisma.counts.createMany({ data: buffer }).then(() => {});
    buffer.length = 0;
    await sent;
    await prisma.$disconnect();
  }, { readYourWrites: true });
  assert.deepEqual(await stored(), { a: 1 });
});
