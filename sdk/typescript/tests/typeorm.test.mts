// TypeORM with one DataSource for the whole application, as the README has it.

import assert from "node:assert/strict";
import { before, beforeEach, describe, test } from "node:test";

import express from "express";
import { AbortedError, Decline, type Handle, ordinary, outside } from "keelwright";
import { driverFor, managerFor } from "keelwright/typeorm";
import * as latest from "typeorm";
import * as older from "typeorm03";

import { applied, billing, call, db, kw, listen, plainly } from "./harness.mjs";

interface Invoice {
  ref: string;
  amount: number;
  doubled?: number;
  version?: number;
  lines?: Line[];
}

interface Line {
  id?: number;
  text: string;
  invoice?: Invoice;
}

await plainly(`CREATE TABLE invoices (ref text PRIMARY KEY, amount int NOT NULL, doubled int GENERATED ALWAYS AS (2 * amount) STORED, version int NOT NULL);
  CREATE TABLE lines (id serial PRIMARY KEY, text text NOT NULL, "invoiceRef" text REFERENCES invoices)`);
const stored = async () => (await plainly(`SELECT ref, doubled, (SELECT count(*)::int FROM lines WHERE "invoiceRef" = ref) AS lines FROM invoices ORDER BY ref`)).rows;
const undone = new Error("a database transaction is rolled back");

for (const [release, { DataSource, EntitySchema }] of Object.entries({ 1: latest, 0.3: older as unknown as typeof latest })) {
  const invoices = new EntitySchema<Invoice>({
    name: "invoices",
    columns: {
      ref: { type: "text", primary: true }, amount: { type: "int" }, version: { type: "int", version: true },
      doubled: { type: "int", generatedType: "STORED", asExpression: "2 * amount", insert: false, update: false },
    },
    relations: { lines: { type: "one-to-many", target: "lines", inverseSide: "invoice", cascade: true } },
  });
  const lines = new EntitySchema<Line>({
    name: "lines",
    columns: { id: { type: "int", primary: true, generated: true }, text: { type: "text" } },
    relations: { invoice: { type: "many-to-one", target: "invoices" } },
  });
  const open = (more = {}) => outside(() => new DataSource({ type: "postgres", driver: driverFor(db), entities: [invoices, lines], ...more }).initialize());
  const openCaching = async () => {
    const kept = new Map<string, unknown>();
    const cache = { connect() {}, isExpired: () => false, getFromCache: ({ query }: { query: string }) => kept.get(query), storeInCache: (entry: { query: string }) => kept.set(entry.query, entry) };
    return { kept, caching: await open({ cache: { alwaysEnabled: true, provider: () => cache } }) };
  };
  let shared: latest.DataSource;

  /** Reads an invoice and saves it with one more line, which goes wrong if the read misses the transaction. It also rolls a write back. */
  const charge = async (tx: Handle, ref: string) => {
    const manager = managerFor(shared, tx);
    const found = await manager.getRepository(invoices).findOne({ where: { ref }, relations: { lines: true }, relationLoadStrategy: "query" });
    await manager.save(invoices, { ...found, ref, amount: (found?.amount ?? 0) + 1, lines: [...found?.lines ?? [], { text: "a box" }] });
    await assert.rejects(manager.transaction(async (inner) => {
      await inner.createQueryBuilder().update(invoices).set({ amount: 100 }).where({ ref }).execute();
      throw undone;
    }), undone);
    return (await manager.findOneByOrFail(invoices, { ref })).doubled;
  };

  void describe(`TypeORM ${release}`, () => {
    before(async () => (shared = await open()));
    beforeEach(() => plainly("DELETE FROM lines; DELETE FROM invoices"));

    test("commits exactly the transactions that succeed, beside ordinary requests", async (t) => {
      const url = await listen(t, express().post("/:ref", billing.join(async (request: express.Request, tx) => Response.json(await charge(tx, String(request.params.ref))))));
      const want: object[] = [];
      await Promise.all(Array.from({ length: 8 }, async (_, caller) => {
        for (let turn = 0; turn < 6; turn++) {
          const [ref, fate] = [`${caller}${turn}`, (["commits", "is declined", "has no ticket"] as const)[(caller + turn) % 3]];
          const booking = () => kw.run(async (tx) => {
            for (const doubled of [2, 4]) assert.equal(await (await call(tx, `${url}/${ref}`, { method: "POST" })).json(), doubled);
            if (fate === "is declined") throw new Decline("no");
          }, applied);
          if (fate === "has no ticket") await fetch(`${url}/${ref}`, { method: "POST" }).then(() => want.push({ ref, doubled: 2, lines: 1 }));
          else if (fate === "commits") await booking().then(() => want.push({ ref, doubled: 4, lines: 2 }));
          else await assert.rejects(booking(), { reason: "no" });
        }
      }));
      assert.deepEqual(new Set(await stored()), new Set(want));
    });

    test("refuses the shared manager in a transaction, and serves it in an ordinary route", async (t) => {
      await assert.rejects(kw.run(async (tx) => {
        await charge(tx, "a");
        await shared.manager.count(invoices).catch(() => {});
      }), AbortedError);
      const url = await listen(t, express().use(ordinary).get("/", async (_, response) => void response.json(await shared.manager.count(invoices))));
      assert.equal(await (await fetch(url)).json(), 0);
    });

    test("neither reads nor fills its cache of results in a transaction", async () => {
      const { kept, caching } = await openCaching();
      await outside(() => caching.manager.find(invoices));
      assert.equal(kept.size, 1); // a control
      await assert.rejects(kw.run(async (tx) => {
        await charge(tx, "a");
        throw new Decline(`${(await managerFor(caching, tx).find(invoices)).length} ${await managerFor(caching, tx).count(lines)}`);
      }), { reason: "1 1" });
      assert.equal(kept.size, 1);
    });

    test("keeps its cache from a shared builder that is given the transaction's query runner", async () => {
      const { kept, caching } = await openCaching();
      const read = (runner?: latest.QueryRunner) => caching.createQueryBuilder(invoices, "i", runner).getMany();
      const chargeAndRead = () => kw.run(async (tx) => {
        await charge(tx, "a");
        throw new Decline(`${(await managerFor(caching, tx).transaction((inner) => read(inner.queryRunner))).length}`);
      });
      await assert.rejects(chargeAndRead(), { reason: "1" });
      assert.deepEqual(await outside(read), []);
      assert.equal(kept.size, 1); // a control
      await assert.rejects(chargeAndRead(), { reason: "1" });
    });

    // Node's runner fails a test that leaves a rejection unhandled.
    test("refuses a lazy relation in a transaction, and loads it outside", async () => {
      const lazyLines = new EntitySchema<Line>({ ...lines.options, relations: { invoice: { type: "many-to-one", target: "invoices", lazy: true } } });
      const lazy = await open({ entities: [invoices, lazyLines] });
      const load = async (manager: latest.EntityManager) => (await (await manager.findOneByOrFail(lazyLines, { text: "a box" })).invoice)?.ref;
      await kw.run((tx) => charge(tx, "a"), applied);
      await assert.rejects(kw.run((tx) => load(managerFor(lazy, tx))), { message: /lazy relation/ });
      await assert.rejects(kw.run((tx) => managerFor(lazy, tx).transaction(load).catch(() => {})), { message: /lazy relation/ });
      assert.equal(await outside(() => load(lazy.manager)), "a");
    });

    test("refuses a subscriber that would be told of a commit too soon, and a DataSource with a pool of its own", async (t) => {
      const telling = await open();
      telling.subscribers.push({ afterTransactionCommit() {} });
      await assert.rejects(kw.run((tx) => managerFor(telling, tx)), { message: /afterTransactionCommit/ });
      const own = await open({ driver: undefined, url: process.env.DATABASE_URL });
      t.after(() => own.destroy());
      await assert.rejects(kw.run((tx) => managerFor(own, tx)), { message: /driverFor/ });
      await assert.rejects(kw.run((tx) => managerFor(shared, tx.db as unknown as Handle)), { message: /the handler's tx/ });
    });
  });
}
