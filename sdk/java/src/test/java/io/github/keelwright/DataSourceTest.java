package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.Array;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.transaction.support.TransactionTemplate;

/** A connection inside a transaction must do what one from the application's own pool does, or fail. */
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
    var jdbc = new JdbcTemplate(keelwright.lend(Cluster.database("desk")));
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
    DataSource database = keelwright.lend(saving);
    Callable<Void> deposit = () -> {
      try (var connection = database.getConnection(); var statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.execute("UPDATE accounts SET balance = balance + 1");
        assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0"));
        connection.commit();
        return null;
      }
    };
    Scope.outside(deposit::call); // a control
    keelwright.run(new Options().withReadYourWrites(), transaction -> deposit.call());
    assertEquals(1002, balance());
  }

  /** Inserts a thousand accounts in a batch that the driver sends in several pieces, and returns the counts that it reports when a late one fails. */
  private static int[] failLateInABatch(Connection connection) throws SQLException {
    try (var insert = connection.prepareStatement("INSERT INTO accounts VALUES (2, 1 / ?)")) {
      for (int i = 0; i < 1000; i++) {
        insert.setInt(1, 900 - i);
        insert.addBatch();
      }
      return assertThrows(BatchUpdateException.class, insert::executeBatch).getUpdateCounts();
    }
  }

  @Test
  void aTransactionDoesNotCommitWithoutTheRowsThatABatchWouldHaveKept() {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    var e = assertThrows(AbortedException.class, () -> keelwright.run(transaction -> failLateInABatch(database.getConnection())));
    assertTrue(e.reason().contains("a batch failed"), e.reason());
  }

  @Test
  void aBatchThatFailsInADatabaseTransactionReportsWhatItDoesOutside() throws Exception {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    Callable<int[]> attempt = () -> {
      try (var connection = database.getConnection()) {
        connection.setAutoCommit(false);
        int[] counts = failLateInABatch(connection);
        connection.rollback();
        return counts;
      }
    };
    int[] outside = Scope.outside(() -> { return attempt.call(); });
    keelwright.run(transaction -> assertArrayEquals(outside, attempt.call()));
  }

  @Test
  void aMapperIsNotToldOfACommitUnlessItsSharedCacheIsSaidToBeOff() {
    var off = new ArrayList<Object>();
    DataSource database = keelwright.lend(Cluster.database("desk"), 10, off::contains);
    TransactionFunction deposit = transaction -> {
      try (var connection = database.getConnection(); var statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.execute("UPDATE accounts SET balance = balance + 1");
        org.hibernate.StandIn.commit(connection);
      }
    };
    var e = assertThrows(AbortedException.class, () -> keelwright.run(deposit));
    assertTrue(e.reason().contains("SharedCache.HIBERNATE"), e.reason());
    var loading = assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
      try (var connection = database.getConnection()) {
        org.hibernate.StandIn.load(connection);
      }
    }));
    assertTrue(loading.reason().contains("SharedCache.HIBERNATE"), loading.reason());
    off.add(SharedCache.HIBERNATE);
    keelwright.run(new Options().withReadYourWrites(), deposit);
    assertEquals(1001, balance());
  }

  @Test
  void aMapperTakesNoIdsFromACounterThatAnAbortWouldSetBack() {
    DataSource database = keelwright.lend(Cluster.database("desk"), 10, hook -> hook == SharedCache.HIBERNATE);
    java.util.function.Consumer<String> generate = sql -> keelwright.run(transaction -> {
      try (var connection = database.getConnection()) {
        org.hibernate.id.Generator.run(connection, sql);
      }
    });
    generate.accept("SELECT 1"); // a control, as for a sequence
    var e = assertThrows(AbortedException.class, () -> generate.accept("update accounts set balance = balance + 50"));
    assertTrue(e.reason().contains("use a sequence"), e.reason());
  }

  @Test
  void anUpdateThatReadsGeneratedColumnsBackIsNotTakenForACounter() {
    DataSource database = keelwright.lend(Cluster.database("desk"), 10, hook -> hook == SharedCache.HIBERNATE);
    long before = balance();
    keelwright.run(new Options().withReadYourWrites(), transaction -> {
      try (var connection = database.getConnection()) {
        org.hibernate.id.insert.Delegate.update(connection, "update accounts set balance = balance + 50");
      }
    });
    assertEquals(before + 50, balance());
  }

  @Test
  void aFunctionThatMayHaveKeptAnEntityIsNotCalledAgain() {
    var allowed = new ArrayList<Object>(java.util.List.of(SharedCache.HIBERNATE));
    DataSource database = keelwright.lend(Cluster.database("desk"), 10, allowed::contains);
    int[] calls = {0};
    TransactionFunction loseOnce = transaction -> {
      try (var connection = database.getConnection()) {
        org.hibernate.StandIn.load(connection);
      }
      if (++calls[0] == 1) {
        throw new ConflictException("another holds the row");
      }
    };
    var e = assertThrows(AbortedException.class, () -> keelwright.run(loseOnce));
    assertTrue(e.reason().contains("SharedCache.ENTITIES"), e.reason());
    assertEquals(1, calls[0]);
    allowed.add(SharedCache.ENTITIES);
    calls[0] = 0;
    keelwright.run(loseOnce);
  }

  @Test
  void aWriteStaysIfOnlyTheDriverFindsFaultWithIt() throws Exception {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    Scope.Action<SQLException> deposit = () -> {
      try (var connection = database.getConnection(); var statement = connection.createStatement()) {
        assertThrows(SQLException.class, () -> statement.executeQuery("UPDATE accounts SET balance = balance + 1"));
        assertThrows(SQLException.class, () -> statement.executeUpdate("UPDATE accounts SET balance = balance + 10 RETURNING id"));
      }
    };
    Scope.outside(deposit); // a control
    keelwright.run(new Options().withReadYourWrites(), transaction -> deposit.run());
    assertEquals(1022, balance());
  }

  /** Runs a test outside any transaction, with an updatable statement from there. */
  private void withEarlierStatement(ThrowingConsumer<Statement> test) throws SQLException {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    Scope.outside(() -> {
      try (var connection = database.getConnection(); var statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
        assertDoesNotThrow(() -> test.accept(statement));
      }
    });
  }

  @Test
  void aResultSetFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    plain.execute("ALTER TABLE accounts ADD PRIMARY KEY (id)");
    withEarlierStatement(statement -> {
      var row = statement.executeQuery("SELECT id, balance FROM accounts");
      row.next();
      row.updateInt("balance", 0);
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.updateRow()));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.deleteRow()));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> row.getStatement().execute("DELETE FROM accounts")));
      keelwright.run(transaction -> assertEquals(1, row.getInt("id"))); // it can still be read there
      assertEquals(1000, balance());
      row.updateRow(); // a control
      assertEquals(0, balance());
    });
  }

  @Test
  void aRefcursorFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    withEarlierStatement(statement -> {
      statement.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 7");
      var row = statement.executeQuery("SELECT 'held'::refcursor");
      row.next();
      var cursor = (ResultSet) row.getObject(1);
      assertTrue(cursor.next());
      assertEquals(7, cursor.getInt(1));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> cursor.getStatement().execute("DELETE FROM accounts")));
      assertEquals(1000, balance());
    });
  }

  @Test
  void anArrayFromBeforeTheTransactionCannotWriteWithinIt() throws Exception {
    withEarlierStatement(statement -> {
      var row = statement.executeQuery("SELECT ARRAY[1]");
      row.next();
      for (Array array : List.of(row.getArray(1), (Array) row.getObject(1))) {
        var elements = array.getResultSet();
        assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
          elements.getStatement().execute("UPDATE accounts SET balance = 0");
          throw new DeclineException("no");
        }));
        assertEquals(1000, balance());
      }
    });
  }

  @Test
  void aLargeObjectFromBeforeTheTransactionCannotBeWrittenWithinIt() throws Exception {
    withEarlierStatement(statement -> {
      statement.getConnection().setAutoCommit(false);
      var row = statement.executeQuery("SELECT lo_from_bytea(0, 'a')");
      row.next();
      var blob = row.getBlob(1);
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> blob.setBytes(1, new byte[] {'b'})));
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> statement.getConnection().commit()));
      assertEquals('a', blob.getBytes(1, 1)[0]);
    });
  }

  /** Uses the calls of JDBC that the library carries out itself, or must follow, and returns all that they give. */
  private static List<Object> exercise(DataSource database) throws SQLException {
    var got = new ArrayList<Object>();
    Array kept;
    try (var connection = database.getConnection(); var statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
        var add = connection.prepareStatement("UPDATE accounts SET balance = balance + cardinality(?::int[])");
        var call = connection.prepareCall("{? = call abs(?)}")) {
      got.add(assertThrows(SQLException.class, connection::commit).getSQLState());
      got.addAll(List.of(statement.execute("BEGIN"), statement.getUpdateCount(), statement.getMoreResults(), statement.getUpdateCount()));
      add.setArray(1, connection.createArrayOf("int", new Integer[] {1, 2}));
      got.addAll(List.of(add.executeUpdate(), statement.executeUpdate("ROLLBACK")));
      connection.setAutoCommit(false);
      add.addBatch();
      add.setObject(1, connection.createArrayOf("int", new Integer[] {1, 2, 3}));
      add.addBatch();
      got.addAll(List.of(Arrays.toString(add.executeBatch()), add.executeBatch().length));
      var mark = connection.setSavepoint("a \"mark\"");
      got.add(assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0")).getClass());
      connection.rollback(mark);
      connection.releaseSavepoint(mark);
      statement.setFetchSize(1);
      var row = statement.executeQuery("SELECT id, balance FROM accounts");
      row.next();
      row.updateInt("balance", row.getInt("balance") * 2);
      row.updateRow();
      connection.setAutoCommit(true); // which commits
      call.registerOutParameter(1, Types.INTEGER);
      call.setInt(2, -7);
      call.execute();
      statement.setQueryTimeout(5);
      row = statement.executeQuery("SELECT ARRAY[balance] FROM accounts");
      row.next();
      kept = row.getArray(1);
      got.addAll(List.of(call.getInt(1), row.getStatement() == statement, statement.getConnection() == connection, connection.getAutoCommit()));
    }
    got.add(Arrays.toString((Object[]) kept.getArray()));
    return got;
  }

  @Test
  void jdbcGivesTheSameInsideAsOnTheDriverItself() throws Exception {
    plain.execute("ALTER TABLE accounts ADD PRIMARY KEY (id)");
    List<Object> want = exercise(Cluster.database("desk"));
    assertEquals(2010, balance());
    plain.execute("UPDATE accounts SET balance = 1000");
    DataSource database = keelwright.lend(Cluster.database("desk"));
    keelwright.run(new Options().withReadYourWrites(), transaction -> assertEquals(want, exercise(database)));
    assertEquals(2010, balance());
  }

  @Test
  void whatWouldGoRoundTheTransactionIsRefused() {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    List<ThrowingConsumer<Connection>> ways = List.of(c -> c.unwrap(PGConnection.class), c -> {
      var batch = c.createStatement();
      batch.addBatch("COMMIT");
      batch.executeBatch();
    }, c -> c.createStatement().execute("UPDATE accounts SET balance = 1; COMMIT"));
    for (ThrowingConsumer<Connection> way : ways) {
      assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
        Connection connection = database.getConnection();
        connection.createStatement().execute("UPDATE accounts SET balance = 0");
        assertDoesNotThrow(() -> way.accept(connection));
      }));
      assertEquals(1000, balance());
    }
  }

  @Test
  void abortingAConnectionWithItsTransactionOpenIsRefusedClearly() throws Exception {
    DataSource database = keelwright.lend(Cluster.database("desk"));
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

  @Test
  void aStatementWhoseConnectionIsAbortedDoesNotCommit() {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    assertThrows(AbortedException.class, () -> keelwright.run(transaction -> {
      Connection connection = database.getConnection();
      Statement statement = connection.createStatement();
      var slow = CompletableFuture.runAsync(() -> assertDoesNotThrow(() -> statement.execute("UPDATE accounts SET balance = 0 FROM pg_sleep(0.5)")));
      Cluster.eventually("the statement runs", () -> !plain.queryForList("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'").isEmpty());
      connection.abort(Runnable::run);
      slow.exceptionally(cutOff -> null).join();
    }));
    assertEquals(1000, balance());
  }

  @Test
  void aQueryBesideAnOpenTransactionKeepsItsEffectsWhenThatRollsBack() throws Exception {
    plain.execute("CREATE FUNCTION noted() RETURNS int LANGUAGE sql AS $$INSERT INTO notes VALUES ('beside') RETURNING 1$$");
    DataSource database = keelwright.lend(Cluster.database("desk"));
    var jdbc = new JdbcTemplate(database);
    keelwright.run(new Options().withReadYourWrites(), t -> {
      try (var open = database.getConnection()) {
        open.setAutoCommit(false);
        open.createStatement().execute("UPDATE accounts SET balance = 0");
        var beside = CompletableFuture.runAsync(() -> jdbc.queryForList("SELECT noted()"), Scope.propagating(task -> new Thread(task).start()));
        Thread.sleep(15); // for its first run, which is undone
        open.rollback();
        beside.join();
      }
    });
    assertEquals(List.of("beside"), Cluster.takeNotes("desk"));
    assertEquals(1000, balance());
    // PostgreSQL cannot prepare a notification, so the only wrong answer is to commit without it.
    assertThrows(AbortedException.class, () -> keelwright.run(t -> {
      try (var open = database.getConnection()) {
        open.setAutoCommit(false);
        open.createStatement().execute("UPDATE accounts SET balance = 0");
        jdbc.queryForList("SELECT pg_notify('bookings', 'booked')");
        open.rollback();
      }
    }));
  }

  /** Has two withdrawals of the whole balance both read it before either writes, and returns how many succeed. */
  private int withdrawTwice(boolean joined) {
    var serializable = (PGSimpleDataSource) Cluster.database("desk");
    serializable.setOptions("-c default_transaction_isolation=serializable"); // as a pool's own setting does
    DataSource database = keelwright.lend(serializable);
    var jdbc = new JdbcTemplate(database);
    var bothHaveRead = new CountDownLatch(2);
    Runnable withdraw = () -> new TransactionTemplate(Cluster.transactions(database)).execute(unused -> {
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
      Scope.outside(code::run);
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
  void aConnectionOfAnotherTransactionCannotBeUsed() {
    DataSource database = keelwright.lend(Cluster.database("desk"));
    var both = assertThrows(AbortedException.class, () -> keelwright.run(t -> {
      try (Connection anothers = database.getConnection()) {
        assertEquals(false, CompletableFuture.supplyAsync(() -> Cluster.commits(keelwright,
            () -> new JdbcTemplate(new SingleConnectionDataSource(anothers, true)).update("INSERT INTO notes VALUES ('escaped')")), task -> new Thread(task).start()).join());
      }
    }));
    assertTrue(both.reason().contains("that this thread is not in"), both.reason());
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }
}
