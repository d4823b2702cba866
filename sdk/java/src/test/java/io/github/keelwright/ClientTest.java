package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.springframework.jdbc.core.JdbcTemplate;

/** Bad input, and interrupts. Neither may cost the connection that the other threads share. */
class ClientTest {
  private static final HikariDataSource POOL = Cluster.pool("desk");

  private static Keelwright desk;
  private static Keelwright billing;
  private static DataSource database;
  private static Link link;
  private static volatile Handler handler;

  @BeforeAll
  static void start() throws Exception {
    desk = Cluster.connect("desk");
    database = desk.lend(POOL);
    link = desk.agent.link();
    billing = Cluster.connect("billing");
    DataSource billings = billing.lend(Cluster.database("billing"));
    billing.serve("billing", request -> {
      try (var connection = billings.getConnection()) {
        connection.createStatement().execute("INSERT INTO notes VALUES ('handled')");
      }
      return handler.handle(request);
    });
  }

  @AfterAll
  static void close() {
    assertTrue(link.isOpen());
    desk.close();
    billing.close();
    POOL.close();
  }

  private static <T extends Throwable> T says(Class<T> type, String words, Executable code) {
    T e = assertThrows(type, code);
    assertTrue(e.getMessage().contains(words), e.getMessage());
    return e;
  }

  @Test
  void aFingerprintTellsARetryFromAnotherRequest() throws Exception {
    desk.run(new Options().withKey("billing", "printed", "ann"), t -> {});
    assertTrue(desk.run(new Options().withKey("billing", "printed", "ann"), t -> {}).repeated());
    says(UnknownOutcomeException.class, "another request", () -> desk.run(new Options().withKey("billing", "printed", "bob"), t -> {}));
  }

  @Test
  void aStepThatTimesOutIsNamedInTheAbort() {
    says(AbortedException.class, "billing: " + Cause.TIMEOUT, () -> desk.run(t -> {
      throw new CallException("billing", Cause.TIMEOUT, "");
    }));
  }

  @Test
  void badInputGetsAClearError() throws Exception {
    var op = new Op("billing", "");
    says(IOException.class, "absent.sock", () -> Keelwright.connect(Cluster.socket("absent"), Duration.ofMillis(100)));
    says(IllegalArgumentException.class, "[billing]", () -> billing.serve("biling", request -> null));
    says(IllegalArgumentException.class, "already", () -> billing.serve("billing", request -> null));
    says(IllegalArgumentException.class, "ten minutes", () -> new Options().withTimeout(Duration.ZERO));
    says(IllegalArgumentException.class, "Unicode", () -> new Options().withKey("billing", "\ud800"));
    says(InvalidException.class, "key", () -> desk.exec(new Options().withKey("billing", ""), op));
    says(InvalidException.class, "only exec and run", () -> desk.commit(new Options().withKey("billing", "k"), op));
    says(InvalidException.class, "nobody", () -> desk.commit(new Op("nobody", "")));
    says(InvalidException.class, "6 MiB", () -> desk.commit(new Op("billing", new byte[6 << 20])));
    says(IllegalArgumentException.class, "may still have committed", () -> desk.exec(new Options().withKey("billing", "k"), new Op("billing", new byte[6 << 20])));
    assertThrows(InvalidException.class, () -> desk.commit());
    says(AbortedException.class, "would not be part of it", () -> desk.run(t -> desk.commit(op)));

    Keelwright closed = Cluster.connect("desk");
    closed.close();
    closed.awaitClose();
    says(RefusedException.class, "has been closed", () -> closed.commit(op));
  }

  @Test
  void aResultOrAnExceptionThatCannotBeSentIsAVoteOfNo() {
    List<Handler> handlers = List.of(request -> new byte[33 << 10], request -> new byte[6 << 20], request -> {
      throw new DeclineException("x" + "😀".repeat(4 << 20));
    });
    for (Handler next : handlers) {
      handler = next;
      assertEquals("billing", assertThrows(AbortedException.class, () -> desk.exec(new Op("billing", ""))).service());
    }
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void theTraceContextReachesTheHandler() {
    var trace = new TraceContext("00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01", "vendor=value");
    handler = request -> request.trace().orElseThrow().toString().getBytes();
    assertEquals(trace.toString(), desk.exec(new Options().withTrace(trace), new Op("billing", "")).text("billing"));
    assertEquals(List.of("handled"), Cluster.takeNotes("billing"));
  }

  @Test
  void anInterruptedCommitIsUnknownAndCanBeLookedUp() throws Exception {
    Thread caller = Thread.currentThread();
    handler = request -> {
      caller.interrupt();
      return null;
    };
    var e = assertThrows(UnknownOutcomeException.class, () -> desk.commit(new Op("billing", "")));
    assertTrue(Thread.interrupted());
    boolean committed = desk.lookup(e.tx()) == Outcome.COMMITTED;
    assertEquals(committed ? List.of("handled") : List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void aConnectionThatIsKeptCannotReachTheNextTransaction() {
    interface Route {
      Connection from(Connection connection) throws SQLException;
    }
    List<Route> routes = List.of(c -> c, c -> c.createStatement().getConnection(), c -> c.getMetaData().getConnection(),
        c -> c.createStatement().executeQuery("SELECT 1").getStatement().getConnection(), c -> c.unwrap(Connection.class),
        c -> c.createArrayOf("int", new Integer[0]).getResultSet().getStatement().getConnection());
    for (Route route : routes) {
      var kept = new ArrayList<Connection>();
      assertThrows(AbortedException.class, () -> desk.run(t -> {
        try (Connection connection = database.getConnection()) {
          kept.add(route.from(connection));
        }
        throw new DeclineException("no");
      }));
      desk.run(t -> {
        try (Connection connection = database.getConnection()) {
          connection.createStatement().execute("INSERT INTO notes VALUES ('next')");
          assertThrows(SQLException.class, () -> kept.get(0).createStatement().execute("INSERT INTO notes VALUES ('aborted')"));
        }
      });
      assertEquals(List.of("next"), Cluster.takeNotes("desk"));
    }
  }

  @Test
  void aStatementFromBeforeTheTransactionCannotEscapeIt() throws Exception {
    try (Connection plain = Scope.outside(() -> database.getConnection()); Statement earlier = Scope.outside(() -> plain.createStatement())) {
      assertThrows(AbortedException.class, () -> desk.run(t -> {
        earlier.execute("INSERT INTO notes VALUES ('escaped')");
        throw new DeclineException("no");
      }));
    }
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }

  @Test
  void anInterruptedStepAbortsEvenIfItsErrorIsIgnored() {
    Thread caller = Thread.currentThread();
    handler = request -> {
      caller.interrupt();
      return null;
    };
    var e = assertThrows(AbortedException.class, () -> desk.run(t -> {
      assertThrows(CallException.class, () -> t.step("billing", ""));
      assertTrue(Thread.interrupted());
      Thread.sleep(200); // the step succeeds meanwhile, so the agent has no reason of its own to abort
    }));
    assertInstanceOf(CallException.class, e.getCause());
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void aStepThatFailsEndsTheTryEvenIfTheFunctionIgnoresTheError() {
    var jdbc = new JdbcTemplate(database);
    Cluster.commits(desk, () -> {
      jdbc.update("INSERT INTO notes VALUES ('booking')");
      assertThrows(RuntimeException.class, () -> ((Transaction) Scope.current().orElseThrow()).step("billing", new byte[7 << 20]));
    });
    assertEquals(List.of(), Cluster.takeNotes("desk"));
  }

  @Test
  void aRequestEndsSoonAfterItsTimeoutWhileTheAgentIsPaused() throws Exception {
    Path path = Cluster.DIR.resolve("relay.sock");
    var paused = new AtomicBoolean();
    try (var relay = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(path));
        var agent = SocketChannel.open(UnixDomainSocketAddress.of(Cluster.socket("desk")))) {
      Keelwright.daemon("relay", () -> {
        try (var library = relay.accept()) {
          Keelwright.daemon("relay", () -> copy(agent, library, paused)).start();
          copy(library, agent, paused);
        } catch (IOException ended) {
          // the test is over
        }
      }).start();
      try (var behind = Keelwright.connect(path, Cluster.PATIENCE)) {
        paused.set(true);
        assertTimeoutPreemptively(Duration.ofSeconds(8), () -> assertThrows(KeelwrightException.class,
            () -> behind.commit(new Options().withTimeout(Duration.ofMillis(200)), new Op("vessel", ""))));
      }
    }
  }

  /** Passes bytes on until paused is set. The library then sees what it would of an agent that has been stopped. */
  private static void copy(SocketChannel from, SocketChannel to, AtomicBoolean paused) {
    try {
      for (var buffer = ByteBuffer.allocate(1 << 16); from.read(buffer) >= 0; buffer.clear()) {
        if (!paused.get()) {
          to.write(buffer.flip());
        }
      }
    } catch (IOException ended) {
      // the test is over
    }
  }

  @Test
  void aQueryEndsSoonWhileTheAgentIsPaused() throws Exception {
    try (var yard = Cluster.connect("yard")) {
      DataSource yards = yard.lend(Cluster.database("yard"));
      assertTimeoutPreemptively(Duration.ofSeconds(10), () -> assertThrows(KeelwrightException.class, () -> yard.run(t -> {
        Connection connection = yards.getConnection();
        signalYard("STOP");
        connection.createStatement().execute("SELECT 1");
      })));
    } finally {
      signalYard("CONT");
    }
  }

  private static void signalYard(String signal) throws Exception {
    var agent = ProcessHandle.current().children().filter(p -> p.info().commandLine().orElse("").contains("yard.sock")).findAny().orElseThrow();
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + agent.pid()).start().waitFor();
  }
}
