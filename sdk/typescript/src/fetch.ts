import { CallError, describe } from "./errors.js";
import type { Scope } from "./scope.js";
import { sealOf } from "./seal.js";
import { lengthHeader, receiptsHeader, refusalHeader } from "./wire.js";

/** Makes an HTTP call that joins a scope's transaction at a service. */
export async function joinedCall(scope: Scope, service: string, base: typeof fetch, input: string | URL | Request, init?: RequestInit): Promise<Response> {
  scope.checkUse();
  scope.busy++;
  try {
    if (typeof service !== "string" || input === undefined) throw new TypeError("tx.fetch needs the name of a service, and then a URL");
    return await call(scope, service, base, new Request(input, init), init);
  } catch (error) {
    throw error instanceof CallError ? error : scope.fail(error); // the agent may not know of any other
  } finally {
    scope.busy--;
  }
}

async function call(scope: Scope, service: string, base: typeof fetch, request: Request, init?: RequestInit): Promise<Response> {
  const url = new URL(request.url);
  if (!url.search) url.search = ""; // versions of Node differ on whether they send a lone question mark
  const body = request.body && (await request.arrayBuffer()); // it may be sent more than once
  const { link, token } = scope;
  const line = `${request.method} ${url.pathname}${url.search}`;
  let next = await link.ask({ op: "call", scope: token, service, request: line, seal: sealOf(body) });
  const headers = new Headers(request.headers);
  const { call } = next;

  for (;;) {
    for (const [name, value] of Object.entries(next.headers ?? {})) headers.set(name, value);
    const target = next.host ? new URL(`${url.protocol}//${next.host}${url.pathname}${url.search}`) : url;
    let response: Response | undefined;
    let outcome: { receipts?: string; refusal?: string | null; status?: number; detail?: string };
    scope.unanswered.set(call, service);
    try {
      const sent = await base(target, { ...init, method: request.method, signal: request.signal, headers, body, redirect: "manual" });
      const content = Buffer.from(await sent.arrayBuffer());
      const receipts = sent.headers.get(receiptsHeader);
      if (receipts && sent.body && !isWhole(sent, content)) throw new Error("its reply may have been cut: have the proxy keep Content-Length");
      outcome = receipts ? { receipts, status: sent.status } : { refusal: sent.headers.get(refusalHeader), status: sent.status, detail: `${sent.status}: ${content.subarray(0, 512)}` };
      if (receipts) response = withoutReceipts(sent, content);
    } catch (error) {
      const cause = (error as Error)?.cause ?? error; // fetch's own message is only "fetch failed"
      outcome = { detail: describe(cause), refusal: neverConnected(cause) ? "unsent" : undefined };
    }
    if (outcome.receipts || outcome.refusal) scope.unanswered.delete(call);
    // A call that has outlasted its function must not count, but the agent tries that again only if it knows the answer.
    const error = scope.ended ? { reason: "its caller has returned" } : undefined;
    // The agent answers with an error, or with again, unless there were receipts.
    next = await link.ask({ op: "called", scope: token, call, error, ...outcome });
    if (!next.again) return response!;
    headers.set("connection", "close"); // some servers drop a refusal's own header, and the same process would get every try
  }
}

function neverConnected(cause: unknown): boolean {
  if (cause instanceof AggregateError) return cause.errors.every(neverConnected); // one for each of the host's addresses
  return ["connect", "getaddrinfo"].includes((cause as NodeJS.ErrnoException)?.syscall ?? "");
}

function isWhole({ url, headers }: Response, content: Buffer): boolean {
  const chunked = headers.has("transfer-encoding");
  const closes = /close/i.test(headers.get("connection") ?? "");
  if (headers.has("content-length") || (chunked && !closes)) return true;
  if (!chunked && (closes || url.startsWith("http:"))) return false; // only its connection ended it
  // Node's fetch takes a cut for the end even between chunks, if the connection was to close. Nor does it tell HTTP/2 from HTTP/1.0.
  return headers.get(lengthHeader) === String(content.length);
}

function withoutReceipts(sent: Response, content: Buffer<ArrayBuffer>): Response {
  const headers = new Headers(sent.headers);
  headers.delete(receiptsHeader);
  headers.delete(lengthHeader);
  const response = new Response(content.length > 0 ? content : null, { status: sent.status, statusText: sent.statusText, headers });
  return Object.defineProperty(response, "url", { value: sent.url });
}
