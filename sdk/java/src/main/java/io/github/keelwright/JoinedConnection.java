package io.github.keelwright;

import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLXML;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;

/**
 * What a scope takes for a connection of its own. All of a transaction's are one {@link Loan}, so each keeps its
 * own mode, and begins and ends its transactions through the agent. Its statements are the driver's, run in their turn.
 */
final class JoinedConnection extends GuardedConnection {
  private final Scope scope;
  private final Turns turns;
  private final Loan loan;

  /** Held during every call but those that interrupt one. It guards the fields below. */
  private final ReentrantLock inCall = new ReentrantLock();

  private final Map<Statement, StatementText> statements = new IdentityHashMap<>();

  /** The statements whose last SQL the agent carried out itself, and whose update count of 0 has yet to be passed. */
  private final Map<Statement, Integer> notRun = new IdentityHashMap<>();

  private boolean autoCommit;
  private boolean readOnly;
  private int savepoints;
  private volatile boolean closed;

  JoinedConnection(Scope scope, Turns turns) throws SQLException {
    super(turns.loan.connection());
    this.scope = scope;
    this.turns = turns;
    this.loan = turns.loan;
    this.autoCommit = loan.poolsAutoCommit();
    this.readOnly = loan.use(loan.connection()::isReadOnly);
  }

  @Override
  Object call(Object target, Method method, Object[] args) throws SQLException {
    String name = method.getName();
    if (name.equals("abort")) {
      abort();
      return null;
    } else if (isOver()) {
      return afterClose(target, method, args);
    } else if (name.equals("cancel")) { // the driver cancels only while that statement is running
      return forward(target, method, args);
    } else if (name.equals("isWrapperFor")) {
      return false;
    } else if (name.equals("unwrap")) {
      throw new SQLFeatureNotSupportedException("inside a Keelwright transaction the driver's own objects are not given out, since they would outlive it: use the interfaces of java.sql");
    }
    Place caller = Place.CURRENT.get();
    if (caller != null && caller != scope && !isPassive(method)) {
      throw refuse(scope, "this connection belongs to a Keelwright transaction that this thread is not in: take a connection where it is used, "
          + "and for Scope.outside in a transactional method, suspend that transaction too");
    }
    inCall.lock();
    try {
      if (isOver()) {
        return afterClose(target, method, args);
      } else if (target instanceof Connection) {
        return onConnection(target, method, args);
      } else if (target instanceof Statement statement) {
        return onStatement(statement, method, args);
      } else if (target instanceof ResultSet && Set.of("insertRow", "updateRow", "deleteRow").contains(name)) {
        beginIfDue();
        return turns.run(name.replace("Row", ""), List.of(), null, () -> forward(target, method, args));
      }
      return loan.use(() -> forward(target, method, args));
    } finally {
      inCall.unlock();
    }
  }

  private boolean isOver() {
    return closed || scope.hasEnded() || loan.isReturned();
  }

  /** The session may by now be another transaction's. Only values that have been fetched can still be read. */
  private static Object afterClose(Object target, Method method, Object[] args) throws SQLException {
    return switch (method.getName()) {
      case "close", "free", "cancel" -> null;
      case "isClosed" -> true;
      case "isValid" -> false;
      default -> {
        if (target instanceof SQLXML && isPassive(method) || target instanceof Array && !method.getName().equals("getResultSet")) {
          yield forward(target, method, args);
        }
        throw Loan.ended();
      }
    };
  }

  private Object onConnection(Object target, Method method, Object[] args) throws SQLException {
    switch (method.getName()) {
      case "getAutoCommit" -> {
        return autoCommit;
      }
      case "isReadOnly" -> {
        return readOnly;
      }
      case "isValid" -> {
        return true;
      }
      case "setSavepoint" -> {
        return setSavepoint(args == null ? null : (String) args[0]);
      }
      case "releaseSavepoint" -> turns.run("RELEASE SAVEPOINT " + Mark.identifier(args[0]));
      case "setAutoCommit" -> setAutoCommit((Boolean) args[0]);
      case "setReadOnly" -> setReadOnly((Boolean) args[0]);
      case "setTransactionIsolation" -> checkIsolation((Integer) args[0]);
      case "commit" -> end("COMMIT");
      case "rollback" -> end(args == null ? "ROLLBACK" : "ROLLBACK TO SAVEPOINT " + Mark.identifier(args[0]));
      case "close" -> close();
      default -> {
        return onSession(target, method, args);
      }
    }
    return null;
  }

  private Object onSession(Object target, Method method, Object[] args) throws SQLException {
    if (method.getName().startsWith("set")) {
      throw refuse(scope, method.getName() + " would change the session that the whole Keelwright transaction shares: have the pool do it, or use SET LOCAL");
    }
    Object result = loan.use(() -> forward(target, method, args));
    if (result instanceof Statement statement) {
      String sql = method.getName().startsWith("prepare") ? (String) args[0] : null;
      statements.put(statement, new StatementText(sql));
      scope.agent.hooks.checkMappers(scope);
      if (sql != null) {
        EarlyHooks.checkGenerators(scope, sql);
      }
    }
    return result;
  }

  private Object onStatement(Statement statement, Method method, Object[] args) throws SQLException {
    String name = method.getName();
    StatementText text = statements.computeIfAbsent(statement, madeByTheDriver -> new StatementText(null));
    if (name.startsWith("execute")) {
      notRun.remove(statement);
      return name.endsWith("Batch") ? executeBatch(statement, text, method) : execute(statement, text, method, args);
    } else if (notRun.containsKey(statement) && name.matches("get(ResultSet|MoreResults|(Large)?UpdateCount)")) {
      return emptyResult(method, name.equals("getMoreResults") ? notRun.put(statement, -1) : notRun.get(statement));
    }
    Object result = loan.use(() -> forward(statement, method, args));
    text.note(name, args);
    if (name.equals("close")) {
      statements.remove(statement);
    }
    return result;
  }

  private Object execute(Statement statement, StatementText text, Method method, Object[] args) throws SQLException {
    if (text.sql(args) == null) {
      throw new SQLException("this statement was not prepared by the application, so its SQL is not known", INVALID_STATE);
    }
    beginIfDue();
    Object result = turns.run(text.sql(args), text.parameters(), statement, () -> forward(statement, method, args));
    if (result != Turns.NOT_RUN) {
      return result;
    } else if (method.getName().equals("executeQuery")) {
      throw new SQLException("the statement returned no result", "02000");
    }
    notRun.put(statement, 0);
    return emptyResult(method, 0);
  }

  private static Object emptyResult(Method method, int updateCount) {
    return Map.<Class<?>, Object>of(boolean.class, false, int.class, updateCount, long.class, (long) updateCount).get(method.getReturnType());
  }

  /** The driver empties a batch as it runs it, so it must be run exactly once. */
  private Object executeBatch(Statement statement, StatementText text, Method method) throws SQLException {
    if (text.batchSql().isEmpty()) {
      return loan.use(() -> forward(statement, method, null));
    }
    beginIfDue();
    var ran = new AtomicBoolean();
    Object result = turns.run(text.batchSql(), text.batchParameters(), statement, () -> {
      if (ran.getAndSet(true)) {
        throw refuse(scope, "a batch of queries that write cannot run while another connection's database transaction is open: end that first");
      }
      text.clearBatch();
      try {
        return forward(statement, method, null);
      } catch (BatchUpdateException e) {
        throw undone(e);
      }
    });
    if (result == Turns.NOT_RUN) {
      throw refuse(scope, "a batch cannot begin or end a database transaction: use the connection's commit and rollback");
    }
    return result;
  }

  /** The driver sends a long batch in pieces, and takes each for committed. But here a batch is one statement, and all of it fails. */
  private BatchUpdateException undone(BatchUpdateException e) {
    long[] counts = e.getLargeUpdateCounts();
    if (Arrays.stream(counts).allMatch(count -> count == Statement.EXECUTE_FAILED)) {
      return e;
    } else if (autoCommit) {
      refuse(scope, "a batch failed after rows that would have been kept outside a Keelwright transaction, which cannot keep part of one: "
          + "turn auto-commit off for the batch, or avoid the error, as with ON CONFLICT").initCause(e);
    }
    Arrays.fill(counts, Statement.EXECUTE_FAILED);
    var truthful = new BatchUpdateException(e.getMessage(), e.getSQLState(), e.getErrorCode(), counts, e.getCause());
    truthful.setNextException(e.getNextException());
    return truthful;
  }

  private void beginIfDue() throws SQLException {
    if (!autoCommit && !turns.inTransaction()) {
      turns.run(readOnly ? "BEGIN READ ONLY" : "BEGIN");
    }
  }

  private void end(String sql) throws SQLException {
    checkNotAutoCommit();
    if (sql.equals("COMMIT")) {
      scope.agent.hooks.checkCommit(scope);
    }
    if (turns.inTransaction() || sql.startsWith("ROLLBACK TO")) {
      turns.run(sql);
    }
  }

  private void checkNotAutoCommit() throws SQLException {
    if (autoCommit) {
      throw new SQLException("a connection in auto-commit mode has no database transaction", "25P01");
    }
  }

  private void setAutoCommit(boolean on) throws SQLException {
    if (on && !autoCommit && turns.inTransaction()) {
      turns.run("COMMIT");
    }
    autoCommit = on;
  }

  private void setReadOnly(boolean on) throws SQLException {
    if (turns.inTransaction()) {
      throw new SQLException("a connection cannot be made read-only or writable in the middle of a database transaction", "25001");
    }
    readOnly = on;
  }

  private void checkIsolation(int level) throws SQLException {
    if (level > Connection.TRANSACTION_READ_COMMITTED) {
      throw refuse(scope, "a Keelwright transaction's isolation level is READ COMMITTED: lock what you read with SELECT ... FOR UPDATE");
    }
  }

  private Savepoint setSavepoint(String name) throws SQLException {
    checkNotAutoCommit();
    beginIfDue();
    var mark = new Mark(savepoints++, name);
    turns.run("SAVEPOINT " + Mark.identifier(mark));
    return mark;
  }

  /** The driver makes no savepoint in auto-commit mode. */
  private record Mark(int getSavepointId, String getSavepointName) implements Savepoint {
    static String identifier(Object savepoint) throws SQLException {
      if (savepoint instanceof Mark mark) {
        return mark.getSavepointName == null ? "jdbc_savepoint_" + mark.getSavepointId : '"' + mark.getSavepointName.replace("\"", "\"\"") + '"';
      }
      throw new SQLException("this savepoint is of another connection", "3B001");
    }
  }

  /** The rollback takes its turn before this returns, so no later statement sees what it undoes. */
  private void close() throws SQLException {
    closed = true;
    if (turns.inTransaction()) {
      // An HTTP handler is older code, and may rely on the rollback. Other code must not commit without its changes.
      if (scope instanceof Transaction || scope instanceof Request) {
        scope.fail(new IllegalStateException("a database transaction was left open, which would have lost its changes: commit it or roll it back"));
      }
      turns.run("ROLLBACK");
    }
    for (Statement statement : statements.keySet()) {
      statement.close();
    }
  }

  /** It may not wait for a statement or a rollback, so unless the connection is idle, the whole scope fails. */
  private void abort() {
    if (isOver()) {
      return;
    }
    closed = true;
    if (inCall.isLocked() || turns.inTransaction()) {
      scope.fail(new IllegalStateException("a connection was aborted with its database transaction open: roll it back or close it instead"));
      loan.giveBack(true);
    }
  }
}
