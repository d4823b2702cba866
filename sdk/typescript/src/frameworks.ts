// Fastify and Koa give no sign of when a handler has finished, so one that went on after its response would commit only its first half.

import { subscribe } from "node:diagnostics_channel";
import type { IncomingMessage, ServerResponse } from "node:http";

const noFastify = "Keelwright cannot tell when a handler of Fastify has finished, so half of one could commit: use Express or node:http for routes that join";
const onlyKoa = "Keelwright can tell that a handler of Koa has finished only when Koa itself responds: " +
  "set ctx.body to something other than a stream, leave ctx.res alone, and do not bundle Koa";

const fastifys = new WeakSet<IncomingMessage>();

// A bundled Fastify has no files to be known by, but it announces each server, and from version 5 each handler.
type Request = { raw: IncomingMessage };
subscribe("fastify.initialization", (message) => {
  const { fastify } = message as { fastify: { addHook(name: string, hook: Function): void } };
  fastify.addHook("onRequest", (request: Request, _: unknown, done: () => void) => (fastifys.add(request.raw), done()));
});
subscribe("tracing:fastify.request.handler:start", (message) => fastifys.add((message as { request: Request }).request.raw));

/** Says why a request cannot join, if it cannot. It is called as the request arrives, and as its response begins. */
export type Objection = (responding: boolean) => Error | undefined;

export function watchFramework(request: IncomingMessage, response: ServerResponse): Objection {
  // That is how Koa leaves a response for its middleware, though some in front of ours may have set another status.
  const underKoa = "__onFinished" in response && !("app" in request) && (response.statusCode === 404 || /node_modules[\\/]koa-compose[\\/]/.test(callers()));
  return (responding) => {
    const stack = callers();
    if (fastifys.has(request) || /node_modules[\\/](fastify|@fastify[\\/](express|middie))[\\/]/.test(stack)) return new Error(noFastify);
    if (underKoa && responding && !/\b(respond|onerror) .*[\\/]koa[\\/]lib[\\/]/.test(stack)) return new Error(onlyKoa);
  };
}

/** The application may have lowered the limit, and its middleware may have wrapped the response many times. */
function callers(): string {
  const limit = Error.stackTraceLimit;
  Reflect.set(Error, "stackTraceLimit", 20); // which fails quietly if Error is frozen
  const { stack } = new Error();
  Reflect.set(Error, "stackTraceLimit", limit);
  return String(stack);
}
