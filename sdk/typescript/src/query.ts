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

/** The arguments of one call of `query`. */
export class Query {
  /** It is a query object, such as a cursor, which pg hands the server's messages to. */
  readonly isObject: boolean;
  readonly text: string;
  /** The same call in a form that returns a promise, unless it is an object's. */
  readonly args: [unknown, ...unknown[]];
  readonly #values: unknown;
  readonly #callback?: Callback;

  constructor(given: unknown, rest: unknown[]) {
    const config: Config = typeof given === "string" ? { text: given } : (given ?? {});
    const source = config.cursor ?? config;
    this.isObject = typeof config.submit === "function";
    this.text = String(source.text ?? "");
    this.#values = Array.isArray(rest[0]) ? rest[0] : source.values;
    this.#callback = [...rest, config.callback].find((arg): arg is Callback => typeof arg === "function");
    // A tagged template keeps its text and values in getters, which a copy would lose.
    const plain = config.callback ? Object.create(config, { callback: { value: undefined, writable: true } }) : given;
    this.args = this.isObject ? [given, ...rest] : [plain, ...rest.filter((arg) => typeof arg !== "function")];
  }

  /** The parameters that may be the name of a setting. */
  get strings(): string[] | undefined {
    return /set_config/i.test(this.text) ? [this.#values].flat().filter((value) => typeof value === "string") : undefined;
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
