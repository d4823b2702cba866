// A ticket is good for one body, whose seal travels beside it. A framework has usually parsed that body before a
// handler joins, so its bytes are hashed as the server receives them.

import { createHash, type Hash, randomBytes } from "node:crypto";
import { subscribe } from "node:diagnostics_channel";
import type { IncomingMessage } from "node:http";

import { sealHeader } from "./wire.js";

const sealForm = /^([0-9A-Za-z]{16,64}) (\d{1,15}) [0-9a-f]{64}$/;

/** Returns a new seal of a call's body. */
export function sealOf(body: ArrayBuffer | null): string {
  const [salt, bytes] = [randomBytes(16).toString("hex"), new Uint8Array(body ?? new ArrayBuffer(0))];
  return `${salt} ${bytes.length} ${createHash("sha256").update(salt).update(bytes).digest("hex")}`;
}

/** The body of a request that has a seal. It stays in the request's stream, for whoever reads that. */
export class SealedBody {
  static readonly #watched = new WeakMap<IncomingMessage, SealedBody>();

  /** Whether some of it had been read before it was watched. */
  readonly missed: boolean;
  readonly #request: IncomingMessage;
  readonly #salt: string;
  readonly #hash: Hash;
  #length = 0;
  #ended: boolean;
  #wake = (): void => {};

  /** Watches a request from now on, if it has a seal. */
  static of(request: IncomingMessage): SealedBody | undefined {
    const fields = sealForm.exec(String(request.headers[sealHeader]));
    if (fields && !this.#watched.has(request)) {
      this.#watched.set(request, new SealedBody(request, fields[0], fields[1], Number(fields[2])));
    }
    return this.#watched.get(request);
  }

  private constructor(request: IncomingMessage, readonly seal: string, salt: string, readonly sealedLength: number) {
    this.missed = request.readableDidRead || request.readableLength > 0;
    this.#request = request;
    this.#salt = salt;
    this.#hash = createHash("sha256").update(salt);
    this.#ended = request.readableEnded;
    const push = request.push.bind(request);
    request.push = (chunk: Buffer | string | null, encoding?: BufferEncoding): boolean => {
      this.#note(typeof chunk === "string" ? Buffer.from(chunk, encoding) : chunk);
      return push(chunk, encoding);
    };
  }

  /** Whether enough has arrived to judge it. */
  get arrived(): boolean {
    return this.#ended || this.#length > this.sealedLength || this.#request.destroyed;
  }

  /** Waits until then, and returns the seal of what has arrived. */
  async received(): Promise<string> {
    if (!this.arrived) {
      const arriving = new Promise<void>((resolve) => this.#request.once("close", (this.#wake = resolve)));
      if (!this.#request.readableFlowing) this.#makeRoom();
      await arriving;
    }
    return `${this.#salt} ${this.#length} ${this.#hash.copy().digest("hex")}`;
  }

  /** A stream that is asked for more than it has gives nothing, and enlarges its buffer to that size. */
  #makeRoom(): void {
    const early: unknown = this.#request.read(this.sealedLength + 1);
    if (early !== null) this.#request.unshift(early); // from a source that had it all at hand
  }

  #note(chunk: Buffer | null): void {
    if (chunk === null) {
      this.#ended = true;
    } else if (!this.arrived) {
      this.#hash.update(chunk);
      this.#length += chunk.length;
    }
    if (this.arrived) this.#wake();
  }
}

// This comes before any middleware. Other servers, such as that for HTTP/2, are watched from `ordinary` or `join` on.
subscribe("http.server.request.start", (event) => void SealedBody.of((event as { request: IncomingMessage }).request));
