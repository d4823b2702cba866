package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** Compiles and runs the two programs of the README, with only the dependencies that it names. */
class ExamplesTest {
  private static final List<String> EXAMPLES = List.of("FirstClient", "FirstParticipant");

  @Test
  void theReadmeShowsThem() throws Exception {
    for (String name : EXAMPLES) {
      assertTrue(Files.readString(Path.of("README.md")).contains(Files.readString(Path.of("examples", name + ".java"))), name);
    }
  }

  @Test
  void theyBookUntilAServiceIsFull() throws Exception {
    for (String name : EXAMPLES) {
      assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null,
          "-Xlint:all,-path", "-Werror", "-cp", classpath("postgresql"), "-d", Cluster.DIR.toString(), "examples/" + name + ".java"));
    }
    var jdbc = new JdbcTemplate(Cluster.database("public"));
    jdbc.execute("CREATE TABLE vessel.slots AS SELECT 10 AS free; CREATE TABLE yard.slots AS SELECT 4 AS free");
    for (String service : List.of("vessel", "yard")) {
      start(service, "jackson|postgresql", "FirstParticipant", service);
    }
    try (var keelwright = Cluster.connect("desk")) {
      Cluster.eventually("the participants serve", () -> {
        try {
          return keelwright.exec(new Options().withReadYourWrites(), new Op("vessel", "0"), new Op("yard", "0")) != null;
        } catch (AbortedException | RefusedException e) {
          return false;
        }
      });
    }

    assertEquals("booked; the vessel has 7 slots left\n", book("order-1"));
    assertEquals("booked; the vessel has 7 slots left\n", book("order-1"));
    assertEquals("not booked: yard: sold out\n", book("order-2"));
    jdbc.execute("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK vessel.slots, yard.slots; COMMIT");
    assertEquals("7 1", jdbc.queryForObject("SELECT v.free || ' ' || y.free FROM vessel.slots v, yard.slots y", String.class));
  }

  private static String book(String order) throws Exception {
    start("desk", "jackson", "FirstClient", order).waitFor();
    return Files.readString(Cluster.DIR.resolve(order + ".log"));
  }

  private static String classpath(String jars) throws Exception {
    var classpath = new StringBuilder(Cluster.DIR + ":target/classes");
    for (String jar : Files.readString(Path.of("target/classpath")).strip().split(":")) {
      if (Path.of(jar).getFileName().toString().matches("(" + jars + ").*")) {
        classpath.append(':').append(jar);
      }
    }
    return classpath.toString();
  }

  private static Process start(String agent, String jars, String program, String argument) throws Exception {
    var builder = new ProcessBuilder("java", "-XX:TieredStopAtLevel=1", "-cp", classpath(jars), program, argument);
    var database = (PGSimpleDataSource) Cluster.database(agent);
    builder.environment().put("DATABASE", database.getUrl() + "&user=" + database.getUser() + "&password=" + database.getPassword());
    builder.environment().put("KEELWRIGHT_AGENT", Cluster.socket(agent).toString());
    return Cluster.spawn(argument, builder);
  }
}
