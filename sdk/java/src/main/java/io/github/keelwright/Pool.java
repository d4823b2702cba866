package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Deque;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The idle connections to one agent's PostgreSQL port. They cost the database nothing, so there is no
 * limit, and the agent does the waiting for room. A general pool would add only what must be turned off.
 */
final class Pool {
  private final Map<Properties, Deque<Connection>> idle = new ConcurrentHashMap<>();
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

  Connection take(Properties driver) throws SQLException {
    if (closed) {
      throw new SQLException("the connection to the Keelwright agent has closed, which ended this transaction", "08006");
    } else if (!database.isObject()) {
      throw new SQLException("the Keelwright agent has no database: start it with --service and --postgres", "08001");
    }
    Connection connection = idleWith(driver).pollFirst();
    if (connection != null) {
      return connection;
    }
    var all = (Properties) driver.clone();
    all.setProperty("user", database.get("user").asText());
    all.setProperty("password", database.get("password").asText());
    all.setProperty("sslmode", "disable");
    all.setProperty("gssEncMode", "disable");
    String url = "jdbc:postgresql://" + database.get("host").asText() + ":" + database.get("port") + "/" + database.get("name").asText();
    return DriverManager.getConnection(url, all);
  }

  void give(Properties driver, Connection connection) {
    idleWith(driver).addFirst(connection);
    if (closed) {
      close();
    }
  }

  private Deque<Connection> idleWith(Properties driver) {
    return idle.computeIfAbsent(driver, unused -> new ConcurrentLinkedDeque<>());
  }

  void close() {
    closed = true;
    for (Deque<Connection> connections : idle.values()) {
      for (Connection connection; (connection = connections.poll()) != null; ) {
        discard(connection);
      }
    }
  }

  /** Closes a connection without waiting for a statement that another thread is running on it. */
  static void discard(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      Keelwright.LOG.log(Level.DEBUG, "closing a connection to the agent failed", e);
    }
  }
}
