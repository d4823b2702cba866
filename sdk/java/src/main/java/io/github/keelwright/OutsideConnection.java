package io.github.keelwright;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * A connection of the pool that was taken outside any transaction, and can change the database only there. Spring
 * would use one inside if a transactional method called {@code run}, since it binds its connection to the thread.
 */
final class OutsideConnection extends GuardedConnection {
  private static final Set<String> MAY_COMMIT = Set.of("commit", "setAutoCommit", "insertRow", "updateRow", "deleteRow");

  private final Agent agent;
  private final Connection taken;
  private final BaseConnection driver;
  private final Map<BaseConnection, Long> checked;

  /** Whether the session was read-only on a server that was not, as when the application has made it so. */
  private volatile boolean wasReadOnly;

  /** Takes a connection that has just been checked, and the times of the checks. */
  OutsideConnection(Agent agent, Connection target, Map<BaseConnection, Long> checked) throws SQLException {
    super(target);
    this.agent = agent;
    this.taken = target;
    this.driver = target.unwrap(BaseConnection.class);
    this.checked = checked;
    this.wasReadOnly = isReadOnly();
  }

  @Override
  Object call(Object target, Method method, Object[] args) throws SQLException {
    if (!isPassive(method) && scopeOrOutside() != null) {
      throw refuse(null, "this connection was opened before the Keelwright transaction, so its statements would not be part of it: "
          + "begin the database transaction inside run or Scope.join, and not around it");
    }
    if (!isPassive(method) && !method.getName().equals("rollback")) {
      agent.checkNotRefused();
    }
    Object result = forward(target, method, args);
    if (method.getName().startsWith("execute") || MAY_COMMIT.contains(method.getName())) {
      confirm();
    }
    return result;
  }

  private boolean isReadOnly() {
    return "on".equals(driver.getParameterStatus("default_transaction_read_only"));
  }

  /**
   * Follows a statement, since a freeze does not touch one that has begun, nor its transaction. Inside a transaction it goes by
   * what the server reports unasked, since a check could take the snapshot too early.
   */
  private void confirm() throws SQLException {
    long asked = System.nanoTime();
    Long last = checked.get(driver);
    boolean hasRunOut = last == null || asked - last >= JoiningDataSource.LEASE_NANOS;
    boolean isDue = hasRunOut && driver.getTransactionState() == TransactionState.IDLE || isReadOnly() && !wasReadOnly;
    String check = agent.checkStore();
    if (isDue && !check.isEmpty()) {
      try {
        driver.execSQLUpdate(check); // which begins no transaction, and ends none
      } catch (SQLException e) {
        drop();
        throw new SQLException("keelwright: this statement has no answer, and what it wrote may or may not last, "
            + "since its server was not the agent's primary afterwards", "08007", e);
      }
      checked.put(driver, asked);
    }
    wasReadOnly = isReadOnly();
  }

  /** Has the pool make another connection, which may reach the new primary. */
  private void drop() {
    try {
      driver.close();
      taken.clearWarnings();
    } catch (SQLException expected) {
      // By this the pool learns that it is closed.
    }
  }
}
