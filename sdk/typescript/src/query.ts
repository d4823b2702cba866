import { isDeepStrictEqual } from "node:util";

import pg from "pg";
import utils from "pg/lib/utils.js";

/** pg's `query`, in all of its forms. */
export type QueryMethod = (config: unknown, ...rest: unknown[]) => unknown;

type Callback = (error: unknown, result?: unknown) => void;

interface Config {
  text?: string;
  values?: unknown;
  callback?: Callback;
  submit?: unknown;
  cursor?: Config; // of pg-query-stream
}

/** What pg reads of a configuration, besides its values and its callback. A tagged template has getters, which a spread would lose. */
const settings = ["text", "name", "rows", "types", "rowMode", "queryMode", "binary", "portal", "query_timeout"];

function encoded(value: unknown): unknown {
  const prepared = utils.prepareValue(value);
  return Buffer.isBuffer(prepared) ? Buffer.from(prepared) : prepared;
}

/** The arguments of one call of `query`. */
export class Query {
  /** It is a query object, such as a cursor, which pg hands the server's messages to. */
  readonly isObject: boolean;
  readonly text: string;
  /** The same call in a form that returns a promise, unless it is an object's. */
  readonly args: [unknown, ...unknown[]];
  readonly #source: Config;
  readonly #callback?: Callback;

  constructor(given: unknown, rest: unknown[]) {
    const config: Config = typeof given === "string" ? { text: given } : Object(given);
    this.isObject = typeof config.submit === "function";
    this.#callback = [...rest, config.callback].find((arg): arg is Callback => typeof arg === "function");
    this.#source = this.isObject ? (config.cursor ?? config) : {
      ...config,
      ...Object.fromEntries(settings.map((name) => [name, Reflect.get(config, name)])),
      values: (typeof rest[0] !== "function" && rest[0]) || config.values,
      callback: undefined,
    };
    this.text = String(this.#source.text ?? "");
    this.args = this.isObject ? [given, ...rest] : [given && this.#source];
  }

  /** Encodes the values now, as an idle client of pg does, since the caller may reuse them before the query's turn. A cursor has done so itself. */
  encode(): void {
    const source = this.#source;
    if (Array.isArray(source.values) && (!this.isObject || this.args[0] instanceof pg.Query)) source.values = source.values.map(encoded);
  }

  repeats(other: Query): boolean {
    return !this.isObject && isDeepStrictEqual(this.#source, other.#source);
  }

  /** The parameters that may be the name of a setting. */
  get strings(): string[] | undefined {
    return /set_config/i.test(this.text) ? [this.#source.values].flat().filter((value) => typeof value === "string") : undefined;
  }

  /** Gives the outcome of a query that is no object in the way that its caller expects. */
  answer(outcome: Promise<unknown>): Promise<unknown> | undefined {
    const callback = this.#callback;
    if (!callback) return outcome;
    outcome.then((result) => process.nextTick(callback, null, result), (error) => process.nextTick(callback, error));
  }

  refuse(error: unknown): Promise<unknown> | undefined {
    if (this.isObject) throw error;
    return this.answer(Promise.reject(error));
  }
}
