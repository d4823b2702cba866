// A statement joins only through its handle, and nothing is outside by accident.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { AbortedError, Decline, type Handle, outside } from "keelwright";
import pg from "pg";
import Cursor from "pg-cursor";

import { applied, checkJoined, db, insert, kw, notes, outcomeOf } from "./harness.mjs";

test("a query that is made in another's callback is in the transaction", async () => {
  await checkJoined((tx) => new Promise((resolve, reject) => {
    tx.db.query(insert, ["a"], () => tx.db.connect((_, client, release) => client!.query(insert, ["b"], () => {
      release();
      tx.db.query(insert, ["c"]).then(resolve, reject);
    })));
  }), ["a", "b", "c"]);
});

test("a query that is made in the listener or the callback of a query object is in the transaction", async () => {
  await checkJoined(async (tx) => {
    const client = await tx.db.connect();
    const inserted = (note: string, resolve: (value: unknown) => void) => () => resolve(tx.db.query(insert, [note]));
    await new Promise((resolve) => client.query(new pg.Query("SELECT 1")).on("row", inserted("a", resolve)));
    await new Promise((resolve) => client.query({ text: "SELECT 1", callback: inserted("b", resolve) } as pg.QueryConfig));
    client.release();
  }, ["a", "b"]);
});

test("a forgotten await aborts the transaction", async () => {
  for (const start of [(tx: Handle) => tx.db.query(insert, ["a"]), (tx: Handle) => tx.fetch("billing", "data:/,", { method: "POST", body: "x" })]) {
    await assert.rejects(kw.run((tx) => void start(tx).catch(() => {})), { name: "AbortedError", message: /await each one/ });
  }
  await assert.rejects(kw.run(async (tx) => {
    const client = await tx.db.connect();
    client.query(insert, ["a"]).catch(() => {});
    client.release();
  }), { name: "AbortedError", message: /await each one/ });
  assert.deepEqual(await notes(), []);
});

test("a client's next borrower does not keep the last one from finishing", async () => {
  const gate = new EventEmitter();
  const second = kw.run(async (tx) => {
    gate.emit("waiting");
    await once(gate, "released");
    await tx.db.query(insert, ["b"]);
  }, applied);
  await once(gate, "waiting");
  const first = kw.run(async (tx) => {
    await tx.db.query(insert, ["a"]);
    gate.emit("released");
    for (let i = 0; i < 10; i++) await new Promise(process.nextTick); // the second sends its first statement, and gets no answer yet
  }, applied);
  await Promise.all([first, second]);
  assert.deepEqual(await notes(), ["a", "b"]);
});

test("a client that is kept cannot reach the next transaction", async () => {
  let kept!: pg.PoolClient;
  await assert.rejects(kw.run(async (tx) => {
    (kept = await tx.db.connect()).release();
    throw new Decline("no");
  }), AbortedError);
  let late: unknown;
  await kw.run(async (tx) => {
    const client = await tx.db.connect();
    late = await outside(() => kept.query(insert, ["aborted"])).catch((error) => error.name);
    await client.query(insert, ["a"]);
    client.release();
  }, applied);
  assert.deepEqual([await notes(), late], [["a"], "EndedError"]);
});

test("a database transaction that is left open aborts the transaction, even if its client has a new borrower", async () => {
  await assert.rejects(kw.run(async (tx) => {
    await tx.db.query(insert, ["a"]);
    const client = await tx.db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["b"]);
    client.release();
    await outside(() => kw.run((other) => other.db.query("SELECT 1")));
  }), { name: "AbortedError", message: /commit it or roll it back/ });
});

test("a database transaction that is left open aborts the transaction", async () => {
  await assert.rejects(kw.run(async (tx) => {
    const client = await tx.db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["a"]);
    client.release();
  }), { name: "AbortedError", message: /commit it or roll it back/ });
});

test("work that outlives its transaction fails, unless it was started outside", async () => {
  const later = (on: pg.Pool, note: string) => sleep(50).then(() => on.query(insert, [note])).then(() => "done", (error) => error.name);
  let work!: Promise<string>[];
  await kw.run((tx) => void (work = [later(tx.db, "a"), later(db, "b"), outside(() => later(db, "c"))]));
  assert.deepEqual(await Promise.all(work), ["EndedError", "UsageError", "done"]);
  assert.deepEqual(await notes(), ["c"]);
});

test("a program that uses the pool itself inside a transaction fails at once, even if it ignores the error", async () => {
  const refused = { name: "AbortedError", message: /use the handler's tx.db/ };
  await assert.rejects(kw.run(() => db.query(insert, ["a"]).catch(() => {})), refused);
  await kw.serve({ vessel: async () => void (await db.query(insert, ["b"])) });
  await assert.rejects(kw.commit({ vessel: "" }), refused);
  const earlier = await outside(() => db.connect());
  await assert.rejects(kw.run(() => earlier.query(insert, ["c"]).catch(() => {})).finally(() => earlier.release()), refused);
  assert.deepEqual(await notes(), []);
});

test("another pool refuses a handler's query, and only that, though both have waited for a connection", async (t) => {
  const older = new pg.Pool({ connectionString: process.env.DATABASE_URL, max: 1 });
  t.after(() => older.end());
  const held = await older.connect();
  let ordinary!: Promise<unknown>;
  const outcome = await outcomeOf(async () => {
    const escaping = older.query(insert, ["escaped"]).catch(() => {});
    ordinary = outside(() => older.query(insert, ["ordinary"]));
    outside(() => held.release());
    await escaping;
  });
  await ordinary;
  assert.deepEqual([outcome, await notes()], ["aborted", ["ordinary"]]);
});

test("a handle that is kept in a shared variable is refused to another transaction, and neither commits", async () => {
  let refusals = 0;
  const outcome = await outcomeOf(async (tx) => {
    const client = await tx.db.connect();
    for (const shared of [tx.db, client]) {
      await assert.rejects(outside(() => kw.run(() => shared.query(insert, ["escaped"]).catch(() => {}))), { message: /another request's/ });
      refusals++;
    }
    client.release();
  });
  assert.deepEqual([refusals, outcome, await notes()], [2, "aborted", []]);
});

test("a handle needs no context, so it works from a queue that is older than the transaction", async (t) => {
  const jobs: (() => void)[] = [];
  const worker = setInterval(() => jobs.shift()?.(), 1);
  t.after(() => clearInterval(worker));
  await checkJoined((tx) => new Promise((resolve) => jobs.push(() => resolve(tx.db.query(insert, ["a"])))), ["a"]);
});

test("a cursor reads the transaction's own rows in pieces, and its error is the server's", async () => {
  await checkJoined(async (tx) => {
    await tx.db.query("INSERT INTO notes VALUES ('a'), ('b'), ('c')");
    const client = await tx.db.connect();
    const cursor = client.query(new Cursor("SELECT note FROM notes ORDER BY note"));
    assert.deepEqual([await cursor.read(2), await cursor.read(2)], [[{ note: "a" }, { note: "b" }], [{ note: "c" }]]);
    await cursor.close();
    await assert.rejects(client.query(new Cursor("SELECT 1 / 0")).read(1), { code: "22012" });
    client.release();
  }, ["a", "b", "c"]);
});

test("a statement that the agent refuses aborts the try, even if its error is ignored", async () => {
  assert.equal(await outcomeOf(async (tx) => {
    const client = await tx.db.connect();
    await client.query("BEGIN");
    await client.query(insert, ["a"]);
    await assert.rejects(tx.db.query(insert, ["b"]), { code: "25000" }); // it would wait for itself
    await client.query("COMMIT");
    client.release();
  }), "aborted");
  assert.deepEqual(await notes(), []);
});

test("a notification is not lost beside an open database transaction", async () => {
  const listener = await outside(() => db.connect());
  await outside(() => listener.query("LISTEN news"));
  const heard = once(listener, "notification");
  await kw.run(async (tx) => {
    const client = await tx.db.connect();
    await client.query("BEGIN");
    const notified = tx.db.query("SELECT pg_notify('news', 'booked')");
    await sleep(50);
    await client.query("COMMIT").finally(() => client.release());
    await notified;
  }, applied).then(() => Promise.race([heard, sleep(1_000).then(() => assert.fail("it committed, and nobody was told"))]), (error) => assert.match(error.message, /NOTIFY/))
    .finally(() => listener.release(true));
});

for (const how of ["destroyed", "destroyed in mid-query", "ended in mid-query"]) {
  test(`what a client that is ${how} rolls back is not read afterwards`, async () => {
    for (let i = 0; i < 20; i++) { // the read would have to overtake the closing
      await kw.run(async (tx) => {
        const [client, other] = [await tx.db.connect(), await tx.db.connect()];
        await client.query("BEGIN");
        await client.query(insert, ["a"]);
        const running = how.endsWith("mid-query") && client.query("SELECT 1");
        if (how.startsWith("ended")) void (client as unknown as pg.Client).end();
        client.release(how.startsWith("destroyed"));
        assert.equal((await other.query("SELECT FROM notes")).rowCount, 0);
        await running;
        other.release();
      }, applied);
    }
    assert.deepEqual(await notes(), []);
  });
}

test("a write is not dropped because its client is destroyed while another is closing", async () => {
  await checkJoined(async (tx) => {
    const [client, other] = [await tx.db.connect(), await tx.db.connect()];
    client.release(true);
    const write = other.query(insert, ["a"]).catch(() => {});
    other.release(true);
    await write;
    await tx.db.query(insert, ["b"]);
  }, ["a", "b"]);
});
