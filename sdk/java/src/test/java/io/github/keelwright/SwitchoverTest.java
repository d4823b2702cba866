package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.springframework.jdbc.core.JdbcTemplate;

/** A connection that is already out of the pool notices that its server is no longer the primary. */
class SwitchoverTest {
  private static final String WRITE = "INSERT INTO notes SELECT 'lone' FROM pg_advisory_xact_lock(7)";

  private final JdbcTemplate plain = new JdbcTemplate(Cluster.database("desk"));

  private void setReadOnly(String value) throws Exception {
    plain.execute("ALTER SYSTEM SET default_transaction_read_only = " + value);
    plain.execute("SELECT pg_reload_conf()");
    Cluster.eventually("the server has reloaded", () -> value.equals(plain.queryForObject("SHOW default_transaction_read_only", String.class)));
    Thread.sleep(300); // longer than a lease
  }

  /** Returns once every agent works again, so that the next test finds it so. */
  private void thaw() throws Exception {
    setReadOnly("off");
    for (String service : List.of("desk", "billing", "vessel", "yard")) {
      try (Keelwright keelwright = Cluster.connect(service); HikariDataSource pool = Cluster.pool(service)) {
        var jdbc = new JdbcTemplate(keelwright.lend(pool));
        Cluster.eventually(service + " commits", () -> Cluster.commits(keelwright, () -> jdbc.update("INSERT INTO notes VALUES ('thawed')")));
      }
      Cluster.takeNotes(service);
    }
  }

  private static boolean run(Connection conn, String sql) throws SQLException {
    try (var statement = conn.createStatement()) {
      return statement.execute(sql);
    }
  }

  private static Executable isInDoubt(Executable use) {
    return () -> assertTrue(assertThrows(Exception.class, use).getMessage().contains("may or may not"));
  }

  @Test
  void aConnectionThatIsInUseAnswersNothingOnceItsServerIsFrozen() throws Exception {
    try (Keelwright keelwright = Cluster.connect("desk"); HikariDataSource pool = Cluster.pool("desk")) {
      DataSource database = keelwright.lend(pool);
      Scope.outside(() -> {
        try (Connection reader = database.getConnection(); Connection writer = database.getConnection(); Connection lone = database.getConnection();
            Connection gate = Cluster.database("desk").getConnection()) {
          run(lone, WRITE); // the control
          reader.setAutoCommit(false);
          writer.setAutoCommit(false);
          run(reader, "SELECT 1");
          run(writer, "INSERT INTO notes VALUES ('open')");
          run(gate, "SELECT pg_advisory_lock(7)");
          var waiting = new FutureTask<>(() -> Scope.outside(() -> run(lone, WRITE)));
          new Thread(waiting).start();
          Cluster.eventually("the write waits", () -> !plain.queryForList("SELECT 1 FROM pg_locks WHERE objid = 7 AND NOT granted").isEmpty());
          setReadOnly("on");
          run(gate, "SELECT pg_advisory_unlock(7)");
          assertAll(isInDoubt(() -> run(reader, "SELECT 1")), isInDoubt(writer::commit), isInDoubt(waiting::get));
        }
        return null;
      });
    } finally {
      thaw();
    }
  }
}
