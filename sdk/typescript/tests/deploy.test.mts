// What docs/guides/deploying.md says of the probe, and of a replica that has no agent.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Keelwright } from "keelwright";

import { another, listen } from "./harness.mjs";

test("a replica is ready once its pool has worked, and until it drains", async (t) => {
  const [replica] = another(t);
  await replica.services();
  await replica.ready();
  await replica.drain();
  await assert.rejects(replica.ready(), { message: "the replica is draining" });
});

test("a replica whose pool leads to another database is not ready, and says why", async (t) => {
  const [replica] = another(t, { connectionString: process.env.DATABASE_URL!.replace("/postgres?", "/template1?") });
  await replica.services();
  await assert.rejects(replica.ready(), { message: /database/ });
});

test("a replica with no agent is not ready, and tells a caller that it may try again", async (t) => {
  const replica = new Keelwright({ socket: "/nonexistent/agent.sock" });
  t.after(() => replica.close());
  await assert.rejects(replica.ready(), { message: /is not ready/ });
  const url = await listen(t, replica.join(() => assert.fail("its handler ran")));
  const { status, headers } = await fetch(url, { headers: { "keelwright-ticket": "any" } });
  assert.deepEqual([status, headers.get("keelwright-refusal")], [503, "away"]);
});
