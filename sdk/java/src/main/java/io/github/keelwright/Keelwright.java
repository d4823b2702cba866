package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import javax.sql.DataSource;

/**
 * A process's connection to its Keelwright agent, both as a client and as a service. It is safe for
 * concurrent use, and reconnects by itself if the agent restarts. A process needs only one.
 *
 * <p>The client's methods block, and report a failure with a {@link KeelwrightException} whose class
 * says whether the transaction may have committed. That is also so if the thread is interrupted.
 */
public final class Keelwright implements AutoCloseable {
  static final int USUAL_POOL = 10; // HikariCP's default

  static final System.Logger LOG = System.getLogger(Keelwright.class.getPackageName());

  /** Runs handlers, asynchronous calls and the agent's statements. It needs no limit, since the agent limits the work in progress. */
  static final ExecutorService WORKERS = Executors.newCachedThreadPool(task -> daemon("worker", task));

  final Agent agent;

  private Keelwright(Agent agent) {
    this.agent = agent;
  }

  /**
   * Connects to the socket that the environment variable {@code KEELWRIGHT_AGENT} names, and waits up
   * to 30 seconds for the agent to be ready.
   *
   * @throws IOException if the variable is not set, or the agent is not ready in time
   */
  public static Keelwright connect() throws IOException {
    return connect(socketFromEnvironment(), Agent.START_WAIT);
  }

  /**
   * Is {@link #connect()} for a server, which must start even while the agent or its cluster is out of reach. It waits
   * for two seconds at most, and goes on connecting in the background. Until then requests fail as in any outage.
   *
   * @throws IOException if the variable {@code KEELWRIGHT_AGENT} is not set
   */
  public static Keelwright start() throws IOException {
    return start(socketFromEnvironment());
  }

  /** Is {@link #start()} with the path of the agent's socket. */
  public static Keelwright start(Path socket) {
    return new Keelwright(Agent.start(Objects.requireNonNull(socket, "socket")));
  }

  private static Path socketFromEnvironment() throws IOException {
    String socket = System.getenv("KEELWRIGHT_AGENT");
    if (socket == null || socket.isEmpty()) {
      throw new IOException("set KEELWRIGHT_AGENT to the --socket of `keelwright agent`, or pass that path to connect");
    }
    return Path.of(socket);
  }

  /**
   * Connects to the agent's socket, which need not exist yet.
   *
   * @throws IOException if the agent has not reached its cluster within {@code wait}
   */
  public static Keelwright connect(Path socket, Duration wait) throws IOException {
    return new Keelwright(Agent.connect(Objects.requireNonNull(socket, "socket"), Objects.requireNonNull(wait, "wait")));
  }

  /** Has every service apply its payload, or none. It returns the transaction's id, and no results. */
  public String commit(Op... ops) {
    return commit(new Options(), ops);
  }

  /** Is {@link #commit(Op...)} with a timeout or a trace context. For a key, use {@code exec}. */
  public String commit(Options options, Op... ops) {
    return new Submission(agent, withOps(options.request("commit"), ops)).result().tx();
  }

  /** Has every service apply its payload, or none, and returns their results. */
  public Result exec(Op... ops) {
    return exec(new Options(), ops);
  }

  /** Is {@link #exec(Op...)} with options. */
  public Result exec(Options options, Op... ops) {
    return new Submission(agent, withOps(options.request("exec"), ops)).result();
  }

  /**
   * Calls a function in this thread, and commits its steps, joined calls and statements together if it
   * returns. If it throws, nothing is applied, and its exception is the cause of an {@link AbortedException}.
   *
   * <p>The function is called again after a conflict, and perhaps not at all if its key has already
   * committed. So it must have no other effects, and gives results with {@link Transaction#setResult}.
   */
  public Result run(TransactionFunction function) {
    return run(new Options(), function);
  }

  /** Is {@link #run(TransactionFunction)} with options. */
  public Result run(Options options, TransactionFunction function) {
    return new Submission(agent, options.request("run"), Objects.requireNonNull(function, "function")).result();
  }

  /** Returns a transaction's outcome. It aborts one that nobody is driving. */
  public Outcome lookup(String tx) {
    return lookup(new Options(), tx);
  }

  /** Is {@link #lookup(String)} with a timeout. */
  public Outcome lookup(Options options, String tx) {
    JsonNode reply = new Submission(agent, options.request("lookup").put("tx", Objects.requireNonNull(tx, "tx"))).reply();
    return switch (reply.path("outcome").asText()) {
      case "committed" -> Outcome.COMMITTED;
      case "aborted" -> Outcome.ABORTED;
      case "expired" -> Outcome.EXPIRED;
      default -> throw new UnknownOutcomeException("this library does not understand the outcome " + reply, tx, false);
    };
  }

  /** Waits until some services have applied a transaction, and returns their results. */
  public Result await(String tx, String... services) {
    return await(new Options(), tx, services);
  }

  /** Is {@link #await(String, String...)} with a timeout. */
  public Result await(Options options, String tx, String... services) {
    ObjectNode request = options.request("await").put("tx", Objects.requireNonNull(tx, "tx"));
    List.of(services).forEach(request.putArray("services")::add);
    return new Submission(agent, request).result();
  }

  private static ObjectNode withOps(ObjectNode request, Op... ops) {
    var array = request.putArray("ops");
    for (Op op : ops) {
      array.addObject().put("service", op.service()).put("payload", op.payload());
    }
    return request;
  }

  /**
   * Has a handler take a service's payloads from now on, each in a thread of its own.
   *
   * @throws IllegalArgumentException if the service is not among {@link #services()}, or has a handler
   */
  public void serve(String service, Handler handler) {
    agent.serve(Objects.requireNonNull(service, "service"), Objects.requireNonNull(handler, "handler"));
  }

  /** Returns the services for which the agent has a profile and a database. There are none until it has answered. */
  public List<String> services() {
    return agent.services();
  }

  /**
   * Lets transactions borrow connections of the application's pool, and returns the data source to use in its place. Give
   * that to everything that used the pool, including Spring's transaction manager. Call this once, before you serve.
   *
   * @param pool the pool itself, for the same database as the agent's {@code --postgres}. A transaction's connection is taken
   *     before its handler runs, on another thread. So whatever depends on the caller, such as a tenant, must wrap the result.
   */
  public DataSource lend(DataSource pool) {
    return lend(pool, USUAL_POOL);
  }

  /**
   * Is {@link #lend(DataSource)} for a pool of another size than ten. JDBC has no way to ask, and the agent must know it to keep
   * some connections for transactions that are under way.
   */
  public DataSource lend(DataSource pool, int connections) {
    return lend(pool, connections, hook -> false);
  }

  /**
   * Is {@link #lend(DataSource, int)} for an application with hooks that Spring runs after a commit. Inside a transaction they
   * run before the outcome is known, and again if the try is repeated, so by default such a commit is refused.
   *
   * @param mayRunEarly is given each such {@code TransactionSynchronization}. Allow those that only clean up.
   *     It is also given the {@link SharedCache} of a mapper that commits, and a pool of a kind that is not well known.
   *     Allow that if it depends on no thread-local. See journal/java-boundary.md.
   */
  public DataSource lend(DataSource pool, int connections, Predicate<Object> mayRunEarly) {
    if (connections < 1) {
      throw new IllegalArgumentException("give the most connections that the pool may have, which cannot be " + connections);
    }
    var hooks = new EarlyHooks(Objects.requireNonNull(mayRunEarly, "mayRunEarly"));
    var joining = new JoiningDataSource(agent, Objects.requireNonNull(pool, "pool"), mayRunEarly);
    agent.lend(pool, connections);
    agent.hooks = hooks;
    return joining;
  }

  /** Reports whether the agent is connected now, and this replica is not draining. {@link #whyNotReady()} asks more. */
  public boolean isReady() {
    return agent.isReady() && !agent.draining;
  }

  /** Returns nothing if this replica of a service should be given work, and otherwise the reason. It suits a readiness probe. */
  public Optional<String> whyNotReady() throws InterruptedException {
    return Optional.of(agent.whyNotReady()).filter(why -> !why.isEmpty());
  }

  /**
   * Begins a graceful stop. From now on this replica is not ready, and others are preferred. It returns once the work that is
   * open now has been prepared or given up. Whatever still arrives is served, so stop your server next, and then call {@link #close()}.
   */
  public void drain() {
    agent.drain();
  }

  /** Blocks until {@link #close()}. The library's own threads do not keep a process alive. */
  public void awaitClose() throws InterruptedException {
    agent.awaitClose();
  }

  /**
   * Disconnects. Requests in progress fail, and the work of handlers in progress is not kept. After {@link #drain()} it first
   * waits for the work that is open.
   */
  @Override
  public void close() {
    if (agent.draining) {
      agent.drain();
    }
    agent.close();
  }

  static Thread daemon(String name, Runnable task) {
    var thread = new Thread(task, "keelwright-" + name);
    thread.setDaemon(true);
    return thread;
  }

  /** Names the shard of a service that has a key. Use it wherever an {@link Op}, a step or an HTTP client names its service. */
  public static String by(String service, String key) {
    if (service == null || key == null || key.isEmpty()) {
      throw new IllegalArgumentException("by needs the name of a service, and then a key that is not empty");
    }
    return service + "#" + key;
  }
}
