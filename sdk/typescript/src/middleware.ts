import { subscribe } from "node:diagnostics_channel";
import type { IncomingMessage, ServerResponse } from "node:http";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";

import { describe, report } from "./errors.js";
import { answersError, watchHandlers } from "./express.js";
import { type Objection, watchFramework } from "./frameworks.js";
import type { Link } from "./link.js";
import { HeldResponse } from "./response.js";
import { current, Scope, ticketed } from "./scope.js";
import { refusalHeader, ticketHeader } from "./wire.js";

/** How long a handler that has responded may go on using the database, as when it commits in a `finally`. */
const lingerMs = 1_000;

export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => unknown) => void;

/** The scope of each request that has joined. Its ticket is then gone, and it may pass the middleware again. */
const scopes = new WeakMap<IncomingMessage, Scope>();

let marking = false;

/** @internal Node announces each request before any middleware has it, so what is in front of ours can be refused. */
export function markRequests(): void {
  if (marking) return;
  marking = true;
  subscribe("http.server.request.start", (message) => {
    current.enterWith(undefined); // a connection that is kept alive may have an earlier request's context
    ticketed.enterWith(ticketHeader in (message as { request: IncomingMessage }).request.headers);
  });
}

/** @internal */
export function join(
  request: IncomingMessage & { originalUrl?: string },
  response: ServerResponse,
  next: () => unknown,
  connect: () => Promise<Link>,
  track: (work: Promise<void>) => Promise<void>,
): void {
  const ticket = request.headers[ticketHeader];
  if (ticket === undefined) return void passOn(scopes.get(request), next); // a connection that is kept alive may have an earlier request's context
  const objection = watchFramework(request, response);
  const refused = objection(false);
  const joined = async () => {
    if (refused) throw refused;
    const link = await connect();
    // Express shortens url under a mounted router, and the ticket is signed over the whole of it.
    const reply = await link.ask({ op: "join", ticket, request: `${request.method} ${request.originalUrl ?? request.url}` });
    if (!reply.scope) return void response.writeHead(reply.status!, reply.headers).end(reply.body);
    removeTicket(request);
    await handle(new Scope(link, reply.scope, reply.client), request, response, next, objection);
  };
  void track(joined()).catch((error) => {
    if (response.destroyed || response.headersSent) return response.destroy();
    for (const name of response.getHeaderNames()) response.removeHeader(name);
    response.writeHead(503, "Service Unavailable", { [refusalHeader]: "unavailable", "content-type": "text/plain; charset=utf-8" });
    response.end(describe(error) + "\n");
  });
}

/** A scope waits for the promise of the next handler, which the caller of the middleware is not given. */
function passOn(scope: Scope | undefined, next: () => unknown): void {
  const returned = current.run(scope, next);
  if (scope) follow(scope, returned).catch((thrown) => scope.fail(thrown));
}

async function follow(scope: Scope, returned: unknown): Promise<void> {
  scope.handlers++;
  try {
    await returned;
  } finally {
    scope.handlers--;
  }
}

function removeTicket(request: IncomingMessage): void {
  delete request.headers[ticketHeader];
  delete request.headersDistinct?.[ticketHeader];
  request.rawHeaders = request.rawHeaders.filter((_, i, all) => all[i - (i % 2)].toLowerCase() !== ticketHeader);
}

async function handle(scope: Scope, request: IncomingMessage, response: ServerResponse, next: () => unknown, objection: Objection): Promise<void> {
  // Listeners run in the context of whoever emits. Without this, a query made in request.on("end") would commit by itself.
  const emit = request.emit.bind(request);
  request.emit = (event: string, ...args: unknown[]) => current.run(scope, emit, event, ...args);
  scopes.set(request, scope);

  let failure: { thrown: unknown } | undefined;
  const inTime = new Set(); // errors that came before the response, and may be passed on after it
  const held = new HeldResponse(response, (listener) => current.run(scope, listener), () => {
    const refused = objection(true);
    if (refused) scope.fail(refused);
    if (inTime.size > 0 && !response.headersSent && !answersError(request)) failure ??= { thrown: [...inTime][0] }; // a pipe or a timer has overtaken it
  });
  // Express's handlers for errors answer with a status. Once the response has begun, they cannot.
  const failed = (thrown: unknown) => {
    if (!response.headersSent) inTime.add(thrown);
    else if (!inTime.has(thrown)) failure ??= { thrown };
  };
  try {
    watchHandlers(request, {
      returned: (promise) => follow(scope, promise).catch(promise instanceof Promise ? () => {} : failed),
      failed,
      lost: (thrown) => void (failure ??= { thrown }),
      dismissed: () => void (response.headersSent || inTime.clear()),
    });
    const handler = follow(scope, current.run(scope, next));
    handler.catch((thrown) => scope.fail(thrown));
    await Promise.race([held.finished, handler.then(() => held.finished)]);
    await nextTurn();
    held.announce();
    await nextTurn();
    for (const giveUp = performance.now() + lingerMs; scope.busy + scope.handlers > 0 && performance.now() < giveUp; ) await sleep(1);
    scope.checkIdle();
    if (inTime.size > 0 && held.succeeded) throw [...inTime][0]; // that response was no answer to the error
    if (scope.handlers > 0) throw new Error("the handler was still running a second after it had responded: start longer work with outside(), and do not await it");
  } catch (thrown) {
    failure = { thrown };
  }
  const ending = scope.link.ask({ op: "end", scope: scope.token, status: failure ? 500 : held.worstStatus, error: failure && report(failure.thrown) });
  scope.end();
  const { headers = {} } = await ending.finally(() => held.restore());
  if (response.destroyed) return; // the handler may still be running, and would throw if it found the headers sent
  if (failure) for (const name of response.getHeaderNames()) response.removeHeader(name);
  for (const [name, value] of Object.entries(headers)) response.setHeader(name, value);
  if (failure) response.writeHead(500, "Internal Server Error").end();
  else held.send();
}
