package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import javax.sql.DataSource;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;

/**
 * Real acceptors, and an agent and a schema for each service, shared by all the tests. The script
 * sdk/java/test supplies the keelwright command and a private PostgreSQL server.
 */
final class Cluster {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final Path DIR = Path.of(setting("KEELWRIGHT_TEST_DIR"));

  private static final Deque<Process> PROCESSES = new ArrayDeque<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> PROCESSES.forEach(p -> p.destroyForcibly().onExit().join())));
    try {
      List<String> services = List.of("desk", "billing", "vessel", "yard");
      spawn("dev", command("dev", "--json", "--dir", DIR + "/cluster", "--services", String.join(",", services)));
      eventually("the cluster is up", () -> Files.readString(DIR.resolve("dev.log")).contains("\"acceptors\""));
      for (String service : services) {
        new JdbcTemplate(database(service)).execute("CREATE SCHEMA " + service + "; CREATE TABLE notes (note text NOT NULL)");
        spawn("agent-" + service, command("agent", "--socket", socket(service).toString(), "--client", DIR + "/cluster/client.toml",
            "--service", DIR + "/cluster/services/" + service + ".toml", "--postgres", "search_path=" + service));
      }
      for (String service : services) {
        connect(service).close(); // it returns once the agent has reached the cluster
      }
    } catch (Exception e) {
      throw new IllegalStateException("starting the cluster", e);
    }
  }

  private Cluster() {}

  private static String setting(String name) {
    assertNotNull(System.getenv(name), name + " is not set: run these tests with sdk/java/test");
    return System.getenv(name);
  }

  private static ProcessBuilder command(String... args) {
    var builder = new ProcessBuilder(DIR + "/keelwright");
    builder.command().addAll(List.of(args));
    return builder;
  }

  /** Starts a process that ends with the tests. Its output goes to NAME.log. */
  static Process spawn(String name, ProcessBuilder builder) throws IOException {
    PROCESSES.push(builder.redirectErrorStream(true).redirectOutput(DIR.resolve(name + ".log").toFile()).start());
    return PROCESSES.peek();
  }

  static Path socket(String service) {
    return DIR.resolve(service + ".sock");
  }

  static Keelwright connect(String service) throws IOException {
    return Keelwright.connect(socket(service), PATIENCE);
  }

  /** Returns a service's database, with no pool and no part in transactions. */
  static DataSource database(String service) {
    var database = new PGSimpleDataSource();
    database.setUrl("jdbc:postgresql://" + setting("PGHOST") + ":" + setting("PGPORT") + "/" + setting("PGDATABASE"));
    database.setUser(setting("PGUSER"));
    database.setPassword(System.getenv("PGPASSWORD"));
    database.setCurrentSchema(service);
    return database;
  }

  /** Returns a pool that can be configured until its first use. */
  static HikariDataSource pool(String service) {
    var pool = new HikariDataSource();
    pool.setDataSource(database(service));
    pool.setMinimumIdle(0);
    return pool;
  }

  static KeelwrightTransactionManager transactions(DataSource database) {
    return new KeelwrightTransactionManager(new DataSourceTransactionManager(database));
  }

  /** Runs some code in a transaction, and reports whether that committed. */
  static boolean commits(Keelwright keelwright, Runnable code) {
    try {
      keelwright.run(new Options().withReadYourWrites(), t -> code.run());
      return true;
    } catch (AbortedException e) {
      System.out.println(e.getMessage()); // for the test's report
      return false;
    }
  }

  /** Marks a check as expected to fail, as internal/knownbug does in Go. */
  static void knownBug(String id, Executable check) {
    var failure = assertThrows(AssertionError.class, check, "this test of known bug " + id + " now passes: remove its mark, and the bug from the known issues");
    Assumptions.assumeTrue(false, "known bug " + id + ": failed, as expected: " + failure.getMessage());
  }

  static void eventually(String what, Callable<Boolean> holds) throws Exception {
    for (long began = System.nanoTime(); !holds.call(); Thread.sleep(10)) {
      assertTrue(System.nanoTime() - began < PATIENCE.toNanos(), "it is still not true that " + what);
    }
  }

  /** Returns a service's notes in order and removes them, once no transaction is writing any. */
  static List<String> takeNotes(String service) {
    var jdbc = new JdbcTemplate(database(service));
    jdbc.execute("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK notes; COMMIT");
    return jdbc.queryForList("WITH taken AS (DELETE FROM notes RETURNING note) SELECT note FROM taken ORDER BY 1", String.class);
  }
}
