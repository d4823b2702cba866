package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.client.RestTemplate;

/**
 * The README's recipes together, on Tomcat and HikariCP: the desk books with Spring, and calls the vessel (plain JDBC) with
 * HttpClient and billing (Spring) with RestTemplate. Ordinary requests share the same pools and handlers.
 */
class LoadTest {
  private static final int CLIENTS = 16;
  private static final int BOOKINGS = 30;
  private static final int ACCOUNTS = 24;
  private static final List<String> SERVICES = List.of("desk", "vessel", "billing");

  /** What a booking asks for. All but the first two must leave nothing. */
  private enum Fate { COMMIT, ORDINARY, DESK_DECLINES, BILLING_DECLINES, BILLING_THROWS, VESSEL_ANSWERS_500 }

  private final Queue<String> committed = new ConcurrentLinkedQueue<>();
  private final Queue<String> ordinary = new ConcurrentLinkedQueue<>();
  private final AtomicInteger aborted = new AtomicInteger();
  private final HttpClient http = new KeelwrightHttpClient("vessel", HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
  private final RestTemplate rest = new RestTemplate();

  @Test
  void everyServiceHasExactlyWhatCommitted() throws Exception {
    var accounts = new JdbcTemplate(Cluster.database("billing"));
    accounts.execute("CREATE TABLE charges AS SELECT id, 0 AS n FROM generate_series(0, " + ACCOUNTS + ") id");
    rest.getInterceptors().add(new KeelwrightInterceptor("billing"));
    ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
    try (Keelwright desk = Cluster.connect("desk"); Keelwright vessel = Cluster.connect("vessel"); Keelwright billing = Cluster.connect("billing");
        HikariDataSource desks = Cluster.pool("desk"); HikariDataSource vessels = Cluster.pool("vessel"); HikariDataSource billings = Cluster.pool("billing")) {
      billings.setAutoCommit(false); // as is usual with JPA
      URI slots = new WebServer(vessel, Cluster.DIR, 0, vessel(vessel.lend(vessels))).uri("/");
      URI charges = new WebServer(billing, Cluster.DIR, 0, billing(billing.lend(billings))).uri("/");
      DataSource database = desk.lend(desks);
      List<Callable<Void>> work = IntStream.range(0, CLIENTS).<Callable<Void>>mapToObj(client -> () -> {
        var draw = new Random(client);
        for (int i = 0; i < BOOKINGS; i++) {
          Fate fate = draw.nextBoolean() ? Fate.COMMIT : Fate.values()[draw.nextInt(Fate.values().length)];
          book(desk, database, slots, charges, client + "-" + i, fate, draw.nextInt(1 + draw.nextInt(ACCOUNTS)));
        }
        return null;
      }).toList();
      for (Future<Void> client : clients.invokeAll(work)) {
        client.get();
      }

      for (String service : SERVICES) {
        var want = new ArrayList<>(committed);
        want.addAll(service.equals("vessel") ? ordinary : List.of());
        assertEquals(want.stream().sorted().toList(), Cluster.takeNotes(service).stream().sorted().toList(), service);
      }
      assertEquals(2 * committed.size(), accounts.queryForObject("SELECT sum(n) FROM charges", Integer.class));
      for (HikariDataSource pool : List.of(desks, vessels, billings)) {
        Cluster.eventually("every connection is back in its pool", () -> pool.getHikariPoolMXBean().getActiveConnections() == 0);
      }
    } finally {
      clients.shutdownNow();
    }
    String counts = committed.size() + " committed, " + aborted + " aborted, " + ordinary.size() + " ordinary";
    System.out.println(counts);
    assertTrue(committed.size() > CLIENTS * BOOKINGS / 4 && aborted.get() > CLIENTS && !ordinary.isEmpty(), counts);
  }

  private void book(Keelwright desk, DataSource database, URI slots, URI charges, String ref, Fate fate, int account) throws Exception {
    String query = "?ref=" + ref + "&fate=" + fate + "&account=" + account;
    HttpRequest slot = HttpRequest.newBuilder(slots.resolve(query)).POST(BodyPublishers.noBody()).build();
    if (fate == Fate.ORDINARY) {
      assertEquals(200, Scope.outside(() -> http.send(slot, BodyHandlers.discarding())).statusCode());
      ordinary.add(ref);
      return;
    }
    try {
      desk.run(transaction -> {
        inTransaction(database, () -> new JdbcTemplate(database).update("INSERT INTO notes VALUES (?)", ref));
        int first = Integer.parseInt(rest.postForObject(charges.resolve(query + "&first"), "", String.class));
        assertEquals(first + 1, Integer.parseInt(rest.postForObject(charges.resolve(query), "", String.class)));
        http.send(slot, BodyHandlers.discarding()); // its status is ignored, and a 500 must abort all the same
        if (fate == Fate.DESK_DECLINES) {
          throw new DeclineException("the customer has left");
        }
      });
      assertEquals(Fate.COMMIT, fate);
      committed.add(ref);
    } catch (AbortedException | RefusedException e) {
      if (e.getCause() instanceof AssertionError wrongValue) {
        throw wrongValue;
      }
      aborted.incrementAndGet();
    }
  }

  private static void inTransaction(DataSource database, Runnable code) {
    new TransactionTemplate(Cluster.transactions(database)).execute(unused -> {
      code.run();
      return null;
    });
  }

  private static WebServer.Routes vessel(DataSource database) {
    return (request, response) -> Scope.join(() -> {
      try (var connection = database.getConnection(); var insert = connection.prepareStatement("INSERT INTO notes VALUES (?)")) {
        insert.setString(1, request.getParameter("ref"));
        insert.executeUpdate();
      }
      response.setStatus(Fate.valueOf(request.getParameter("fate")) == Fate.VESSEL_ANSWERS_500 ? 500 : 200);
    });
  }

  /** It reads a count and writes it back, so a statement in another caller's transaction would give a wrong sum. */
  private static WebServer.Routes billing(DataSource database) {
    var jdbc = new JdbcTemplate(database);
    return (request, response) -> {
      var count = new AtomicInteger();
      int account = Integer.parseInt(request.getParameter("account"));
      Scope.join(() -> {
        inTransaction(database, () -> {
          count.set(1 + jdbc.queryForObject("SELECT n FROM charges WHERE id = ? FOR UPDATE", Integer.class, account));
          jdbc.update("UPDATE charges SET n = ? WHERE id = ?", count.get(), account);
          if (request.getParameter("first") != null) {
            jdbc.update("INSERT INTO notes VALUES (?)", request.getParameter("ref"));
          }
        });
        switch (request.getParameter("first") != null ? Fate.COMMIT : Fate.valueOf(request.getParameter("fate"))) {
          case BILLING_DECLINES -> throw new DeclineException("no credit");
          case BILLING_THROWS -> throw new IllegalStateException("a bug");
          default -> {}
        }
      });
      response.getWriter().print(count); // after the handler, as Spring MVC writes what a controller returns
    };
  }
}
