// participant.ts with the test handler of `keelwright conform`. Usage: node conformance.js SOCKET FILE

import { setTimeout as sleep } from "node:timers/promises";

import { Decline, serve } from "./participant";

type Change = { key: string; stall: number; then: "prepare" | "decline" | "fail" };

const [socket, file] = process.argv.slice(2);

serve<Record<string, number>, Change>(socket, file, {
  empty: {},
  key: ({ key }) => key,
  async check(_counts, _service, { stall, then }) {
    if (stall > 0) await sleep(stall);
    if (then === "decline") throw new Decline("as asked");
    if (then === "fail") throw new Error("as asked");
  },
  apply(counts, service, { key }) {
    counts[`${service} ${key}`] = (counts[`${service} ${key}`] ?? 0) + 1;
  },
  queries: { "/count": (counts, { service, key }) => ({ count: counts[`${service} ${key}`] ?? 0 }) },
});
