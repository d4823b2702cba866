import { CallError, describe } from "./errors.js";
import { currentScope, type Scope } from "./scope.js";
import { lengthHeader, receiptsHeader, refusalHeader } from "./wire.js";

/**
 * Returns a `fetch` for one service. Inside a transaction its requests join that transaction, and it follows no
 * redirects. Outside one it is `base` unchanged.
 */
export function joinedFetch(service: string, base: typeof fetch = (...args) => fetch(...args)): typeof fetch {
  if (typeof service !== "string" || !service) throw new TypeError("joinedFetch needs the name of the service that it calls");
  return async (input, init) => {
    const scope = currentScope();
    if (!scope) return base(input, init);
    scope.checkOpen();
    scope.busy++;
    try {
      return await call(scope, service, base, new Request(input, init), init);
    } catch (error) {
      throw error instanceof CallError ? error : scope.fail(error); // the agent may not know of any other
    } finally {
      scope.busy--;
    }
  };
}

async function call(scope: Scope, service: string, base: typeof fetch, request: Request, init?: RequestInit): Promise<Response> {
  const url = new URL(request.url);
  if (!url.search) url.search = ""; // versions of Node differ on whether they send a lone question mark
  const body = request.body && (await request.arrayBuffer()); // it may be sent more than once
  const { link, token } = scope;
  const { call, headers: added } = await link.ask({ op: "call", scope: token, service, request: `${request.method} ${url.pathname}${url.search}` });
  const headers = new Headers(request.headers);
  for (const [name, value] of Object.entries(added!)) headers.set(name, value);

  for (;;) {
    let response: Response | undefined;
    let outcome: object;
    try {
      const sent = await base(url, { ...init, method: request.method, signal: request.signal, headers, body, redirect: "manual" });
      const content = Buffer.from(await sent.arrayBuffer());
      const receipts = sent.headers.get(receiptsHeader);
      if (receipts && sent.body && !isWhole(sent, content)) throw new Error("its reply may have been cut: have the proxy keep Content-Length");
      outcome = receipts ? { receipts } : { refusal: sent.headers.get(refusalHeader), detail: `${sent.status}: ${content.subarray(0, 512)}` };
      if (receipts) response = withoutReceipts(sent, content);
    } catch (error) {
      outcome = { detail: describe((error as Error)?.cause ?? error) }; // fetch's own message is only "fetch failed"
    }
    // The agent answers with an error, or with again, unless there were receipts.
    if (!(await link.ask({ op: "called", scope: token, call, ...outcome })).again) return response!;
  }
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
