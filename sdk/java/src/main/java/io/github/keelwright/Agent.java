package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;

/** Keeps a {@link Link} to the agent, and hands its payloads to the handlers. */
final class Agent {
  private static final long RECONNECT_PAUSE_MS = 50;
  private static final String NO_DATABASE = "the Keelwright agent has no database: start it with --service and --postgres";

  /**
   * How long after its loss requests wait for an agent that is restarting. If each waited afresh, they would
   * take all of a server's threads, and more would queue behind them.
   */
  private static final Duration RESTART_WAIT = Duration.ofSeconds(2);

  /** How long an agent that is starting beside this process is waited for. */
  static final Duration START_WAIT = Duration.ofSeconds(30);

  volatile boolean draining;

  volatile EarlyHooks hooks = new EarlyHooks(hook -> false);

  /** Whether its database is one shard of a service. */
  volatile boolean isShard;

  /** At a shard, a statement that waits until any new table refuses the other shards' rows. Otherwise it is empty. */
  volatile String awaitGuard = "";

  private final Path socket;
  private final Path refusal; // which the agent leaves if the acceptors refuse its database
  private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
  private final Thread connector = Keelwright.daemon("connector", this::stayConnected);

  /** Held from reading the pool or the handlers until the agent knows of them, so that the latest is sent last. */
  private final Object serving = new Object();

  private final long started = System.nanoTime();

  private volatile Link link; // null until the agent has first answered
  private volatile DataSource pool;
  private volatile int connections;
  private volatile List<String> services = List.of();
  private volatile String whyAbsent = "it has not been tried yet";
  private volatile boolean closed;
  private volatile Long lost; // when the last link ended or fell silent, unless there has been another since

  private Agent(Path socket) {
    this.socket = socket;
    this.refusal = Path.of(socket + ".refused");
  }

  static Agent connect(Path socket, Duration wait) throws IOException {
    var agent = new Agent(socket);
    agent.connector.start();
    try {
      agent.link(wait);
      return agent;
    } catch (IOException e) {
      agent.close();
      throw e;
    } catch (InterruptedException e) {
      agent.close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the Keelwright agent");
    }
  }

  static Agent start(Path socket) {
    var agent = new Agent(socket);
    agent.lost = agent.started;
    agent.connector.start();
    try {
      agent.link(RESTART_WAIT);
    } catch (IOException e) {
      Keelwright.LOG.log(Level.WARNING, "starting, although {0}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return agent;
  }

  private void stayConnected() {
    try {
      for (; !closed; Thread.sleep(RECONNECT_PAUSE_MS)) {
        try (var next = new Link(socket, () -> pool, () -> connections, this::handle)) {
          greet(next);
          lost = null;
          next.awaitClose();
          lost = System.nanoTime() - next.silence().toNanos();
          Keelwright.LOG.log(Level.WARNING, "lost the Keelwright agent at {0}; reconnecting", socket);
        } catch (IOException | RuntimeException e) {
          whyAbsent = e.getMessage();
        }
      }
    } catch (InterruptedException e) {
      Keelwright.LOG.log(Level.DEBUG, "disconnected from the Keelwright agent");
    }
  }

  private void greet(Link next) throws IOException, InterruptedException {
    whyAbsent = "it is running, but has not reached its cluster";
    next.ask(next.hello()); // it may take long, so the lock is not held
    synchronized (serving) {
      var hello = next.ask(next.hello());
      services = Link.strings(hello.path("services"));
      awaitGuard = hello.path("awaitGuard").asText();
      isShard = hello.path("shard").asBoolean();
      if (!handlers.isEmpty()) {
        next.ask(serveRequest());
      }
      if (pool != null && services.isEmpty()) { // it was lent before the agent could say so
        throw new IOException(NO_DATABASE);
      } else if (draining) {
        next.ask(Link.message("drain"));
      }
      link = next;
    }
    whyAbsent = "the connection has closed";
    synchronized (this) {
      notifyAll();
    }
  }

  /** Returns {@link Link#checkStore} as the last agent gave it, even if that has gone. */
  String checkStore() {
    Link last = link;
    return last == null ? "" : last.checkStore;
  }

  /** Returns the current link, after a short wait if there is none. */
  Link link() throws IOException, InterruptedException {
    Long since = lost;
    return isReady() ? link : link(since == null ? RESTART_WAIT : RESTART_WAIT.minusNanos(System.nanoTime() - since));
  }

  private synchronized Link link(Duration wait) throws IOException, InterruptedException {
    for (long deadline = System.nanoTime() + wait.toNanos(); !isReady(); ) {
      long left = deadline - System.nanoTime();
      if (closed) {
        throw new IOException("this Keelwright has been closed");
      } else if (left <= 0) {
        throw new IOException("the Keelwright agent at " + socket + " is not available: " + whyAbsent);
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return link;
  }

  void serve(String service, Handler handler) {
    synchronized (serving) {
      if (link != null && !services.contains(service)) {
        throw new IllegalArgumentException(
            "the agent cannot serve \"" + service + "\": its --service and --postgres give it " + services);
      } else if (handlers.putIfAbsent(service, handler) != null) {
        throw new IllegalArgumentException("the service \"" + service + "\" already has a handler");
      }
      tell(serveRequest());
    }
  }

  void lend(DataSource only, int size) {
    synchronized (serving) {
      if (pool != null) {
        throw new IllegalStateException("this Keelwright has a pool already, and a transaction has one connection at a service: use one pool, and SET LOCAL ROLE");
      } else if (link != null && services.isEmpty()) {
        throw new IllegalStateException(NO_DATABASE);
      }
      connections = size;
      pool = only;
      if (link != null) {
        tell(link.hello());
      }
    }
  }

  private void tell(ObjectNode request) {
    try {
      if (link != null) {
        link.ask(request);
      }
    } catch (IOException e) {
      Keelwright.LOG.log(Level.DEBUG, "the next connection will tell the agent", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // the request has been sent
    }
  }

  void drain() {
    draining = true;
    tell(Link.message("drain"));
  }

  /** Is empty if this replica should be given work. */
  String whyNotReady() throws InterruptedException {
    try {
      return draining ? "the replica is draining" : link(Duration.ZERO).ask(Link.message("ready")).path("notReady").asText();
    } catch (IOException e) {
      return e.getMessage();
    }
  }

  private ObjectNode serveRequest() {
    ObjectNode request = Link.message("serve");
    handlers.keySet().forEach(request.putArray("services")::add);
    return request;
  }

  private void handle(Link from, JsonNode event) {
    Keelwright.WORKERS.execute(() -> {
      var request = new Request(this, from, event);
      Throwable failure = request.perform(end -> end.put("result", handlers.get(request.service()).handle(request)));
      if (failure != null) {
        KeelwrightException.log("the handler of " + request.service(), failure);
      }
    });
  }

  /** Comes before an ordinary statement. At a refused store a write would be lost, and a read could deny a commit. */
  void checkNotRefused() throws SQLException {
    if (refusal.toFile().exists()) {
      throw GuardedConnection.refuse(null, "this is not the service's store, so its agent has stopped, "
          + "and nothing was done: the agent's log says how to go on, and " + refusal + " stays until then");
    } else if (link == null) {
      awaitVerdict();
    }
  }

  /** By the agent's first answer, the acceptors have admitted the store. Later statements fail at once, or they would pile up. */
  private void awaitVerdict() throws SQLException {
    try {
      link(START_WAIT.minusNanos(System.nanoTime() - started));
    } catch (IOException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw GuardedConnection.refuse(null, "nothing was done, since no agent has answered since this program started, "
          + "and its database could be a wrong one or a backup: " + e.getMessage());
    }
  }

  boolean hasPool() {
    return pool != null;
  }

  List<String> services() {
    return services;
  }

  boolean isReady() {
    Link current = link;
    return !closed && current != null && current.isOpen();
  }

  void awaitClose() throws InterruptedException {
    connector.join();
  }

  synchronized void close() {
    closed = true;
    connector.interrupt(); // and it closes its link
    notifyAll();
  }
}
