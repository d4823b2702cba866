package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The idle connections to one agent's PostgreSQL port. They cost the database nothing, so any number
 * may be lent, and the agent does the waiting for room. A general pool would add only what must be turned off.
 */
final class Pool {
  /** How many kinds of settings the idle connections may have. A data source may give each caller its own. */
  private static final int MAX_KINDS = 32;

  private final Map<Properties, Deque<Connection>> idle = new HashMap<>();
  private final Set<Connection> lent = ConcurrentHashMap.newKeySet();
  private volatile JsonNode database;
  private volatile boolean closed;

  /** Takes the "database" of the reply to "hello". It loads the driver now, and not while a transaction holds locks. */
  void locate(JsonNode database) {
    this.database = database;
    try {
      give(new Properties(), take(new Properties()));
    } catch (SQLException e) {
      Keelwright.LOG.log(Level.DEBUG, "there is no database yet; code that asks for one will be told why", e);
    }
  }

  /** Returns the query that gives a session's settings, in the form that the agent takes. */
  String probe() throws SQLException {
    checkOpen();
    return database.get("probe").asText();
  }

  private void checkOpen() throws SQLException {
    if (closed) {
      throw new SQLException("the connection to the Keelwright agent has closed, which ended this transaction", "08006");
    } else if (!database.isObject()) {
      throw new SQLException("the Keelwright agent has no database: start it with --service and --postgres", "08001");
    }
  }

  Connection take(Properties driver) throws SQLException {
    checkOpen();
    Connection connection = takeIdle(driver);
    lent.add(connection = connection != null ? connection : connect(driver));
    if (closed) {
      close();
    }
    return connection;
  }

  private Connection connect(Properties driver) throws SQLException {
    var all = (Properties) driver.clone();
    all.setProperty("user", database.get("user").asText());
    all.setProperty("password", database.get("password").asText());
    all.setProperty("sslmode", "disable");
    all.setProperty("gssEncMode", "disable");
    all.setProperty("loginTimeout", String.valueOf(Link.SILENT_SECONDS));
    String url = "jdbc:postgresql://" + database.get("host").asText() + ":" + database.get("port") + "/" + database.get("name").asText();
    return DriverManager.getConnection(url, all);
  }

  void give(Properties driver, Connection connection) {
    lent.remove(connection);
    keepIdle(driver, connection);
    if (closed) {
      close();
    }
  }

  private synchronized Connection takeIdle(Properties driver) {
    return idle.containsKey(driver) ? idle.get(driver).pollFirst() : null;
  }

  private synchronized void keepIdle(Properties driver, Connection connection) {
    if (idle.size() >= MAX_KINDS && !idle.containsKey(driver)) {
      closeIdle();
    }
    idle.computeIfAbsent(driver, unused -> new ArrayDeque<>()).addFirst(connection);
  }

  private synchronized void closeIdle() {
    idle.values().forEach(connections -> connections.forEach(this::discard));
    idle.clear();
  }

  void close() {
    closed = true;
    lent.forEach(this::discard); // an agent that is paused does not close them
    closeIdle();
  }

  /** Closes a connection without waiting for a statement that another thread is running on it. */
  void discard(Connection connection) {
    lent.remove(connection);
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      Keelwright.LOG.log(Level.DEBUG, "closing a connection to the agent failed", e);
    }
  }
}
