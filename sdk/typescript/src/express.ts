// Express hides the promise that a handler returns, so its middleware cannot tell when one has finished.

import { AsyncLocalStorage } from "node:async_hooks";
import type { IncomingMessage } from "node:http";

type Method = (this: { handle: Function }, ...args: unknown[]) => unknown;
type Stack = { stack?: object[] };

type Watcher = { returned(promise: unknown): void; failed(thrown: unknown): void; dismissed(): void; lost(thrown: unknown): void };

const watchers = new WeakMap<object, Watcher>();
const watched = new WeakSet<object>();

/** The request whose error the running code was started to handle. */
const answering = new AsyncLocalStorage<unknown>();

export const answersError = (request: IncomingMessage) => answering.getStore() === request;

const isError = (signal: unknown) => Boolean(signal) && signal !== "route" && signal !== "router";

/**
 * Passes on what each of Express's handlers returns, throws or gives to `next` for one request. Express calls them all through
 * two methods of its class Layer, which this wraps. For any other request those do what they did.
 */
export function watchHandlers(request: IncomingMessage, watcher: Watcher): void {
  watchers.set(request, watcher);
  const { app } = request as { app?: Function & { _router?: Stack; router?: Stack } };
  if (typeof app !== "function") return; // it is not Express
  const layer: Record<string, Method> = Object.getPrototypeOf((app._router ?? app.router)?.stack?.[0] ?? {});
  if (watched.has(layer)) return;
  const names = ["handleRequest", "handleError", "handle_request", "handle_error"].filter((name) => layer[name]); // of versions 5 and 4
  if (names.length === 0) throw new Error("Keelwright cannot tell when a handler of this version of Express has finished: use version 4 or 5");
  watched.add(layer);
  for (const name of names) layer[name] = watching(layer[name], name.includes("_"));
}

function watching(method: Method, ignoresPromises: boolean): Method {
  return function (...args) {
    const [request, , onward] = args.slice(-3) as [object, unknown, (signal: unknown) => unknown];
    const watcher = watchers.get(request);
    if (!watcher) return method.apply(this, args);
    const hasError = args.length === 4;
    if (hasError) watcher.failed(args[0]); // it may have come by request.next, as one from rendering does
    const handle = new Proxy(this.handle, {
      apply(handler, self, given) {
        let passed: unknown;
        const next = (signal?: unknown) => {
          passed = signal;
          if (isError(signal)) watcher.failed(signal);
          else if (hasError) watcher.dismissed();
          return given.at(-1)(signal);
        };
        try {
          const returned = Reflect.apply(handler, self, [...given.slice(0, -1), next]);
          // This comes before version 5 hears of it. Version 4 never does, unless a package has had the handler pass it on.
          if (returned instanceof Promise) returned.catch((thrown) => (ignoresPromises && !passed ? watcher.lost(thrown) : watcher.failed(thrown)));
          watcher.returned(returned);
          return returned;
        } catch (thrown) {
          watcher.failed(thrown);
          throw thrown;
        }
      },
    });
    const within = (error: boolean, code: () => unknown) => answering.run(error ? request : undefined, code);
    const pass = (signal: unknown) => within(isError(signal), () => onward(signal)); // Express answers an error that no handler takes
    return within(hasError, () => method.apply(Object.create(this, { handle: { value: handle } }), [...args.slice(0, -1), pass]));
  };
}
