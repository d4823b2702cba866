// A call of pg gives the same result, and leaves the same rows, through a handle as on the pool itself. Otherwise the try aborts.

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test } from "node:test";

import { outside } from "keelwright";
import pg from "pg";

import { another, applied, db, insert, kw, notes, plainly } from "./harness.mjs";

const insertAll = "INSERT INTO notes SELECT unnest($1::text[])";
const failingParser = { getTypeParser: () => () => assert.fail("cannot parse") };
const caught = (error: Error) => error.message;

/** Starts a query, changes its arguments, and only then waits for it. */
async function reusing(query: Promise<pg.QueryResult>, reuse: () => unknown): Promise<unknown> {
  reuse();
  return (await query).rowCount;
}

const programs: Record<string, (client: pg.PoolClient) => Promise<unknown>> = {
  "an array that is emptied"(client) {
    const batch = ["a", "b"];
    return reusing(client.query(insertAll, [batch]), () => (batch.length = 0));
  },
  "a Buffer that is refilled"(client) {
    const bytes = Buffer.from("a");
    return reusing(client.query("INSERT INTO notes VALUES (encode($1, 'escape'))", [bytes]), () => bytes.fill("b"));
  },
  "a configuration that is changed"(client) {
    const config = { text: insert, values: ["a"] };
    return reusing(client.query(config), () => Object.assign(config, { text: "SELECT $1::text", values: ["b"] }));
  },
  "a query object whose array is emptied"(client) {
    const batch = ["a", "b"];
    return reusing(new Promise((resolve) => client.query(new pg.Query(insertAll, [batch])).on("end", resolve)), () => (batch.length = 0));
  },
  "values of every kind": async (client) => (await client.query(
    "SELECT $1::text a, $2::timestamptz b, $3::jsonb c, $4::bytea d, $5::int[] e, $6::text f",
    [undefined, new Date(0), { a: [1] }, new Uint8Array([1]), [[1], [null]], { toPostgres: () => "own" }])).rows,
  "a value that cannot be encoded": (client) => client.query(insert, [{ toPostgres: () => assert.fail("cannot encode") }]).catch(caught),
  "a result that cannot be parsed": (client) => client.query({ text: `${insert} RETURNING note`, values: ["a"], types: failingParser }).catch(caught),
  "an error of the server's that is caught": (client) => client.query("INSERT INTO notes VALUES ('a'); SELECT 1 / 0").catch(caught),
};

for (const [name, program] of Object.entries(programs)) {
  test(`a joined client does what a plain one does with ${name}`, async () => {
    const results: unknown[] = [];
    const on = async (pool: pg.Pool) => {
      const client = await pool.connect();
      results.push(await program(client).finally(() => client.release(true)));
    };
    await outside(() => on(db));
    const want = await notes();
    await plainly("DELETE FROM notes");
    await kw.run((tx) => on(tx.db), applied);
    assert.deepEqual([results[1], await notes()], [results[0], want]);
  });
}

test("a pool's listener that sets a session up for its caller is not passed over", async (t) => {
  const [own, pool] = another(t);
  const tenant = new AsyncLocalStorage<string>();
  let out = 0;
  pool.on("release", () => out--).on("acquire", (client) => {
    out++;
    if (tenant.getStore()) void client.query(`SET app.tenant = ${tenant.getStore()}`);
  });
  const book = () => own.run((tx) => tx.db.query("INSERT INTO notes VALUES (coalesce(current_setting('app.tenant', true), 'nobody'))"), applied);
  await book();
  assert.equal(out, 0);
  await assert.rejects(tenant.run("acme", book), { name: "AbortedError", message: /SET LOCAL/ });
  assert.deepEqual(await notes(), ["nobody"]);
});

test("a pool's listeners that do not depend on their caller abort nothing", async (t) => {
  const [own, pool] = another(t);
  pool.on("release", (_, client) => void client.query("RESET ALL").catch(() => {})).on("acquire", async (client) => {
    client.setTypeParser(pg.types.builtins.INT8, Number);
    await client.query("SET TIME ZONE 'Asia/Tokyo'");
    await client.query("SELECT 1");
  });
  await own.run((tx) => tx.db.query("INSERT INTO notes VALUES (current_setting('timezone'))"), applied);
  assert.deepEqual(await notes(), ["Asia/Tokyo"]);
});

test("a pool with its own way to give out clients is refused", async (t) => {
  const [own, pool] = another(t);
  pool.connect = pool.connect.bind(pool);
  await assert.rejects(own.run((tx) => tx.db.query(insert, ["a"])), { name: "AbortedError", message: /overrides connect/ });
});
