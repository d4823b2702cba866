package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;

/** One of the client's requests, from its sending to its answer. It stays in the caller's thread. */
final class Submission {
  private final Agent agent;
  private final ObjectNode request;
  private final TransactionFunction function;

  /** The only transaction that may have committed for this request, if it has no key. */
  private String tx;
  private Throwable lastFailure;

  Submission(Agent agent, ObjectNode request) {
    this(agent, request, null);
  }

  Submission(Agent agent, ObjectNode request, TransactionFunction function) {
    this.agent = agent;
    this.request = request;
    this.function = function;
    this.tx = request.path("tx").textValue();
  }

  Result result() {
    return Result.of(reply());
  }

  JsonNode reply() {
    if (tx == null) { // it begins a transaction
      if (Place.CURRENT.get() instanceof Scope || Place.CURRENT.get() instanceof Arrival) {
        throw new IllegalStateException(request.get("op").asText()
            + " was called inside a Keelwright transaction, and would not be part of it: use a step or a joined call");
      }
      request.put("announce", !request.has("key"));
    }
    JsonNode reply;
    try {
      Link link = agent.link();
      reply = link.request(request, event -> onEvent(link, event));
    } catch (IOException e) {
      throw unanswered(Cause.UNREACHABLE, e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw unanswered(Cause.ABANDONED, "the thread was interrupted");
    }
    if (reply.has("error")) {
      throw withLastFailure(KeelwrightException.of(reply));
    }
    return reply;
  }

  private void onEvent(Link link, JsonNode event) {
    switch (event.get("event").asText()) {
      case "announce" -> {
        tx = event.get("tx").asText();
        link.send(Link.message("proceed").put("tx", tx));
      }
      case "try" -> {
        var transaction = new Transaction(agent, link, event, TraceContext.of(request));
        lastFailure = transaction.perform(end -> {
          function.run(transaction);
          transaction.addResults(end);
        });
      }
      default -> {} // a later agent may have more
    }
  }

  /** Says what is known without the agent. It submits nothing without a key until it gets "proceed". */
  private KeelwrightException unanswered(Cause cause, String why) {
    if (request.has("key")) {
      return withLastFailure(new UnknownOutcomeException("it may have committed, so try again with the same key: " + why, null, false));
    } else if (tx != null) {
      return withLastFailure(new UnknownOutcomeException("transaction " + tx + " may have committed, so look it up: " + why, tx, false));
    }
    return withLastFailure(new RefusedException("transaction refused, nothing happened: " + why, cause, null, Duration.ZERO));
  }

  private KeelwrightException withLastFailure(KeelwrightException e) {
    if (lastFailure != null) {
      e.initCause(lastFailure);
    }
    return e;
  }
}
