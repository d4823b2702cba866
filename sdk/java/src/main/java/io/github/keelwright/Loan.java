package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import javax.sql.DataSource;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.util.PSQLException;

/**
 * A connection of the application's pool, which the agent has borrowed for one transaction. It stays in
 * auto-commit mode, so the driver never begins or ends a transaction, and reads each result whole.
 */
final class Loan {
  /** The SQLSTATE that stands in for a missing one: data_exception. */
  private static final String NO_STATE = "22000";

  private final Link link;
  private final long number;
  private final DataSource pool;

  /** Held during every use of the connection, so that none can follow its return to the pool. */
  private final ReentrantLock inUse = new ReentrantLock();

  private volatile Connection pooled;
  private volatile BaseConnection driver;
  private volatile boolean poolsAutoCommit;
  private volatile boolean returned;
  private volatile Future<?> exchange;

  Loan(Link link, long number, DataSource pool) {
    this.link = link;
    this.number = number;
    this.pool = pool;
  }

  /** Returns the pool's own object, which may be used only through {@link #use} and {@link #run}. */
  Connection connection() {
    return pooled;
  }

  boolean poolsAutoCommit() {
    return poolsAutoCommit;
  }

  boolean isReturned() {
    return returned;
  }

  /** Makes a call of the driver that needs no turn, since it runs none of the application's SQL. */
  <T> T use(Scope.Body<T, SQLException> call) throws SQLException {
    inUse.lock();
    try {
      checkLent();
      return call.call();
    } finally {
      inUse.unlock();
    }
  }

  private void checkLent() throws SQLException {
    if (returned) {
      throw ended();
    }
  }

  static SQLException ended() {
    return new SQLException("the connection has been closed, or its Keelwright transaction has ended", "08003");
  }

  /** Runs one of the application's statements, whose turn has come. The statement is null if the driver makes its own. */
  <T> T run(JsonNode event, Statement statement, Scope.Body<T, SQLException> call) throws SQLException {
    ObjectNode ran = Link.message("ran");
    try {
      return report(ran, this::isOnlyTheDrivers, () -> {
        try {
          return call.call();
        } finally {
          ran.put("notified", statement != null && !statement.isClosed() && notified(statement));
        }
      });
    } finally {
      if (event.path("final").asBoolean() && !ran.has("error") && ran.path("state").asText().equals("T")) {
        link.answerWith(event);
      }
    }
  }

  /** The agent undoes a statement that has failed. One that the server has carried out has not, though the driver may then dislike its result. */
  private boolean isOnlyTheDrivers(Throwable thrown) {
    return "T".equals(state()) && thrown instanceof SQLException chain
        && StreamSupport.stream(chain.spliterator(), false).noneMatch(t -> t instanceof PSQLException e && e.getServerErrorMessage() != null);
  }

  private static boolean notified(Statement statement) throws SQLException {
    for (SQLWarning notice = statement.getWarnings(); notice != null; notice = notice.getNextWarning()) {
      if (String.valueOf(notice.getMessage()).startsWith("Async_Notify")) {
        return true;
      }
    }
    return false;
  }

  /** Runs the agent's own statements, in the background. The first of them takes the connection. */
  void startSql(JsonNode event) {
    exchange = Keelwright.WORKERS.submit(() -> {
      ObjectNode ran = Link.message("ran");
      return report(ran, thrown -> false, () -> {
        if (pooled == null) {
          take();
        }
        if (event.path("askPid").asBoolean()) {
          ran.put("pid", driver.getBackendPID());
        }
        return runSql(event.get("text").asText(), ran.putArray("strings"));
      });
    });
  }

  private void take() throws SQLException {
    pooled = pool.getConnection();
    BaseConnection taken = pooled.unwrap(BaseConnection.class);
    if (taken.getTransactionState() != TransactionState.IDLE) {
      throw new SQLException("its connection has a database transaction open: commit whatever sets a connection up");
    }
    poolsAutoCommit = pooled.getAutoCommit();
    pooled.setAutoCommit(true);
    driver = taken;
    checkLent(); // giveBack may have found no driver to abort
  }

  private Void runSql(String text, ArrayNode values) throws SQLException {
    AutoSave autosave = driver.getAutosave();
    driver.setAutosave(AutoSave.NEVER); // the agent's savepoints must be the outermost, and its failures must show
    try (Statement statement = driver.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.unwrap(PGStatement.class).setPrepareThreshold(0); // so that values come in the server's text form
      for (boolean hasRows = statement.execute(text); hasRows || statement.getUpdateCount() != -1; hasRows = statement.getMoreResults()) {
        for (ResultSet rows = statement.getResultSet(); hasRows && rows.next(); ) {
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            values.add(Objects.toString(rows.getString(column), ""));
          }
        }
      }
      return null;
    } finally {
      driver.setAutosave(autosave);
    }
  }

  /** Uses the connection, and tells the agent how that went, whatever happens. */
  private <T> T report(ObjectNode ran, Predicate<Throwable> stands, Scope.Body<T, SQLException> call) throws SQLException {
    try {
      return use(call);
    } catch (Throwable thrown) {
      if (!stands.test(thrown)) {
        ran.putObject("error").put("cause", stateOf(thrown)).put("reason", KeelwrightException.shorten(String.valueOf(thrown.getMessage())));
      }
      throw thrown;
    } finally {
      link.send(ran.put("loan", number).put("state", state()));
    }
  }

  static String stateOf(Throwable thrown) {
    return thrown instanceof SQLException e && e.getSQLState() != null ? e.getSQLState() : NO_STATE;
  }

  private String state() {
    if (returned || driver == null || driver.getQueryExecutor().isClosed()) {
      return null;
    }
    return switch (driver.getTransactionState()) {
      case IDLE -> "I";
      case OPEN -> "T";
      case FAILED -> "E";
    };
  }

  /** Ends the loan, in the background. A connection that is broken, or still in a transaction, is closed first, so that the pool drops it. */
  synchronized void giveBack(boolean broken) {
    if (returned) {
      return;
    }
    boolean clean = !broken && "I".equals(state());
    returned = true;
    Keelwright.WORKERS.execute(() -> {
      if (!clean && driver != null) {
        driver.getQueryExecutor().abort(); // which wakes a thread that is in a statement
      } else if (!clean) {
        exchange.cancel(true); // it may be waiting for the pool
      }
      inUse.lock();
      try (Connection connection = pooled) {
        if (driver != null && !driver.isClosed()) {
          connection.setAutoCommit(poolsAutoCommit);
        }
      } catch (SQLException e) {
        Keelwright.LOG.log(clean ? Level.WARNING : Level.DEBUG, "giving a connection back to its pool failed", e);
      } finally {
        inUse.unlock();
      }
    });
  }
}
