package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** Random SQL gives the same results inside a transaction as on the database itself, or else one of the agent's own errors. */
class RandomSqlTest {
  private static final int SCRIPTS = Integer.parseInt(System.getenv().getOrDefault("KEELWRIGHT_SCRIPTS", "40"));
  private static final Set<String> REFUSALS = Set.of("error 0A000", "error 25000");
  private static final Set<String> ENDS_THE_TRY = Set.of("error 55P03", "error 57P01"); // a lock conflict, and the end of the lease

  private record Line(String sql, String result) {}

  @Test
  void randomSqlGivesTheSameResultsOrAClearError() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("../testdata/random.sql")).stream().filter(line -> !line.startsWith("--")).toList();
    String reset = lines.get(0);
    String state = lines.get(1);
    List<String> statements = lines.subList(2, lines.size());
    var db = new JdbcTemplate(Cluster.database("desk"));
    var plain = (PGSimpleDataSource) Cluster.database("north");
    plain.setOptions("-c app.zone=east"); // the driver sends the JVM's time zone
    plain.setPrepareThreshold(1);
    var wrong = new ArrayList<String>();
    int alike = 0;
    try (Keelwright keelwright = Cluster.connect("desk")) {
      DataSource pool = keelwright.lend(plain);
      for (int seed : IntStream.range(0, SCRIPTS).toArray()) {
        db.execute(reset);
        String before = db.queryForObject(state, String.class);
        List<Line> want = perform(plain, statements, seed);
        String after = db.queryForObject(state, String.class);
        db.execute(reset);
        var tries = new ArrayList<List<Line>>();
        boolean committed = Cluster.commits(keelwright, () -> tries.add(perform(pool, statements, seed)));
        List<Line> got = tries.isEmpty() ? List.of() : tries.get(0);
        int differs = IntStream.range(0, got.size()).filter(i -> !got.get(i).equals(want.get(i))).findFirst().orElse(-1);
        System.out.println("seed " + seed + ": " + (differs < 0 ? "alike" : got.get(differs) + " for " + want.get(differs).result())); // for the test's report
        boolean ended = differs >= 0 && ENDS_THE_TRY.contains(got.get(differs).result()) && (!committed || tries.size() > 1);
        if (differs >= 0 && !ended && !REFUSALS.contains(got.get(differs).result())) {
          wrong.add("seed " + seed + ": " + got.subList(0, differs + 1) + ", and the database gives " + want.get(differs).result());
        } else if (differs < 0 && tries.size() < 2) { // sequences do not roll back
          assertEquals(committed ? after : before, db.queryForObject(state, String.class), "seed " + seed);
          alike += committed ? 1 : 0;
        }
      }
    } finally {
      db.execute("DROP SCHEMA north, south CASCADE");
    }
    assertEquals("", String.join("\n", wrong));
    assertTrue(alike > SCRIPTS / 4, "only " + alike + " scripts committed");
  }

  /** Returns each statement of a script, with what came of it. */
  private static List<Line> perform(DataSource pool, List<String> statements, int seed) {
    var draw = new Random(seed * 7919L);
    List<String> allowed = statements.stream().filter(sql -> seed % 4 == 0 || !sql.endsWith("refused")).toList();
    List<String> some = draw.ints(12, 0, allowed.size()).mapToObj(allowed::get).toList(); // so that prepared statements are used again
    var transcript = new ArrayList<Line>();
    try (Connection connection = pool.getConnection()) {
      connection.setAutoCommit(draw.nextBoolean());
      for (int i = 0; i <= 20; i++) {
        String sql = i < 20 ? some.get(draw.nextInt(some.size())) : "COMMIT";
        // The comment keeps a connection that is used again from having an earlier script's statements.
        transcript.add(new Line(sql, execute(connection, sql.replace("$1", "?").replaceAll(";?$", "") + " -- " + seed, 1 + draw.nextInt(4))));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    return transcript;
  }

  private static String execute(Connection connection, String sql, int value) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      if (sql.contains("?")) {
        statement.setInt(1, value);
      }
      if (!statement.execute()) {
        return "changed " + statement.getUpdateCount();
      }
      var values = new ArrayList<String>();
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          values.add(rows.getObject(column) instanceof byte[] bytes ? new java.math.BigInteger(bytes).toString() : String.valueOf(rows.getObject(column)));
        }
      }
      return values.toString();
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }
}
