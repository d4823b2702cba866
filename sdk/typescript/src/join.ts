import type { IncomingMessage, ServerResponse } from "node:http";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import type { ReadableStream } from "node:stream/web";

import { Decline, describe, report, UsageError } from "./errors.js";
import type { Link } from "./link.js";
import { watchPrisma } from "./prisma.js";
import { Ordinary, refusal, running, Scope } from "./scope.js";
import { SealedBody } from "./seal.js";
import { lengthHeader, type Message, receiptsHeader, refusalHeader, sealHeader, ticketHeader } from "./wire.js";

/** Node's request or response, or a framework's object that has it as `raw`, as Fastify's do. */
export type Raw<T> = T | { raw: T };

/** A route's handler for Express, Fastify or node:http. */
export type Route<R> = (request: R, response: Raw<ServerResponse>, next?: (error: unknown) => void) => Promise<Response | undefined>;

type Routed = IncomingMessage & { originalUrl?: string };

/** Runs the application's handler, in a scope if the request has joined. */
type Answer = (place: Scope | Ordinary) => Response | Promise<Response>;

const rawOf = <T extends object>(given: Raw<T>): T => ("raw" in given ? given.raw : given);
const failed = 500;

/** How much of a body is read before the agent has seen its ticket. */
const unaskedBytes = 64 << 10;

/**
 * Middleware that lets the rest of a request use the pool itself, until its response has ended, unless it has a ticket.
 * Write `app.use(ordinary)` in Express, and `fastify.addHook("onRequest", ordinary)` in Fastify.
 */
export function ordinary(request: Raw<IncomingMessage>, response: Raw<ServerResponse>, next: () => void): void {
  const around = ordinaryOf(request, response);
  if (around.ticketed) {
    SealedBody.of(rawOf(request));
    watchPrisma();
  }
  running.run(around, next);
}

const requests = new WeakMap<ServerResponse, Ordinary>();

function ordinaryOf(request: Raw<IncomingMessage>, response: Raw<ServerResponse>): Ordinary {
  const outgoing = rawOf(response);
  if (!requests.has(outgoing)) requests.set(outgoing, new Ordinary(outgoing, ticketHeader in rawOf(request).headers));
  return requests.get(outgoing)!;
}

/** Returns the response to a request, with the receipts of its part if it has a ticket. It throws what the handler threw. */
export async function respond(request: Raw<IncomingMessage>, response: Raw<ServerResponse>, connect: () => Promise<Link>, answer: Answer): Promise<Response> {
  const incoming = rawOf(request);
  const ticket = incoming.headers[ticketHeader];
  const around = ordinaryOf(request, response);
  if (around.joined) { // which has taken the ticket, so the request would pass for an ordinary one
    around.answer?.headers.delete(receiptsHeader);
    throw refusal([around.joined], "the handler was not run, since its request has run a joined handler already: " +
      "wrap the whole route in one join, and leave it to the caller's run to try again");
  }
  if (ticket === undefined) return running.run(around, () => checked(answer, around)).catch((thrown) => declined(thrown) ?? Promise.reject(thrown));
  const body = SealedBody.of(incoming);
  if (body?.missed) {
    const why = "the request's body was read before Keelwright could check it: put the middleware `ordinary` first\n";
    return new Response(why, { status: 403, headers: { [refusalHeader]: "denied" } });
  }
  let link: Link, joined: Message;
  try {
    link = await connect();
    joined = await askToJoin(link, incoming, body);
  } catch (error) {
    return unavailable(error, "away");
  }
  if (!joined.scope) {
    incoming.resume(); // Node drops the rest of a body only if none has been asked for
    return new Response(joined.body, { status: joined.status, headers: joined.headers });
  }
  removeTicket(incoming);
  around.joined = new Scope(link, joined.scope, joined.client);
  const unlessFailed: Answer = (place) => (around.failure ? Promise.reject(around.failure) : answer(place));
  return (around.answer = await handle(around.joined, rawOf(response), unlessFailed));
}

async function askToJoin(link: Link, incoming: Routed, body?: SealedBody): Promise<Message> {
  // A mounted router shortens url, and the ticket is signed over the whole of it.
  const request = `${incoming.method} ${incoming.originalUrl ?? incoming.url}`;
  const join = { op: "join", ticket: incoming.headers[ticketHeader], request, seal: body?.seal };
  if (body && !body.arrived && body.sealedLength > unaskedBytes) {
    const reply = await link.ask(join);
    if (!reply.read) return reply;
  }
  return link.ask({ ...join, received: await body?.received() });
}

async function handle(scope: Scope, outgoing: ServerResponse, answer: Answer): Promise<Response> {
  let reply: Whole | undefined, failure: { thrown: unknown } | undefined;
  try {
    reply = await scope.enclose(async () => whole(await checked(answer, scope)));
    if (outgoing.headersSent || outgoing.destroyed) throw new Error("the request was answered or closed before its handler had returned: only return the response");
  } catch (thrown) {
    const decline = declined(thrown);
    [reply, failure] = [decline && (await whole(decline)), { thrown }];
  }
  let ended: Message;
  try {
    const { token, mayDoNothing } = scope;
    ended = await scope.link.ask({ op: "end", scope: token, status: reply?.status ?? failed, error: failure && report(failure.thrown), mayDoNothing });
  } catch (error) {
    return unavailable(error);
  }
  const added = Object.entries(ended.headers ?? {});
  if (!reply) {
    // The framework answers as it likes. These receipts tell the caller of the failure, and whether to try again.
    if (!outgoing.headersSent) for (const [name, value] of added) outgoing.setHeader(name, value);
    throw failure?.thrown;
  }
  for (const [name, value] of added) reply.headers.set(name, value);
  return new Response(reply.body, reply);
}

async function checked(answer: Answer, place: Scope | Ordinary): Promise<Response> {
  const response: unknown = await answer(place);
  if (response instanceof Response) return response;
  throw new UsageError({ message: "a handler that is wrapped by join must return a Response, such as Response.json(value)" });
}

/** A response whose body has been read, since the code that makes a stream is part of the handler. */
interface Whole {
  status: number;
  statusText: string;
  headers: Headers;
  body: ArrayBuffer | null;
}

async function whole(response: Response): Promise<Whole> {
  const body = response.body && (await response.arrayBuffer());
  const headers = new Headers(response.headers);
  headers.set(lengthHeader, String(body?.byteLength ?? 0));
  headers.delete("transfer-encoding");
  if (body) headers.set("content-length", String(body.byteLength)); // or in HTTP/1.0 a reply that is cut would look whole
  return { status: response.status, statusText: response.statusText, headers, body };
}

function declined(thrown: unknown): Response | undefined {
  return thrown instanceof Decline ? new Response(thrown.message, { status: 409 }) : undefined;
}

/** Its caller tries again after "away", so that is only for a request whose handler has not run. */
function unavailable(error: unknown, refusal = "unavailable"): Response {
  return new Response(describe(error) + "\n", { status: 503, headers: { [refusalHeader]: refusal } });
}

/** A handler that passed its request's headers on would otherwise hand out the ticket. */
function removeTicket(request: IncomingMessage): void {
  const names = [ticketHeader, sealHeader];
  for (const name of names) {
    delete request.headers[name];
    delete request.headersDistinct?.[name];
  }
  const kept = request.rawHeaders.filter((_, i, all) => !names.includes(all[i - (i % 2)].toLowerCase()));
  request.rawHeaders.splice(0, Infinity, ...kept); // in HTTP/2 it has no setter
}

/** Gives a response, or what was thrown in its place, to whichever server called the route. */
export async function deliver(
  responding: Promise<Response>,
  to: Raw<ServerResponse>,
  onError: ((thrown: unknown) => void) | undefined,
  log: (thrown: unknown) => void,
): Promise<Response | undefined> {
  if ("raw" in to) return responding; // Fastify sends a Response itself
  try {
    const response = await responding;
    for (const [name, value] of response.headers) {
      if (name === "set-cookie") to.appendHeader(name, value);
      else to.setHeader(name, value);
    }
    to.statusCode = response.status;
    if (response.body) await pipeline(Readable.fromWeb(response.body as ReadableStream), to);
    else to.end();
  } catch (thrown) {
    if (onError) return void onError(thrown instanceof Error ? thrown : new Error(describe(thrown))); // Express gives meanings to other values
    log(thrown);
    if (to.headersSent) to.destroy();
    else to.writeHead(failed, { "content-length": 0 }).end();
  }
}
