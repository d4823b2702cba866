import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import test from "node:test";
import { promisify } from "node:util";

import pg from "pg";

test("the README shows the examples as they are", () => {
  for (const name of ["client", "participant"]) {
    assert.ok(readFileSync("README.md", "utf8").includes(readFileSync(`examples/${name}.mts`, "utf8")), name);
  }
});

test("the first client books with the first participant", async (t) => {
  const db = new pg.Pool({ connectionString: process.env.DATABASE_URL });
  t.after(() => db.end());
  await db.query("CREATE TABLE voyages (name text PRIMARY KEY, free int); INSERT INTO voyages VALUES ('rotterdam', 10)");
  // The participant's module has finished loading once it is serving.
  const program = 'await import("./build/examples/participant.mjs"); console.log("serving")';
  const participant = spawn(process.execPath, ["--input-type=module", "-e", program], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => participant.kill());
  await once(participant.stdout, "data");

  const book = async (...args: string[]) => (await promisify(execFile)(process.execPath, ["build/examples/client.mjs", ...args])).stdout;
  assert.equal(await book("order-1", "3"), "booked: 7 slots are left\n");
  assert.equal(await book("order-1", "3"), "already booked: 7 slots are left\n");
  assert.equal(await book("order-2", "8"), "not booked: rotterdam has no room for 8\n");
  assert.deepEqual((await db.query("SELECT free FROM voyages")).rows, [{ free: 7 }]);
});
