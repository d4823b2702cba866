package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;

/** Work joins, is outside or is refused, as the table says that all four languages share. */
class PlacesTest {
  private static final Executor THREADS = task -> new Thread(task).start();

  /** For a try that declines and one that does not: whether the work was done, whether the try committed, and how many rows the work has left. */
  private static final Map<List<Object>, String> WORDS = Map.of(
      List.of(true, false, 0, true, true, 1), "joins",
      List.of(true, false, 1, true, true, 1), "outside",
      List.of(false, false, 0, false, false, 0), "aborts",
      List.of(false, false, 0, false, true, 0), "refused");

  @Test
  void workDoesAsTheTableSays() throws Exception {
    try (Keelwright desk = Cluster.connect("desk"); Keelwright billing = Cluster.connect("billing")) {
      var own = new JdbcTemplate(desk.lend(Cluster.database("desk")));
      var other = new JdbcTemplate(billing.lend(Cluster.database("billing")));
      var charge = HttpRequest.newBuilder(new WebServer(billing, Cluster.DIR, 0, (in, out) -> Scope.join(() -> note(other, "work"))).uri("/")).build();
      var client = new KeelwrightHttpClient("billing", HttpClient.newHttpClient());
      Runnable call = () -> client.sendAsync(charge, BodyHandlers.discarding()).join();
      List<Runnable> works = List.of(() -> note(own, "work"), call, () -> desk.run(t -> call.run()));
      var server = new WebServer(desk, Cluster.DIR, 0,
          (in, out) -> out.getWriter().print(works.stream().map(work -> fateOf(desk, own, in.getQueryString(), work)).toList()));
      for (String line : Files.readAllLines(Path.of("../testdata/places.txt"))) {
        List<String> row = List.of(line.split(" +"));
        if (!line.startsWith("#")) {
          var request = HttpRequest.newBuilder(server.uri("/?" + row.get(0))).build();
          assertEquals(row.subList(1, 4).toString(), HttpClient.newHttpClient().send(request, BodyHandlers.ofString()).body(), line);
        }
      }
    }
  }

  private static void note(JdbcTemplate jdbc, String note) {
    jdbc.update("INSERT INTO notes VALUES (?)", note);
  }

  private static String fateOf(Keelwright desk, JdbcTemplate own, String place, Runnable work) {
    Executor request = Scope.propagating(THREADS);
    var ended = new AtomicReference<Executor>();
    desk.run(t -> ended.set(Scope.propagating(Runnable::run)));
    var seen = new ArrayList<Object>();
    for (boolean declines : List.of(true, false)) {
      var job = new CompletableFuture<Runnable>();
      request.execute(() -> job.join().run());
      var done = new AtomicBoolean();
      boolean committed = Cluster.commits(desk, () -> {
        note(own, "own");
        Executor through = Map.<String, Executor>of("function", Runnable::run, "task", Scope.propagating(THREADS), "route", request,
            "worker", job::complete, "outside", task -> Scope.outside(task::run),
            "ended", task -> THREADS.execute(() -> ended.get().execute(task)), "none", THREADS).get(place);
        done.set(CompletableFuture.completedFuture(null).thenRunAsync(work, through).handle((unused, thrown) -> thrown == null).join());
        if (declines) {
          throw new DeclineException("no");
        }
      });
      job.complete(() -> {});
      int left = Cluster.takeNotes("billing").size() + (Cluster.takeNotes("desk").contains("work") ? 1 : 0);
      seen.addAll(List.of(done.get(), committed, left));
    }
    return WORDS.getOrDefault(seen, seen.toString());
  }
}
