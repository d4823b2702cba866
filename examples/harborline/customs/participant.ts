// The participant's side of sdk/participant-http.md, with only Node's standard library.
//
// All state but the receipts is one JSON file, replaced whole by each call that changes it. That suits an example,
// where a real service would use a transaction of its database. A transaction runs to its end without
// yielding, so they never interleave. The handler's check runs between two of them, so that one which
// hangs cannot keep out /recover.

import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import * as http from "node:http";
import { dirname } from "node:path";
import { json } from "node:stream/consumers";

/** Thrown by a handler's check, it votes no and gives the client the reason. */
export class Decline extends Error {}

/** What a service supplies. A change is the payload, parsed as JSON. */
export interface Handler<Data, Change> {
  empty: Data;
  /** Names what the change locks. */
  key(change: Change): string;
  /** Throws Decline if the change cannot be made. It must await whatever may be slow, and never block. */
  check(data: Readonly<Data>, service: string, change: Change): void | Promise<void>;
  /** Makes the change, and must not fail after check has passed. */
  apply(data: Data, service: string, change: Change): void;
  /** The service's own read-only endpoints. */
  queries: Record<string, (data: Readonly<Data>, request: any) => object>;
}

type Epoch = { series: string; epoch: number };
type Part = Epoch & { tx: string; service: string };
type Register = { promised: string; accepted: string };
type Prepare = Part & { roster: string; payload: string };
type Vote = { vote: "prepared" | "conflict" | "vetoed" | "forgotten" } | { vote: "declined"; reason: string };

type Held<Change> = Part & Register & { state: "held"; roster: string; key: string; change: Change };
type Finished = Epoch & { state: "committed" | "vetoed" };

interface State<Data, Change> {
  data: Data;
  parts: Record<string, Held<Change> | Finished>;
  floors: Record<string, number>;
  receipts?: Record<string, number>;
  identity?: string;
}

const nameOf = (part: Part) => `${part.tx} ${part.service}`;

class Participant<Data, Change> {
  constructor(
    private handler: Handler<Data, Change>,
    private state: State<Data, Change>,
    private receipts: Receipts,
  ) {}

  call(endpoint: string, request: any): object | void {
    switch (endpoint) {
      case "/commit":
        return this.commit(request);
      case "/abort":
        return this.abort(request);
      case "/recover":
        return this.recover(request);
      case "/state": {
        const { state } = this.find(request);
        return { state: state === "forgotten" && this.receipts.has(nameOf(request)) ? "committed" : state };
      }
      case "/held":
        return { held: this.held().map(({ tx, service }) => ({ tx, service })) };
      case "/forget":
        return this.forget(request.floors);
      case "/identity":
        return { identity: (this.state.identity ??= request.fresh) };
      default:
        return this.handler.queries[endpoint](this.state.data, request);
    }
  }

  private find(part: Part): Held<Change> | Finished | { state: "forgotten" | "new" } {
    const { parts, floors } = this.state;
    return parts[nameOf(part)] ?? { state: part.epoch < (floors[part.series] ?? 0) ? "forgotten" : "new" };
  }

  private held(): Held<Change>[] {
    return Object.values(this.state.parts).flatMap((part) => (part.state === "held" ? [part] : []));
  }

  private finish(part: Part, state: Finished["state"]) {
    this.state.parts[nameOf(part)] = { series: part.series, epoch: part.epoch, state };
    return { state };
  }

  earlierVote(part: Part): Vote | undefined {
    const { state } = this.find(part);
    if (state !== "new") return { vote: state === "held" || state === "committed" ? "prepared" : state };
  }

  isLocked(service: string, key: string): boolean {
    return this.held().some((h) => h.service === service && h.key === key);
  }

  hold({ tx, service, series, epoch, roster }: Prepare, key: string, change: Change): Vote {
    const part = { tx, service, series, epoch };
    this.state.parts[nameOf(part)] = { ...part, state: "held", roster, promised: "", accepted: "", key, change };
    return { vote: "prepared" };
  }

  private commit(part: Part) {
    const found = this.find(part);
    if (found.state === "new" || found.state === "vetoed") return { state: "lost" };
    if (found.state !== "held") return { state: found.state };
    this.handler.apply(this.state.data, part.service, found.change);
    return this.finish(part, "committed");
  }

  private abort(part: Part) {
    if (this.find(part).state === "held") this.finish(part, "vetoed");
  }

  private recover(part: Part & Register) {
    const found = this.find(part);
    if (found.state === "new") return this.finish(part, "vetoed");
    if (found.state !== "held") return { state: found.state };
    if (part.promised > found.promised) found.promised = part.promised;
    if (part.accepted > found.accepted) found.accepted = part.accepted;
    const { state, roster, promised, accepted } = found;
    return { state, roster, promised, accepted };
  }

  private forget(raised: Epoch[]) {
    const { parts, floors } = this.state;
    for (const { series, epoch } of raised) floors[series] = Math.max(epoch, floors[series] ?? 0);
    const old = Object.entries(parts).filter(([, { series, epoch, state }]) => state !== "held" && epoch < (floors[series] ?? 0));
    this.receipts.add(old.flatMap(([name, { state }]) => (state === "committed" ? [name] : [])));
    for (const [name] of old) delete parts[name];
  }
}

const RETENTION_MS = 3_600_000; // the cluster's

/**
 * The names of the commits that are below a floor, in one file for each stretch of the retention. The state
 * has the files' lengths, so that a restored copy of it does not confirm what came later.
 */
class Receipts {
  constructor(
    private dir: string,
    private lengths: Record<string, number>,
  ) {}

  add(names: string[]) {
    if (names.length === 0) return;
    const now = Math.floor(Date.now() / RETENTION_MS);
    const file = `${this.dir}/${now}`;
    fs.appendFileSync(file, "");
    fs.truncateSync(file, this.lengths[now] ?? 0);
    fs.appendFileSync(file, `${names.join("\n")}\n`);
    sync(file);
    sync(this.dir);
    this.lengths[now] = fs.statSync(file).size;
    for (const old of fs.readdirSync(this.dir).filter((name) => Number(name) < now - 1)) {
      fs.rmSync(`${this.dir}/${old}`);
      delete this.lengths[old];
    }
  }

  has(name: string): boolean {
    const read = (file: string) => fs.readFileSync(`${this.dir}/${file}`).subarray(0, this.lengths[file] ?? 0);
    return fs.readdirSync(this.dir).some((file) => read(file).includes(`${name}\n`));
  }
}

function sync(path: string) {
  const fd = fs.openSync(path, "r");
  fs.fsyncSync(fd);
  fs.closeSync(fd);
}

/** Replaces a file atomically and durably. */
function save(path: string, text: string) {
  try {
    fs.writeFileSync(`${path}.new`, text);
    sync(`${path}.new`);
    fs.renameSync(`${path}.new`, path);
    sync(dirname(path));
  } catch (error) {
    // We no longer know which state the disk has, so no answer would be safe.
    console.error(error);
    process.exit(1);
  }
}

/** Locks a file until this process ends, or throws. Node has no call for that. */
function lock(path: string) {
  const { O_CREAT, O_RDWR, O_NONBLOCK } = fs.constants;
  if (process.platform === "darwin") {
    const O_EXLOCK = 0x20;
    fs.openSync(path, O_CREAT | O_RDWR | O_NONBLOCK | O_EXLOCK);
    return;
  }
  // The lock belongs to the open file, which we share with the command and never close.
  const fd = fs.openSync(path, O_CREAT | O_RDWR);
  const { status, error } = spawnSync("flock", ["-n", "0"], { stdio: [fd, "inherit", "inherit"] });
  if (status !== 0) throw error ?? new Error(`another process has locked ${path}`);
}

/** Answers on a Unix socket, which neither a browser nor another user can reach. */
export function serve<Data, Change>(socket: string, path: string, handler: Handler<Data, Change>) {
  process.umask(0o077);
  lock(`${path}.lock`); // two processes would each overwrite what the other has saved
  fs.mkdirSync(`${path}.receipts`, { recursive: true });
  const empty: State<Data, Change> = { data: handler.empty, parts: {}, floors: {} };
  let saved = fs.existsSync(path) ? fs.readFileSync(path, "utf8") : JSON.stringify(empty);
  save(path, saved); // we may have been killed between a rename and its sync

  // Each transaction works on a copy, so one that throws changes nothing.
  function transact<T>(work: (participant: Participant<Data, Change>) => T): T {
    const state: State<Data, Change> = JSON.parse(saved);
    const result = work(new Participant(handler, state, new Receipts(`${path}.receipts`, (state.receipts ??= {}))));
    const text = JSON.stringify(state);
    if (text !== saved) save(path, (saved = text));
    return result;
  }

  const checking = new Set<string>(); // the locks of parts that are not yet held
  async function prepare(part: Prepare): Promise<Vote> {
    const earlier = transact((p) => p.earlierVote(part));
    if (earlier) return earlier;
    const change: Change = JSON.parse(Buffer.from(part.payload, "base64").toString());
    const key = handler.key(change);
    const lock = `${part.service} ${key}`;
    if (checking.has(lock) || transact((p) => p.isLocked(part.service, key))) return { vote: "conflict" };
    checking.add(lock);
    try {
      await handler.check(JSON.parse(saved).data, part.service, change);
      return transact((p) => p.earlierVote(part) ?? p.hold(part, key, change)); // it may have been vetoed or forgotten meanwhile
    } catch (error) {
      if (error instanceof Decline) return { vote: "declined", reason: error.message };
      throw error;
    } finally {
      checking.delete(lock);
    }
  }

  fs.rmSync(socket, { force: true });
  process.on("SIGTERM", () => process.exit());
  http
    .createServer(async (request, response) => {
      try {
        const body = await json(request);
        const reply = request.url === "/prepare" ? await prepare(body as Prepare) : transact((p) => p.call(request.url ?? "", body));
        response.end(JSON.stringify(reply ?? {}));
      } catch (error) {
        response.writeHead(500).end(String(error));
      }
    })
    .listen(socket);
}
