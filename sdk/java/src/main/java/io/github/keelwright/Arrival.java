package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;

/** An HTTP request that carries a ticket. It joins its transaction only if it reaches {@link Scope#join}. */
final class Arrival implements Place {
  private static final int UNAVAILABLE = 503;

  /** How much of a body is read before the agent has seen its ticket. */
  private static final int UNASKED_BYTES = 64 << 10;

  private final Agent agent;
  private final ObjectNode request;
  private final TraceContext trace;
  private Scope scope;
  private JsonNode refusal;
  private RuntimeException failure;

  Arrival(Agent agent, String ticket, String requestLine, TraceContext trace) {
    this.agent = agent;
    this.request = Link.message("join").put("ticket", ticket).put("request", requestLine);
    this.trace = trace;
  }

  /** Reads the request's body, for the agent to compare with its seal. It returns null if that has refused. */
  byte[] read(Seal seal, InputStream body) throws IOException {
    request.put("seal", seal.toString());
    if (seal.length() > UNASKED_BYTES) {
      join(); // which joins nothing yet
    }
    if (refusal != null) {
      return null;
    }
    byte[] start = body.readNBytes(Math.toIntExact(seal.length() + 1));
    request.put("received", Seal.of(seal.salt(), start).toString());
    return start;
  }

  <T, E extends Exception> T handle(Scope.Body<T, E> handler) throws E {
    if (failure != null) {
      throw failure;
    } else if (scope != null) {
      throw scope.fail(new IllegalStateException("Scope.join was called twice for one request: wrap the whole handler in one call"));
    } else if (refusal == null) {
      join();
    }
    if (refusal != null) { // the filter answers, whatever becomes of this exception
      throw new IllegalStateException("the handler was not run, since the request could not join its Keelwright transaction: " + refusal.path("body").asText());
    }
    return scope.runToEnd(handler);
  }

  private void join() {
    try {
      Link link = agent.link();
      JsonNode reply = link.ask(request.deepCopy());
      if (reply.has("scope")) {
        scope = new Scope(agent, link, reply, trace);
      } else if (!reply.path("read").asBoolean()) {
        refusal = reply;
      }
    } catch (IOException | InterruptedException | KeelwrightException e) {
      refuseAsUnavailable(e);
    }
  }

  /** Keeps the request's work from committing without what has been refused, even if the exception is ignored. */
  RuntimeException fail(RuntimeException e) {
    failure = e;
    return scope == null ? e : scope.fail(e);
  }

  /** Says why a request ended with an exception, in the library's own words. The exception's may be private. */
  String explanation() {
    return failure != null ? failure.getMessage() : scope == null ? "the request failed before it reached Scope.join" : "the handler failed";
  }

  /** Returns the handler's scope, or null if none was begun. */
  Scope scope() {
    return scope;
  }

  /** Returns the status, headers and body that must replace the response, or null. */
  JsonNode refusal() {
    return refusal;
  }

  /** Ends the scope at the agent, and returns the reply that has the receipts. If there is none, there is a {@link #refusal}. */
  JsonNode end(int status, Throwable why) {
    try {
      return scope.link.ask(scope.complete(Link.message("end").put("status", status), why));
    } catch (IOException | InterruptedException | KeelwrightException e) {
      refuseAsUnavailable(e);
      return refusal;
    }
  }

  private void refuseAsUnavailable(Exception why) {
    if (why instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    ObjectNode answer = Link.message("").put("status", UNAVAILABLE).put("body", why + "\n");
    answer.putObject("headers").put(Call.REFUSAL, scope == null ? "away" : "unavailable"); // a handler that has run may have made calls
    refusal = answer;
  }
}
