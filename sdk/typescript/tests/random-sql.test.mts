import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { AbortedError, Keelwright, outside } from "keelwright";
import { Pool } from "keelwright/pg";
import pg from "pg";

const scripts = Number(process.env.KEELWRIGHT_SCRIPTS ?? 40);
const lines = readFileSync(new URL("../../../testdata/random.sql", import.meta.url), "utf8").trim().split("\n");
const [reset, state, ...statements] = lines.filter((line) => !line.startsWith("--"));
const refusals = ["error 0A000", "error 25000"];
const endsTheTry = ["error 55P03", "error 57P01"]; // a lock conflict, and the end of the lease

/** Returns each statement of a script, with what came of it. */
async function perform(pool: pg.Pool, seed: number): Promise<string[][]> {
  let last = seed * 7919 + 1;
  const draw = (n: number) => (last = (last * 48271) % 2147483647) % n;
  const allowed = statements.filter((sql) => seed % 4 === 0 || !sql.endsWith("refused"));
  const some = Array.from({ length: 12 }, () => allowed[draw(allowed.length)]); // so that prepared statements are used again
  const transcript = [];
  const client = await pool.connect();
  for (const text of [...Array.from({ length: 20 }, () => some[draw(some.length)]), "COMMIT"]) {
    const query = text.includes("$1") ? { text, values: [1 + draw(4)], name: `${seed} ${statements.indexOf(text)}` } : { text };
    const shown = (results: pg.QueryResult) => JSON.stringify([results].flat().map(({ command, rowCount, rows }) => [command, rowCount, rows]));
    transcript.push([text, await client.query(query).then(shown, (error) => `error ${error.code}`)]);
  }
  client.release(true); // the next script has a new session
  return transcript;
}

test("random SQL gives the same results inside a transaction as on the database itself, or else one of the agent's own errors", async (t) => {
  const db = new pg.Pool({ connectionString: process.env.DATABASE_URL });
  const pool = new Pool({ connectionString: process.env.DATABASE_URL, options: "-c search_path=north -c TimeZone=Asia/Tokyo -c app.zone=east" });
  const kw = new Keelwright({ pool });
  t.after(() => db.query("DROP SCHEMA north, south CASCADE").finally(() => Promise.all([kw.close(), db.end(), pool.end()])));
  const contents = async () => (await db.query(state)).rows[0].concat;
  const wrong = [];
  let alike = 0;
  for (let seed = 0; seed < scripts; seed++) {
    await db.query(reset);
    const [before, want, after] = [await contents(), await outside(() => perform(pool, seed)), await contents()];
    await db.query(reset);
    const tries: string[][][] = [];
    const committed = await kw.run(async (tx) => tries.push(await perform(tx.db, seed)), { readYourWrites: true })
      .then(() => true, (error) => (error instanceof AbortedError ? false : Promise.reject(error)));
    const got = tries[0] ?? [];
    const differs = got.findIndex(([, result], i) => result !== want[i][1]);
    const allowed = committed && tries.length < 2 ? refusals : [...refusals, ...endsTheTry];
    if (differs >= 0 && !allowed.includes(got[differs][1])) {
      wrong.push(`seed ${seed}: ${JSON.stringify(got.slice(0, differs + 1))}, and the database gives ${want[differs][1]}`);
    } else if (differs < 0 && tries.length < 2) { // sequences do not roll back
      assert.equal(await contents(), committed ? after : before, `seed ${seed}`);
      alike += Number(committed);
    }
  }
  assert.equal(wrong.join("\n"), "");
  assert.ok(alike > scripts / 4, "too few scripts committed");
});
