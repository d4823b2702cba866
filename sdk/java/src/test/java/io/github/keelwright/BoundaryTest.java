package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.servlet.Filter;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletResponse;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;

/** A request's part is what its wrapped handler does, and counts only if that returns. */
class BoundaryTest {
  private static final HttpClient BILLING = new KeelwrightHttpClient("billing", HttpClient.newHttpClient());

  private static Keelwright desk;
  private static Keelwright billing;
  private static JdbcTemplate jdbc;
  private static HttpRequest request;
  private static volatile WebServer.Routes route;
  private static volatile Filter filter;

  @BeforeAll
  static void start() throws Exception {
    desk = Cluster.connect("desk");
    billing = Cluster.connect("billing");
    jdbc = new JdbcTemplate(billing.lend(Cluster.database("billing")));
    var server = new WebServer(billing, Cluster.DIR, 0, (in, out) -> route.serve(in, out), (in, out, chain) -> filter.doFilter(in, out, chain));
    request = HttpRequest.newBuilder(server.uri("/")).build();
  }

  @BeforeEach
  void reset() {
    route = (in, out) -> Scope.join(() -> note("charged"));
    filter = (in, out, chain) -> chain.doFilter(in, out);
  }

  @AfterAll
  static void close() {
    desk.close();
    billing.close();
  }

  private static void note(String note) {
    jdbc.update("INSERT INTO notes VALUES (?)", note);
  }

  private static int send() throws Exception {
    return BILLING.send(request, BodyHandlers.discarding()).statusCode();
  }

  private static void abortsSaying(String words) {
    failsSaying(AbortedException.class, words);
  }

  /** A request that is answered without having joined gives a CallException. */
  private static void failsSaying(Class<? extends KeelwrightException> kind, String words) {
    var e = assertThrows(kind, () -> desk.run(t -> send()));
    assertTrue(e.getMessage().contains(words), e.getMessage());
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  private static Filter answeringExceptionsWith(int status) {
    return (in, out, chain) -> {
      try {
        chain.doFilter(in, out);
      } catch (ServletException e) {
        ((HttpServletResponse) out).setStatus(status);
      }
    };
  }

  private static WebServer.Routes throwingHalfway(RuntimeException e) {
    return (in, out) -> Scope.join((Scope.Action<RuntimeException>) () -> {
      note("half");
      throw e;
    });
  }

  @Test
  void aRequestsOwnWorkerIsRefusedInTheMiddleOfItsRunWhichThenAborts() throws Exception {
    var committed = new CopyOnWriteArrayList<Boolean>();
    route = (in, out) -> {
      Executor requests = Scope.propagating(task -> new Thread(task).start());
      var asked = new Semaphore(0);
      var worker = CompletableFuture.runAsync(() -> {
        asked.acquireUninterruptibly();
        note("escaped");
      }, requests);
      Runnable byWorker = () -> {
        asked.release();
        worker.join();
      };
      Runnable byStage = () -> CompletableFuture.runAsync(() -> requests.execute(() -> note("escaped")), task -> new Thread(task).start()).join();
      for (Runnable slip : List.of(byWorker, byStage, () -> billing.run(t -> {}), () -> Scope.outside(() -> note("meant")))) {
        committed.add(Cluster.commits(billing, () -> {
          note("joined");
          CompletableFuture.runAsync(slip, Runnable::run); // which hides the exception
        }));
      }
    };
    assertEquals(200, Scope.outside(BoundaryTest::send));
    assertEquals(List.of("joined", "meant"), Cluster.takeNotes("billing"));
    assertEquals(List.of(false, false, false, true), committed);
  }

  @Test
  void aRouteThatIsNotWrappedServesOnlyOrdinaryRequests() throws Exception {
    route = (in, out) -> note("charged");
    failsSaying(CallException.class, "Scope.join");
    assertEquals(200, Scope.outside(BoundaryTest::send));
    assertEquals(List.of("charged"), Cluster.takeNotes("billing"));
    route = (in, out) -> {};
    failsSaying(CallException.class, "wrap");
  }

  @Test
  void aHandlerThatThrowsAbortsWhateverAFilterAnswers() {
    route = throwingHalfway(new IllegalStateException("a bug"));
    for (int status : List.of(200, 404)) {
      filter = answeringExceptionsWith(status);
      abortsSaying("a bug");
    }
  }

  @Test
  void aDeclineLetsTheTryGoOnOnlyIfItsCallerIsTold() {
    route = throwingHalfway(new DeclineException("no credit"));
    filter = answeringExceptionsWith(200);
    abortsSaying("answer with 409");
    filter = answeringExceptionsWith(402);
    desk.run(t -> assertEquals(402, send()));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void aFailureAfterTheHandlerHasReturnedAborts() {
    filter = (in, out, chain) -> {
      chain.doFilter(in, out);
      throw new IllegalStateException("the reply cannot be encoded");
    };
    abortsSaying("cannot be encoded");
  }

  @Test
  void aRequestHasOneHandler() {
    route = (in, out) -> {
      Scope.join(() -> Scope.join(() -> note("first")));
      assertThrows(IllegalStateException.class, () -> Scope.join(() -> note("second")));
    };
    abortsSaying("twice");
  }

  @Test
  void aHandlerThatUsesOnlyADataSourceThatIsNotWrappedFailsAtItsFirstCall() {
    route = (in, out) -> Scope.join(() -> new JdbcTemplate(Cluster.database("billing")).execute("SELECT 1"));
    abortsSaying("without using its Keelwright transaction");
    route = (in, out) -> Scope.join(Scope::mayDoNothing);
    desk.run(t -> assertEquals(200, send()));
  }

  @Test
  void whatAFilterWritesDoesNotSurviveAnAbortUnlessItSaysSo() throws Exception {
    var refusals = new CopyOnWriteArrayList<String>();
    Runnable count = () -> {
      try {
        note("quota");
      } catch (RuntimeException e) {
        refusals.add(e.getMessage());
      }
    };
    filter = (in, out, chain) -> {
      chain.doFilter(in, out);
      count.run();
    };
    abortsSaying("not in its handler");
    filter = (in, out, chain) -> {
      count.run();
      chain.doFilter(in, out);
      count.run();
    };
    failsSaying(CallException.class, "Scope.join");
    assertEquals(2, refusals.stream().filter(refusal -> refusal.contains("not in its handler")).count(), refusals.toString());
    Scope.outside(BoundaryTest::send);
    assertEquals(List.of("charged", "quota", "quota"), Cluster.takeNotes("billing"));

    filter = (in, out, chain) -> {
      Scope.outside(count::run);
      chain.doFilter(in, out);
    };
    assertThrows(AbortedException.class, () -> desk.run(t -> {
      send();
      throw new DeclineException("no");
    }));
    assertEquals(List.of("quota"), Cluster.takeNotes("billing"));
  }

  @Test
  void aRequestThatAFilterTurnsAwayAborts() {
    filter = (in, out, chain) -> ((jakarta.servlet.http.HttpServletResponse) out).sendError(401);
    Cluster.knownBug("lang-3103", () -> abortsSaying("nothing was applied"));
  }

  @Test
  void aFilterCannotPutTheHandlerOutside() {
    filter = (in, out, chain) -> Scope.outside(() -> assertThrows(ServletException.class, () -> chain.doFilter(in, out)));
    assertThrows(CallException.class, () -> desk.run(t -> send()));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void aCallOnAnotherThreadIsNotSentWithoutItsTicket() {
    var e = assertThrows(AbortedException.class, () -> desk.run(t ->
        CompletableFuture.runAsync(() -> BILLING.sendAsync(request, BodyHandlers.discarding()).join(), task -> new Thread(task).start()).join()));
    assertTrue(e.reason().contains("Scope.propagating"), e.reason());
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }
}
