package io.github.keelwright;

import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.Properties;
import java.util.logging.Logger;
import javax.sql.DataSource;

/** Connects through the agent inside a scope, and to the database itself elsewhere. */
final class JoiningDataSource implements DataSource {
  private final Agent agent;
  private final DataSource plain;
  private final Properties driver;

  JoiningDataSource(Agent agent, DataSource plain, Properties driver) {
    this.agent = agent;
    this.plain = plain;
    this.driver = driver;
  }

  @Override
  public Connection getConnection() throws SQLException {
    Scope scope = Scope.current().orElse(null);
    if (scope == null) {
      return guarded(plain.getConnection());
    } else if (scope.agent != agent) {
      throw new SQLException("this data source is of another Keelwright than the current transaction", ScopedConnection.INVALID_STATE);
    }
    return scope.connection(driver);
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    if (Scope.current().isPresent()) {
      throw new SQLFeatureNotSupportedException("inside a Keelwright transaction, the database user is the agent's");
    }
    return guarded(plain.getConnection(user, password));
  }

  /**
   * Keeps a plain connection from being used inside a scope, where no abort would undo its changes.
   * Spring would do just that if a transactional method called {@code run}, since it binds its connection to the thread.
   */
  private static Connection guarded(Connection connection) {
    return ScopedConnection.proxy((proxy, method, args) -> {
      refuseInScope(method);
      return new Guarded((Connection) proxy, Statement.class::isAssignableFrom, JoiningDataSource::refuseInScope)
          .wrap(ScopedConnection.forward(proxy, connection, method, args), method.getReturnType(), proxy);
    });
  }

  private static void refuseInScope(Method method) throws SQLException {
    Scope scope = Scope.current().orElse(null);
    if (scope != null && (Statement.class.isAssignableFrom(method.getReturnType()) || method.getName().startsWith("execute"))) {
      String why = "this connection was opened before the Keelwright transaction, so its statements would not be part of it: "
          + "begin the database transaction inside run, and not around it, and put KeelwrightFilter before filters that open one";
      scope.fail(new IllegalStateException(why));
      throw new SQLException(why, ScopedConnection.INVALID_STATE);
    }
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : plain.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || plain.isWrapperFor(type);
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return plain.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter out) throws SQLException {
    plain.setLogWriter(out);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return plain.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    plain.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return plain.getParentLogger();
  }
}
