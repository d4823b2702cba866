package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.time.Duration;

/** One of the client's requests, from its sending to its answer. It stays in the caller's thread. */
final class Submission {
  private final Agent agent;
  private final ObjectNode request;
  private final TransactionFunction function;

  /** The only transaction that may have committed for this request, if it has no key. */
  private String tx;
  private Throwable lastFailure;
  private Transaction lastTry;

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
      refuseNesting();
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
    } catch (InvalidException tooLarge) {
      throw malformed(tooLarge);
    }
    if (reply.at("/error/kind").asText().equals("protocol")) {
      throw malformed(KeelwrightException.of(reply));
    } else if (reply.has("error")) {
      throw withLastFailure(KeelwrightException.of(reply));
    }
    return reply;
  }

  private void refuseNesting() {
    String why = request.get("op").asText() + " was called inside a Keelwright transaction, and would not be part of it: use a step or a joined call";
    if (Place.CURRENT.get() instanceof Scope scope) {
      throw scope.fail(new IllegalStateException(why));
    } else if (Place.CURRENT.get() instanceof Arrival arrival) {
      throw arrival.fail(new IllegalStateException(why));
    } else if (Place.CURRENT.get() instanceof Outside outside) {
      outside.checkNotInRun();
    }
  }

  private void onEvent(Link link, JsonNode event) {
    switch (event.get("event").asText()) {
      case "announce" -> {
        tx = event.get("tx").asText();
        link.send(Link.message("proceed").put("tx", tx));
      }
      case "try" -> attempt(new Transaction(agent, link, event, TraceContext.of(request)));
      default -> {} // a later agent may have more
    }
  }

  private void attempt(Transaction transaction) {
    Set<Scope> callers = Place.CURRENT.get() instanceof Outside caller ? caller.tries : new HashSet<>();
    boolean spoiled = lastTry != null && lastTry.mayHaveChangedEntities;
    transaction.mayHaveChangedEntities = spoiled;
    lastTry = transaction;
    callers.add(transaction);
    try {
      lastFailure = transaction.perform(end -> {
        if (spoiled) {
          throw new IllegalStateException("a try was lost, as to a lock conflict, and a mapper may take its changes for saved, so it was not repeated: "
              + "load or make each entity inside the function, and say so by allowing SharedCache.ENTITIES in Keelwright.lend"); // with the conflict as its cause, this would count as another
        }
        function.run(transaction);
        transaction.addResults(end);
      });
    } finally {
      callers.remove(transaction);
    }
  }

  /** Says what is known without the agent. It submits nothing without a key until it gets "proceed". */
  private KeelwrightException unanswered(Cause cause, String why) {
    String called = lastTry == null ? null : lastTry.unanswered.values().stream().findAny().orElse(null);
    if (request.has("key")) {
      return withLastFailure(new UnknownOutcomeException("it may have committed, so try again with the same key: " + why, null, false));
    } else if (called != null) {
      String message = "transaction aborted, and a call of " + called + " is undone unless a server without Keelwright ran it: " + why;
      return withLastFailure(new AbortedException(message, null, cause, null, why, called));
    } else if (tx != null) {
      return withLastFailure(new UnknownOutcomeException("transaction " + tx + " may have committed, so look it up: " + why, tx, false));
    }
    return withLastFailure(new RefusedException("transaction refused, nothing happened: " + why, cause, null, Duration.ZERO));
  }

  /** Nobody has asked the key's service about a request that could not be read, so its error must not say that the key is free. */
  private RuntimeException malformed(KeelwrightException invalid) {
    boolean keyed = request.has("key") && !request.get("op").asText().equals("commit");
    return keyed ? new IllegalArgumentException(invalid.getMessage() + ". An earlier try with the key may still have committed") : invalid;
  }

  private KeelwrightException withLastFailure(KeelwrightException e) {
    if (lastFailure != null) {
      e.initCause(lastFailure);
    }
    return e;
  }
}
