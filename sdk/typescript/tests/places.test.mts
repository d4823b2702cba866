// Work joins, is outside or is refused, as the table says that all four languages share.

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Decline, type Handle, outside } from "keelwright";

import { applied, billing, call, db, insert, kw, listen, outcomeOf, plainly } from "./harness.mjs";

type Work = (tx?: Handle) => Promise<unknown>;

/** Returns a function that does work in the present context. */
const here = (tx?: Handle) => AsyncResource.bind((work: Work) => work(tx));
const none = here();

/** For a try that declines and one that does not: whether the work was done, the outcome, and how many rows the work has left. */
const words: Record<string, string> = {
  "true aborted 0 true committed 1": "joins",
  "true aborted 1 true committed 1": "outside",
  "false aborted 0 false aborted 0": "aborts",
  "false aborted 0 false committed 0": "refused",
};

async function fateOf(route: Handle, place: string, work: Work): Promise<string> {
  const worker = here(route);
  let ended = none;
  await kw.run((tx) => void (ended = here(tx)));
  const seen = [];
  for (const declines of [true, false]) {
    let done = false;
    const outcome = await outcomeOf(async (tx) => {
      await tx.db.query(insert, ["own"]);
      const places: Record<string, (work: Work) => Promise<unknown>> = {
        function: () => work(tx),
        task: () => new Promise((resolve) => setImmediate(() => resolve(work(tx)))),
        route: () => work(route),
        outside: () => outside(() => work(route)),
        worker, ended, none,
      };
      done = await places[place](work).then(() => true, () => false);
      if (declines) throw new Decline("no");
    });
    seen.push(done, outcome, (await plainly("DELETE FROM notes WHERE note = 'work'")).rowCount);
  }
  return words[seen.join(" ")] ?? seen.join(" ");
}

for (const line of readFileSync("../testdata/places.txt", "utf8").match(/^\w[^#]*/gm)!) {
  const [place, ...want] = line.trim().split(/ +/);
  test(`work in the place "${place}" does as the table says`, async (t) => {
    let stale!: Handle; // there is no call without a handle, so one whose request is over stands for none
    const charges = await listen(t, billing.join((_, tx) => ((stale ??= tx), tx.db.query(insert, ["work"]).then(() => new Response()))));
    await fetch(charges).then(() => plainly("DELETE FROM notes"));
    const works: Work[] = [
      (tx) => (tx?.db ?? db).query(insert, ["work"]),
      (tx) => call(tx ?? stale, charges),
      () => kw.run((tx) => call(tx, charges), applied),
    ];
    const url = await listen(t, kw.join(async (_, route) => {
      const got = [];
      for (const work of works) got.push(await fateOf(route, place, work));
      return Response.json(got);
    }));
    assert.deepEqual(await (await fetch(url)).json(), want);
  });
}
