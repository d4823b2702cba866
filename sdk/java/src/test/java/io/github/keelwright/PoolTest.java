package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.sql.SQLException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.IsolationLevelDataSourceRouter;
import org.springframework.transaction.support.TransactionTemplate;

/** A transaction runs in a session of the application's own pool, so it has all that the pool set up, and leaves that as it was. */
class PoolTest {
  private final JdbcTemplate plain = new JdbcTemplate(Cluster.database("desk"));
  private final HikariDataSource pool = Cluster.pool("desk");
  private Keelwright keelwright;
  private DataSource database;
  private JdbcTemplate jdbc;

  @BeforeEach
  void connect() throws IOException {
    pool.setMaximumPoolSize(1);
    keelwright = Cluster.connect("desk");
    database = keelwright.lend(pool);
    jdbc = new JdbcTemplate(database);
  }

  @AfterEach
  void close() {
    keelwright.close();
    pool.close();
  }

  private String value(String expression) {
    return jdbc.queryForObject("SELECT " + expression, String.class);
  }

  /** Checks that an expression has a value in a transaction, and outside before and after it. */
  private void givesEverywhere(String want, String expression) {
    assertEquals(want, Scope.outside(() -> value(expression)));
    keelwright.run(t -> assertEquals(want, value(expression)));
    assertEquals(want, Scope.outside(() -> value(expression)));
  }

  private void makeClerk() {
    plain.execute("""
        DO $$ BEGIN CREATE ROLE clerk; EXCEPTION WHEN duplicate_object THEN NULL; END $$;
        GRANT USAGE ON SCHEMA desk TO clerk; GRANT ALL ON ALL TABLES IN SCHEMA desk TO clerk""");
  }

  @Test
  void aPoolsRoleSchemaAndTimeZoneAreObeyed() {
    makeClerk();
    plain.execute("CREATE SCHEMA east AUTHORIZATION clerk");
    pool.setConnectionInitSql("SET search_path = east, desk; SET timezone = 'Asia/Tokyo'; SET ROLE clerk");
    givesEverywhere("east clerk Asia/Tokyo", "concat_ws(' ', current_schema, current_user, current_setting('timezone'))");
  }

  /** With auto-commit off, HikariCP leaves a new connection's setup in an open transaction. */
  @Test
  void aSetupThatThePoolHasNotCommittedIsKept() {
    plain.execute("CREATE SCHEMA tenant");
    pool.setAutoCommit(false);
    pool.setSchema("tenant");
    pool.setConnectionInitSql("SET app.region = 'north'");
    Scope.outside(() -> jdbc.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")); // which fails if the check has left a snapshot
    String setup = "concat_ws(' ', current_schema, current_setting('app.region', true))";
    assertEquals("tenant north", Scope.outside(() -> value(setup)));
    var transaction = new TransactionTemplate(Cluster.transactions(database));
    keelwright.run(t -> assertEquals("tenant north", transaction.execute(unused -> value(setup))));
  }

  @Test
  void writesThatTheCheckFindsOpenAreNeitherCommittedNorUndone() {
    pool.setAutoCommit(false);
    pool.setConnectionInitSql("INSERT INTO notes VALUES ('open')");
    Scope.outside(() -> jdbc.execute((Connection connection) -> {
      assertEquals(List.of(), plain.queryForList("SELECT note FROM notes"));
      connection.commit();
      return null;
    }));
    assertEquals(List.of("open"), Cluster.takeNotes("desk"));
  }

  @Test
  void aPoolIsCheckedThoughItsSetupIsOpen() {
    ((PGSimpleDataSource) pool.getDataSource()).setDatabaseName("template1");
    pool.setAutoCommit(false);
    pool.setConnectionInitSql("CREATE TEMPORARY TABLE scratch ()");
    var e = assertThrows(RuntimeException.class, () -> Scope.outside(() -> value("1")));
    assertTrue(e.getCause().getMessage().contains("another server or database"), e.toString());
  }

  @Test
  void aMadeUpSettingIsObeyedHoweverItIsNamed() {
    pool.setConnectionInitSql("SET app.region = 'north'; SET app.desk = 'front'");
    plain.execute("CREATE FUNCTION setting(name text) RETURNS text LANGUAGE sql AS $$SELECT current_setting('app.' || name, true)$$");
    keelwright.run(t -> {
      jdbc.update("INSERT INTO notes VALUES (concat(current_setting('app.region', true), current_setting('app.unset', true)))");
      jdbc.update("INSERT INTO notes VALUES (concat(current_setting(?, true)))", "app.desk");
      jdbc.update("INSERT INTO notes VALUES (concat(current_setting('app.' || 'region', true)))");
      jdbc.update("INSERT INTO notes VALUES (concat(setting('region')))");
    });
    assertEquals(List.of("front", "north", "north", "north"), Cluster.takeNotes("desk"));
  }

  @Test
  void theSettingOfANewExtensionThatThePoolsRoleMayNotCallIsObeyed() {
    makeClerk();
    plain.execute("""
        CREATE EXTENSION pg_trgm SCHEMA desk; REVOKE EXECUTE ON FUNCTION similarity_op, show_limit, set_limit FROM PUBLIC;
        CREATE FUNCTION alike() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT ('rotterdam' % 'rotterdan')::text$$""");
    assertEquals("true", plain.queryForObject("SELECT alike()", String.class)); // a control
    pool.setConnectionInitSql("SET pg_trgm.similarity_threshold = 0.99; SET ROLE clerk");
    givesEverywhere("false", "alike()");
  }

  @Test
  void aResetInARoutineGivesThePoolsValue() {
    ((PGSimpleDataSource) pool.getDataSource()).setOptions("-c app.zone=east");
    plain.execute("""
        CREATE FUNCTION zone_after_reset(setter text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          SET LOCAL app.zone = 'west';
          EXECUTE format('SELECT %I(''app.zone'', $1, $2)', setter) USING NULL::text, true;
          RETURN current_setting('app.zone');
        END $$""");
    givesEverywhere("east", "zone_after_reset('set_config')");
  }

  @Test
  void aSettingThatOnlyAnotherPoolHasIsNull() throws IOException {
    try (Keelwright other = Cluster.connect("desk"); HikariDataSource its = Cluster.pool("desk")) {
      its.setConnectionInitSql("SET app.area = 'north'");
      var theirs = new JdbcTemplate(other.lend(its));
      other.run(t -> assertEquals("north", theirs.queryForObject("SELECT current_setting('app.area')", String.class)));
    }
    givesEverywhere("system", "coalesce(current_setting('app.area', true), 'system')");
  }

  @Test
  void aPoolForAnotherDatabaseIsRefused() {
    plain.execute("CREATE DATABASE another");
    pool.setMinimumIdle(1); // or HikariCP does not replace the loan's connection for a caller who is already waiting
    var another = (PGSimpleDataSource) pool.getDataSource();
    another.setDatabaseName("another");
    var theirs = new JdbcTemplate(another);
    theirs.execute("CREATE SCHEMA desk; CREATE TABLE notes (note text)");
    var e = assertThrows(AbortedException.class, () -> keelwright.run(t -> jdbc.update("INSERT INTO notes VALUES ('lost')")));
    assertTrue(e.getMessage().contains("another server or database"), e.getMessage());
    var ordinary = assertThrows(RuntimeException.class, () -> Scope.outside(() -> value("1")));
    assertTrue(ordinary.getCause().getMessage().contains("another server or database"), ordinary.toString());
    assertEquals(List.of(), theirs.queryForList("SELECT note FROM notes"));
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }

  @Test
  void aReadOnlyPoolCannotWrite() {
    pool.setReadOnly(true);
    var transaction = new TransactionTemplate(Cluster.transactions(database));
    assertTrue(Cluster.commits(keelwright, () -> transaction.execute(unused -> jdbc.queryForList("SELECT * FROM notes"))));
    assertFalse(Cluster.commits(keelwright, () -> transaction.execute(unused -> jdbc.update("INSERT INTO notes VALUES ('written')"))));
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }

  @Test
  void aDataSourceThatMayDependOnItsCallerIsNotTakenForAPool() throws IOException {
    try (Keelwright other = Cluster.connect("desk")) {
      var byTenant = new HikariDataSource() {
        @Override
        public Connection getConnection() throws SQLException {
          return pool.getConnection(); // and a real one would set it up for the thread's tenant
        }
      };
      var wrapper = (DataSource) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {DataSource.class}, (self, method, args) -> method.invoke(pool, args));
      for (DataSource choosing : List.of(new DelegatingDataSource(pool), new IsolationLevelDataSourceRouter(), byTenant, wrapper)) {
        assertTrue(assertThrows(IllegalArgumentException.class, () -> other.lend(choosing)).getMessage().contains("the pool itself"));
      }
      other.lend(wrapper, 1, given -> given == wrapper);
    }
    assertThrows(IllegalStateException.class, () -> keelwright.lend(pool));
  }

  @Test
  void eachCallerGetsTheLocalSettingsThatItAsksFor() {
    var tenant = new AtomicReference<String>();
    var transaction = new TransactionTemplate(Cluster.transactions(database));
    for (String name : List.of("north", "south", "north")) {
      tenant.set(name);
      keelwright.run(t -> {
        assertEquals(name, transaction.execute(unused -> {
          jdbc.queryForObject("SELECT set_config(?, ?, true)", String.class, "app.tenant", tenant.get());
          return value("current_setting('app.' || 'tenant')");
        }));
        assertEquals("", value("current_setting('app.' || 'tenant')"));
      });
    }
    assertFalse(Cluster.commits(keelwright, () -> jdbc.execute((Connection connection) -> {
      assertThrows(java.sql.SQLException.class, () -> connection.setSchema("north"));
      return null;
    })));
  }

  @Test
  void transactionsUseOnlyThePoolsConnectionsAndLeaveThemAsTheyWere() {
    pool.setAutoCommit(false);
    String settings = "string_agg(name || '=' || setting, ' ' ORDER BY name) FROM pg_settings WHERE name NOT LIKE 'plpgsql.%'";
    String before = Scope.outside(() -> value(settings));
    var sessions = new HashSet<String>();
    for (int i = 0; i < 100; i++) {
      boolean commit = i % 2 == 0;
      assertEquals(commit, Cluster.commits(keelwright, () -> {
        sessions.add(new TransactionTemplate(Cluster.transactions(database)).execute(unused -> value("pg_backend_pid()")));
        if (!commit) {
          throw new DeclineException("no");
        }
      }));
    }
    assertEquals(List.of(Scope.outside(() -> value("pg_backend_pid()"))), List.copyOf(sessions));
    assertEquals(before, Scope.outside(() -> value(settings)));
    assertFalse(Scope.outside(() -> jdbc.execute(Connection::getAutoCommit)));
  }
}
