package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.transaction.support.TransactionTemplate;

/** A connection through the agent must do what one from the application's own pool does, or fail. */
class DataSourceTest {
  private final JdbcTemplate plain = new JdbcTemplate(Cluster.database("desk"));
  private Keelwright keelwright;

  @BeforeEach
  void connect() throws IOException {
    keelwright = Cluster.connect("desk");
    plain.execute("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts AS SELECT 1 AS id, 1000 AS balance");
  }

  @AfterEach
  void close() {
    keelwright.close();
  }

  private long balance() {
    return plain.queryForObject("SELECT balance FROM accounts", Long.class);
  }

  private static void deposit(JdbcTemplate jdbc) {
    long balance = jdbc.queryForObject("SELECT balance FROM accounts WHERE id = ? FOR UPDATE", Long.class, 1);
    jdbc.update("UPDATE accounts SET balance = ? WHERE id = 1", balance + 1);
  }

  @Test
  void aPreparedStatementReadsTheRightValueAfterAColumnIsWidened() {
    var jdbc = new JdbcTemplate(keelwright.dataSource(Cluster.database("desk")));
    for (int i = 0; i < 10; i++) { // the driver prepares a statement at the server on its fifth use
      assertTrue(Cluster.commits(keelwright, () -> deposit(jdbc)));
    }
    plain.execute("ALTER TABLE accounts ALTER balance TYPE bigint");
    assertEquals(Cluster.commits(keelwright, () -> deposit(jdbc)) ? 1011 : 1010, balance());
  }

  @Test
  void controlAPreparedStatementReadsTheRightValueFromTheServerItself() throws Exception {
    try (var connection = Cluster.database("desk").getConnection()) {
      var jdbc = new JdbcTemplate(new SingleConnectionDataSource(connection, true));
      for (int i = 0; i < 10; i++) {
        deposit(jdbc);
      }
      plain.execute("ALTER TABLE accounts ALTER balance TYPE bigint");
      deposit(jdbc);
      assertEquals(1011, balance());
    }
  }

  @Test
  void aPoolsAutosaveKeepsWhatCameBeforeAFailedStatement() throws Exception {
    var saving = (PGSimpleDataSource) Cluster.database("desk");
    saving.setAutosave(AutoSave.ALWAYS);
    DataSource database = keelwright.dataSource(saving);
    Callable<Void> deposit = () -> {
      try (var connection = database.getConnection(); var statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.execute("UPDATE accounts SET balance = balance + 1");
        assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0"));
        connection.commit();
        return null;
      }
    };
    deposit.call(); // a control
    keelwright.run(new Options().withReadYourWrites(), transaction -> deposit.call());
    assertEquals(1002, balance());
  }

  @Test
  void aResultSetFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    plain.execute("ALTER TABLE accounts ADD PRIMARY KEY (id)");
    try (var connection = keelwright.dataSource(Cluster.database("desk")).getConnection();
        var statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
        var row = statement.executeQuery("SELECT id, balance FROM accounts")) {
      row.next();
      row.updateInt("balance", 0);
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.updateRow()));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.deleteRow()));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.getStatement().execute("DELETE FROM accounts")));
      keelwright.run(transaction -> assertEquals(1, row.getInt("id"))); // it can still be read there
      assertEquals(1000, balance());
      row.updateRow(); // a control
      assertEquals(0, balance());
    }
  }

  @Test
  void aRefcursorFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    try (var connection = keelwright.dataSource(Cluster.database("desk")).getConnection(); var statement = connection.createStatement()) {
      statement.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 7");
      var row = statement.executeQuery("SELECT 'held'::refcursor");
      row.next();
      var cursor = (ResultSet) row.getObject(1);
      assertTrue(cursor.next());
      assertEquals(7, cursor.getInt(1));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> cursor.getStatement().execute("DELETE FROM accounts")));
      assertEquals(1000, balance());
    }
  }

  @Test
  void anArrayFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    try (var connection = keelwright.dataSource(Cluster.database("desk")).getConnection(); var statement = connection.createStatement()) {
      var row = statement.executeQuery("SELECT ARRAY[1]");
      row.next();
      var elements = row.getArray(1).getResultSet();
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
        elements.getStatement().execute("UPDATE accounts SET balance = 0");
        throw new DeclineException("no");
      }));
      assertThrows(AssertionError.class, () -> assertEquals(1000, balance()), "known bug lang-124 no longer shows: remove this mark");
    }
  }

  @Test
  void abortingAConnectionWithItsTransactionOpenIsRefusedClearly() throws Exception {
    DataSource database = keelwright.dataSource(Cluster.database("desk"));
    var aborted = assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
      try (var connection = database.getConnection()) {
        connection.setAutoCommit(false);
        connection.createStatement().execute("UPDATE accounts SET balance = 0");
        connection.abort(Runnable::run);
      }
    }));
    assertTrue(aborted.getMessage().contains("a connection was aborted"), aborted.getMessage());
    assertEquals(1000, balance());
  }

  /** Has two withdrawals of the whole balance both read it before either writes, and returns how many succeed. */
  private int withdrawTwice(boolean joined) {
    var serializable = (PGSimpleDataSource) Cluster.database("desk");
    serializable.setOptions("-c default_transaction_isolation=serializable"); // as a pool's own setting does
    DataSource database = keelwright.dataSource(serializable);
    var jdbc = new JdbcTemplate(database);
    var bothHaveRead = new CountDownLatch(2);
    Runnable withdraw = () -> new TransactionTemplate(new DataSourceTransactionManager(database)).execute(unused -> {
      long balance = jdbc.queryForObject("SELECT balance FROM accounts", Long.class);
      bothHaveRead.countDown();
      await(bothHaveRead);
      if (balance < 1000) {
        throw new DeclineException("no funds");
      }
      return jdbc.update("UPDATE accounts SET balance = balance - 1000");
    });
    var both = List.of(attempt(withdraw, joined), attempt(withdraw, joined));
    return (int) both.stream().filter(CompletableFuture::join).count();
  }

  private CompletableFuture<Boolean> attempt(Runnable code, boolean joined) {
    return CompletableFuture.supplyAsync(() -> {
      if (joined) {
        return Cluster.commits(keelwright, code);
      }
      code.run();
      return true;
    }, task -> new Thread(task).start()).exceptionally(refused -> false);
  }

  private static void await(CountDownLatch latch) {
    try {
      latch.await(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aSerializableDataSourceIsHonouredOrRefused() {
    int paid = withdrawTwice(true);
    assertTrue(paid <= 1, paid + " withdrawals committed, and the balance is " + balance());
  }

  @Test
  void controlASerializableDataSourceOutsideATransaction() {
    assertEquals(1, withdrawTwice(false));
  }

  @Test
  void aReadOnlyPoolCannotWrite() {
    var database = keelwright.dataSource(new DelegatingDataSource(Cluster.database("desk")) {
      @Override
      public Connection getConnection() throws SQLException {
        Connection connection = super.getConnection();
        connection.setReadOnly(true);
        return connection;
      }
    });
    var jdbc = new JdbcTemplate(database);
    var transaction = new TransactionTemplate(new DataSourceTransactionManager(database));
    assertTrue(Cluster.commits(keelwright, () -> transaction.execute(unused -> jdbc.queryForList("SELECT * FROM accounts"))));
    assertEquals(false, Cluster.commits(keelwright, () -> transaction.execute(unused -> jdbc.update("UPDATE accounts SET balance = 0"))));
    assertEquals(1000, balance());
  }

  @Test
  void eachCallerGetsTheSettingsThatTheDataSourceGivesIt() {
    plain.execute("CREATE ROLE clerk; CREATE SCHEMA north AUTHORIZATION clerk; CREATE SCHEMA south AUTHORIZATION clerk");
    var tenant = new AtomicReference<String>();
    var jdbc = new JdbcTemplate(keelwright.dataSource(new DelegatingDataSource(Cluster.database("desk")) {
      @Override
      public Connection getConnection() throws SQLException {
        Connection connection = super.getConnection();
        connection.setSchema(tenant.get());
        connection.createStatement().execute("SET timezone = 'Asia/Tokyo'; SET ROLE clerk");
        return connection;
      }
    }));
    for (String name : List.of("north", "south", "north")) {
      tenant.set(name);
      keelwright.run(t -> assertEquals(name + " clerk Asia/Tokyo",
          jdbc.queryForObject("SELECT concat_ws(' ', current_schema, current_user, current_setting('timezone'))", String.class)));
    }
  }

  @Test
  void aConnectionOfAnotherTransactionCannotBeUsed() {
    keelwright.run(t -> {
      try (Connection anothers = t.connection()) {
        assertEquals(false, CompletableFuture.supplyAsync(() -> Cluster.commits(keelwright,
            () -> new JdbcTemplate(new SingleConnectionDataSource(anothers, true)).update("INSERT INTO notes VALUES ('escaped')")), task -> new Thread(task).start()).join());
      }
    });
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }

  /** Returns a data source that runs a statement on each connection, as a pool's own set-up does. */
  private DataSource settingUp(Supplier<String> statement) {
    return keelwright.dataSource(pool(statement));
  }

  private static DataSource pool(Supplier<String> statement) {
    return new DelegatingDataSource(Cluster.database("desk")) {
      @Override
      public Connection getConnection() throws SQLException {
        Connection connection = super.getConnection();
        connection.createStatement().execute(statement.get());
        return connection;
      }
    };
  }

  @Test
  void aMadeUpSettingThatOnlyTheApplicationsSqlNamesIsObeyed() {
    var jdbc = new JdbcTemplate(settingUp(() -> "SET app.region = 'north'; SET app.desk = 'front'"));
    assertTrue(Cluster.commits(keelwright, () -> {
      jdbc.update("INSERT INTO notes VALUES (concat(current_setting('app.region', true), current_setting('app.unset', true)))");
      jdbc.update("INSERT INTO notes VALUES (concat(current_setting(?, true)))", "app.desk");
    }));
    assertEquals(List.of("front", "north"), Cluster.takeNotes("desk"));
  }

  @Test
  void aMadeUpSettingWhoseNameIsComputedIsObeyedOrRefused() {
    var jdbc = new JdbcTemplate(settingUp(() -> "SET app.region = 'north'"));
    boolean committed = Cluster.commits(keelwright, () -> jdbc.update("INSERT INTO notes VALUES (concat(current_setting('app.' || 'region', true)))"));
    assertEquals(committed ? List.of("north") : List.of(), Cluster.takeNotes("desk"));
  }

  @Test
  void aMadeUpSettingWhoseNameAFunctionComputesIsRefusedUntilItIsDeclared() {
    String note = "INSERT INTO notes VALUES (concat(setting('region')))";
    DataSource pool = pool(() -> "SET app.region = 'north'");
    plain.execute("CREATE FUNCTION setting(name text) RETURNS text LANGUAGE sql AS $$SELECT current_setting('app.' || name, true)$$");
    try {
      assertEquals(false, Cluster.commits(keelwright, () -> new JdbcTemplate(keelwright.dataSource(pool)).update(note)));
      assertTrue(Cluster.commits(keelwright, () -> new JdbcTemplate(keelwright.dataSource(pool, new Properties(), Set.of("app.region"))).update(note)));
      assertEquals(List.of("north"), Cluster.takeNotes("desk"));
    } finally {
      plain.execute("DROP FUNCTION setting");
    }
  }

  @Test
  void settingsForEachCallerDoNotUseUpTheConnections() throws Exception {
    var caller = new AtomicInteger();
    DataSource database = settingUp(() -> "SET search_path = caller" + caller.incrementAndGet());
    var physical = new ArrayList<Connection>();
    for (int i = 0; i < 100; i++) {
      keelwright.run(t -> {
        try (Connection connection = database.getConnection()) {
          physical.add(connection.createArrayOf("int", new Integer[0]).getResultSet().getStatement().getConnection());
        }
      });
    }
    int open = 0;
    for (Connection connection : physical) {
      open += connection.isClosed() ? 0 : 1;
    }
    assertTrue(open <= 64, open + " connections to the agent are open");
  }
}
