package io.github.keelwright.conformance;

import io.github.keelwright.DeclineException;
import io.github.keelwright.Keelwright;
import io.github.keelwright.Scope;
import io.github.keelwright.WebServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;

/** The service of verify/versus. */
public final class Versus {
  private static final String TAKE = statement("TAKE");
  private static final String RECORD = statement("RECORD");

  private Versus() {}

  private static String statement(String name) {
    return System.getenv(name).replaceAll("\\$\\d", "?");
  }

  public static void main(String[] args) throws Exception {
    Path socket = Path.of(System.getenv("KEELWRIGHT_AGENT"));
    var keelwright = Keelwright.connect(socket, Duration.ofSeconds(30));
    int connections = Integer.parseInt(System.getenv("CONNECTIONS"));
    DataSource database = keelwright.lend(Database.pool(System.getenv("KEELWRIGHT_TEST_DATABASE"), connections), connections);
    keelwright.serve(keelwright.services().get(0), request -> {
      book(database, request.text());
      return new byte[0];
    });
    new WebServer(keelwright, socket.getParent(), Integer.parseInt(args[0]), (request, response) -> Scope.join(() -> book(database, request.getReader().readLine())));
    keelwright.awaitClose();
  }

  private static void book(DataSource database, String payload) throws SQLException {
    String[] words = payload.split(" ");
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      if (update(connection, TAKE, words[1]) == 0) {
        throw new DeclineException("sold out");
      }
      update(connection, RECORD, words);
      connection.commit();
    }
  }

  private static int update(Connection connection, String sql, String... numbers) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < numbers.length; i++) {
        statement.setInt(i + 1, Integer.parseInt(numbers[i]));
      }
      return statement.executeUpdate();
    }
  }
}
