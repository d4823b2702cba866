package io.github.keelwright;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;

/** A server that starts before its agent can answer, and drains at its end. */
class StartTest {
  @Test
  void aProgramStartsWithoutItsAgentAndMakesNoStatementUntilThatAnswers() throws Exception {
    Path socket = Cluster.DIR.resolve("later.sock");
    try (var yard = Keelwright.start(socket)) {
      var jdbc = new JdbcTemplate(yard.lend(Cluster.database("yard")));
      yard.serve("yard", request -> String.valueOf(jdbc.update("INSERT INTO notes VALUES ('handled')")).getBytes());
      assertTrue(yard.whyNotReady().orElseThrow().contains("is not available"));
      assertThrows(RefusedException.class, () -> yard.commit(new Op("yard", "")));
      var early = CompletableFuture.runAsync(() -> Scope.outside(() -> jdbc.update("INSERT INTO notes VALUES ('early')")));
      Thread.sleep(300);
      assertFalse(early.isDone());

      Files.createSymbolicLink(socket, Cluster.socket("yard"));
      Cluster.eventually("it is ready", () -> yard.whyNotReady().isEmpty());
      early.join();
      yard.drain();
      assertEquals(Optional.of("the replica is draining"), yard.whyNotReady());
      yard.exec(new Options().withReadYourWrites(), new Op("yard", "")); // there is no other replica
      assertEquals(List.of("early", "handled"), Cluster.takeNotes("yard"));
    }
  }
}
