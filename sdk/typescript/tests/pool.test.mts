// A transaction runs on one of the pool's own connections, so it has whatever the pool gives that.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { outside } from "keelwright";
import pg from "pg";

import { another, applied, insert, notes, outcomeOf, plainly } from "./harness.mjs";

const noteRegion = "INSERT INTO notes VALUES (concat(current_setting('app.region', true), current_setting('app.desk', true)))";

test("a pool's role and settings are obeyed", async (t) => {
  await plainly(`CREATE ROLE clerk; CREATE SCHEMA tenant AUTHORIZATION clerk;
    GRANT ALL ON keelwright_fence, keelwright_claim TO clerk; GRANT SELECT ON keelwright_floor TO clerk`);
  const [kw, pool] = another(t, { options: "-c search_path=tenant -c app.region=north", max: 1 });
  pool.on("connect", (client) => void client.query("SET timezone = 'Asia/Tokyo'; SET ROLE clerk"));
  const query = "SELECT concat_ws(' ', current_schema, current_user, current_setting('timezone'), current_setting('app.region', true)) AS it";
  const { values } = await kw.run(async (tx) => tx.setResult("it", (await tx.db.query(query)).rows[0].it), applied);
  assert.deepEqual([String(values.it), (await plainly(query, [], pool)).rows[0].it], Array(2).fill("tenant clerk Asia/Tokyo north"));
});

test("a pool with a higher isolation level, or for another database, is refused", async (t) => {
  const [strict] = another(t, { options: "-c default_transaction_isolation=serializable" });
  await assert.rejects(strict.run((tx) => tx.db.query(insert, ["a"])), { message: /READ COMMITTED/ });
  const [elsewhere] = another(t, { connectionString: process.env.DATABASE_URL!.replace(/\/\w*\?/, "/template1?") });
  await assert.rejects(elsewhere.run((tx) => tx.db.query(insert, ["a"])), { message: /another server or database/ });
  assert.deepEqual(await notes(), []);
});

test("a pool for a copy of the database is refused, though that has the store's tables", async (t) => {
  const url = process.env.DATABASE_URL!.replace(/\/\w*\?/, "/copy?");
  await plainly("CREATE DATABASE copy");
  const [kw, pool] = another(t, { connectionString: url });
  const copy = new pg.Pool({ connectionString: url });
  t.after(() => copy.end());
  const tables = await plainly(`SELECT format('CREATE TABLE %I (%s)', relname, string_agg(format('%I %s', attname, atttypid::regtype), ', ' ORDER BY attnum)) AS sql
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace AND attnum > 0 AND NOT attisdropped GROUP BY relname`);
  for (const { sql } of tables.rows) await plainly(sql, [], copy);
  await assert.rejects(kw.run((tx) => tx.db.query(insert, ["a"])), { message: /another server or database/ });
  await assert.rejects(plainly(insert, ["ordinary"], pool), { message: /another server or database/ });
  assert.deepEqual([await notes(), (await plainly("SELECT FROM notes", [], copy)).rowCount], [[], 0]);
});

test("a value has the type that a pool's listener gives it", async (t) => {
  const [kw, pool] = another(t);
  pool.on("connect", (client) => client.setTypeParser(pg.types.builtins.INT8, Number));
  const deposit = async (on: pg.Pool) => on.query(insert, [(await on.query("SELECT 100::bigint AS balance")).rows[0].balance + 10]);
  await outside(() => deposit(pool)); // a control
  await kw.run((tx) => deposit(tx.db), applied);
  assert.deepEqual(await notes(), ["110", "110"]);
});

for (const event of ["connect", "acquire"] as const) {
  for (const setUp of [`SET "app"."region" = 'north'`, "SELECT set_config('app.' || 'region', 'north', false)", "SELECT choose('region')"]) {
    test(`a made-up setting is obeyed if the pool runs ${setUp} at ${event}`, async (t) => {
      await plainly("CREATE OR REPLACE FUNCTION choose(name text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || name, 'north', false)$$");
      t.after(() => plainly("DROP FUNCTION choose"));
      const [kw, pool] = another(t);
      pool.on(event, (client) => void client.query(setUp));
      await kw.run((tx) => tx.db.query(noteRegion).then(() => tx.db.query(noteRegion)), applied);
      assert.deepEqual(await notes(), ["north", "north"]);
    });
  }
}

test("a transaction has what the pool's connection has, as an ordinary statement would", async (t) => {
  const [kw, pool] = another(t, { max: 1 });
  t.after(() => plainly("ALTER ROLE CURRENT_USER RESET app.region"));
  for (const region of ["north", "south"]) {
    await plainly(`ALTER ROLE CURRENT_USER SET app.region = '${region}'`);
    (await outside(() => pool.connect())).release(true); // the next connection is a new one
    await plainly("SELECT set_config($1, 'front', false)", ["app.desk"], pool); // long after it was set up
    await kw.run((tx) => tx.db.query(noteRegion), applied);
  }
  assert.deepEqual(await notes(), ["northfront", "southfront"]);
});

test("a connection goes back to the pool as it came, after a commit and after an abort", async (t) => {
  const [kw, pool] = another(t, { max: 1 });
  const session = async () => (await plainly("SELECT pg_backend_pid(), array(SELECT name || setting FROM pg_settings WHERE name !~ '^plpgsql' ORDER BY 1)", [], pool)).rows;
  await plainly("SET statement_timeout = '7s'; SET idle_in_transaction_session_timeout = '8s'", [], pool);
  const before = await session();
  assert.equal(await outcomeOf((tx) => tx.db.query(insert, ["a"]), kw), "committed");
  assert.equal(await outcomeOf((tx) => tx.db.query("SELECT 1 / 0"), kw), "aborted");
  assert.deepEqual(await session(), before);
});

test("a pool that has no connection to give fails the transaction, and the next one works", async (t) => {
  const [kw, pool] = another(t, { max: 1, connectionTimeoutMillis: 500 });
  const held = await outside(() => pool.connect());
  await assert.rejects(kw.run((tx) => tx.db.query(insert, ["a"])).finally(() => held.release()), { message: /pool gave no connection/ });
  await kw.run((tx) => tx.db.query(insert, ["b"]), applied);
  assert.deepEqual(await notes(), ["b"]);
});

test("a transaction that finds the pool taken by others fails soon, and is not tried again", async (t) => {
  const [kw] = another(t, { max: 1 });
  let tries = 0;
  await kw.run(async (tx) => {
    await tx.db.query(insert, ["a"]);
    await assert.rejects(outside(() => kw.run((other) => (tries++, other.db.query(insert, ["b"])))), { message: /so give it more/ });
  }, applied);
  assert.deepEqual([tries, await notes()], [1, ["a"]]);
});

test("a session that the agent ends does not end the process, though the pool has no listener for errors", async (t) => {
  const [kw, pool] = another(t);
  await assert.rejects(kw.run((tx) => tx.db.query("SELECT pg_sleep(60)"), { timeoutMs: 300 }), { name: "AbortedError" });
  while (pool.totalCount > 0) await sleep(10);
  await kw.run((tx) => tx.db.query(insert, ["a"]), applied);
  assert.deepEqual(await notes(), ["a"]);
});

test("a pool takes no ordinary statement until an agent has admitted its database", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [, pool] = another(t, {}, { socket: "/no/such.sock" });
  const writing = plainly(insert, ["unchecked"], pool);
  t.mock.timers.tick(30_000);
  t.mock.timers.reset();
  await assert.rejects(writing, { message: /no agent has answered/ });
  assert.deepEqual(await notes(), []);
});

test("a pool outlives the end of an idle connection, as at a restart of the server", async (t) => {
  for (const listens of [false, true]) {
    const [kw, pool] = another(t, { max: 1 });
    const heard: Error[] = [];
    if (listens) pool.on("error", (error) => heard.push(error));
    const { pid } = (await plainly("SELECT pg_backend_pid() AS pid", [], pool)).rows[0];
    await plainly("SELECT pg_terminate_backend($1)", [pid]);
    while (pool.totalCount > 0) await sleep(10);
    await kw.run((tx) => tx.db.query("SELECT"), applied);
    assert.equal(heard.length, Number(listens));
  }
});

test("a loan does not wait for the check of the pool's server, which the agent makes itself", async (t) => {
  const [kw, pool] = another(t, { max: 1 });
  const sent: unknown[] = [];
  pool.on("connect", (client) => {
    const query = client.query.bind(client) as (...args: unknown[]) => unknown;
    Object.assign(client, { query: (...args: unknown[]) => (sent.push(args[0]), query(...args)) });
  });
  await plainly("SELECT 'ordinary'", [], pool);
  const [check] = sent.splice(0);
  assert.match(String(check), /keelwright/); // the control
  await sleep(150); // until the connection's lease has ended
  await kw.run((tx) => tx.db.query("SELECT 'lent'"), applied);
  assert.ok(sent.length > 0 && !sent.includes(check));
});
