import type { OutgoingHttpHeaders, ServerResponse } from "node:http";

import { lengthHeader } from "./wire.js";

const endings = ["finish", "close"];

/** Keeps what a handler writes, since the receipts go in a header and are known only when it has finished. */
export class HeldResponse {
  readonly finished: Promise<void>;
  readonly #chunks: Uint8Array[] = [];
  #holding = true;
  #status?: [number, string]; // with which the response began
  #ended = false;
  readonly #given = new Set<number>();
  readonly #restores: (() => unknown)[] = [];

  readonly #earlier: Set<Function>; // listeners from before the request joined
  readonly #inScope: (listener: () => void) => void;

  constructor(readonly response: ServerResponse, inScope: (listener: () => void) => void, onHead: () => void) {
    this.#inScope = inScope;
    let finish!: () => void;
    this.finished = new Promise((resolve, reject) => {
      finish = resolve;
      const gone = () => reject(new Error("the connection closed before the handler had responded"));
      if (response.destroyed) gone();
      response.once("close", gone);
    });
    this.finished.catch(() => {}); // nobody waits for it if the handler throws at once

    // Listeners run in the context of whoever emits, where their queries would commit by themselves.
    this.#earlier = new Set(endings.flatMap((event) => response.rawListeners(event)));
    const emit = response.emit.bind(response);
    response.emit = (event: string, ...args: unknown[]) => {
      if (endings.includes(event)) this.#tell(event);
      return emit(event, ...args);
    };

    const keep = (chunk: unknown, encoding: unknown) => {
      if (!this.#status) response.writeHead(response.statusCode); // as Node does, since other middleware hooks it
      this.#given.add(response.statusCode);
      if (this.#ended) return;
      if (typeof chunk === "string") this.#chunks.push(Buffer.from(chunk, typeof encoding === "string" ? (encoding as BufferEncoding) : "utf8"));
      else if (chunk instanceof Uint8Array) this.#chunks.push(Buffer.from(chunk));
    };
    const callback = (args: unknown[]) => args.find((arg) => typeof arg === "function") as (() => void) | undefined;
    // An error handler asks this, and must not add its page to half of a response.
    Object.defineProperty(response, "headersSent", { configurable: true, get: () => this.#status !== undefined });
    this.#intercept("flushHeaders", () => {});
    this.#intercept("writeHead", (status, ...rest) => {
      onHead();
      response.statusCode = status as number;
      if (typeof rest[0] === "string") response.statusMessage = rest[0];
      this.#status ??= [response.statusCode, response.statusMessage];
      this.#given.add(response.statusCode);
      setHeaders(response, rest.find((arg) => typeof arg === "object") ?? {});
      return response;
    });
    this.#intercept("write", (...args) => {
      keep(args[0], args[1]);
      process.nextTick(() => callback(args)?.());
      return true;
    });
    this.#intercept("end", (...args) => {
      keep(args[0], args[1]);
      this.#status ??= [response.statusCode, response.statusMessage];
      this.#ended = true;
      response.once("finish", () => callback(args)?.());
      finish();
      return response;
    });
  }

  /** The status that will be sent, or a server error that a handler of errors has set too late. */
  get worstStatus(): number {
    const all = [...this.#given, this.response.statusCode];
    return all.find((status) => status >= 500 || status === 408) ?? all[0];
  }

  get succeeded(): boolean {
    return this.worstStatus < 300;
  }

  /** Tells the handler that its response has gone, since it may wait for that, or write when it hears of it. */
  announce(): void {
    for (const name of ["writableEnded", "writableFinished"]) {
      Object.defineProperty(this.response, name, { configurable: true, value: true });
      this.#restores.push(() => Reflect.deleteProperty(this.response, name));
    }
    for (const event of endings) this.#tell(event);
  }

  #tell(event: string): void {
    for (const listener of this.response.rawListeners(event) as (() => void)[]) {
      if (this.#earlier.has(listener)) continue;
      this.response.off(event, listener);
      this.#inScope(listener.bind(this.response));
    }
  }

  #intercept(name: "flushHeaders" | "writeHead" | "write" | "end", hold: (...args: unknown[]) => unknown): void {
    const original = this.response[name] as (...args: unknown[]) => unknown;
    const methods = this.response as unknown as Record<string, unknown>;
    const held = (...args: unknown[]) => (this.#holding ? hold(...args) : original.apply(this.response, args));
    methods[name] = held;
    // Later middleware, such as compression, wraps these. It has had its turn by the time that the response is sent.
    this.#restores.push(() => (methods[name] = original));
  }

  restore(): void {
    this.#holding = false;
    for (const restore of this.#restores) restore();
    Reflect.deleteProperty(this.response, "headersSent");
  }

  send(): void {
    const { response } = this;
    const body = Buffer.concat(this.#chunks);
    [response.statusCode, response.statusMessage] = this.#status!;
    response.setHeader(lengthHeader, body.length);
    if (body.length > 0 && !response.hasHeader("content-length")) { // or in HTTP/1.0 a reply that is cut would look whole
      response.removeHeader("transfer-encoding");
      response.setHeader("content-length", body.length);
    }
    response.end(body);
  }
}

/** Takes headers in any of the forms that writeHead does. */
function setHeaders(response: ServerResponse, headers: object): void {
  if (!Array.isArray(headers)) {
    for (const [name, value] of Object.entries(headers as OutgoingHttpHeaders)) if (value !== undefined) response.setHeader(name, value);
    return;
  }
  const flat: string[] = Array.isArray(headers[0]) ? headers.flat() : headers;
  for (let i = 0; i < flat.length; i += 2) response.removeHeader(flat[i]);
  for (let i = 0; i < flat.length; i += 2) response.appendHeader(flat[i], flat[i + 1]);
}
