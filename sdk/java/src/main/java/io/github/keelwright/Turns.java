package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Asks the agent for turns on the borrowed connection, for what the application takes for one connection. It is for one thread at a time. */
final class Turns {
  /** Stands for the result of a BEGIN, a COMMIT or a ROLLBACK, which the agent carries out itself. */
  static final Object NOT_RUN = new Object();

  private static final AtomicLong NUMBERS = new AtomicLong();

  final Loan loan;

  private final Scope scope;
  private final long number = NUMBERS.incrementAndGet();
  private volatile boolean inTransaction;
  private boolean quiet; // a COMMIT needs no reply

  Turns(Scope scope) throws SQLException {
    this.scope = scope;
    loan = scope.link.loan(scope.loan == 0 || scope.hasEnded() ? borrow() : scope.loan);
    if (loan == null) {
      throw Loan.ended();
    }
  }

  private long borrow() throws SQLException {
    JsonNode reply = request(Link.message("borrow"), event -> {});
    if (reply.has("error")) {
      throw errorIn(reply);
    }
    return reply.path("loan").asLong();
  }

  boolean inTransaction() {
    return inTransaction;
  }

  /** Runs SQL that has no result. */
  void run(String sql) throws SQLException {
    run(sql, List.of(), null, () -> {
      try (Statement statement = loan.connection().createStatement()) {
        return statement.execute(sql);
      }
    });
  }

  /** Returns what the driver's call returned in its last turn, or {@link #NOT_RUN}. */
  Object run(String sql, List<String> parameters, Statement statement, Scope.Body<Object, SQLException> call) throws SQLException {
    ObjectNode query = Link.message("query").put("conn", number).put("text", sql);
    String known = scope.isFirstQuery() ? "BEGIN" : quiet && !scope.hasEnded() ? "COMMIT" : null; // to succeed
    quiet = false;
    if (sql.equals(known)) {
      scope.link.send(query.put("scope", scope.token));
      inTransaction = sql.equals("BEGIN");
      return NOT_RUN;
    }
    parameters.forEach(query.putArray("strings")::add);
    var last = new Object() {
      Object result = NOT_RUN;
      Exception failure;
    };
    JsonNode reply = request(query, event -> {
      try {
        last.failure = null;
        last.result = loan.run(event, statement, call);
      } catch (SQLException | RuntimeException e) {
        last.failure = e;
      }
    });
    quiet = reply.path("quiet").asBoolean();
    inTransaction = reply.has("state") ? !reply.get("state").asText().equals("I") : inTransaction;
    if (reply.has("error") && (last.failure == null || !Loan.stateOf(last.failure).equals(reply.at("/error/cause").asText()))) {
      SQLException overriding = errorIn(reply);
      overriding.initCause(last.failure);
      throw overriding;
    } else if (last.failure instanceof SQLException e) {
      throw e;
    } else if (last.failure instanceof RuntimeException e) {
      throw e;
    }
    return last.result;
  }

  private JsonNode request(ObjectNode request, Consumer<JsonNode> onTurn) throws SQLException {
    try {
      return scope.request(request, null, onTurn);
    } catch (CallException | InvalidException e) {
      throw new SQLException(e.getMessage(), e instanceof CallException ? "08006" : "54000", e);
    }
  }

  private static SQLException errorIn(JsonNode reply) {
    boolean ofDatabase = reply.at("/error/kind").asText().equals("database");
    return new SQLException(reply.at("/error/message").asText(), ofDatabase ? reply.at("/error/cause").asText() : GuardedConnection.INVALID_STATE);
  }
}
