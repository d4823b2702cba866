package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;

/**
 * One run of the application's code inside a Keelwright transaction: a client's function, a handler
 * of a payload, or a joined HTTP request.
 *
 * <p>A scope belongs to the thread that runs that code. <b>Work in any other thread is outside the
 * transaction</b>, unless it gets there through {@link #propagating}.
 */
public sealed class Scope permits Transaction, Request {
  private static final ThreadLocal<Entry> CURRENT = new ThreadLocal<>();

  /** Stands for the scope of a task that may belong to any transaction, or to none. */
  private static final Scope UNKNOWN = new Scope(null, null, Link.message("").put("scope", ""), null);

  /** Stands for the scope of a request that carries a transaction, while it is outside {@link KeelwrightFilter}. */
  static final Scope UNJOINED = new Scope(null, null, Link.message("").put("scope", ""), null);

  final Agent agent;
  final Link link;
  final String token;

  /** The database connections that the application has not closed. */
  final Set<ScopedConnection> connections = ConcurrentHashMap.newKeySet();

  private final String client;
  private final TraceContext trace;
  private volatile RuntimeException failure;
  private volatile boolean ended;

  Scope(Agent agent, Link link, JsonNode opening, TraceContext trace) {
    this.agent = agent;
    this.link = link;
    this.token = opening.get("scope").asText();
    this.client = opening.path("client").textValue();
    this.trace = trace;
  }

  /**
   * Returns this thread's scope, if it is inside a transaction.
   *
   * @throws IllegalStateException in a stage whose scope cannot be known: see {@link #propagating}. It is
   *     also thrown in a filter that has a joined request before {@link KeelwrightFilter}.
   */
  public static Optional<Scope> current() {
    Scope scope = entered();
    if (scope == UNKNOWN) {
      throw new IllegalStateException("nobody can tell which Keelwright transaction this stage of a CompletableFuture belongs to: "
          + "call Scope.propagating inside the transaction, and outside one give the stage the plain executor");
    } else if (scope == UNJOINED) {
      throw new IllegalStateException("this request belongs to a Keelwright transaction, but this code is in front of KeelwrightFilter, where no abort "
          + "would undo it: install that before other filters, or use a data source or a client that is not wrapped");
    }
    return Optional.ofNullable(scope);
  }

  /** Returns this thread's scope, unless it has none or that cannot be known. */
  static Scope currentOr(Scope other) {
    Scope scope = entered();
    return scope == null || scope == UNKNOWN || scope == UNJOINED ? other : scope;
  }

  /**
   * Wraps an executor, so that each task runs in the scope of the thread that submitted it, or else in the
   * one that called this. The scope must wait for the task: once it has ended, the task's statements and calls fail.
   *
   * <p>A stage that depends on a {@code CompletableFuture} is submitted by whichever thread completes that. So it
   * runs in the scope that called this, and if there was none, its statements and calls fail.
   */
  public static Executor propagating(Executor executor) {
    Scope wrappers = entered();
    return task -> {
      Scope submitters = isDependentStage(task) ? UNKNOWN : entered();
      Scope scope = wrappers != null && (submitters == null || submitters == UNKNOWN) ? wrappers : submitters;
      executor.execute(() -> {
        Entry before = enter(scope);
        try {
          task.run();
        } finally {
          restore(before);
        }
      });
    };
  }

  /** Only {@code runAsync} and {@code supplyAsync} submit their tasks at once, and only the names of those tasks tell them apart. */
  private static boolean isDependentStage(Runnable task) {
    return task instanceof CompletableFuture.AsynchronousCompletionTask && !Set.of("AsyncRun", "AsyncSupply").contains(task.getClass().getSimpleName());
  }

  /** Returns the name in the client's credential. A client's own function has none, nor has a payload of {@code commit}. */
  public Optional<String> client() {
    return Optional.ofNullable(client);
  }

  /** Returns the caller's trace context, if it gave one. */
  public Optional<TraceContext> trace() {
    return Optional.ofNullable(trace);
  }

  /**
   * Returns a connection to the service's database, in auto-commit mode. Whatever it commits is held,
   * and applied only if the whole transaction commits. Close it before the scope ends.
   */
  public Connection connection() throws SQLException {
    return connection(new Properties(), (method, args) -> {});
  }

  Connection connection(Properties driver, Guarded.Check watcher) throws SQLException {
    if (ended) {
      throw new SQLException("the Keelwright transaction that this thread was in has ended", ScopedConnection.INVALID_STATE);
    }
    return ScopedConnection.open(this, driver, watcher);
  }

  /** Makes a scope this thread's, or with null makes none so, and returns what it had before. */
  static Entry enter(Scope scope) {
    Entry before = CURRENT.get();
    CURRENT.set(scope == null ? null : new Entry(scope, queuedTasks()));
    return before;
  }

  /** Undoes {@link #enter}. */
  static void restore(Entry before) {
    CURRENT.set(before);
  }

  /** A thread's scope, and the {@link #queuedTasks} with which it entered that. */
  record Entry(Scope scope, int tasks) {}

  /**
   * Returns this thread's scope, or null. Any thread may run the tasks of a {@code ForkJoinPool} while it waits for a future.
   * Those are outside its scope, as they would be if a worker had taken them.
   */
  private static Scope entered() {
    Entry entry = CURRENT.get();
    return entry == null || queuedTasks() > entry.tasks() ? null : entry.scope();
  }

  /** Counts the tasks that this thread has taken from a pool's queues and is still running. One that was invoked is its caller's own code. */
  private static int queuedTasks() {
    List<String> calls = StackWalker.getInstance().walk(frames ->
        frames.map(frame -> frame.getClassName().equals(ForkJoinTask.class.getName()) ? frame.getMethodName() : "").toList());
    int tasks = 0;
    for (int i = 1; i < calls.size(); i++) {
      if (calls.get(i - 1).equals("doExec") && !Set.of("invoke", "invokeAll", "quietlyInvoke").contains(calls.get(i))) {
        tasks++;
      }
    }
    return tasks;
  }

  /** Keeps the scope's work from committing, even if the application ignores the exception. */
  <E extends RuntimeException> E fail(E e) {
    if (failure == null) {
      failure = e;
    }
    return e;
  }

  /** Makes a request within the scope. With no reply the application cannot know what was done, so the scope fails. */
  JsonNode ask(ObjectNode request, String service) {
    try {
      JsonNode reply = link.ask(request.put("scope", token));
      if (Thread.interrupted()) { // a wait misses an interrupt if the reply too has come before the thread wakes
        throw new InterruptedException();
      }
      return reply;
    } catch (IOException e) {
      throw fail(new CallException(service, Cause.UNREACHABLE, e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw fail(new CallException(service, Cause.ABANDONED, "the thread was interrupted"));
    }
  }

  /** The application's code, which may add its results to the message that ends the scope. */
  interface Code {
    void run(ObjectNode end) throws Exception;
  }

  /** Runs a client's function or a payload's handler, ends the scope, and returns any failure. */
  Throwable perform(Code code) {
    ObjectNode end = Link.message("end");
    Throwable thrown = attempt(code, end);
    try {
      link.send(complete(end, thrown));
    } catch (InvalidException tooLarge) {
      link.send(complete(Link.message("end"), tooLarge));
    }
    return thrown;
  }

  /** Runs code with this as the thread's scope, takes its connections back, and returns any failure. */
  Throwable attempt(Code code, ObjectNode end) {
    Entry before = enter(this);
    try {
      code.run(end);
    } catch (Throwable thrown) { // even after an Error, the locks should be released at once
      if (thrown instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return thrown;
    } finally {
      restore(before);
      ended = true;
      connections.forEach(ScopedConnection::reclaim);
    }
    return failure;
  }

  /** Completes the message that ends the scope. */
  ObjectNode complete(ObjectNode end, Throwable thrown) {
    if (thrown != null) {
      KeelwrightException.report(thrown, end.putObject("error"));
    }
    return end.put("scope", token);
  }
}
