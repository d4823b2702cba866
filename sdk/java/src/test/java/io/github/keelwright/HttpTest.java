package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.client.RestTemplate;

/** The parts of the servlet API and of HttpClient that the conformance suite does not reach. */
class HttpTest {
  private static final HttpClient BILLING = new KeelwrightHttpClient("billing", HttpClient.newHttpClient());

  private static Keelwright desk;
  private static Keelwright billing;
  private static DataSource database;
  private static WebServer server;
  private static volatile WebServer.Routes handler;

  @BeforeAll
  static void start() throws Exception {
    desk = Cluster.connect("desk");
    billing = Cluster.connect("billing");
    database = billing.lend(Cluster.database("billing"));
    var jdbc = new JdbcTemplate(database);
    server = new WebServer(billing, Cluster.DIR, 0, (request, response) -> Scope.join(() -> {
      jdbc.update("INSERT INTO notes VALUES ('charged')");
      handler.serve(request, response);
    }));
  }

  @AfterAll
  static void close() {
    desk.close();
    billing.close();
  }

  private static HttpRequest get(String target) {
    return HttpRequest.newBuilder(server.uri(target)).build();
  }

  @Test
  void aCallWithAKeyIsRefusedOutsideATransaction() {
    var keyed = new KeelwrightHttpClient(Keelwright.by("billing", "acme"), HttpClient.newHttpClient());
    var e = assertThrows(IllegalStateException.class, () -> Scope.outside(() -> keyed.send(get("/"), java.net.http.HttpResponse.BodyHandlers.discarding())));
    assertTrue(e.getMessage().contains("finds the shard"), e.getMessage());
  }

  @Test
  void aCallWithABadKeyAbortsThoughItsErrorIsIgnored() {
    handler = (request, response) -> {};
    Consumer<String> book = key -> desk.run(t -> {
      var template = new RestTemplate();
      template.getInterceptors().add(new KeelwrightInterceptor("billing", request -> key));
      BILLING.send(get("/"), BodyHandlers.discarding());
      try {
        template.getForObject(server.uri("/second"), String.class);
      } catch (IllegalArgumentException ignored) {
        // as code that treats the call as optional would
      }
    });
    book.accept("acme"); // a control
    assertThrows(AbortedException.class, () -> book.accept(""));
    assertThrows(AbortedException.class, () -> book.accept(null));
    assertEquals(List.of("charged", "charged"), Cluster.takeNotes("billing"), "only the control's two calls may stay");
  }

  /** Checks that a joined call commits, and gets the same response as one that does not join. */
  private static void respondsAlike(String target, WebServer.Routes routes) throws Exception {
    respondsAlike(get(target), routes);
  }

  private static void respondsAlike(HttpRequest request, WebServer.Routes routes) throws Exception {
    handler = routes;
    HttpResponse<String> alone = Scope.outside(() -> BILLING.send(request, BodyHandlers.ofString()));
    var joined = new AtomicReference<HttpResponse<String>>();
    desk.run(t -> joined.set(BILLING.send(request, BodyHandlers.ofString())));
    assertEquals(alone.statusCode(), joined.get().statusCode());
    assertEquals(alone.body(), joined.get().body());
    for (String name : List.of("Content-Type", "Location", "Keelwright-Receipts")) {
      assertEquals(alone.headers().allValues(name), joined.get().headers().allValues(name));
    }
    assertEquals(Optional.of("no-store"), joined.get().headers().firstValue("Cache-Control"));
    assertEquals(List.of("charged", "charged"), Cluster.takeNotes("billing"));
  }

  private static AbortedException aborts(WebServer.Routes routes) {
    handler = routes;
    var e = assertThrows(AbortedException.class, () -> desk.run(t -> BILLING.send(get("/"), BodyHandlers.discarding())));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
    return e;
  }

  @Test
  void everyWayOfRespondingCarriesTheReceipts() throws Exception {
    respondsAlike("", (request, response) -> response.sendError(404, "no such customer"));
    respondsAlike("/a?", (request, response) -> response.sendRedirect("/elsewhere"));
    respondsAlike("/é/a%20b;c?d=é", (request, response) -> {
      response.setContentType("text/plain; charset=utf-8");
      response.getWriter().append("é€ ").append(request.getHeader("keelwright-ticket")).close();
    });
    respondsAlike("/large", (request, response) -> {
      response.setContentLength(200_000);
      response.getOutputStream().write("x".repeat(200_000).getBytes(UTF_8));
      response.flushBuffer();
    });
  }

  private static HttpRequest post(String type, String body) {
    var request = HttpRequest.newBuilder(server.uri("/?a=query&q=%C3%A9")).header("Content-Type", type);
    return request.POST(BodyPublishers.ofString(body)).build();
  }

  @Test
  void aBodyThatWasCheckedAgainstItsTicketReadsAsTheContainerWouldGiveIt() throws Exception {
    WebServer.Routes describe = (request, response) -> {
      request.setCharacterEncoding("UTF-8");
      response.setContentType("text/plain; charset=utf-8");
      var out = response.getWriter();
      out.println(request.getParameter("a") + request.getParameter("none") + request.getHeader("keelwright-seal"));
      new TreeMap<>(request.getParameterMap()).forEach((name, values) -> out.println(name + List.of(values)));
      if (request.getContentType().startsWith("multipart")) {
        for (var part : request.getParts()) {
          out.println(Arrays.asList(part.getName(), part.getSubmittedFileName(), part.getContentType(), part.getSize()));
          out.println(new String(request.getPart(part.getName()).getInputStream().readAllBytes(), UTF_8));
        }
      } else {
        request.getReader().lines().forEach(out::println);
      }
    };
    respondsAlike(post("text/plain", "é\n" + "x".repeat(200_000)), describe);
    respondsAlike(post("application/x-www-form-urlencoded", "a=1&b=%C3%A9+%26&a=2&&c&d=&=e&f=g=h"), describe);
    respondsAlike(post("multipart/form-data; boundary=\"a b\"", String.join("\r\n", "a preamble",
        "--a b", "Content-Disposition: form-data; name=\"a\"", "", "é",
        "--a b", "content-disposition: form-data; name=empty", "", "",
        "--a b", "Content-Disposition: form-data; filename=\"é; name=\\\"x\\\".txt\"; name=\"bill\"", "Content-Type: text/csv",
        "", "one", "", "--a", "two", "",
        "--a b", "Content-Disposition: form-data; name=\"note\"; filename*=UTF-8''caf%C3%A9", "", "three",
        "--a b--", "")), describe);
  }

  @Test
  void aRequestThatNamesNoCharsetOrIsUntidyReadsAsTheContainerWouldGiveIt() throws Exception {
    WebServer.Routes describe = (request, response) -> {
      response.setContentType("text/plain; charset=utf-8");
      var out = response.getWriter();
      new TreeMap<>(request.getParameterMap()).forEach((name, values) -> out.println(name + List.of(values)));
      if (request.getContentType().startsWith("multipart")) {
        request.getParts().forEach(part -> out.println(part.getName() + ": " + part.getSubmittedFileName()));
      }
    };
    for (String name : List.of("é.txt", " a.txt ", "=?UTF-8?B?w6k=?= =?iso-8859-1?Q?a_=E9?= b", "a=?UTF-8?B?w6k=?=",
        "=?none?B?w6k=?=")) {
      respondsAlike(post("multipart/form-data; boundary=b", String.join("\r\n",
          "--b", "Content-Disposition: form-data; name=\"" + name + "\"; filename=\"" + name + "\"", "", "one",
          "--b", "Content-Disposition: form-data; name=field", "", "é", "--b--", "")), describe);
    }
    respondsAlike(post("multipart/mixed; boundary=b",
        "--b\r\nContent-Disposition: form-data; name=field\r\n\r\none\r\n--b--\r\n"), describe);
    respondsAlike(post("multipart/form-data; boundary=b", ""), describe);
  }

  @Test
  void askingForAParameterLeavesTheBodyWhereTheContainerWould() throws Exception {
    String parts = "--b\r\nContent-Disposition: form-data; name=field\r\n\r\none\r\n--b--\r\n";
    var upload = HttpRequest.newBuilder(server.uri("/without-parts?a=query")).header("Content-Type", "multipart/form-data; boundary=b");
    respondsAlike(upload.POST(BodyPublishers.ofString(parts)).build(), (request, response) -> {
      String asked = request.getParameter("a") + request.getParameter("field");
      assertEquals("querynull" + parts, asked + new String(request.getInputStream().readAllBytes(), UTF_8));
    });
    respondsAlike(post("application/x-www-form-urlencoded", "field=one"), (request, response) -> {
      var body = request.getInputStream();
      assertEquals("queryfield=one", request.getParameter("a") + new String(body.readAllBytes(), UTF_8));
    });
  }

  @Test
  void aCallWhoseBodyCannotBeReadAbortsThoughItsErrorIsIgnored() {
    var broken = HttpRequest.newBuilder(server.uri("/")).POST(BodyPublishers.ofInputStream(() -> null)).build();
    for (TransactionFunction careless : List.<TransactionFunction>of(
        t -> assertThrows(CallException.class, () -> BILLING.send(broken, BodyHandlers.discarding())),
        t -> BILLING.sendAsync(broken, BodyHandlers.discarding()))) {
      String reason = assertThrows(AbortedException.class, () -> desk.run(careless)).reason();
      assertTrue(reason.contains("its body could not be read"), reason);
    }
  }

  @Test
  void whatAbortingAConnectionInItsFirstStatementRollsBackIsNotRead() throws Exception {
    var seen = new AtomicInteger();
    handler = (request, response) -> {
      try (var other = database.getConnection(); var connection = database.getConnection()) {
        connection.setAutoCommit(false);
        var watchdog = CompletableFuture.runAsync(() -> assertDoesNotThrow(() -> connection.abort(Runnable::run)),
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
        try {
          connection.createStatement().execute("INSERT INTO notes SELECT 'undone' FROM pg_sleep(0.3)");
        } catch (SQLException expected) {
          // The watchdog has cut it off.
        }
        watchdog.join();
        var row = other.createStatement().executeQuery("SELECT count(*) FROM notes WHERE note = 'undone'");
        row.next();
        seen.set(row.getInt(1));
      }
    };
    try {
      desk.run(t -> BILLING.send(get("/"), BodyHandlers.discarding()));
    } catch (AbortedException | RefusedException refused) {
      seen.set(0);
    }
    assertEquals(List.of(), Cluster.takeNotes("billing"));
    assertEquals(0, seen.get(), "the transaction committed after it read a row that was rolled back");
  }

  @Test
  void aServerErrorAbortsThoughAnotherStatusIsSetTooLate() throws Exception {
    aborts((request, response) -> {
      response.sendError(500);
      response.setStatus(200);
    });
    aborts((request, response) -> {
      response.sendError(500);
      response.reset();
    });
    aborts((request, response) -> {
      response.sendError(408);
      response.sendRedirect("/sorry");
    });
    aborts((request, response) -> {
      response.setStatus(500);
      response.flushBuffer();
      response.setStatus(200);
    });
    aborts((request, response) -> {
      response.setStatus(500);
      response.getWriter().close();
      response.setStatus(200);
    });
    aborts((request, response) -> {
      response.sendError(404);
      response.setStatus(500);
    });
    respondsAlike("/", (request, response) -> {
      response.sendError(404);
      response.setStatus(200);
    });
    respondsAlike("/", (request, response) -> {
      response.setStatus(500); // in case it goes no further
      response.getWriter().write("done");
      response.setStatus(200);
    });
  }

  @Test
  void anExceptionThatLeavesTheHandlerAborts() {
    assertEquals(Cause.FAILED, aborts((request, response) -> {
      throw new IllegalStateException("a bug");
    }).why());
  }

  @Test
  void aDeclineDiscardsTheWorkAndTellsTheCallerWhy() {
    handler = (request, response) -> {
      throw new DeclineException("no credit");
    };
    desk.run(t -> {
      var response = BILLING.send(get("/"), BodyHandlers.ofString());
      assertEquals("409 no credit", response.statusCode() + " " + response.body());
    });
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  private static Connection leaveOpen() throws SQLException {
    Connection connection = database.getConnection();
    connection.setAutoCommit(false);
    connection.createStatement().execute("INSERT INTO notes VALUES ('left open')");
    return connection;
  }

  @Test
  void aTransactionThatAHandlerClosesIsRolledBackBeforeItsNextRead() {
    handler = (request, response) -> {
      leaveOpen().close();
      assertEquals(List.of("charged"), new JdbcTemplate(database).queryForList("SELECT note FROM notes", String.class));
    };
    for (int i = 0; i < 20; i++) {
      desk.run(t -> BILLING.send(get("/"), BodyHandlers.discarding()));
      assertEquals(List.of("charged"), Cluster.takeNotes("billing"));
    }
  }

  /** A filter may mean to commit it, and that would be after the handler's part has ended. */
  @Test
  void aTransactionThatAHandlerLeavesOpenAborts() {
    aborts((request, response) -> leaveOpen());
  }

  @Test
  void aConflictThatLeavesTheHandlerIsTriedAgain() {
    var tries = new AtomicInteger();
    handler = (request, response) -> {
      if (tries.incrementAndGet() == 1) {
        throw new ConflictException("the version has changed");
      }
    };
    desk.run(t -> BILLING.send(get("/"), BodyHandlers.discarding()));
    assertEquals(2, tries.get());
    assertEquals(List.of("charged"), Cluster.takeNotes("billing"));
  }

  @Test
  void anAsynchronousHandlerAbortsEvenIfItHidesTheError() {
    var e = aborts((request, response) -> assertThrows(IllegalStateException.class, request::startAsync));
    assertTrue(e.getMessage().contains("cannot be asynchronous"), e.getMessage());
  }

  @Test
  void asynchronousCallsJoinAndMustBeWaitedFor() throws Exception {
    handler = (request, response) -> {};
    desk.run(t -> CompletableFuture.allOf(
        BILLING.sendAsync(get("/1"), BodyHandlers.discarding()), BILLING.sendAsync(get("/2"), BodyHandlers.discarding())).join());
    assertEquals(List.of("charged", "charged"), Cluster.takeNotes("billing"));

    var entered = new CountDownLatch(1);
    var returned = new CountDownLatch(1);
    handler = (request, response) -> {
      entered.countDown();
      returned.await();
    };
    assertThrows(AbortedException.class, () -> desk.run(t -> {
      BILLING.sendAsync(get("/"), BodyHandlers.discarding());
      entered.await();
    }));
    returned.countDown();
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void aCallThatIsSentAgainAfterATimeoutOnAllOfCountsOnce() {
    var gaveUp = new CountDownLatch(1);
    handler = (request, response) -> gaveUp.await();
    boolean committed = Cluster.commits(desk, () -> {
      CompletableFuture.allOf(BILLING.sendAsync(get("/"), BodyHandlers.discarding())).completeOnTimeout(null, 1, TimeUnit.MILLISECONDS).join();
      gaveUp.countDown();
      BILLING.sendAsync(get("/"), BodyHandlers.discarding()).join();
    });
    assertEquals(committed ? List.of("charged") : List.of(), Cluster.takeNotes("billing"));

    assertTrue(Cluster.commits(desk, () -> { // a control, in which both are meant
      var first = BILLING.sendAsync(get("/"), BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
      BILLING.sendAsync(get("/"), BodyHandlers.discarding()).join();
      first.join();
    }));
    assertEquals(List.of("charged", "charged"), Cluster.takeNotes("billing"));

    Cluster.commits(desk, () -> {
      var first = BILLING.sendAsync(get("/"), BodyHandlers.discarding());
      first.thenCombine(BILLING.sendAsync(get("/"), BodyHandlers.discarding()), (one, other) -> one).join();
      CompletableFuture.allOf(BILLING.sendAsync(HttpRequest.newBuilder(server.uri("/")).header("X-Account", "2").build(), BodyHandlers.discarding())).join();
    });
    var meant = Cluster.takeNotes("billing");
    Cluster.knownBug("lang-3104", () -> assertEquals(3, meant.size()));
  }

  /** The commit cannot wait for a stage that has yet to be submitted, and that is a limit (limit-7). */
  @Test
  void aStageThatRunsAfterItsFunctionGetsAnErrorAndSendsNothing() {
    handler = (request, response) -> {};
    var quote = new CompletableFuture<Void>();
    var credit = new CompletableFuture<?>[1];
    boolean committed = Cluster.commits(desk, () -> {
      BILLING.sendAsync(get("/debit"), BodyHandlers.discarding()).join();
      Runnable late = () -> BILLING.sendAsync(get("/credit"), BodyHandlers.discarding()).join();
      credit[0] = quote.thenRunAsync(late, Scope.propagating(Runnable::run));
    });
    quote.complete(null);
    var refusal = assertThrows(RuntimeException.class, credit[0]::join);
    assertTrue(refusal.getMessage().contains("has ended"), refusal.getMessage());
    assertEquals(committed ? 1 : 0, Cluster.takeNotes("billing").size());
  }

  @Test
  void aCallThatIsSentAgainWithANewRequestIdCountsOnce() {
    var gaveUp = new CountDownLatch(1);
    handler = (request, response) -> gaveUp.await();
    var request = HttpRequest.newBuilder(server.uri("/"));
    boolean committed = Cluster.commits(desk, () -> {
      var first = BILLING.sendAsync(request.setHeader("X-Request-Id", "1").build(), BodyHandlers.discarding());
      CompletableFuture.allOf(first).completeOnTimeout(null, 1, TimeUnit.MILLISECONDS).join();
      gaveUp.countDown();
      BILLING.sendAsync(request.setHeader("X-Request-Id", "2").build(), BodyHandlers.discarding()).join();
      CompletableFuture.allOf(first).join(); // a call that is still under way would abort the try
    });
    var notes = Cluster.takeNotes("billing");
    assertEquals(committed ? List.of("charged") : List.of(), notes);
  }

  @Test
  void aConflictIsTriedAgainThoughAnotherCallWasUnderWay() {
    var arrived = new CountDownLatch(1);
    var first = new AtomicReference<Scope>();
    handler = (request, response) -> {
      if (request.getRequestURI().equals("/slow")) {
        arrived.countDown();
        Cluster.eventually("the first try has ended", first.get()::hasEnded);
      } else if (request.getRequestURI().equals("/lose")) {
        throw new ConflictException("lost");
      }
    };
    desk.run(new Options().withReadYourWrites(), t -> {
      if (first.compareAndSet(null, t)) {
        BILLING.sendAsync(get("/slow"), BodyHandlers.discarding());
        arrived.await();
        throw new IOException("status " + BILLING.send(get("/lose"), BodyHandlers.discarding()).statusCode());
      }
      BILLING.send(get("/"), BodyHandlers.discarding());
    });
    assertEquals(List.of("charged"), Cluster.takeNotes("billing"));
  }

  @Test
  void aClientThatFollowsRedirectsIsRefused() {
    HttpClient follows = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    assertThrows(IllegalArgumentException.class, () -> new KeelwrightHttpClient("billing", follows));
  }

  @Test
  void aCallThatRanIsNotTakenForUnsentThoughItsClientThenFailedToConnect() throws IOException {
    var template = new RestTemplate(); // whose HttpURLConnection sends a DELETE again if its connection breaks
    template.getInterceptors().add(new KeelwrightInterceptor("billing"));
    var dying = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Keelwright.daemon("dying", () -> {
      try (var caller = dying.accept(); dying) {
        caller.getInputStream().read(new byte[1 << 16]);
      } catch (IOException ended) {
        // the test fails by itself
      }
    }).start();
    var tries = new AtomicInteger();
    var aborted = assertThrows(AbortedException.class, () -> desk.run(t -> {
      tries.incrementAndGet();
      template.delete("http://127.0.0.1:" + dying.getLocalPort() + "/slots/1");
    }));
    assertEquals(1, tries.get(), aborted.getMessage());
  }

  /** Charges over a connection that breaks after so many bytes of the reply, and then again, as a client with retries does. */
  private void chargeWithOneRetry(int delivered, Post post) throws Exception {
    try (var cutter = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      handler = (request, response) -> response.getWriter().write("invoice ".repeat(2048));
      URI uri = server.uri("/charges");
      Keelwright.daemon("cutter", () -> {
        try (var caller = cutter.accept(); var service = new Socket(uri.getHost(), uri.getPort())) {
          Keelwright.daemon("cutter", () -> {
            try {
              caller.getInputStream().transferTo(service.getOutputStream());
            } catch (IOException ended) {
              // it has been cut
            }
          }).start();
          caller.getOutputStream().write(service.getInputStream().readNBytes(delivered));
        } catch (IOException ended) {
          // the test is over
        }
      }).start();
      var lost = new AtomicBoolean();
      boolean committed = Cluster.commits(desk, () -> {
        try {
          post.to(URI.create("http://127.0.0.1:" + cutter.getLocalPort() + "/charges"));
        } catch (Exception first) {
          lost.set(true);
          assertDoesNotThrow(() -> post.to(uri));
        }
      });
      assertTrue(lost.get(), "no reply was lost");
      assertEquals(committed ? List.of("charged") : List.of(), Cluster.takeNotes("billing"));
    }
  }

  private interface Post {
    void to(URI uri) throws Exception;
  }

  private static void postByRestTemplate(URI uri) {
    var template = new RestTemplate();
    template.getInterceptors().add(new KeelwrightInterceptor("billing"));
    template.postForObject(uri, "", String.class);
  }

  @Test
  void aTryWhoseReplyWasLostDoesNotCommitWithRestTemplate() throws Exception {
    chargeWithOneRetry(1448, HttpTest::postByRestTemplate);
  }

  @Test
  void aTryWhoseReplyWasLostDoesNotCommitWithAStreamOfHttpClient() throws Exception {
    var client = new KeelwrightHttpClient("billing", HttpClient.newHttpClient());
    chargeWithOneRetry(1448, uri -> client.send(HttpRequest.newBuilder(uri).POST(BodyPublishers.noBody()).build(), BodyHandlers.ofInputStream()).body().readAllBytes());
  }

  @Test
  void controlATryWhoseReplyWasCutInItsHeaderDoesNotCommit() {
    // HttpURLConnection takes the cut for the header's end, so this looks like an answer with no receipts.
    assertThrows(CallException.class, () -> chargeWithOneRetry(20, HttpTest::postByRestTemplate));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  /** Charges through a proxy that answers in HTTP/1.0, with no length, and dies in the body. */
  private static boolean commitsAfterACutInHttp10(Post post) throws IOException {
    return commitsInHttp10("an in", post);
  }

  private static boolean commitsInHttp10(String delivered, Post post) throws IOException {
    handler = (request, response) -> response.getWriter().write("an invoice");
    URI uri = server.uri("/");
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Keelwright.daemon("proxy", () -> {
        try (var caller = proxy.accept(); var service = new Socket(uri.getHost(), uri.getPort())) {
          service.getOutputStream().write(("GET / HTTP/1.0\r\n" + ourHeaders(caller) + "\r\n").getBytes(UTF_8));
          caller.getOutputStream().write(("HTTP/1.0 200 OK\r\n" + ourHeaders(service) + "\r\n" + delivered).getBytes(UTF_8));
        } catch (IOException ended) {
          // the test is over
        }
      }).start();
      boolean committed = Cluster.commits(desk, () -> {
        try {
          post.to(URI.create("http://127.0.0.1:" + proxy.getLocalPort() + "/"));
        } catch (Exception ignored) {
          // the try must abort all the same
        }
      });
      assertEquals(committed ? List.of("charged") : List.of(), Cluster.takeNotes("billing"));
      return committed;
    }
  }

  private static String ourHeaders(Socket from) throws IOException {
    return new BufferedReader(new InputStreamReader(from.getInputStream(), UTF_8)).lines().takeWhile(line -> !line.isEmpty())
        .filter(line -> line.matches("(?i)keelwright-.*")).map(line -> line + "\r\n").collect(Collectors.joining());
  }

  @Test
  void aTryWhoseReplyWasCutInHttp10DoesNotCommitWithHttpClient() throws IOException {
    assertEquals(false, commitsAfterACutInHttp10(uri -> BILLING.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString())));
  }

  @Test
  void aTryWhoseReplyWasCutInHttp10DoesNotCommitWithRestTemplate() throws IOException {
    var template = new RestTemplate();
    template.getInterceptors().add(new KeelwrightInterceptor("billing"));
    assertEquals(false, commitsAfterACutInHttp10(uri -> template.getForObject(uri, String.class)));
    assertEquals(true, commitsInHttp10("an invoice", uri -> template.getForObject(uri, String.class))); // to Spring, HTTP/2 looks the same
  }

  @Test
  void aTryThatGaveUpOnAnAsynchronousCallDoesNotCommit() {
    giveUpAndCallAgain(sent -> sent.orTimeout(100, TimeUnit.MILLISECONDS).exceptionally(late -> null).join());
  }

  @Test
  void aTryThatStoppedWaitingForACallDoesNotCommit() {
    giveUpAndCallAgain(sent -> assertThrows(TimeoutException.class, () -> sent.get(100, TimeUnit.MILLISECONDS)));
    giveUpAndCallAgain(sent -> sent.thenApply(HttpResponse::statusCode).completeOnTimeout(504, 100, TimeUnit.MILLISECONDS).join());
  }

  private static void giveUpAndCallAgain(Consumer<CompletableFuture<HttpResponse<Void>>> giveUp) {
    var handled = new CountDownLatch(2);
    var givenUp = new CountDownLatch(1);
    handler = (request, response) -> {
      givenUp.await();
      handled.countDown();
    };
    assertThrows(AbortedException.class, () -> desk.run(t -> {
      giveUp.accept(BILLING.sendAsync(get("/"), BodyHandlers.discarding()));
      givenUp.countDown();
      BILLING.send(get("/"), BodyHandlers.discarding());
      handled.await(1, TimeUnit.SECONDS);
      Thread.sleep(200); // the first call's receipts come meanwhile, so the agent has no reason of its own to abort
    }));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  /** In HTTP/1.0, which has no chunks, one that was cut would otherwise look whole. */
  @Test
  void aJoinedReplySaysHowLongItIs() {
    for (WebServer.Routes routes : List.<WebServer.Routes>of((request, response) -> response.getOutputStream().write(new byte[40_000]), (request, response) -> {
      response.setCharacterEncoding("UTF-8");
      response.getWriter().write("é".repeat(20_000));
    })) {
      handler = routes;
      desk.run(t -> assertEquals(Optional.of("40000"), BILLING.send(get("/"), BodyHandlers.discarding()).headers().firstValue("Content-Length")));
      assertEquals(List.of("charged"), Cluster.takeNotes("billing"));
    }
  }
}
