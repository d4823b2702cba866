package io.github.keelwright;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * A connection from the {@link Pool}, on loan to one scope. Once it is closed neither it nor its
 * statements work, since they would then run in some other transaction.
 */
final class ScopedConnection implements InvocationHandler {
  /** The SQLSTATE for an invalid transaction state. */
  static final String INVALID_STATE = "25000";

  /** The setters that {@link #close} undoes. After any other, the connection is not used again. */
  private static final Set<String> UNDONE = Set.of("setAutoCommit", "setReadOnly", "setSavepoint");

  /** The methods by which a result set runs statements of its own. */
  private static final Set<String> WRITES_ROW = Set.of("insertRow", "updateRow", "deleteRow");

  private final Scope scope;
  private final Properties driver;
  private final Connection physical;
  private final Guarded.Check watcher;
  private final Queue<Statement> statements = new ConcurrentLinkedQueue<>();
  private volatile boolean reusable = true;

  private ScopedConnection(Scope scope, Properties driver, Connection physical, Guarded.Check watcher) {
    this.scope = scope;
    this.driver = driver;
    this.physical = physical;
    this.watcher = watcher;
  }

  static Connection open(Scope scope, Properties driver, Guarded.Check watcher) throws SQLException {
    Connection physical = scope.link.pool.take(driver);
    try (Statement statement = physical.createStatement()) {
      statement.execute("SET keelwright.scope = '" + scope.token + "'");
    } catch (SQLException e) {
      scope.link.pool.discard(physical);
      throw e;
    }
    var loan = new ScopedConnection(scope, driver, physical, watcher);
    scope.connections.add(loan);
    return proxy(loan);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    String name = method.getName();
    if (name.equals("close")) {
      close();
      return null;
    } else if (name.equals("abort")) {
      abort();
      return null;
    } else if ((name.equals("isClosed") || name.equals("isValid")) && !scope.connections.contains(this)) {
      return name.equals("isClosed");
    }
    check(method, args);
    if (name.startsWith("set") && !UNDONE.contains(name)) {
      reusable = false;
    }
    Object result = forward(proxy, physical, method, args);
    if (result instanceof Statement statement) {
      statements.add(statement);
    }
    return new Guarded((Connection) proxy, ScopedConnection::leadsBack, this::check).wrap(result, method.getReturnType(), proxy);
  }

  static boolean leadsBack(Class<?> type) {
    return Statement.class.isAssignableFrom(type) || type == ResultSet.class || type == DatabaseMetaData.class;
  }

  private void check(Method method, Object[] args) throws SQLException {
    String name = method.getName();
    if (name.equals("unwrap")) { // the application may keep the driver's own object
      reusable = false;
    }
    boolean harmless = method.getDeclaringClass() == Object.class || name.equals("close") || name.equals("isClosed");
    if (!harmless && !scope.connections.contains(this)) {
      throw new SQLException("the connection has been closed, or its Keelwright transaction has ended", "08003");
    }
    checkCaller(method, scope);
    watcher.before(method, args);
  }

  /**
   * Keeps a connection from being used inside a scope that it is no part of, whose abort would not undo its changes.
   * Spring would do just that if a transactional method called {@code run}, since it binds its connection to the thread.
   */
  static void checkCaller(Method method, Scope lender) throws SQLException {
    String name = method.getName();
    boolean makesStatement = Statement.class.isAssignableFrom(method.getReturnType()) && !name.equals("getStatement");
    if (!makesStatement && !name.startsWith("execute") && !WRITES_ROW.contains(name)) {
      return;
    }
    Scope caller = lender == null ? Scope.current().orElse(null) : Scope.currentOr(lender);
    if (caller != lender) {
      String why = "this connection was opened before the Keelwright transaction, so its statements would not be part of it: "
          + "begin the database transaction inside run, and not around it, and put KeelwrightFilter before filters that open one";
      caller.fail(new IllegalStateException(why));
      throw new SQLException(why, INVALID_STATE);
    }
  }

  private void close() throws SQLException {
    if (!scope.connections.remove(this)) {
      return;
    }
    boolean pooled = false;
    try {
      if (inTransaction()) {
        noteLostChanges();
        physical.rollback();
      }
      if (reusable && !physical.isClosed()) {
        for (Statement statement : statements) {
          statement.close();
        }
        physical.setAutoCommit(true);
        physical.setReadOnly(false);
        physical.clearWarnings();
        scope.link.pool.give(driver, physical);
        pooled = true;
      }
    } finally {
      if (!pooled) {
        scope.link.pool.discard(physical);
      }
    }
  }

  /** It may not wait for a rollback, and until the agent has made one, a read on another connection would see this one's changes. */
  private void abort() {
    if (!scope.connections.contains(this)) {
      return;
    }
    reusable = false;
    scope.link.pool.discard(physical); // first, to wake a thread that is using it
    if (inTransaction()) {
      scope.fail(new IllegalStateException("a connection was aborted with its database transaction open: roll it back or close it instead"));
    }
    scope.connections.remove(this);
  }

  /** Takes back a connection that is still open when its scope ends. Another thread may be using it. */
  void reclaim() {
    if (scope.connections.remove(this)) {
      if (inTransaction()) {
        noteLostChanges();
      }
      scope.link.pool.discard(physical);
    }
  }

  private boolean inTransaction() {
    return ((BaseConnection) physical).getTransactionState() != TransactionState.IDLE;
  }

  /** An HTTP handler is older code, and may rely on the rollback. Other code must not commit without its changes. */
  private void noteLostChanges() {
    if (scope instanceof Transaction || scope instanceof Request) {
      scope.fail(new IllegalStateException(
          "a database transaction was left open, which would have lost its changes: commit it or roll it back"));
    }
  }

  static Connection proxy(InvocationHandler handler) {
    return (Connection) Proxy.newProxyInstance(ScopedConnection.class.getClassLoader(), new Class<?>[] {Connection.class}, handler);
  }

  /** Passes a call on to the object behind a proxy. The proxy keeps its own identity. */
  static Object forward(Object proxy, Object target, Method method, Object[] args) throws Throwable {
    try {
      return switch (method.getName()) {
        case "equals" -> proxy == args[0];
        case "hashCode" -> System.identityHashCode(proxy);
        default -> method.invoke(target, args);
      };
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
