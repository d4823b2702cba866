package io.github.keelwright.conformance;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Deque;
import java.util.Properties;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.springframework.jdbc.datasource.AbstractDataSource;

/** The application's own pool, of connections to a private server that listens only on a Unix socket. */
final class Database extends AbstractDataSource {
  private final Properties properties = new Properties();
  private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
  private final Semaphore room = new Semaphore(10, true);

  /** Takes a connection string in either of libpq's forms. */
  Database(String source) {
    properties.setProperty("user", parameter(source, "user", "postgres"));
    properties.setProperty("currentSchema", parameter(source, "search_path", "public"));
    properties.setProperty("socketFactory", UnixSockets.class.getName());
    properties.setProperty("socketFactoryArg", parameter(source, "host", "") + "/.s.PGSQL.5432");
    properties.setProperty("sslmode", "disable");
    properties.setProperty("gssEncMode", "disable");
  }

  private static String parameter(String source, String name, String otherwise) {
    Matcher found = Pattern.compile("\\b" + name + "=([^ &]+)").matcher(source);
    return found.find() ? found.group(1) : otherwise;
  }

  @Override
  public Connection getConnection() throws SQLException {
    room.acquireUninterruptibly();
    Connection connection;
    try {
      connection = take();
    } catch (SQLException e) {
      room.release();
      throw e;
    }
    return (Connection) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Connection.class}, (proxy, method, args) -> {
      if (method.getName().equals("close")) {
        idle.push(connection);
        room.release();
        return null;
      }
      try {
        return method.invoke(connection, args);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    });
  }

  private Connection take() throws SQLException {
    for (Connection connection; (connection = idle.poll()) != null; connection.close()) {
      if (connection.isValid(0)) {
        return connection;
      }
    }
    return DriverManager.getConnection("jdbc:postgresql://127.0.0.1/postgres", properties);
  }

  @Override
  public Connection getConnection(String user, String password) {
    throw new UnsupportedOperationException();
  }
}
