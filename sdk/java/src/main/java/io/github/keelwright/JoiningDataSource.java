package io.github.keelwright;

import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.logging.Logger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Gives a scope its transaction's connection, gives code that is outside one of the pool's, and refuses any other. */
final class JoiningDataSource implements DataSource {
  /** The classes by which a data source says that it stands in front of others. They are named, since Spring may be absent. */
  private static final Set<String> NOT_POOLS =
      Set.of("org.springframework.jdbc.datasource.DelegatingDataSource", "org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource");

  /** The packages of the data sources that are known to give every thread the same kind of connection. */
  private static final Set<String> POOLS = Set.of("org.postgresql.", "com.zaxxer.hikari.", "org.apache.commons.dbcp", "org.apache.tomcat.", "com.mchange.",
      "io.agroal.", "org.jboss.as.connector.", "org.jboss.jca.", "com.alibaba.druid.pool.DruidDataSource", "org.vibur.", "oracle.ucp.");

  static final long LEASE_NANOS = 100_000_000;

  /** When each of the driver's connections was last asked where it leads. */
  private final Map<BaseConnection, Long> checked = Collections.synchronizedMap(new WeakHashMap<>());

  private final Agent agent;
  private final DataSource plain;

  JoiningDataSource(Agent agent, DataSource plain, Predicate<Object> vouchedFor) {
    for (Class<?> type = plain.getClass(); type != null; type = type.getSuperclass()) {
      if (NOT_POOLS.contains(type.getName())) {
        throw new IllegalArgumentException("a " + type.getSimpleName() + " may depend on its caller's thread, and a transaction's connection is taken on another: "
            + "lend the pool itself, and put the " + plain.getClass().getName() + " around the result");
      }
    }
    if (overridesGetConnection(plain)) {
      throw new IllegalArgumentException(plain.getClass().getName() + " overrides its pool's getConnection, which may depend on its caller's thread, "
          + "and a transaction's connection is taken on another: lend the pool itself, and choose a tenant with SET LOCAL");
    }
    if (!isKnownPool(plain) && !vouchedFor.test(plain)) {
      throw new IllegalArgumentException(plain.getClass().getName() + " is no pool that Keelwright knows, and a transaction's connection is taken on another thread "
          + "than its handler's: lend the pool itself, or if this depends on no thread-local, say so with lend(pool, size, given -> given == pool)");
    }
    this.agent = agent;
    this.plain = plain;
  }

  private static boolean isKnownPool(DataSource pool) {
    return implementers(pool).allMatch(type -> POOLS.stream().anyMatch(type.getName()::startsWith));
  }

  /** A pool's own classes share a package, so a second one that implements the method is the application's. */
  private static boolean overridesGetConnection(DataSource pool) {
    return implementers(pool).map(Class::getPackageName).distinct().count() > 1;
  }

  private static Stream<Class<?>> implementers(DataSource pool) {
    return Stream.<Class<?>>iterate(pool.getClass(), Objects::nonNull, Class::getSuperclass)
        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
        .filter(method -> method.getName().equals("getConnection") && method.getParameterCount() == 0 && !Modifier.isAbstract(method.getModifiers()))
        .map(Method::getDeclaringClass);
  }

  @Override
  public Connection getConnection() throws SQLException {
    Scope scope = GuardedConnection.scopeOrOutside();
    if (scope == null) {
      agent.checkNotRefused();
      checkNotRequestAtShard();
      return forOutside(plain.getConnection());
    } else if (scope.agent != agent) {
      throw GuardedConnection.refuse(scope, "this data source is of another Keelwright than the current transaction");
    }
    return new JoinedConnection(scope, new Turns(scope)).wrapper;
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    if (GuardedConnection.scopeOrOutside() != null) {
      throw GuardedConnection.refuse(null, "a Keelwright transaction has one connection, as the pool's own user: use SET LOCAL ROLE");
    }
    agent.checkNotRefused();
    checkNotRequestAtShard();
    return forOutside(plain.getConnection(user, password));
  }

  private Connection forOutside(Connection taken) throws SQLException {
    try {
      checkStore(taken);
      runFirst(taken, agent.awaitGuard);
    } catch (SQLException e) {
      try (taken) {
        throw e;
      }
    }
    return new OutsideConnection(agent, taken, checked).wrapper;
  }

  /** Fails unless a connection has just been found to lead to the agent's primary. */
  private void checkStore(Connection taken) throws SQLException {
    BaseConnection driver = taken.unwrap(BaseConnection.class);
    long asked = System.nanoTime();
    Long last = checked.get(driver);
    if (last != null && asked - last < LEASE_NANOS) {
      return;
    }
    try {
      if (last == null) {
        keepSetup(driver);
      }
      runFirst(taken, agent.checkStore());
    } catch (SQLException e) {
      driver.close(); // so that its pool makes another, which may reach the new primary
      throw e;
    }
    checked.put(driver, asked);
  }

  /**
   * With auto-commit off, a pool may leave a new connection's settings in an open transaction. They are committed here,
   * so that the check's snapshot does not become the application's. Writes are left for the application to end.
   */
  private static void keepSetup(BaseConnection driver) throws SQLException {
    if (driver.getAutoCommit() || driver.getTransactionState() != TransactionState.OPEN) {
      return;
    }
    try (var statement = driver.createStatement(); var unwritten = statement.executeQuery("SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NULL")) {
      if (unwritten.next() && unwritten.getBoolean(1)) {
        driver.commit();
      }
    }
  }

  /** Runs a statement of the agent's, and undoes that alone: a transaction that was open stays so. */
  private static void runFirst(Connection taken, String sql) throws SQLException {
    if (sql.isEmpty()) {
      return;
    }
    BaseConnection driver = taken.unwrap(BaseConnection.class);
    if (driver.getTransactionState() == TransactionState.IDLE) {
      try (var statement = taken.createStatement()) {
        statement.execute(sql);
        if (!taken.getAutoCommit()) {
          driver.rollback();
        }
      }
      return;
    }
    try (var statement = driver.createStatement()) { // a pool that saw a statement would roll everything back at the connection's return
      statement.execute("SAVEPOINT keelwright_check; " + sql + "; ROLLBACK TO keelwright_check; RELEASE keelwright_check");
    } catch (SQLException e) {
      driver.close(); // since its setup may be lost with the transaction
      throw e;
    }
  }

  /** A request with no ticket has no key, so its rows may be another shard's. */
  private void checkNotRequestAtShard() throws SQLException {
    if (agent.isShard && Place.CURRENT.get() instanceof Outside outside && outside.isRequest) {
      throw GuardedConnection.refuse(null, "nothing was done, since this database is one shard of its service, "
          + "and this request has no key to show that its rows are here: have the caller make it inside run, "
          + "with Keelwright.by; for a local table, or this shard's rows alone, use Scope.outside");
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
