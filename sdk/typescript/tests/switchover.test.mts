// A client that is already out of the pool notices that its server is no longer the primary.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { outside } from "keelwright";
import pg from "pg";

import { another, billing, insert, kw, outcomeOf } from "./harness.mjs";

const write = "INSERT INTO notes SELECT 'lone' FROM pg_advisory_xact_lock(7)";

test("a client that is in use answers nothing once its server is frozen", (t) => outside(async () => {
  const admin = new pg.Client({ connectionString: process.env.DATABASE_URL });
  await admin.connect();
  const setReadOnly = async (value: string) => {
    await admin.query(`ALTER SYSTEM SET default_transaction_read_only = ${value}`);
    await admin.query("SELECT pg_reload_conf()");
    while ((await admin.query("SHOW default_transaction_read_only")).rows[0].default_transaction_read_only !== value) await sleep(10);
    await sleep(300); // longer than a lease
  };
  const [, pool] = another(t);
  const [reader, writer] = [await pool.connect(), await pool.connect()];
  const answerTo = (query: Promise<unknown>) => query.then(() => "done", (error) => (/may or may not/.test(error.message) ? "in doubt" : error));
  try {
    await pool.query(write); // the control
    await writer.query("BEGIN");
    await writer.query(insert, ["open"]);
    await admin.query("SELECT pg_advisory_lock(7)");
    const lone = answerTo(pool.query(write));
    while (!(await admin.query("SELECT FROM pg_locks WHERE objid = 7 AND NOT granted")).rowCount) await sleep(10);
    await setReadOnly("on");
    await admin.query("SELECT pg_advisory_unlock(7)");
    assert.deepEqual([await answerTo(reader.query("SELECT")), await answerTo(writer.query("COMMIT")), await lone], Array(3).fill("in doubt"));
  } finally {
    reader.release();
    writer.release();
    await setReadOnly("off");
    await admin.end();
    for (const agent of [kw, billing]) { // so that the next test finds them working
      while (await outcomeOf((tx) => tx.db.query(insert, ["thawed"]), agent) !== "committed") await sleep(100);
    }
  }
}));

test("a session may make itself read-only, and choose its level late", (t) => outside(async () => {
  const [, pool] = another(t);
  const client = await pool.connect();
  try {
    for (const statement of ["SET default_transaction_read_only = on", "BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SELECT pg_sleep(0.2)", "COMMIT"]) {
      await client.query(statement);
      await sleep(200);
    }
    assert.deepEqual((await client.query("SHOW default_transaction_read_only")).rows, [{ default_transaction_read_only: "on" }]);
  } finally {
    client.release();
  }
}));
