// Express hides the promise that a handler returns, so its middleware cannot tell when one has finished.

import { AsyncLocalStorage } from "node:async_hooks";
import type { IncomingMessage } from "node:http";

type Method = (this: { handle: Function }, ...args: unknown[]) => unknown;
type Router = { stack?: object[]; params?: Record<string, Function[]> };
type Routed = IncomingMessage & { app?: Function & { _router?: Router; router?: Router }; route?: Router; _parsedUrl?: unknown };

type Watcher = { returned(promise: unknown): void; failed(thrown: unknown): void; dismissed(): void; lost(thrown: unknown): void };

const watchers = new WeakMap<object, Watcher>();
const watched = new WeakSet<object>();

/** The request whose error the running code was started to handle. */
const answering = new AsyncLocalStorage<unknown>();

export const answersError = (request: IncomingMessage) => answering.getStore() === request;

const isError = (signal: unknown) => Boolean(signal) && signal !== "route" && signal !== "router";

/**
 * Passes on what each of Express's handlers returns, throws or gives to `next` for one request. Express calls them through two
 * methods of its class Layer, which this wraps, as it does the callbacks of `param`. For any other request those do what they did.
 */
export function watchHandlers(request: Routed, watcher: Watcher): void {
  watchers.set(request, watcher);
  watchRouting(request, watcher);
}

function watchRouting(request: Routed, watcher: Watcher): void {
  const look = () => {
    watchRouter(request.route);
    const { app } = request;
    if (typeof app === "function" && !watchRouter(app._router ?? app.router)) {
      watcher.lost(new Error("Keelwright cannot tell when a handler of this version of Express has finished: use version 4 or 5"));
    }
  };
  // The request may yet reach an application, or one of another copy of Express. Each reads the parsed URL before it picks a handler,
  // and sets the route before it enters one. It also sets params, but validators define that anew, which would leave it read-only.
  let { _parsedUrl: url, route } = request;
  const watch = (name: string, get: () => unknown, set: (value: any) => unknown) => {
    if (Reflect.defineProperty(request, name, { configurable: true, enumerable: true, get, set })) return;
    watcher.lost(new Error(`Keelwright cannot tell which handlers Express runs unless request.${name} can be redefined: leave it configurable`));
  };
  watch("_parsedUrl", () => (look(), url), (value) => (url = value));
  watch("route", () => route, (value) => ((route = value), look()));
  look();
}

/** Reports whether it was a router or a route, of a version that is known. */
function watchRouter(router: Router | undefined): boolean {
  const layer: Record<string, Method> = Object.getPrototypeOf(router?.stack?.[0] ?? {}) ?? {};
  const names = ["handleRequest", "handleError", "handle_request", "handle_error"].filter((name) => layer[name]); // of versions 5 and 4
  if (names.length === 0) return router?.stack?.length === 0;
  const ignoresPromises = names[0].includes("_");
  for (const name of watched.has(layer) ? [] : names) layer[name] = watching(layer[name], ignoresPromises);
  watched.add(layer);
  for (const callbacks of Object.values(router!.params ?? {})) {
    for (const [i, callback] of callbacks.entries()) if (!watched.has(callback)) watched.add((callbacks[i] = watchingParam(callback, ignoresPromises)));
  }
  return true;
}

function watchingParam(callback: Function, ignoresPromises: boolean): Function {
  return (request: object, response: unknown, onward: (signal: unknown) => unknown, ...rest: unknown[]) => {
    const watcher = watchers.get(request);
    if (!watcher) return callback(request, response, onward, ...rest);
    let passed: unknown;
    const returned = callback(request, response, (signal?: unknown) => onward((passed = signal)), ...rest);
    if (returned instanceof Promise && ignoresPromises) returned.catch((thrown) => passed || watcher.lost(thrown));
    watcher.returned(returned);
    return returned;
  };
}

function watching(method: Method, ignoresPromises: boolean): Method {
  return function (...args) {
    const [request, , onward] = args.slice(-3) as [object, unknown, (signal: unknown) => unknown];
    const watcher = watchers.get(request);
    if (!watcher) return method.apply(this, args);
    watchRouter(this.handle as Router);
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
    const pass = (signal: unknown) => {
      if (!Object.getOwnPropertyDescriptor(request, "_parsedUrl")?.get) watchRouting(request as Routed, watcher); // middleware that rewrites the URL may delete it
      return within(isError(signal), () => onward(signal)); // Express answers an error that no handler takes
    };
    return within(hasError, () => method.apply(Object.create(this, { handle: { value: handle } }), [...args.slice(0, -1), pass]));
  };
}
