package io.github.keelwright;

import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Properties;
import java.util.Set;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** Connects through the agent inside a scope, and to the database itself elsewhere. */
final class JoiningDataSource implements DataSource {
  private final Agent agent;
  private final DataSource plain;
  private final Properties driver;
  private final SettingNames names;

  JoiningDataSource(Agent agent, DataSource plain, Properties driver, Set<String> declared) {
    this.names = new SettingNames(declared);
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
    return likePlain(scope);
  }

  /**
   * Connects through the agent with the settings of a plain connection. It asks each time, since a data source
   * may choose them for each caller, as one with a schema for each tenant does.
   */
  private Connection likePlain(Scope scope) throws SQLException {
    Set<String> asked = names.known();
    Settings settings = probe(scope, asked);
    if (settings.options().contains("keelwright.reads_computed=")) {
      names.checkComputed(scope, "a function, a view or a policy in the database");
    }
    var properties = (Properties) driver.clone();
    properties.setProperty("options", settings.options() + " " + driver.getProperty("options", ""));
    // Without it, a commit after a failed statement would roll back in silence what the pool's own connection keeps.
    properties.setProperty("autosave", driver.getProperty("autosave", settings.autosave().value()));
    Connection connection = scope.connection(properties, names.watch(scope, asked, all -> {
      if (!probe(scope, all).equals(settings)) {
        throw scope.fail(new ConflictException("the data source has a setting that this connection was not given, and the next one will be"));
      }
    }));
    connection.setAutoCommit(settings.autoCommit());
    connection.setReadOnly(settings.readOnly());
    return connection;
  }

  private record Settings(String options, boolean autoCommit, boolean readOnly, AutoSave autosave) {}

  private Settings probe(Scope scope, Set<String> madeUp) throws SQLException {
    String probe = scope.link.pool.probe().replace("{names}", String.join(" ", madeUp));
    Scope.Entry before = Scope.enter(null);
    try (Connection own = plain.getConnection(); PreparedStatement statement = own.prepareStatement(probe); ResultSet found = statement.executeQuery()) {
      found.next();
      Properties url = Driver.parseURL(own.getMetaData().getURL(), null);
      AutoSave autosave = own.isWrapperFor(PGConnection.class) ? own.unwrap(PGConnection.class).getAutosave()
          : AutoSave.of(url == null ? "never" : url.getProperty("autosave", "never"));
      return new Settings((url == null ? "" : url.getProperty("options", "")) + " " + found.getString(1), own.getAutoCommit(), own.isReadOnly(), autosave);
    } finally {
      Scope.restore(before);
    }
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    if (Scope.current().isPresent()) {
      throw new SQLFeatureNotSupportedException("inside a Keelwright transaction, the database user is the agent's");
    }
    return guarded(plain.getConnection(user, password));
  }

  private static Connection guarded(Connection connection) {
    return ScopedConnection.proxy((proxy, method, args) -> {
      refuseInScope(method, args);
      return new Guarded((Connection) proxy, ScopedConnection::leadsBack, JoiningDataSource::refuseInScope)
          .wrap(ScopedConnection.forward(proxy, connection, method, args), method.getReturnType(), proxy);
    });
  }

  private static void refuseInScope(Method method, Object[] args) throws SQLException {
    ScopedConnection.checkCaller(method, null);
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
